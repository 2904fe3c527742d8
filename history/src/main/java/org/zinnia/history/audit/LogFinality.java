package org.zinnia.history.audit;

import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * The verdict of each height of a stored log.
 *
 * @param finalHeight the highest block that is a recorded winner, or that the newest epoch
 *     confirmed
 * @param tailVerdict that of the blocks above it
 */
public record LogFinality(long finalHeight, BlockVerdict tailVerdict) {
  /** Throws {@link InvalidDataException} if a stored certificate is invalid. */
  public static LogFinality computeFinality(StoredChain chain) {
    EpochHistory history = chain.newestHistory();
    long finalHeight = chain.findWinnerHeight(history);
    BlockVerdict tailVerdict = BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH;
    for (Certificate certificate : chain.listCertificates()) {
      BlockHeader header = chain.readCommittedBlock(certificate.getBlockId().height()).getHeader();
      BlockVerdict verdict = history.verifyBlockProof(new BlockProof(header, null, certificate));
      if (verdict == BlockVerdict.FINAL) {
        finalHeight = Math.max(finalHeight, header.height());
      } else if (header.height() == chain.findCertifiedHeight()) {
        tailVerdict = verdict;
      }
    }
    return new LogFinality(finalHeight, tailVerdict);
  }

  public BlockVerdict getVerdict(long height) {
    return height <= finalHeight ? BlockVerdict.FINAL : tailVerdict;
  }

  /** Returns a sentence on the blocks up to {@code lastHeight}. */
  public String describeHeights(long lastHeight) {
    if (lastHeight <= finalHeight) {
      return "Every height is final.";
    }
    return "Heights %d to %d are not final: %s."
        .formatted(
            finalHeight + 1,
            lastHeight,
            tailVerdict == BlockVerdict.SAVED
                ? "a recovery can displace them, or has done so since this log was copied"
                : "only a closed epoch has certified them, so they may not be in the history");
  }
}
