package org.zinnia.testbed.check;

import java.util.HashSet;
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
  private final int bank;
  private final Set<EventKey> events = new HashSet<>();
  private long deliveredHeight;

  private record EventKey(int gateway, long sequence, BlockId block) {}

  FeedCheck(int bank) {
    this.bank = bank;
  }

  void addEvent(GatewayRecord.FeedEvent event) {
    EventKey key = new EventKey(event.gateway(), event.sequence(), event.block().id());
    if (event.isReversal()) {
      events.remove(key);
    } else {
      events.add(key);
    }
  }

  void setDeliveredHeight(long height) {
    deliveredHeight = height;
  }

  /** Requires that the history has been replayed into {@code transfers}. */
  void checkEvents(
      ClusterShape shape, TransferTable transfers, ChainExport chain, Verdicts verdicts) {
    transfers.visitTransfers(
        transfer -> {
          // Another shard's transfers can follow the end of the shard that read the feed.
          boolean isDue = transfer.getHeight() <= deliveredHeight || transfer.gateway() == bank;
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
