package org.zinnia.client;

import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Identifies an event at every replica and in every feed. A reversal has the id of the event that
 * it withdraws; a transfer that a recovery moves to another block gets a new one.
 */
public record EventId(EntryKey key, Digest blockHash) implements Encodable {
  /** With all 64 digits, the text of a payment id's event could have 101 characters. */
  private static final int SHORT_HASH_LENGTH = 56;

  public static EventId of(Receipt receipt) {
    return new EventId(
        receipt.content().getKey(), receipt.blockProof().header().computeId().hash());
  }

  public static EventId of(ReversalProof reversal) {
    return of(reversal.displacedReceipt());
  }

  /** A stored cursor has a sum over these bytes, so those of a sequence number must not change. */
  @Override
  public void write(ByteWriter writer) {
    writer.writeInt(key.owner());
    if (!key.id().isSequence()) {
      writer.writeLong(key.id().high());
    }
    writer.writeLong(key.id().low()).write(blockHash);
  }

  /**
   * Returns at most 100 characters, for use as a database key: {@code BANK/ID/BLOCK_HASH} with the
   * first 56 digits of the hash, or {@code BANK:INDEX/SEQUENCE/BLOCK_HASH} with all of them.
   */
  @Override
  public String toString() {
    String hash = blockHash.toHex();
    return key + "/" + (key.id().isSequence() ? hash : hash.substring(0, SHORT_HASH_LENGTH));
  }
}
