package org.zinnia.testbed.load;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.client.EventFeed;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.receipt.Receipt;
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
  private final Deque<List<Event>> nonFinalBatches = new ArrayDeque<>();

  private long finalHeight;

  /** Much smaller than its receipt, because finality can be delayed for millions of events. */
  private record Event(
      TrafficRecord.CertifiedBlock block, int leafIndex, int gateway, long orderNumber) {
    long getHeight() {
      return block.id().height();
    }
  }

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
        batch.reversals().stream().map(proof -> createEvent(proof.displacedReceipt())).toList(),
        batch.isFromOwnReceipts());
    List<Event> events = batch.transfers().stream().map(this::createEvent).toList();
    recordChanges(events, false);
    recorder.writeRecord(
        new TrafficRecord.FeedCursor(WallClock.getMicros(), feed, batch.completeHeight()));
    if (!events.isEmpty()) {
      nonFinalBatches.add(events);
    }
    finalHeight = batch.cursor().getFinalHeight();
    while (!nonFinalBatches.isEmpty()
        && nonFinalBatches.getFirst().getLast().getHeight() <= finalHeight) {
      nonFinalBatches.removeFirst();
    }
  }

  /** Withdraws the events of a lost branch, for which no replica has reversals. */
  void withdrawEventsAbove(long height) {
    withdrawEvents(
        nonFinalBatches.stream()
            .flatMap(List::stream)
            .filter(event -> event.getHeight() > Math.max(height, finalHeight))
            .filter(event -> getBookedLeaves(event.block.id()).get(event.leafIndex))
            .toList(),
        true);
    nonFinalBatches.clear();
  }

  private Event createEvent(Receipt receipt) {
    Order order = recorder.findOrder(receipt);
    return new Event(
        recorder.describeBlock(receipt.blockProof()),
        receipt.leafIndex(),
        order.gateway(),
        order.number());
  }

  private void withdrawEvents(List<Event> events, boolean isFromOwnReceipts) {
    recordChanges(events, true);
    for (Event event : recordsReversals ? events : List.<Event>of()) {
      recorder.writeRecord(
          new TrafficRecord.FeedReversal(
              WallClock.getMicros(),
              feed,
              event.gateway,
              event.orderNumber,
              event.block,
              isFromOwnReceipts));
    }
  }

  /** Writes one record for each run of {@code events} that shares a block. */
  private void recordChanges(List<Event> events, boolean isReversal) {
    for (int index = 0; index < events.size(); ) {
      TrafficRecord.CertifiedBlock block = events.get(index).block;
      BitSet bookedLeaves = getBookedLeaves(block.id());
      int eventCount = 0;
      long digest = 0;
      for (; index < events.size() && events.get(index).block.equals(block); index++) {
        Event event = events.get(index);
        if (bookedLeaves.get(event.leafIndex) == isReversal) {
          bookedLeaves.flip(event.leafIndex);
          eventCount++;
          digest += TrafficRecord.FeedChange.computeDigest(event.gateway, event.orderNumber);
        }
      }
      recorder.writeRecord(
          new TrafficRecord.FeedChange(
              WallClock.getMicros(), feed, block, isReversal, eventCount, digest));
    }
  }

  private BitSet getBookedLeaves(BlockId block) {
    return bookedLeavesByBlock.computeIfAbsent(block, _ -> new BitSet());
  }
}
