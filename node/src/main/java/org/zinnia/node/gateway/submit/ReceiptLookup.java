package org.zinnia.node.gateway.submit;

import com.google.protobuf.UnsafeByteOperations;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.history.receipt.BlockResults;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.Ids;

/**
 * Finds the receipts of used sequence numbers on its own thread. It sweeps the heights upward, and
 * new lookups join the sweep, so the cost per receipt falls as the load rises.
 */
public final class ReceiptLookup {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReceiptLookup.class);

  /** The answers of one intake task share one message for each stream. */
  private static final int FLUSH_ANSWER_COUNT = 2_048;

  /** A longer sweep does not return to a block while the cache would still hold it. */
  private static final int LONG_SWEEP_BLOCK_COUNT = 128;

  private static final long FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final ReplicaHost host;
  private final ChainAccess chain;
  private final Responder responder;
  private final Executor lookupThread;
  private final Executor intakeThread;
  private final Queue<List<PendingEntry>> queue = new ConcurrentLinkedQueue<>();

  // Lookup thread only.
  private final LookupSweep<PendingEntry> sweep = new LookupSweep<>();
  private final List<Runnable> answers = new ArrayList<>();

  private long lastFlushNanos = System.nanoTime();

  ReceiptLookup(
      ReplicaHost host,
      ChainAccess chain,
      Responder responder,
      Executor lookupThread,
      Executor intakeThread) {
    this.host = host;
    this.chain = chain;
    this.responder = responder;
    this.lookupThread = lookupThread;
    this.intakeThread = intakeThread;
  }

  private static Wire.EntryResult.Builder encodeResult(BlockResults block, int leafIndex) {
    return WireCodec.encodeResult(
        UnsafeByteOperations.unsafeWrap(block.copyContent(leafIndex)),
        block.getOutcome(leafIndex),
        leafIndex,
        block.getPath(leafIndex));
  }

  /** An entry for which a read fails is refused as expired. */
  void queueEntries(List<PendingEntry> entries) {
    queue.add(entries);
    lookupThread.execute(this::answerNextBlock);
  }

  /** Each block is a task of its own, so that a shutdown does not wait for the sweep. */
  private void answerNextBlock() {
    for (int count = queue.size(); count > 0; count--) {
      readEntries(queue.remove(), this::groupByHeight);
    }
    LookupSweep.Step<PendingEntry> step = sweep.pollStep();
    if (step != null) {
      readEntries(step.lookups(), entries -> answerEntries(step.height(), entries));
      lookupThread.execute(this::answerNextBlock);
    }
    if (!answers.isEmpty()
        && (sweep.getBlockCount() == 0
            || answers.size() >= FLUSH_ANSWER_COUNT
            || System.nanoTime() - lastFlushNanos >= FLUSH_INTERVAL_NANOS)) {
      List<Runnable> flushed = List.copyOf(answers);
      answers.clear();
      lastFlushNanos = System.nanoTime();
      intakeThread.execute(() -> flushed.forEach(Runnable::run));
    }
  }

  private void readEntries(List<PendingEntry> entries, Consumer<List<PendingEntry>> reader) {
    try {
      reader.accept(entries);
    } catch (UncheckedIOException exception) {
      LOGGER.warn("cannot look up receipts: {}", exception.getMessage());
      entries.forEach(
          entry ->
              answers.add(() -> responder.refuseEntry(entry, Wire.Refusal.Reason.REASON_EXPIRED)));
    }
  }

  private void groupByHeight(List<PendingEntry> entries) {
    ChainStore store = host.getStore();
    for (PendingEntry entry : entries) {
      long height =
          entry.sequence < 0 ? -1 : store.findEntryHeight(entry.gatewayId, entry.sequence);
      if (height < 0) {
        boolean isUnused =
            entry.sequence < 0
                || chain.createReader(host.getHead()).isUnused(entry.gatewayId, entry.sequence);
        answers.add(() -> responder.reportNoReceipt(entry, isUnused));
      } else {
        sweep.addLookup(Ids.getGatewayBank(entry.gatewayId), height, entry);
      }
    }
  }

  private void answerEntries(long height, List<PendingEntry> entries) {
    BlockResults block =
        sweep.getBlockCount() < LONG_SWEEP_BLOCK_COUNT
            ? chain.getResults().readCommittedBlock(height)
            : chain.getResults().scanCommittedBlock(height);
    BlockProof proof =
        block == null
            ? null
            : chain.createReader(host.getHead()).findBlockProof(block.getBlock().getHeader());
    if (block == null || proof == null) {
      entries.forEach(entry -> answers.add(() -> responder.reportNoReceipt(entry, false)));
      return;
    }
    EncodedProof blockProof = EncodedProof.of(proof);

    for (PendingEntry entry : entries) {
      int leafIndex = block.findLeafIndex(entry.gatewayId, entry.sequence);
      if (leafIndex < 0) {
        answers.add(() -> responder.reportNoReceipt(entry, false));
      } else {
        Wire.EntryResult.Builder result = encodeResult(block, leafIndex);
        answers.add(() -> responder.addReceipt(entry, blockProof, result));
      }
    }
  }
}
