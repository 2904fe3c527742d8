package org.zinnia.cli.transfer;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.ThrottledProgress;
import org.zinnia.client.EventFeed;
import org.zinnia.protocol.receipt.Receipt;

/** Reads final events that one replica claims to hold already, within a {@link ScanDeadline}. */
final class FeedScan implements AutoCloseable {
  private final EventFeed feed;
  private final ScanDeadline deadline = new ScanDeadline();
  private long height;
  private long blockCount;

  /** Takes over {@code feed}, which starts above {@code startHeight}. */
  FeedScan(EventFeed feed, long startHeight) {
    this.feed = feed;
    height = startHeight;
    blockCount = startHeight;
  }

  /** Passes on each transfer above the start and up to {@code endHeight}, in log order. */
  void visitTransfers(long endHeight, Consumer<String> printProgress, Consumer<Receipt> visitor)
      throws InterruptedException {
    long startHeight = height;
    ThrottledProgress progress = new ThrottledProgress(printProgress);
    while (height < endHeight) {
      for (Receipt receipt : readBatch().transfers()) {
        long receiptHeight = receipt.blockProof().header().height();
        if (receiptHeight > startHeight && receiptHeight <= endHeight) {
          visitor.accept(receipt);
        }
      }
      progress.accept("Read up to block " + height + " of " + endHeight);
    }
  }

  /** Throws {@link CommandException} if the replica is too slow. */
  EventFeed.Batch readBatch() throws InterruptedException {
    long startNanos = System.nanoTime();
    EventFeed.Batch batch = feed.readBatch();
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    long previousCount = blockCount;
    height = Math.max(height, batch.completeHeight());
    blockCount = height + feed.getReversedBlockCount();
    long itemCount =
        blockCount - previousCount + batch.transfers().size() + batch.reversals().size();
    if (!deadline.recordBatch(itemCount, elapsedMillis, isReplicaStale())) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "replica %d does not deliver the events beyond height %d"
              .formatted(batch.replicaBank(), height));
    }
    return batch;
  }

  /** See {@link EventFeed#isReplicaStale}. */
  boolean isReplicaStale() {
    return feed.isReplicaStale();
  }

  @Override
  public void close() {
    feed.close();
  }
}
