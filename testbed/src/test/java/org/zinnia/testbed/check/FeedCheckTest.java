package org.zinnia.testbed.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.scenario.ClusterShape;

class FeedCheckTest {
  @ParameterizedTest
  @CsvSource({"false, false, 1", "false, true, 1", "true, false, 1", "true, true, 0"})
  void requiresEachReversalInTheFinalFeedUnlessItsBlockIsLost(
      boolean hasLostBranch, boolean isFromOwnReceipt, int expectedViolationCount) {
    var transfers = new TransferTable(new ClusterShape(4, 4, 8, 1_000, 0));
    transfers.addTransfer(new TrafficRecord.Sent(1, 0, 0, 0, 1, 5, false));
    Objects.requireNonNull(transfers.findTransfer(0, 0))
        .setFlag(TransferTable.Flag.HAS_REVERSAL_PROOF);
    var savedFeed = new FeedCheck(0, false);
    savedFeed.addEvent(
        new TrafficRecord.FeedEvent(2, 0, 0, 0, createBlock(0), true, false, isFromOwnReceipt));
    var finalFeed = new FeedCheck(0, true);
    finalFeed.addEvent(new TrafficRecord.FeedEvent(3, 0, 0, 1, createBlock(1), false, true, false));
    finalFeed.setCursor(new TrafficRecord.FeedCursor(60_000_000, 0, 2, true));
    var verdicts = new Verdicts();

    finalFeed.checkReversals(savedFeed, transfers, _ -> hasLostBranch, verdicts);

    assertThat(verdicts.getViolationCount(Promise.FEED_MATCHES_HISTORY))
        .isEqualTo(expectedViolationCount);
  }

  private static TrafficRecord.CertifiedBlock createBlock(int epoch) {
    return new TrafficRecord.CertifiedBlock(
        new BlockId(1 + epoch, Digest.ZERO), epoch, false, false);
  }
}
