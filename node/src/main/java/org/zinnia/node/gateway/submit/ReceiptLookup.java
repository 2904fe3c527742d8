package org.zinnia.node.gateway.submit;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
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
import org.zinnia.history.receipt.BlockExcerpt;
import org.zinnia.history.receipt.BlockResults;
import org.zinnia.history.receipt.EntryLocator;
import org.zinnia.history.receipt.ResultLeaf;
import org.zinnia.ledger.api.LogPosition;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.EntryKey;

/**
 * Finds the receipts of used ids on its own thread. It sweeps the heights upward, and new requests
 * join the sweep, so the cost per receipt falls as the load rises.
 */
final class ReceiptLookup {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReceiptLookup.class);

  /** The answers of one intake task share one message for each stream. */
  private static final int FLUSH_ANSWER_COUNT = 2_048;

  /** Lookups pause at this many unfinished intake tasks, which new receipts would wait behind. */
  private static final int MAXIMUM_FLUSH_COUNT = 2;

  /** A longer sweep does not return to a block while the cache would still hold it. */
  private static final int LONG_SWEEP_BLOCK_COUNT = 128;

  private static final long FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Why a lookup has no receipt. */
  enum Miss {
    /** No committed block has the id. */
    ABSENT,
    INDEX_UNAVAILABLE,
    /** The block is not readable or not provable now. */
    BLOCK_UNAVAILABLE
  }

  /** The lookup for one pending entry. The {@link Responder} gets its receipt. */
  abstract static class Request {
    final PendingEntry entry;

    /** As the payment index has it, or -1. Lookup thread only. */
    private int leafIndex = -1;

    Request(PendingEntry entry) {
      this.entry = entry;
    }

    /** Runs on the intake thread. */
    abstract void onMiss(Miss miss);
  }

  private final ReplicaHost host;
  private final ChainAccess chain;
  private final Responder responder;
  private final Executor lookupThread;
  private final Executor intakeThread;

  /** Takes the requests for which this lookup's thread may not wait for the object store. */
  private final @Nullable ReceiptLookup archiveLookup;

  private final Queue<List<Request>> queue = new ConcurrentLinkedQueue<>();
  private final AtomicInteger flushCount = new AtomicInteger();

  // Lookup thread only.
  private final LookupSweep<Request> sweep = new LookupSweep<>();
  private final List<Runnable> answers = new ArrayList<>();
  private long lastFlushNanos = System.nanoTime();

  ReceiptLookup(
      ReplicaHost host,
      ChainAccess chain,
      Responder responder,
      Executor lookupThread,
      Executor intakeThread,
      @Nullable ReceiptLookup archiveLookup) {
    this.host = host;
    this.chain = chain;
    this.responder = responder;
    this.lookupThread = lookupThread;
    this.intakeThread = intakeThread;
    this.archiveLookup = archiveLookup;
  }

  void queueRequests(List<Request> requests) {
    queue.add(requests);
    lookupThread.execute(this::answerNextBlock);
  }

  /** Each step is a task of its own, so that a shutdown does not wait for the sweep. */
  private void answerNextBlock() {
    if (flushCount.get() >= MAXIMUM_FLUSH_COUNT) {
      return;
    }
    for (int count = queue.size(); count > 0; count--) {
      readRequests(queue.remove(), requests -> requests.forEach(this::locateEntry));
    }
    LookupSweep.Step<Request> step = sweep.pollStep();
    if (step != null) {
      readRequests(step.lookups(), requests -> answerRequests(step.height(), requests));
      lookupThread.execute(this::answerNextBlock);
    }
    if (!answers.isEmpty()
        && (sweep.getBlockCount() == 0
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
      lookupThread.execute(this::answerNextBlock);
    }
    flushed.forEach(Runnable::run);
  }

  private void readRequests(List<Request> requests, Consumer<List<Request>> reader) {
    try {
      reader.accept(requests);
    } catch (UncheckedIOException exception) {
      LOGGER.warn("cannot look up receipts: {}", exception.getMessage());
      requests.forEach(request -> addMiss(request, Miss.INDEX_UNAVAILABLE));
    }
  }

  private void locateEntry(Request request) {
    EntryKey key = request.entry.getKey();
    if (key.id().isSequence() && key.id().getSequence() < 0) {
      addMiss(request, Miss.ABSENT);
      return;
    }
    long forgottenHeight = host.getHead().payments().forgottenHeight();
    EntryLocator locator = chain.getResults().getLocator();
    StoreRead<?> read =
        key.id().isSequence()
            ? locator.readEntryHeight(key, forgottenHeight)
            : locator.readIdPosition(key, forgottenHeight + 1, Long.MAX_VALUE);
    switch (read) {
      case StoreRead.Present<?>(LogPosition position) -> {
        request.leafIndex = position.leafIndex();
        sweep.addLookup(key.getBank(), position.height(), request);
      }
      case StoreRead.Present<?>(Object height) ->
          sweep.addLookup(key.getBank(), (Long) height, request);
      case StoreRead.Unavailable<?>(StoreRead.Cause cause, String _) -> {
        if (cause == StoreRead.Cause.ARCHIVE_MISSING && archiveLookup != null) {
          archiveLookup.queueRequests(List.of(request));
        } else {
          addMiss(request, Miss.INDEX_UNAVAILABLE);
        }
      }
      case StoreRead.Absent<?> _ -> addMiss(request, Miss.ABSENT);
    }
  }

  private void answerRequests(long height, List<Request> requests) {
    requests.sort(Comparator.comparingInt(request -> request.leafIndex));
    if (!tryAnswerFromExcerpt(height, requests)) {
      answerFromBlock(height, requests);
    }
  }

  /** Returns false, and answers nothing, unless the excerpt has every result. */
  private boolean tryAnswerFromExcerpt(long height, List<Request> requests) {
    BlockExcerpt excerpt = chain.getRecentResults().findExcerpt(chain.getStore(), height);
    if (excerpt == null) {
      return false;
    }
    List<ResultLeaf> leaves = new ArrayList<>(requests.size());
    for (Request request : requests) {
      ResultLeaf leaf = excerpt.findLeaf(request.leafIndex);
      if (leaf == null || !leaf.batch().getKey(leaf.index()).equals(request.entry.getKey())) {
        return false;
      }
      leaves.add(leaf);
    }
    BlockProof proof = chain.createReader(host.getHead()).findBlockProof(excerpt.getHeader());
    if (proof == null) {
      return false;
    }
    ProvenBlock proven = ProvenBlock.of(proof, excerpt);
    for (int index = 0; index < leaves.size(); index++) {
      addReceipt(requests.get(index), proven, leaves.get(index));
    }
    return true;
  }

  private void answerFromBlock(long height, List<Request> requests) {
    BlockResults block =
        sweep.getBlockCount() >= LONG_SWEEP_BLOCK_COUNT
            ? chain.getResults().scanCommittedBlock(height)
            : chain.getResults().readCommittedBlock(height);
    if (block == null && archiveLookup != null) {
      archiveLookup.queueRequests(requests);
      return;
    }
    BlockProof proof =
        block == null
            ? null
            : chain.createReader(host.getHead()).findBlockProof(block.getBlock().getHeader());
    if (block == null || proof == null) {
      requests.forEach(request -> addMiss(request, Miss.BLOCK_UNAVAILABLE));
      return;
    }
    ProvenBlock proven = ProvenBlock.of(proof, block.getTree());
    for (Request request : requests) {
      int leafIndex = block.findLeafIndex(request.entry.getKey());
      if (leafIndex < 0) {
        addMiss(request, Miss.BLOCK_UNAVAILABLE);
      } else {
        addReceipt(request, proven, block.getLeaf(leafIndex));
      }
    }
  }

  private void addReceipt(Request request, ProvenBlock block, ResultLeaf leaf) {
    answers.add(() -> responder.addReceipt(request.entry, block, leaf));
  }

  private void addMiss(Request request, Miss miss) {
    answers.add(() -> request.onMiss(miss));
  }
}
