package org.zinnia.history.feed;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.hash.Digest;

/**
 * What a feed has delivered. Any replica of the chain can resume from it.
 *
 * @param epoch the epoch of the replica that issued it; a replica in an older one refuses it
 * @param branches by the hash of a displaced branch's tip, how far its reversals are delivered
 */
public record FeedCursor(
    int epoch, long startHeight, Position position, Map<Digest, BranchPosition> branches) {

  /**
   * The last delivered block.
   *
   * @param hash null at the start height
   * @param finalHeight a final height, at most {@code height}
   * @param proof its certificate is the evidence from which a replica that missed a displaced
   *     branch publishes that branch's reversals
   * @param eventBlock no delivered event is above this ancestor; null if all of them are final
   */
  public record Position(
      long height,
      @Nullable Digest hash,
      long finalHeight,
      @Nullable BlockProof proof,
      @Nullable BlockId eventBlock) {
    public Position {
      InvalidDataException.require(
          finalHeight >= 0 && finalHeight <= height && height < 1L << 62,
          "cursor has height=%d and final_height=%d, expected 0 <= final_height <= height < 2^62",
          height,
          finalHeight);
      if (eventBlock != null && eventBlock.height() <= finalHeight) {
        eventBlock = null;
      }
    }

    public static Position createStart(long height) {
      return new Position(height, null, height, null, null);
    }

    @Nullable BlockId getBlockId() {
      return hash == null ? null : new BlockId(height, hash);
    }
  }

  /** The blocks up to {@code height}, and the leaves below {@code leafIndex} of the next one. */
  public record BranchPosition(long height, int leafIndex) {}

  /** Returns the cursor of a feed that omits the blocks up to {@code startHeight}. */
  public static FeedCursor createStart(long startHeight) {
    return new FeedCursor(0, startHeight, Position.createStart(startHeight), Map.of());
  }
}
