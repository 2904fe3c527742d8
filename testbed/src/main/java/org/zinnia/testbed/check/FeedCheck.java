package org.zinnia.testbed.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.testbed.record.ChainExport;
import org.zinnia.testbed.record.GatewayRecord;
import org.zinnia.testbed.scenario.ClusterShape;

/**
 * Applies one bank's feed as an application would: a reversal withdraws its event. What remains
 * must be exactly the bank's applied transfers in the history.
 */
final class FeedCheck {
  /** How much later than the feed of saved events the final feed may deliver a reversal. */
  private static final long REVERSAL_DELAY_MICROS = 10_000_000;

  private final int bank;
  private final boolean isFinalFeed;
  private final Map<EventKey, GatewayRecord.FeedEvent> reversals = new HashMap<>();
  private int highestEpoch;
  private long lastBatchMicros;
  private final Set<EventKey> events = new HashSet<>();
  private final Map<BlockId, Long> deliveryMicrosByBlock = new HashMap<>();
  private long deliveredHeight;
  private long lastReversalMicros;

  private record EventKey(int gateway, long sequence, BlockId block) {}

  FeedCheck(int bank, boolean isFinalFeed) {
    this.isFinalFeed = isFinalFeed;
    this.bank = bank;
  }

  void addEvent(GatewayRecord.FeedEvent event) {
    EventKey key = new EventKey(event.gateway(), event.sequence(), event.block().id());
    if (event.isReversal()) {
      events.remove(key);
      reversals.put(key, event);
      lastReversalMicros = event.timeMicros();
    } else {
      events.add(key);
      deliveryMicrosByBlock.put(key.block, event.timeMicros());
      highestEpoch = Math.max(highestEpoch, event.block().epoch());
    }
  }

  boolean isFinalFeed() {
    return isFinalFeed;
  }

  long getLastReversalMicros() {
    return lastReversalMicros;
  }

  Map<BlockId, Long> getDeliveryMicrosByBlock() {
    return deliveryMicrosByBlock;
  }

  void setCursor(GatewayRecord.FeedCursor cursor) {
    deliveredHeight = cursor.height();
    lastBatchMicros = cursor.timeMicros();
  }

  /** A bank that books only final events must still learn that a saved transfer was reverted. */
  void checkReversals(FeedCheck savedFeed, TransferTable transfers, Verdicts verdicts) {
    savedFeed.reversals.forEach(
        (key, reversal) -> {
          TransferTable.Row transfer = transfers.findTransfer(key.gateway, key.sequence);
          if (transfer != null
              && transfer.hasFlag(TransferTable.Flag.HAS_REVERSAL_PROOF)
              && reversal.block().epoch() < highestEpoch
              && reversal.timeMicros() + REVERSAL_DELAY_MICROS < lastBatchMicros) {
            verdicts.checkCase(
                Promise.FEED_MATCHES_HISTORY,
                reversals.containsKey(key),
                () ->
                    "the final feed of bank %d lacks the reversal of %s".formatted(bank, transfer));
          }
        });
  }

  /** Requires that the history has been replayed into {@code transfers}. */
  void checkEvents(
      ClusterShape shape, TransferTable transfers, ChainExport chain, Verdicts verdicts) {
    transfers.visitTransfers(
        transfer -> {
          // Another shard's transfers can follow the end of the shard that read the feed.
          boolean isDue =
              transfer.getHeight() <= deliveredHeight
                  || (transfer.gateway() == bank && !isFinalFeed);
          if (transfer.getOutcome() == Outcome.APPLIED && transfer.involvesBank(shape, bank)) {
            BlockId block = chain.links().get((int) transfer.getHeight()).id();
            boolean isDelivered =
                events.remove(new EventKey(transfer.gateway(), transfer.sequence(), block));
            verdicts.checkCase(
                Promise.FEED_MATCHES_HISTORY,
                isDelivered || !isDue,
                () ->
                    "the feed of bank %d, at height %d, lacks %s at height %d"
                        .formatted(bank, deliveredHeight, transfer, block.height()));
          }
        });
    for (EventKey event : events) {
      verdicts.addViolation(
          Promise.FEED_MATCHES_HISTORY,
          "the feed of bank %d never withdrew %s, which is not applied in the history"
              .formatted(bank, event));
    }
  }
}
