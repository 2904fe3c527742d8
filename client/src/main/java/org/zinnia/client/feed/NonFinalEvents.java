package org.zinnia.client.feed;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.EventFeed;
import org.zinnia.client.EventId;
import org.zinnia.protocol.receipt.Receipt;

/**
 * The newest saved events that a feed has delivered. If every replica loses their blocks, these
 * receipts are all that their reversals can be built from. Not thread-safe.
 */
public final class NonFinalEvents {
  static final int MAXIMUM_EVENT_COUNT = 16_384;

  private final Map<EventId, Receipt> events = new LinkedHashMap<>();

  /** Every delivered event above this height is in {@link #events}, or withdrawn. */
  private long omittedHeight;

  /** An earlier feed has delivered events up to {@code deliveredHeight}. */
  public NonFinalEvents(long deliveredHeight) {
    omittedHeight = deliveredHeight;
  }

  static long getHeight(Receipt receipt) {
    return receipt.blockProof().header().height();
  }

  public void recordBatch(EventFeed.Batch batch) {
    long finalHeight = batch.cursor().getFinalHeight();
    batch.reversals().forEach(reversal -> events.remove(EventId.of(reversal)));
    for (Receipt receipt : batch.transfers()) {
      if (getHeight(receipt) > finalHeight) {
        events.put(EventId.of(receipt), receipt);
      } else {
        omittedHeight = Math.max(omittedHeight, getHeight(receipt));
      }
    }
    for (Iterator<Receipt> iterator = events.values().iterator(); iterator.hasNext(); ) {
      long height = getHeight(iterator.next());
      if (height > finalHeight && events.size() <= MAXIMUM_EVENT_COUNT) {
        break;
      }
      omittedHeight = Math.max(omittedHeight, height);
      iterator.remove();
    }
  }

  /** Returns null unless it has every delivered event above {@code height}. */
  public @Nullable List<Receipt> listEventsAbove(long height) {
    return height < omittedHeight
        ? null
        : events.values().stream().filter(receipt -> getHeight(receipt) > height).toList();
  }
}
