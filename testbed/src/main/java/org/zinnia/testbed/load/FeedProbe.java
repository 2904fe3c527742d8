package org.zinnia.testbed.load;

import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.EventFeed;
import org.zinnia.client.LostBranchException;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;

/** Reads one bank's feed of saved or of final events, and resumes it after each failure. */
final class FeedProbe {
  private static final Logger LOGGER = LoggerFactory.getLogger(FeedProbe.class);
  private static final long RETRY_MILLIS = 500;

  private final QueryClient client;
  private final FeedRecorder recorder;
  private final FeedProgress progress = new FeedProgress();
  private Wire.EventCursor cursor;
  private int replicaBank;

  FeedProbe(long startHeight, QueryClient client, FeedRecorder recorder) {
    this.client = client;
    this.recorder = recorder;
    replicaBank = recorder.getFeed().bank();
    cursor = Wire.EventCursor.newBuilder().setStartHeight(startHeight).build();
  }

  FeedProgress getProgress() {
    return progress;
  }

  /** Runs until it is interrupted. */
  void runFeed() throws InterruptedException {
    boolean includesSaved = !recorder.getFeed().isFinal();
    while (true) {
      try (EventFeed feed = client.watchEvents(cursor, includesSaved)) {
        while (true) {
          EventFeed.Batch batch = feed.readBatch();
          recorder.recordBatch(batch);
          cursor = batch.cursor();
          recordFailure(batch.failoverReason());
          logMove(batch);
          progress.recordBatch(cursor, batch.transfers().size() + batch.reversals().size());
          if (batch.failoverReason() != null && cursor.getEpoch() == 0) {
            progress.recordUnconfirmedHeight(batch.deliveredHeight());
          }
        }
      } catch (LostBranchException exception) {
        recorder.withdrawEventsAbove(exception.getHeight());
        cursor = exception.getCursor();
      } catch (UnavailableException | RejectedExecutionException exception) {
        recordFailure(exception.getMessage());
        Thread.sleep(RETRY_MILLIS);
      }
    }
  }

  private void logMove(EventFeed.Batch batch) {
    if (batch.replicaBank() != replicaBank) {
      replicaBank = batch.replicaBank();
      LOGGER
          .atInfo()
          .addKeyValue("feed", recorder.getFeed())
          .addKeyValue("replica", replicaBank)
          .addKeyValue("height", batch.deliveredHeight())
          .addKeyValue("reason", batch.failoverReason())
          .log("a feed reads another replica");
    }
  }

  /** A final feed stops without a supermajority, so the drain does not wait for its branch. */
  private void recordFailure(@Nullable String reason) {
    progress.recordFailure(recorder.getFeed().isFinal() ? null : reason);
  }
}
