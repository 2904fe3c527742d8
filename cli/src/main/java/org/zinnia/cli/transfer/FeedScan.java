package org.zinnia.cli.transfer;

import java.util.concurrent.TimeUnit;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.EventFeed;
import org.zinnia.client.QueryClient;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;

/**
 * Reads final events that one replica claims to hold already. Each block and event extends the
 * deadline a little, so a replica cannot hold a command with empty or tiny batches.
 */
final class FeedScan implements AutoCloseable {
  private static final long INITIAL_TIMEOUT_MILLIS = 15_000;
  private static final long ITEM_TIMEOUT_MILLIS = 50;

  /** A stale replica that has nothing to send will not have it soon. */
  private static final int MAXIMUM_IDLE_STALE_COUNT = 3;

  private final ClientRuntime runtime;
  private final EventFeed feed;
  private long remainingMillis = INITIAL_TIMEOUT_MILLIS;
  private long height;
  private long blockCount;
  private int idleStaleCount;

  FeedScan(ClientRuntime runtime, QueryClient client, long startHeight) {
    this.runtime = runtime;
    feed =
        client.watchEvents(
            Wire.EventCursor.newBuilder().setStartHeight(startHeight).build(), false);
    height = startHeight;
    blockCount = startHeight;
  }

  /** Throws {@link CommandException} if the replica is too slow. */
  EventFeed.Batch readBatch() throws InterruptedException {
    long startNanos = System.nanoTime();
    EventFeed.Batch batch = feed.readBatch();
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    long previousCount = blockCount;
    height = Math.max(height, batch.completeHeight());
    blockCount =
        Math.max(
            blockCount,
            height + WireCodec.countReversedBlocks(batch.cursor(), runtime.getHistory()));
    long itemCount =
        blockCount - previousCount + batch.transfers().size() + batch.reversals().size();
    remainingMillis =
        Math.min(
            INITIAL_TIMEOUT_MILLIS,
            remainingMillis + itemCount * ITEM_TIMEOUT_MILLIS - elapsedMillis);
    idleStaleCount = itemCount == 0 && batch.isStale() ? idleStaleCount + 1 : 0;
    if (remainingMillis < 0 || idleStaleCount >= MAXIMUM_IDLE_STALE_COUNT) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "replica %d does not deliver the events beyond height %d"
              .formatted(batch.replicaBank(), height));
    }
    return batch;
  }

  @Override
  public void close() {
    feed.close();
  }
}
