package org.zinnia.client.submit;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.connection.BlockCache;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.grpc.SharedProofs;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.chain.BlockHeader;

/**
 * The answers to lookups that are received but not verified. A near replica sends them several
 * times as fast as a loop verifies them, so new receipts would wait behind them for seconds, on
 * every stream of that loop. See journal/receipts-after-a-fork.md. Runs on the client's loop.
 */
final class SuccessorQueue {
  /** Above this, the responses are verified as they arrive, and flow control slows the replica. */
  private static final long MAXIMUM_BYTES = 16 << 20;

  /** What one task verifies, rounded up to whole responses. */
  private static final int TASK_BYTES = 32 << 10;

  /** The memory of a queued response beyond its encoded length. */
  private static final int OVERHEAD_BYTES = 512;

  interface Handler {
    /** The iteration throws like that of {@link SharedProofs#restoreProofs}. */
    void onSuccessors(SubmitStream stream, Iterable<Wire.BlockReceipts> blocks);
  }

  private record QueuedResponse(
      SubmitStream stream, Iterator<Wire.BlockReceipts> blocks, int byteCount) {}

  private final Caller caller;
  private final Outbox outbox;
  private final Handler handler;
  private final Queue<QueuedResponse> responses = new ArrayDeque<>(0);
  private long queuedBytes;
  private boolean isScheduled;

  SuccessorQueue(Caller caller, Outbox outbox, Handler handler) {
    this.caller = caller;
    this.outbox = outbox;
    this.handler = handler;
  }

  /**
   * Returns the blocks of {@code response} that must be verified now, for one iteration. A replica
   * sends those of new entries first, so that iteration queues the rest at the first block of a
   * fork.
   */
  Iterable<Wire.BlockReceipts> splitResponse(SubmitStream stream, Wire.SubmitResponse response) {
    Iterable<Wire.BlockReceipts> all = SharedProofs.restoreProofs(response.getBlocksList());
    if (!outbox.hasLookups() || queuedBytes > MAXIMUM_BYTES) {
      return all;
    }
    PeekingIterator<Wire.BlockReceipts> blocks = Iterators.peekingIterator(all.iterator());
    return () ->
        new AbstractIterator<>() {
          @Override
          protected Wire.@Nullable BlockReceipts computeNext() {
            if (blocks.hasNext() && !isOfFork(blocks.peek())) {
              return blocks.next();
            }
            if (blocks.hasNext()) {
              addResponse(
                  new QueuedResponse(
                      stream, blocks, OVERHEAD_BYTES + response.getSerializedSize()));
            }
            return endOfData();
          }
        };
  }

  void clear() {
    responses.clear();
    queuedBytes = 0;
  }

  /** Only a final block is queued, because a final proof that follows it would be ignored. */
  private boolean isOfFork(Wire.BlockReceipts block) {
    if (block.getFinality() != Wire.Finality.FINALITY_FINAL) {
      return false;
    }
    BlockHeader header = BlockCache.readHeader(block.getBlockProof());
    return header.hasFlag(BlockHeader.REPLAY)
        || header.epoch() < caller.getRuntime().getHistory().getEpoch();
  }

  private void addResponse(QueuedResponse response) {
    responses.add(response);
    queuedBytes += response.byteCount;
    scheduleTask();
  }

  private void scheduleTask() {
    if (!isScheduled && !responses.isEmpty()) {
      isScheduled = true;
      caller.getLoop().executeInBackground(this::verifyResponses);
    }
  }

  private void verifyResponses() {
    try {
      for (int byteCount = 0; byteCount < TASK_BYTES && !responses.isEmpty(); ) {
        QueuedResponse response = responses.remove();
        queuedBytes -= response.byteCount;
        byteCount += response.byteCount;
        handler.onSuccessors(response.stream, () -> response.blocks);
      }
    } finally {
      isScheduled = false;
      scheduleTask();
    }
  }
}
