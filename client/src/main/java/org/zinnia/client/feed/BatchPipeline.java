package org.zinnia.client.feed;

import com.google.common.base.Suppliers;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * Gives the batches of one call in order, and has other threads decode and hash those that follow.
 * That is over half of the work of a feed that catches up. Not thread-safe.
 */
final class BatchPipeline {
  /** The reader decodes a smaller batch itself, in about the time of two thread switches. */
  private static final int MINIMUM_TASK_BYTES = 8 << 10;

  /** Bounds the memory, and the time for which other tasks of the executor wait. */
  private static final int MAXIMUM_QUEUED_BYTES = 1 << 20;

  /** {@code decoded} computes its result once, on the first thread that asks for it. */
  record ReceivedBatch(Wire.EventBatch message, Supplier<DecodedBatch> decoded) {}

  private final FeedTransport.Call call;
  private final Executor executor;
  private final Queue<ReceivedBatch> batches = new ArrayDeque<>();
  private long queuedBytes;

  BatchPipeline(FeedTransport.Call call, Executor executor) {
    this.call = call;
    this.executor = executor;
  }

  /** See {@link FeedTransport.Call#awaitBatch}. */
  void awaitBatch(long timeoutMillis) throws InterruptedException {
    if (batches.isEmpty()) {
      call.awaitBatch(timeoutMillis);
    }
  }

  boolean hasQueuedBatch() {
    return !batches.isEmpty() || call.hasQueuedBatch();
  }

  /** Returns null if no batch has arrived. Throws {@link UnavailableException} at the end. */
  @Nullable ReceivedBatch pollBatch() {
    ReceivedBatch next = batches.poll();
    if (next == null) {
      next = receiveBatch();
    } else {
      queuedBytes -= next.message.getSerializedSize();
    }
    if (next != null && next.message.getSerializedSize() >= MINIMUM_TASK_BYTES) {
      queueBatches();
    }
    return next;
  }

  private void queueBatches() {
    while (queuedBytes < MAXIMUM_QUEUED_BYTES
        && batches.size() < FeedTransport.Call.MAXIMUM_QUEUED_BATCH_COUNT
        && call.hasQueuedBatch()) {
      ReceivedBatch batch = receiveBatch();
      if (batch == null) {
        return;
      }
      batches.add(batch);
      queuedBytes += batch.message.getSerializedSize();
      if (batch.message.getSerializedSize() >= MINIMUM_TASK_BYTES) {
        startDecoding(batch);
      }
    }
  }

  private @Nullable ReceivedBatch receiveBatch() {
    Wire.EventBatch message = call.pollBatch();
    return message == null
        ? null
        : new ReceivedBatch(message, Suppliers.memoize(() -> DecodedBatch.decodeBatch(message)));
  }

  private void startDecoding(ReceivedBatch batch) {
    try {
      executor.execute(() -> decodeAhead(batch));
    } catch (RejectedExecutionException exception) {
      // The runtime is closing. The reader can still decode the batch.
    }
  }

  private static void decodeAhead(ReceivedBatch batch) {
    try {
      var unused = batch.decoded.get();
    } catch (InvalidDataException exception) {
      // The reader repeats the decoding, and gets this failure after the earlier batches.
    }
  }
}
