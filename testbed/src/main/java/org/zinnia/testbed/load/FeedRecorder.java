package org.zinnia.testbed.load;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.client.EventFeed;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.record.WallClock;
import org.zinnia.testbed.scenario.Order;

/**
 * Books one feed as an application would: an event counts once, and a reversal withdraws it. It
 * records the count and the digest of each block's changes, not each event. Not thread-safe.
 */
final class FeedRecorder {
  private final TrafficRecord.Feed feed;
  private final boolean recordsReversals;
  private final GatewayRecorder recorder;
  private final Map<BlockId, BitSet> bookedLeavesByBlock = new HashMap<>();

  /** The events of the batches that end above the cursor's final height. */
  private final Deque<List<Receipt>> nonFinalBatches = new ArrayDeque<>();

  private long finalHeight;

  /** {@code recordsReversals} adds a record for each reversal, to compare two feeds of a bank. */
  FeedRecorder(TrafficRecord.Feed feed, boolean recordsReversals, GatewayRecorder recorder) {
    this.feed = feed;
    this.recordsReversals = recordsReversals;
    this.recorder = recorder;
  }

  TrafficRecord.Feed getFeed() {
    return feed;
  }

  void recordBatch(EventFeed.Batch batch) {
    withdrawEvents(
        batch.reversals().stream().map(ReversalProof::displacedReceipt).toList(),
        batch.isFromOwnReceipts());
    recordChanges(batch.transfers(), false);
    recorder.writeRecord(
        new TrafficRecord.FeedCursor(WallClock.getMicros(), feed, batch.cursor().getHeight()));
    if (!batch.transfers().isEmpty()) {
      nonFinalBatches.add(batch.transfers());
    }
    finalHeight = batch.cursor().getFinalHeight();
    while (!nonFinalBatches.isEmpty()
        && getHeight(nonFinalBatches.getFirst().getLast()) <= finalHeight) {
      nonFinalBatches.removeFirst();
    }
  }

  /** Withdraws the events of a lost branch, for which no replica has reversals. */
  void withdrawEventsAbove(long height) {
    withdrawEvents(
        nonFinalBatches.stream()
            .flatMap(List::stream)
            .filter(receipt -> getHeight(receipt) > Math.max(height, finalHeight))
            .filter(
                receipt ->
                    getBookedLeaves(recorder.describeBlock(receipt.blockProof()))
                        .get(receipt.leafIndex()))
            .toList(),
        true);
    nonFinalBatches.clear();
  }

  private void withdrawEvents(List<Receipt> receipts, boolean isFromOwnReceipts) {
    recordChanges(receipts, true);
    for (Receipt receipt : recordsReversals ? receipts : List.<Receipt>of()) {
      Order order = recorder.findOrder(receipt);
      recorder.writeRecord(
          new TrafficRecord.FeedReversal(
              WallClock.getMicros(),
              feed,
              order.gateway(),
              order.number(),
              recorder.describeBlock(receipt.blockProof()),
              isFromOwnReceipts));
    }
  }

  /** Writes one record for each run of {@code receipts} that shares a block. */
  private void recordChanges(List<Receipt> receipts, boolean isReversal) {
    for (int index = 0; index < receipts.size(); ) {
      TrafficRecord.CertifiedBlock block = recorder.describeBlock(receipts.get(index).blockProof());
      BlockHeader header = receipts.get(index).blockProof().header();
      BitSet bookedLeaves = getBookedLeaves(block);
      int eventCount = 0;
      long digest = 0;
      for (;
          index < receipts.size() && receipts.get(index).blockProof().header().equals(header);
          index++) {
        Receipt receipt = receipts.get(index);
        if (bookedLeaves.get(receipt.leafIndex()) == isReversal) {
          bookedLeaves.flip(receipt.leafIndex());
          eventCount++;
          digest += TrafficRecord.FeedChange.computeDigest(receipt.content().id());
        }
      }
      recorder.writeRecord(
          new TrafficRecord.FeedChange(
              WallClock.getMicros(), feed, block, isReversal, eventCount, digest));
    }
  }

  private BitSet getBookedLeaves(TrafficRecord.CertifiedBlock block) {
    return bookedLeavesByBlock.computeIfAbsent(block.id(), _ -> new BitSet());
  }

  private static long getHeight(Receipt receipt) {
    return receipt.blockProof().header().height();
  }
}
