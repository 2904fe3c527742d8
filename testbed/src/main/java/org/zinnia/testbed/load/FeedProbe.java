package org.zinnia.testbed.load;

import java.util.concurrent.RejectedExecutionException;
import org.zinnia.client.EventFeed;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;

/**
 * Records one bank's feed of saved events at its own replica, and resumes it after each failure.
 */
final class FeedProbe {
  private static final long RETRY_MILLIS = 500;

  private final int bank;
  private final QueryClient client;
  private final GatewayRecorder recorder;
  private Wire.EventCursor cursor;
  private volatile long deliveredHeight;

  FeedProbe(int bank, long startHeight, QueryClient client, GatewayRecorder recorder) {
    this.bank = bank;
    this.client = client;
    this.recorder = recorder;
    cursor = Wire.EventCursor.newBuilder().setStartHeight(startHeight).build();
  }

  /** Returns the height up to which the feed has delivered its events. */
  long getDeliveredHeight() {
    return deliveredHeight;
  }

  /** Runs until it is interrupted. */
  void runFeed() throws InterruptedException {
    while (true) {
      try (EventFeed feed = client.watchEvents(cursor, true)) {
        while (true) {
          EventFeed.Batch batch = feed.readBatch();
          recorder.recordFeedBatch(bank, batch);
          cursor = batch.cursor();
          deliveredHeight = cursor.getHeight();
        }
      } catch (UnavailableException | RejectedExecutionException exception) {
        Thread.sleep(RETRY_MILLIS);
      }
    }
  }
}
