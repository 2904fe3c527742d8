package org.zinnia.testbed.check;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.testbed.record.TrafficRecord;

/**
 * Applies one bank's feed as an application would: a reversal withdraws its event. What remains
 * must be exactly the bank's applied transfers in the history.
 */
final class FeedCheck {
  /** How much later than the feed of saved events the final feed may deliver a reversal. */
  private static final long REVERSAL_DELAY_MICROS = 10_000_000;

  /** A feed that delivers a block this soon after its first receipt is current. */
  static final long MAXIMUM_LAG_MICROS = 2_000_000;

  private static final int NUMBER_BIT_COUNT = 40;

  private final int bank;
  private final boolean isFinalFeed;
  private final Map<BlockId, BookedEvents> blocks = new HashMap<>();
  private final Map<BlockId, BlockReversals> reversals = new HashMap<>();

  /** The displaced blocks of which a replica has listed a reversal in this feed. */
  private final Set<BlockId> listedBlocks = new HashSet<>();

  private int highestEpoch;
  private long lastBatchMicros;
  private final Map<BlockId, Long> deliveryMicrosByBlock = new HashMap<>();
  private long deliveredHeight;
  private long lastReversalMicros;
  private long endMicros;

  private record BookedEvents(long count, long digest) {
    static final BookedEvents NONE = new BookedEvents(0, 0);
  }

  private record BlockReversals(int epoch, Long2LongMap microsByTransferKey) {}

  FeedCheck(TrafficRecord.Feed feed) {
    isFinalFeed = feed.isFinal();
    bank = feed.bank();
  }

  void addChange(TrafficRecord.FeedChange change) {
    BlockId id = change.block().id();
    BookedEvents booked = blocks.getOrDefault(id, BookedEvents.NONE);
    long sign = change.isReversal() ? -1 : 1;
    blocks.put(
        id,
        new BookedEvents(
            booked.count + sign * change.eventCount(), booked.digest + sign * change.digest()));
    if (change.isReversal()) {
      lastReversalMicros = change.timeMicros();
    } else if (change.eventCount() > 0) {
      deliveryMicrosByBlock.put(id, change.timeMicros());
      highestEpoch = Math.max(highestEpoch, change.block().epoch());
    }
  }

  void addReversal(TrafficRecord.FeedReversal reversal) {
    reversals
        .computeIfAbsent(
            reversal.block().id(),
            _ -> new BlockReversals(reversal.block().epoch(), new Long2LongOpenHashMap()))
        .microsByTransferKey
        .put(createKey(reversal.gateway(), reversal.orderNumber()), reversal.timeMicros());
    if (!reversal.isFromOwnReceipt()) {
      listedBlocks.add(reversal.block().id());
    }
  }

  /** Returns when the feed's load shard finished. */
  long getEndMicros() {
    return endMicros;
  }

  void setEndMicros(long timeMicros) {
    endMicros = timeMicros;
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
    savedFeed.reversals.forEach(
        (id, savedBlock) -> {
          BlockReversals block = reversals.get(id);
          boolean isBlockLost =
              isBranchLostInEpoch.test(savedBlock.epoch)
                  && !savedFeed.listedBlocks.contains(id)
                  && !listedBlocks.contains(id);
          for (Long2LongMap.Entry reversal : savedBlock.microsByTransferKey.long2LongEntrySet()) {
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
                  block != null && block.microsByTransferKey.containsKey(key),
                  () ->
                      "the final feed of bank %d lacks the reversal of %s"
                          .formatted(bank, transfer));
            }
          }
        });
  }

  void checkEvents(FeedExpectation expectation, FirstReceipts receipts, Verdicts verdicts) {
    Map<BlockId, BookedEvents> remaining = new HashMap<>(blocks);
    for (FeedExpectation.Block block : expectation.getBlocks()) {
      BookedEvents expected = new BookedEvents(block.eventCounts()[bank], block.digests()[bank]);
      BookedEvents booked =
          Objects.requireNonNullElse(remaining.remove(block.id()), BookedEvents.NONE);
      if (block.id().height() > deliveredHeight && booked.count < expected.count) {
        checkMissingBlock(block, receipts, verdicts);
      } else if (expected.count > 0 || booked.count > 0) {
        verdicts.checkCase(
            Promise.FEED_MATCHES_HISTORY,
            booked.equals(expected),
            () ->
                "%s has %s at height %d; expected %s"
                    .formatted(describeFeed(), booked, block.id().height(), expected));
      }
    }
    remaining.forEach(
        (id, booked) ->
            verdicts.checkCase(
                Promise.FEED_MATCHES_HISTORY,
                booked.equals(BookedEvents.NONE),
                () ->
                    "%s never withdrew %d events of block %s, which the history does not apply"
                        .formatted(describeFeed(), booked.count, id)));
  }

  /** Another shard's transfers can follow the end of the shard that read the feed. */
  private void checkMissingBlock(
      FeedExpectation.Block block, FirstReceipts receipts, Verdicts verdicts) {
    TrafficRecord.Saved receipt = receipts.findReceipt(block.id(), isFinalFeed);
    boolean isDue =
        (block.hasReaderTransfer()[bank] && !isFinalFeed)
            || (receipt != null && receipt.timeMicros() + MAXIMUM_LAG_MICROS < endMicros);
    verdicts.checkCase(
        Promise.FEED_MATCHES_HISTORY,
        !isDue,
        () ->
            "%s is not current: it is confirmed to height %d, and lacks events of height %d"
                .formatted(describeFeed(), deliveredHeight, block.id().height()));
  }

  private String describeFeed() {
    return (isFinalFeed ? "the final feed of bank " : "the feed of bank ") + bank;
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
