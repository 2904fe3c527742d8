package org.zinnia.protocol.entry;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's statement to its other journals that the entry with {@code failedSequence} has failed
 * finally, and for which idempotency key. Under every rule version it is {@link
 * Operation.Malformed}, so it has a receipt and no effect.
 *
 * @param keyHashHigh with {@code keyHashLow} the hash of the key; both are 0 if there is no key
 */
public record Abort(long keyHashHigh, long keyHashLow, long failedSequence) {
  /** Reserved permanently: no operation may get this code. */
  public static final byte CODE = 127;

  /** Returns the abort that consumes {@code sequence} without a statement about any order. */
  public static Abort forGap(long sequence) {
    return new Abort(0, 0, sequence);
  }

  /** Returns whether {@code content} is the result of {@link #forGap} under that same number. */
  public static boolean isGap(EntryContent content) {
    Abort abort = fromOperation(content.operation());
    return abort != null && content.id().isSequence() && abort.equals(forGap(content.sequence()));
  }

  /** Returns null unless {@code operation} is the encoding of an abort. */
  public static @Nullable Abort fromOperation(Operation operation) {
    if (!(operation instanceof Operation.Malformed)) {
      return null;
    }
    ByteBuffer body = ByteBuffer.wrap(operation.encode()).position(1);
    Abort abort = new Abort(body.getLong(), body.getLong(), body.getLong());
    return abort.toOperation().equals(operation) ? abort : null;
  }

  /** Like {@link #fromOperation}, and a cancel with a key hash is the abort of its own number. */
  public static @Nullable Abort fromContent(EntryContent content) {
    if (content.operation() instanceof Operation.Cancel cancel) {
      UUID keyHash = cancel.keyHash();
      return keyHash == null
          ? null
          : new Abort(
              keyHash.getMostSignificantBits(),
              keyHash.getLeastSignificantBits(),
              content.sequence());
    }
    return fromOperation(content.operation());
  }

  public boolean hasKey() {
    return (keyHashHigh | keyHashLow) != 0;
  }

  public Operation toOperation() {
    ByteBuffer bytes =
        ByteBuffer.allocate(Operation.LENGTH)
            .put(CODE)
            .putLong(keyHashHigh)
            .putLong(keyHashLow)
            .putLong(failedSequence);
    return new Operation.Malformed(HexFormat.of().formatHex(bytes.array()));
  }
}
