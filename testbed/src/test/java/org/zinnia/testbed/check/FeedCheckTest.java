package org.zinnia.testbed.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.testbed.record.ExportedBlock;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.scenario.ClusterShape;

class FeedCheckTest {
  private static final TrafficRecord.Feed SAVED_FEED = new TrafficRecord.Feed(0, false);
  private static final TrafficRecord.Feed FINAL_FEED = new TrafficRecord.Feed(0, true);

  @ParameterizedTest
  @CsvSource({"false, false, 1", "false, true, 1", "true, false, 1", "true, true, 0"})
  void requiresEachReversalInTheFinalFeedUnlessItsBlockIsLost(
      boolean hasLostBranch, boolean isFromOwnReceipt, int expectedViolationCount) {
    var transfers = new TransferTable(new ClusterShape(4, 4, 8, 1_000, 0));
    transfers.addTransfer(new TrafficRecord.Sent(1, 0, 0, 0, 1, 5, false));
    Objects.requireNonNull(transfers.findTransfer(0, 0))
        .setFlag(TransferTable.Flag.HAS_REVERSAL_PROOF);
    var savedFeed = new FeedCheck(SAVED_FEED);
    savedFeed.addReversal(
        new TrafficRecord.FeedReversal(2, SAVED_FEED, 0, 0, createBlock(0), isFromOwnReceipt));
    var finalFeed = new FeedCheck(FINAL_FEED);
    finalFeed.addChange(new TrafficRecord.FeedChange(3, FINAL_FEED, createBlock(1), false, 1, 5));
    finalFeed.setCursor(new TrafficRecord.FeedCursor(60_000_000, FINAL_FEED, 2));
    var verdicts = new Verdicts();

    finalFeed.checkReversals(savedFeed, transfers, _ -> hasLostBranch, verdicts);

    assertThat(verdicts.getViolationCount(Promise.FEED_MATCHES_HISTORY))
        .isEqualTo(expectedViolationCount);
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, 1999000, 0",
    "false, false, 2002000, 1",
    "true, false, 2002000, 0",
    "true, true, 2002000, 1"
  })
  void requiresEachBlockWithAReceiptOverTwoSecondsBeforeTheEnd(
      boolean isFinalFeed, boolean isFinalReceipt, long endMicros, int expectedViolationCount) {
    var header = BlockHeader.createRoot(Digest.ZERO, 0, Instance.MAIN);
    var expectation = new FeedExpectation(new ClusterShape(4, 8, 8, 1_000, 0));
    var transfer = new ExportedBlock.Result(4, 0, 0, 1, 5, Outcome.APPLIED, 0);
    expectation.addBlock(new ExportedBlock(header, false, 0, 1, 1, List.of(transfer)));
    var receipts = new FirstReceipts();
    var block = new TrafficRecord.CertifiedBlock(header.computeId(), 0, false, isFinalReceipt);
    receipts.addReceipt(new TrafficRecord.Saved(1_000, 4, 0, block, Outcome.APPLIED));
    var feedId = isFinalFeed ? FINAL_FEED : SAVED_FEED;
    var feed = new FeedCheck(feedId);
    feed.setCursor(new TrafficRecord.FeedCursor(0, feedId, header.height() - 1));
    feed.setEndMicros(endMicros);
    var verdicts = new Verdicts();

    feed.checkEvents(expectation, receipts, verdicts);

    assertThat(verdicts.getViolations())
        .hasSize(expectedViolationCount)
        .allMatch(violation -> violation.message().contains("is not current"));
  }

  @ParameterizedTest
  @CsvSource({"30, 32, 0", "30, 33, 1", "29, 33, 0"})
  void requiresOnePromptBlockAfterARecoveryIfTheLoadLasts(
      int lastReceiptSeconds, int deliverySeconds, int expectedViolationCount) {
    var receipts = new FirstReceipts();
    var feed = new FeedCheck(SAVED_FEED);
    for (int seconds : List.of(0, lastReceiptSeconds)) {
      var block =
          new TrafficRecord.CertifiedBlock(new BlockId(seconds, Digest.ZERO), 1, false, false);
      receipts.addReceipt(
          new TrafficRecord.Saved(seconds * 1_000_000L, 4, 0, block, Outcome.APPLIED));
      feed.addChange(
          new TrafficRecord.FeedChange(
              deliverySeconds * 1_000_000L, SAVED_FEED, block, false, 1, 0));
    }
    var verdicts = new Verdicts();

    new FeedLag(List.of(feed), receipts)
        .checkCatchUp(feed, FeedLag.CATCH_UP_TIMEOUT_MICROS, verdicts);

    assertThat(verdicts.getViolations())
        .hasSize(expectedViolationCount)
        .allMatch(violation -> violation.message().contains("was never current"));
  }

  private static TrafficRecord.CertifiedBlock createBlock(int epoch) {
    return new TrafficRecord.CertifiedBlock(
        new BlockId(1 + epoch, Digest.ZERO), epoch, false, false);
  }
}
