package org.zinnia.client;

import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Identifies an event at every replica and in every feed. A reversal has the id of the event that
 * it withdraws; a transfer that a recovery moves to another block gets a new one.
 */
public record EventId(int gatewayId, long sequence, Digest blockHash) implements Encodable {
  public static EventId of(Receipt receipt) {
    return new EventId(
        receipt.content().gatewayId(),
        receipt.content().sequence(),
        receipt.blockProof().header().computeId().hash());
  }

  public static EventId of(ReversalProof reversal) {
    return of(reversal.displacedReceipt());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeInt(gatewayId).writeLong(sequence).write(blockHash);
  }

  /** Returns {@code BANK:INDEX/SEQUENCE/BLOCK_HASH}, for use as a database key. */
  @Override
  public String toString() {
    return Ids.formatGatewayId(gatewayId) + "/" + sequence + "/" + blockHash.toHex();
  }
}
