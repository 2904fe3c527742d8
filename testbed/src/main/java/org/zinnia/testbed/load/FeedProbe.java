package org.zinnia.testbed.load;

import java.util.concurrent.RejectedExecutionException;
import org.zinnia.client.EventFeed;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;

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
          progress.recordBatch(cursor, batch.transfers().size() + batch.reversals().size());
        }
      } catch (UnavailableException | RejectedExecutionException exception) {
        Thread.sleep(RETRY_MILLIS);
      }
    }
  }
}
