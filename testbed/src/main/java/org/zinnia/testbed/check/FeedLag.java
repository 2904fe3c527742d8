package org.zinnia.testbed.check;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.testbed.record.TrafficRecord;

/** How long after a block's first receipt the feeds deliver its events. */
record FeedLag(List<FeedCheck> feeds, FirstReceipts receipts) {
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
