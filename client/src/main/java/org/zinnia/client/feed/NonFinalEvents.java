package org.zinnia.client.feed;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.EventFeed;
import org.zinnia.client.EventId;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * The newest saved events that a feed has delivered. If every replica loses their blocks, these
 * receipts are all that their reversals can be built from. Not thread-safe.
 */
public final class NonFinalEvents {
  static final int MAXIMUM_EVENT_COUNT = 16_384;

  /** In the order of delivery. An event that the feed has repeated occurs twice. */
  private final Deque<Receipt> events = new ArrayDeque<>();

  /** Every delivered event above this height is in {@link #events}, or withdrawn. */
  private long omittedHeight;

  /** An earlier feed has delivered events up to {@code deliveredHeight}. */
  public NonFinalEvents(long deliveredHeight) {
    omittedHeight = deliveredHeight;
  }

  public void recordBatch(EventFeed.Batch batch) {
    long finalHeight = batch.cursor().getFinalHeight();
    // Most reversals of a long fork are of events that have been omitted.
    List<Receipt> displaced =
        batch.reversals().stream()
            .map(ReversalProof::displacedReceipt)
            .filter(receipt -> getHeight(receipt) > omittedHeight)
            .toList();
    if (!displaced.isEmpty()) {
      removeEvents(displaced);
    }
    for (Receipt receipt : batch.transfers()) {
      if (getHeight(receipt) > finalHeight) {
        events.add(receipt);
      } else {
        omittedHeight = Math.max(omittedHeight, getHeight(receipt));
      }
    }
    while (!events.isEmpty()
        && (events.size() > MAXIMUM_EVENT_COUNT || getHeight(events.getFirst()) <= finalHeight)) {
      omittedHeight = Math.max(omittedHeight, getHeight(events.removeFirst()));
    }
  }

  /** Returns null unless it has every delivered event above {@code height}. */
  public @Nullable List<Receipt> listEventsAbove(long height) {
    if (height < omittedHeight) {
      return null;
    }
    Map<EventId, Receipt> eventsById = new LinkedHashMap<>();
    events.stream()
        .filter(receipt -> getHeight(receipt) > height)
        .forEach(receipt -> eventsById.put(EventId.of(receipt), receipt));
    return List.copyOf(eventsById.values());
  }

  private void removeEvents(List<Receipt> displaced) {
    Map<BlockHeader, BitSet> leavesByBlock = new HashMap<>();
    BitSet anyLeaves = new BitSet();
    for (Receipt receipt : displaced) {
      anyLeaves.set(receipt.leafIndex());
      leavesByBlock
          .computeIfAbsent(receipt.blockProof().header(), unused -> new BitSet())
          .set(receipt.leafIndex());
    }
    events.removeIf(
        event -> {
          BitSet leaves =
              anyLeaves.get(event.leafIndex())
                  ? leavesByBlock.get(event.blockProof().header())
                  : null;
          return leaves != null && leaves.get(event.leafIndex());
        });
  }

  private static long getHeight(Receipt receipt) {
    return receipt.blockProof().header().height();
  }
}
