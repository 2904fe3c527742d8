package org.zinnia.node.gateway.submit;

import com.google.protobuf.UnsafeByteOperations;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.history.receipt.BlockResults;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.node.gateway.common.BacklogPhase;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;

/**
 * Finds the receipts of used sequence numbers on its own thread. It sweeps the heights upward, and
 * new lookups join the sweep, so the cost per receipt falls as the load rises. Resubmitted entries
 * have a sweep of their own, which takes turns with that of the lookups, and runs alone while a
 * recovery's backlog is admitted. The lookups of displaced receipts accumulate meanwhile.
 */
public final class ReceiptLookup {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReceiptLookup.class);

  /** The answers of one intake task share one message for each stream. */
  private static final int FLUSH_ANSWER_COUNT = 2_048;

  /** Lookups pause at this many unfinished intake tasks, which new receipts would wait behind. */
  private static final int MAXIMUM_FLUSH_COUNT = 2;

  /** A longer sweep does not return to a block while the cache would still hold it. */
  private static final int LONG_SWEEP_BLOCK_COUNT = 128;

  private static final long FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final class Lane {
    final Queue<List<PendingEntry>> queue = new ConcurrentLinkedQueue<>();

    /** Lookup thread only. */
    final LookupSweep<PendingEntry> sweep = new LookupSweep<>();
  }

  private final ReplicaHost host;
  private final ChainAccess chain;
  private final Responder responder;
  private final Executor lookupThread;
  private final Executor intakeThread;
  private final BacklogPhase backlog;

  /** Takes the entries for which this lookup's thread may not wait for the object store. */
  private final @Nullable ReceiptLookup archiveLookup;

  private final Lane resubmissions = new Lane();
  private final Lane lookups = new Lane();
  private final AtomicInteger flushCount = new AtomicInteger();

  // Lookup thread only.
  private final List<Runnable> answers = new ArrayList<>();

  private long lastFlushNanos = System.nanoTime();

  ReceiptLookup(
      ReplicaHost host,
      ChainAccess chain,
      Responder responder,
      BacklogPhase backlog,
      Executor lookupThread,
      Executor intakeThread,
      @Nullable ReceiptLookup archiveLookup) {
    this.host = host;
    this.chain = chain;
    this.responder = responder;
    this.backlog = backlog;
    this.lookupThread = lookupThread;
    this.intakeThread = intakeThread;
    this.archiveLookup = archiveLookup;
  }

  private static Wire.EntryResult.Builder encodeResult(BlockResults block, int leafIndex) {
    return WireCodec.encodeResult(
        UnsafeByteOperations.unsafeWrap(block.copyContent(leafIndex)),
        block.getOutcome(leafIndex),
        leafIndex,
        block.getPath(leafIndex));
  }

  /** Takes submitted entries whose numbers are used. One whose read fails is refused as expired. */
  void queueResubmissions(List<PendingEntry> entries) {
    resubmissions.queue.add(entries);
    resumeSweeps();
  }

  /** A lookup whose read fails is refused as expired. */
  void queueLookups(List<PendingEntry> entries) {
    lookups.queue.add(entries);
    resumeSweeps();
  }

  /** Call this when reads are no longer deferred. */
  void resumeSweeps() {
    lookupThread.execute(this::answerNextBlocks);
  }

  /** Each step is a task of its own, so that a shutdown does not wait for the sweep. */
  private void answerNextBlocks() {
    boolean hasResubmissions = advanceLane(resubmissions);
    boolean hasLookups =
        !backlog.isDeferringReads()
            && flushCount.get() < MAXIMUM_FLUSH_COUNT
            && advanceLane(lookups);
    if (hasResubmissions || hasLookups) {
      resumeSweeps();
    }
    if (!answers.isEmpty()
        && ((hasResubmissions ? resubmissions : lookups).sweep.getBlockCount() == 0
            || !(hasResubmissions || hasLookups)
            || answers.size() >= FLUSH_ANSWER_COUNT
            || System.nanoTime() - lastFlushNanos >= FLUSH_INTERVAL_NANOS)) {
      List<Runnable> flushed = List.copyOf(answers);
      answers.clear();
      lastFlushNanos = System.nanoTime();
      flushCount.incrementAndGet();
      intakeThread.execute(() -> sendAnswers(flushed));
    }
  }

  /** Runs on the intake thread. */
  private void sendAnswers(List<Runnable> flushed) {
    if (flushCount.getAndDecrement() == MAXIMUM_FLUSH_COUNT) {
      resumeSweeps();
    }
    flushed.forEach(Runnable::run);
  }

  /** Answers the next block of {@code lane}, and returns whether there was one. */
  private boolean advanceLane(Lane lane) {
    for (int count = lane.queue.size(); count > 0; count--) {
      readEntries(lane.queue.remove(), entries -> groupByHeight(entries, lane.sweep));
    }
    LookupSweep.Step<PendingEntry> step = lane.sweep.pollStep();
    if (step != null) {
      boolean isLongSweep = lane.sweep.getBlockCount() >= LONG_SWEEP_BLOCK_COUNT;
      readEntries(step.lookups(), entries -> answerEntries(step.height(), entries, isLongSweep));
    }
    return step != null;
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

  private void groupByHeight(List<PendingEntry> entries, LookupSweep<PendingEntry> sweep) {
    ChainStore store = host.getStore();
    for (PendingEntry entry : entries) {
      long height =
          entry.sequence < 0 ? -1 : store.findEntryHeight(entry.gatewayId, entry.sequence);
      if (height == BlockSource.PENDING_HEIGHT && archiveLookup != null) {
        archiveLookup.queueResubmissions(List.of(entry));
      } else if (height < 0) {
        boolean isUnused =
            entry.sequence < 0
                || chain
                    .createReader(host.getHead())
                    .isUnused(EntryKey.of(entry.gatewayId, EntryId.ofSequence(entry.sequence)));
        answers.add(() -> responder.reportNoReceipt(entry, isUnused));
      } else {
        sweep.addLookup(Ids.getGatewayBank(entry.gatewayId), height, entry);
      }
    }
  }

  private void answerEntries(long height, List<PendingEntry> entries, boolean isLongSweep) {
    BlockResults block =
        isLongSweep
            ? chain.getResults().scanCommittedBlock(height)
            : chain.getResults().readCommittedBlock(height);
    if (block == null && archiveLookup != null) {
      archiveLookup.queueResubmissions(entries);
      return;
    }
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
      int leafIndex =
          block.findLeafIndex(EntryKey.of(entry.gatewayId, EntryId.ofSequence(entry.sequence)));
      if (leafIndex < 0) {
        answers.add(() -> responder.reportNoReceipt(entry, false));
      } else {
        Wire.EntryResult.Builder result = encodeResult(block, leafIndex);
        answers.add(() -> responder.addReceipt(entry, blockProof, result));
      }
    }
  }
}
