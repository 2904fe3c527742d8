package org.zinnia.testbed.load;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import org.zinnia.client.EventFeed;
import org.zinnia.client.EventId;
import org.zinnia.client.LostBranchException;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Records one bank's feed of saved or of final events at its own replica, and resumes it after each
 * failure.
 */
final class FeedProbe {
  private static final long RETRY_MILLIS = 500;

  private final int bank;
  private final boolean isFinalFeed;
  private final QueryClient client;
  private final GatewayRecorder recorder;
  private final FeedProgress progress = new FeedProgress();

  /** The delivered events above the cursor's final height. */
  private final Map<EventId, Receipt> nonFinalEvents = new LinkedHashMap<>();

  private Wire.EventCursor cursor;

  FeedProbe(
      int bank,
      boolean isFinalFeed,
      long startHeight,
      QueryClient client,
      GatewayRecorder recorder) {
    this.bank = bank;
    this.isFinalFeed = isFinalFeed;
    this.client = client;
    this.recorder = recorder;
    cursor = Wire.EventCursor.newBuilder().setStartHeight(startHeight).build();
  }

  FeedProgress getProgress() {
    return progress;
  }

  /** Runs until it is interrupted. */
  void runFeed() throws InterruptedException {
    while (true) {
      try (EventFeed feed = client.watchEvents(cursor, !isFinalFeed)) {
        while (true) {
          EventFeed.Batch batch = feed.readBatch();
          recorder.recordFeedBatch(bank, isFinalFeed, batch);
          cursor = batch.cursor();
          trackEvents(batch);
          progress.recordFailure(batch.failoverReason());
          progress.recordBatch(cursor, batch.transfers().size() + batch.reversals().size());
        }
      } catch (LostBranchException exception) {
        nonFinalEvents.values().stream()
            .filter(receipt -> getHeight(receipt) > exception.getHeight())
            .forEach(receipt -> recorder.recordFeedEvent(bank, receipt, true, isFinalFeed, true));
        nonFinalEvents.clear();
        cursor = exception.getCursor();
      } catch (UnavailableException | RejectedExecutionException exception) {
        progress.recordFailure(exception.getMessage());
        Thread.sleep(RETRY_MILLIS);
      }
    }
  }

  private void trackEvents(EventFeed.Batch batch) {
    batch.reversals().forEach(proof -> nonFinalEvents.remove(EventId.of(proof)));
    batch.transfers().forEach(receipt -> nonFinalEvents.put(EventId.of(receipt), receipt));
    Iterator<Receipt> events = nonFinalEvents.values().iterator();
    while (events.hasNext() && getHeight(events.next()) <= cursor.getFinalHeight()) {
      events.remove();
    }
  }

  private static long getHeight(Receipt receipt) {
    return receipt.blockProof().header().height();
  }
}
