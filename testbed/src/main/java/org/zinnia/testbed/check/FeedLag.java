package org.zinnia.testbed.check;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.testbed.record.TrafficRecord;

/** How long after a block's first receipt the feeds deliver its events. */
record FeedLag(List<FeedCheck> feeds, FirstReceipts receipts) {
  static final long CATCH_UP_TIMEOUT_MICROS = 30_000_000;

  private static final long NEVER = Long.MAX_VALUE;

  /**
   * Returns the lag of each measured block in each feed of saved events. A block that a feed never
   * delivered counts until the feed's end.
   */
  BankLatencies measureLag(CheckInput input, RunWindow window, FeedExpectation expectation) {
    BankLatencies lags = new BankLatencies(input.shape(), 3);
    for (FeedCheck feed : feeds) {
      for (FeedExpectation.Block block : expectation.getBlocks()) {
        TrafficRecord.Saved receipt = receipts.findReceipt(block.id(), false);
        if (!feed.isFinalFeed()
            && block.eventCounts()[feed.getBank()] > 0
            && receipt != null
            && window.isMeasured(receipt.timeMicros())) {
          long deliveryMicros =
              feed.getDeliveryMicrosByBlock().getOrDefault(block.id(), feed.getEndMicros());
          lags.addLatency(feed.getBank(), Math.max(0, deliveryMicros - receipt.timeMicros()));
        }
      }
    }
    return lags;
  }

  /**
   * Returns, by bank, when its feeds had their reversals and that of saved events was current after
   * a recovery. A value is null if that never happened.
   */
  NavigableMap<Integer, @Nullable Long> findCurrentMicros() {
    NavigableMap<Integer, @Nullable Long> microsByBank = new TreeMap<>();
    feeds.forEach(feed -> microsByBank.merge(feed.getBank(), findCurrentMicros(feed), Math::max));
    microsByBank.replaceAll((_, micros) -> Objects.equals(micros, NEVER) ? null : micros);
    return microsByBank;
  }

  /**
   * A feed that catches up only because the load has ended was never current. That counts as a
   * violation if the last epoch saved new transfers for {@code timeoutMicros}.
   */
  void checkCatchUp(FeedCheck savedFeed, long timeoutMicros, Verdicts verdicts) {
    List<TrafficRecord.Saved> newReceipts =
        receipts.listReceipts().stream().filter(saved -> !saved.block().isReplay()).toList();
    int epoch = newReceipts.stream().mapToInt(saved -> saved.block().epoch()).max().orElse(0);
    LongSummaryStatistics times =
        newReceipts.stream()
            .filter(saved -> saved.block().epoch() == epoch && !saved.block().isFinal())
            .mapToLong(TrafficRecord.Saved::timeMicros)
            .summaryStatistics();
    if (epoch > 0 && times.getCount() > 0 && times.getMax() - times.getMin() >= timeoutMicros) {
      verdicts.checkCase(
          Promise.FEED_MATCHES_HISTORY,
          savedFeed.getDeliveryMicrosByBlock().entrySet().stream()
              .anyMatch(delivery -> isPromptNewBlock(delivery.getKey(), delivery.getValue())),
          () ->
              "the feed of bank %d was never current, although epoch %d saved transfers for %d s"
                  .formatted(
                      savedFeed.getBank(), epoch, (times.getMax() - times.getMin()) / 1_000_000));
    }
  }

  private long findCurrentMicros(FeedCheck feed) {
    long reversedMicros = feed.getLastReversalMicros();
    return feed.isFinalFeed()
        ? reversedMicros
        : feed.getDeliveryMicrosByBlock().entrySet().stream()
            .filter(delivery -> isPromptNewBlock(delivery.getKey(), delivery.getValue()))
            .mapToLong(Map.Entry::getValue)
            .filter(timeMicros -> timeMicros >= reversedMicros)
            .min()
            .orElse(NEVER);
  }

  private boolean isPromptNewBlock(BlockId block, long deliveryMicros) {
    TrafficRecord.Saved receipt = receipts.findReceipt(block, false);
    return receipt != null
        && receipt.block().epoch() > 0
        && !receipt.block().isReplay()
        && deliveryMicros - receipt.timeMicros() <= FeedCheck.MAXIMUM_LAG_MICROS;
  }
}
