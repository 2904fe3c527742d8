package org.zinnia.protocol.chain;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;

/**
 * The batches of a block and one outcome code for each of their entries. The block hash covers the
 * outcomes, so a certified block can be applied, undone or replayed without checking signatures.
 */
public record EntryPayload(List<Digest> batchDigests, byte[] outcomes) implements Payload {
  public static final int MAXIMUM_BATCH_COUNT = 2048;
  public static final int MAXIMUM_ENTRY_COUNT = 65_536;
  public static final EntryPayload EMPTY = new EntryPayload(List.of(), new byte[0]);

  public static EntryPayload read(ByteReader reader) {
    List<Digest> batchDigests = reader.readList("batches", MAXIMUM_BATCH_COUNT, Digest::read);
    byte[] outcomes = reader.readSizedBytes("outcomes", MAXIMUM_ENTRY_COUNT);
    for (byte code : outcomes) {
      if (!Outcome.isValidCode(code)) {
        throw new InvalidDataException("unknown outcome code " + code);
      }
    }
    return new EntryPayload(batchDigests, outcomes);
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeList(batchDigests).writeSizedBytes(outcomes);
  }

  @Override
  public int getType() {
    return ENTRIES;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EntryPayload payload
        && batchDigests.equals(payload.batchDigests)
        && Arrays.equals(outcomes, payload.outcomes);
  }

  @Override
  public int hashCode() {
    return batchDigests.hashCode();
  }
}
