package org.zinnia.testbed.check;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.testbed.record.ChainExport;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.scenario.ClusterShape;

/**
 * Applies one bank's feed as an application would: a reversal withdraws its event. What remains
 * must be exactly the bank's applied transfers in the history.
 */
final class FeedCheck {
  /** How much later than the feed of saved events the final feed may deliver a reversal. */
  private static final long REVERSAL_DELAY_MICROS = 10_000_000;

  private static final int NUMBER_BIT_COUNT = 40;

  private final int bank;
  private final boolean isFinalFeed;
  private final Map<BlockId, BlockEvents> blocks = new HashMap<>();

  /** The displaced blocks of which a replica has listed a reversal in this feed. */
  private final Set<BlockId> listedBlocks = new HashSet<>();

  private int highestEpoch;
  private long lastBatchMicros;
  private final Map<BlockId, Long> deliveryMicrosByBlock = new HashMap<>();
  private long deliveredHeight;
  private long lastReversalMicros;

  /** Both collections hold transfer keys, because a run at the peak has 15 million events. */
  private record BlockEvents(int epoch, LongSet events, Long2LongMap reversalMicros) {}

  FeedCheck(int bank, boolean isFinalFeed) {
    this.isFinalFeed = isFinalFeed;
    this.bank = bank;
  }

  void addEvent(TrafficRecord.FeedEvent event) {
    long key = createKey(event.gateway(), event.orderNumber());
    BlockEvents block =
        blocks.computeIfAbsent(
            event.block().id(),
            _ ->
                new BlockEvents(
                    event.block().epoch(), new LongOpenHashSet(), new Long2LongOpenHashMap(0)));
    if (event.isReversal()) {
      block.events.remove(key);
      block.reversalMicros.put(key, event.timeMicros());
      lastReversalMicros = event.timeMicros();
      if (!event.isFromOwnReceipt()) {
        listedBlocks.add(event.block().id());
      }
    } else {
      block.events.add(key);
      deliveryMicrosByBlock.put(event.block().id(), event.timeMicros());
      highestEpoch = Math.max(highestEpoch, event.block().epoch());
    }
  }

  int getBank() {
    return bank;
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

  void setCursor(TrafficRecord.FeedCursor cursor) {
    deliveredHeight = cursor.height();
    lastBatchMicros = cursor.timeMicros();
  }

  /**
   * A bank that books only final events must still learn that a saved transfer was reverted. In an
   * epoch with a lost branch, that holds for each block that a replica has listed in either feed.
   */
  void checkReversals(
      FeedCheck savedFeed,
      TransferTable transfers,
      IntPredicate isBranchLostInEpoch,
      Verdicts verdicts) {
    savedFeed.blocks.forEach(
        (id, savedBlock) -> {
          BlockEvents block = blocks.get(id);
          boolean isBlockLost =
              isBranchLostInEpoch.test(savedBlock.epoch)
                  && !savedFeed.listedBlocks.contains(id)
                  && !listedBlocks.contains(id);
          for (Long2LongMap.Entry reversal : savedBlock.reversalMicros.long2LongEntrySet()) {
            long key = reversal.getLongKey();
            TransferTable.Row transfer =
                transfers.findTransfer(getGateway(key), getOrderNumber(key));
            if (transfer != null
                && transfer.hasFlag(TransferTable.Flag.HAS_REVERSAL_PROOF)
                && savedBlock.epoch < highestEpoch
                && !isBlockLost
                && reversal.getLongValue() + REVERSAL_DELAY_MICROS < lastBatchMicros) {
              verdicts.checkCase(
                  Promise.FEED_MATCHES_HISTORY,
                  block != null && block.reversalMicros.containsKey(key),
                  () ->
                      "the final feed of bank %d lacks the reversal of %s"
                          .formatted(bank, transfer));
            }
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
            BlockId block = Objects.requireNonNull(chain.findId(transfer.getHeight()));
            BlockEvents delivered = blocks.get(block);
            boolean isDelivered =
                delivered != null
                    && delivered.events.remove(
                        createKey(transfer.gateway(), transfer.orderNumber()));
            verdicts.checkCase(
                Promise.FEED_MATCHES_HISTORY,
                isDelivered || !isDue,
                () ->
                    "the feed of bank %d, at height %d, lacks %s at height %d"
                        .formatted(bank, deliveredHeight, transfer, block.height()));
          }
        });
    blocks.forEach(
        (id, block) -> {
          for (long key : block.events.toLongArray()) {
            verdicts.addViolation(
                Promise.FEED_MATCHES_HISTORY,
                ("the feed of bank %d never withdrew transfer %d of gateway %d in block %s, which"
                        + " is not applied in the history")
                    .formatted(bank, getOrderNumber(key), getGateway(key), id));
          }
        });
  }

  private static long createKey(int gateway, long orderNumber) {
    return (long) gateway << NUMBER_BIT_COUNT | orderNumber;
  }

  private static int getGateway(long key) {
    return (int) (key >>> NUMBER_BIT_COUNT);
  }

  private static long getOrderNumber(long key) {
    return key & ((1L << NUMBER_BIT_COUNT) - 1);
  }
}
