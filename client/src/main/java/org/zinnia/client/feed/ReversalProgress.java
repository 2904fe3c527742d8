package org.zinnia.client.feed;

import java.util.HashMap;
import java.util.Map;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Counts the displaced blocks that one call passes, most of which can have nothing for the bank.
 * Only blocks that a decision lists or that are proven displaced count, so the total is bounded.
 */
public final class ReversalProgress {
  /** By certified tip, the greatest height that is proven displaced. */
  private final Map<BlockId, Long> provenHeights = new HashMap<>();

  /** Bounded, because each block of a branch can have a certificate that covers its ancestors. */
  private long unlistedTipCount;

  private long listedBlockCount;

  /**
   * Returns the number of blocks passed since the previous batch. Throws {@link
   * InvalidDataException} if the batch's displaced block is not proven.
   */
  public long recordBatch(Wire.EventBatch batch, Wire.EventCursor position, EpochHistory history) {
    long previousCount = listedBlockCount;
    listedBlockCount = Math.max(previousCount, WireCodec.countReversedBlocks(position, history));
    return Math.max(
        listedBlockCount - previousCount,
        batch.hasPassedBlock() ? recordBlock(batch.getPassedBlock(), history) : 0);
  }

  private long recordBlock(Wire.EventBatch.PassedBlock block, EpochHistory history) {
    BlockProof proof = WireCodec.decodeValue(block.getBlockProof(), BlockProof::read);
    history.verifyBlockProof(proof);
    ReversalProof.verifyDisplacement(
        proof, WireCodec.decodeDisplacement(block.getDisplacement()), history);
    BlockId tip = proof.certificate().getBlockId();
    if (!provenHeights.containsKey(tip)
        && !FeedVerifier.collectListedTips(history).contains(WireCodec.encodeValue(tip.hash()))
        && unlistedTipCount++ >= FeedVerifier.MAXIMUM_UNLISTED_SEGMENT_COUNT) {
      return 0;
    }
    // The blocks between a displaced block and its tip are displaced too.
    long height = proof.header().height();
    long previousHeight = provenHeights.getOrDefault(tip, height - 1);
    return provenHeights.merge(tip, height, Math::max) - previousHeight;
  }
}
