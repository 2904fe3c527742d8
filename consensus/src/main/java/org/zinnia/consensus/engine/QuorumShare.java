package org.zinnia.consensus.engine;

import java.util.ArrayDeque;
import org.zinnia.protocol.committee.BankSet;

/**
 * How often this replica's vote is in the justify certificates of other leaders. Those hold the
 * first votes to arrive, so the share is high for a replica that is fast and near the others, which
 * is what makes a fast leader. Each view weighs the same, so a leader that selects the signers of
 * its certificates moves the share by at most one view's weight.
 */
final class QuorumShare {
  private static final int RETAINED_VIEW_COUNT = 8;
  private static final int MINIMUM_VIEW_COUNT = 3;
  private static final int MINIMUM_CERTIFICATE_COUNT = 4;

  private final ArrayDeque<Double> viewShares = new ArrayDeque<>();
  private int certificateCount;
  private int includedCount;

  /** Counts a certificate that the current view's leader assembled. */
  void recordCertificate(BankSet signers, int ownBank) {
    certificateCount++;
    includedCount += ownBank >= 0 && signers.contains(ownBank) ? 1 : 0;
  }

  void finishView() {
    if (certificateCount >= MINIMUM_CERTIFICATE_COUNT) {
      viewShares.addLast((double) includedCount / certificateCount);
      if (viewShares.size() > RETAINED_VIEW_COUNT) {
        viewShares.removeFirst();
      }
    }
    certificateCount = 0;
    includedCount = 0;
  }

  /** Returns the mean over the recent views, or {@code defaultShare} if there are too few. */
  double computeShare(double defaultShare) {
    return viewShares.size() < MINIMUM_VIEW_COUNT
        ? defaultShare
        : viewShares.stream().mapToDouble(Double::doubleValue).sum() / viewShares.size();
  }
}
