package org.zinnia.client.feed;

import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.EventFeed;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.EpochHistory;

/** The calls and the clock that an {@link EventFeed} uses. */
public interface FeedTransport {
  /** One WatchEvents call. Only {@link #awaitBatch} blocks, and it consumes nothing. */
  interface Call {
    /** A call receives ahead of its reader until it has queued this many batches or bytes. */
    int MAXIMUM_QUEUED_BATCH_COUNT = 256;

    int MAXIMUM_QUEUED_BYTES = 1 << 20;

    /** Returns once a batch has arrived, the call has ended, or the timeout has passed. */
    void awaitBatch(long timeoutMillis) throws InterruptedException;

    /**
     * Returns the next batch, or null if none has arrived. Throws {@link UnavailableException} once
     * the call has ended, and {@link InvalidDataException} for malformed proof deltas.
     */
    Wire.@Nullable EventBatch pollBatch();

    boolean hasQueuedBatch();

    void cancel();
  }

  /** One SubmitReceipt call. */
  interface ReceiptCall {
    /**
     * Returns null after the timeout. Throws {@link UnavailableException} if the call has failed.
     */
    Wire.@Nullable SubmitReceiptResponse pollResponse(long timeoutMillis)
        throws InterruptedException;
  }

  Call startCall(int bank, Wire.WatchEventsRequest request);

  ReceiptCall submitReceipt(int bank, Wire.SubmitReceiptRequest request);

  /**
   * Verifies the epoch records in {@code view}, and adds them to the history. Throws {@link
   * InvalidDataException} if the replica follows another successor of some epoch.
   */
  void acceptView(int bank, Wire.ReplicaView view);

  /** Returns {@code banks} with the nearest replicas first. Equally near ones keep their order. */
  List<Integer> sortByDistance(List<Integer> banks);

  EpochHistory getHistory();

  /** Returns the threads that decode batches ahead of the feed's reader. */
  Executor getWorkers();

  /** Blocks for {@code timeoutMillis}, while the feed has no call to wait for. */
  void awaitTimeout(long timeoutMillis) throws InterruptedException;

  long getTimeMillis();

  /** Returns the time since 1970, to compare with that of a block. */
  long getWallTimeMillis();
}
