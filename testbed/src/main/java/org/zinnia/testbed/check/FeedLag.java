package org.zinnia.testbed.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.testbed.record.GatewayRecord;

/** Finds when the feeds had caught up after a recovery. */
final class FeedLag {
  /** A feed that delivers a new block this soon after its first receipt has caught up. */
  private static final long FEED_LAG_MICROS = 2_000_000;

  private final Map<BlockId, Long> firstReceiptMicros = new HashMap<>();

  void addReceipt(GatewayRecord.Saved saved) {
    if (saved.block().epoch() > 0 && !saved.block().isReplay()) {
      firstReceiptMicros.merge(saved.block().id(), saved.timeMicros(), Math::min);
    }
  }

  /**
   * Returns when every feed had its reversals, and every feed of saved events was current. Returns
   * null if one never was, or there is none.
   */
  @Nullable Long findFeedsCurrentMicros(List<FeedCheck> feeds) {
    long latestMicros = 0;
    for (FeedCheck feed : feeds) {
      long reversedMicros = feed.getLastReversalMicros();
      latestMicros =
          Math.max(
              latestMicros,
              feed.isFinalFeed()
                  ? reversedMicros
                  : feed.getDeliveryMicrosByBlock().entrySet().stream()
                      .filter(delivery -> isPrompt(delivery.getKey(), delivery.getValue()))
                      .mapToLong(Map.Entry::getValue)
                      .filter(timeMicros -> timeMicros >= reversedMicros)
                      .min()
                      .orElse(Long.MAX_VALUE));
    }
    return latestMicros == 0 || latestMicros == Long.MAX_VALUE ? null : latestMicros;
  }

  private boolean isPrompt(BlockId block, long deliveryMicros) {
    Long receiptMicros = firstReceiptMicros.get(block);
    return receiptMicros != null && deliveryMicros - receiptMicros <= FEED_LAG_MICROS;
  }
}
