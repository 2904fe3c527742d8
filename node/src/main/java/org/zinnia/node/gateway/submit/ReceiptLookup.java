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
import org.zinnia.history.receipt.EntryLocator;
import org.zinnia.history.receipt.ResultLeaf;
import org.zinnia.ledger.api.LogPosition;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.host.ReplicaHost;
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
    // An expired entry is sent again, so a long sweep would otherwise grow with each retry. An
    // entry
    // never becomes pending again, so an outdated read of its stage only wastes work.
    requests.removeIf(request -> !request.entry.isPending());
    if (requests.isEmpty()) {
      return;
    }
    requests.sort(Comparator.comparingInt(request -> request.leafIndex));
    ProvenLeaves proven =
        ProvenLeaves.readLeaves(
            chain,
            chain.createReader(host.getHead()),
            height,
            requests.stream()
                .map(request -> new ProvenLeaves.Query(request.entry.getKey(), request.leafIndex))
                .toList(),
            /* isScan= */ sweep.getBlockCount() >= LONG_SWEEP_BLOCK_COUNT);
    if (proven == null && archiveLookup != null) {
      archiveLookup.queueRequests(requests);
      return;
    }
    for (int index = 0; index < requests.size(); index++) {
      Request request = requests.get(index);
      ResultLeaf leaf = proven == null ? null : proven.leaves().get(index);
      if (proven == null || leaf == null) {
        addMiss(request, Miss.BLOCK_UNAVAILABLE);
      } else {
        answers.add(() -> responder.addReceipt(request.entry, proven.block(), leaf));
      }
    }
  }

  private void addMiss(Request request, Miss miss) {
    answers.add(() -> request.onMiss(miss));
  }
}
