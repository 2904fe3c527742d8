package org.zinnia.testbed.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.testbed.record.TrafficRecord;

/** Finds when the feeds had caught up after a recovery. */
final class FeedLag {
  /** A feed that delivers a new block this soon after its first receipt has caught up. */
  private static final long FEED_LAG_MICROS = 2_000_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final Map<BlockId, Long> firstReceiptMicros = new HashMap<>();

  void addReceipt(TrafficRecord.Saved saved) {
    if (saved.block().epoch() > 0 && !saved.block().isReplay()) {
      firstReceiptMicros.merge(saved.block().id(), saved.timeMicros(), Math::min);
    }
  }

  /**
   * Returns, by bank, when its feeds had their reversals and that of saved events was current. A
   * value is null if that never happened.
   */
  NavigableMap<Integer, @Nullable Long> findCurrentMicros(List<FeedCheck> feeds) {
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
            .filter(delivery -> isPrompt(delivery.getKey(), delivery.getValue()))
            .mapToLong(Map.Entry::getValue)
            .filter(timeMicros -> timeMicros >= reversedMicros)
            .min()
            .orElse(NEVER);
  }

  private boolean isPrompt(BlockId block, long deliveryMicros) {
    Long receiptMicros = firstReceiptMicros.get(block);
    return receiptMicros != null && deliveryMicros - receiptMicros <= FEED_LAG_MICROS;
  }
}
