package org.zinnia.node.incident;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.history.branch.BranchListing;
import org.zinnia.history.branch.BranchReader;
import org.zinnia.history.incident.IncidentAnalysis;
import org.zinnia.history.incident.IncidentScope;
import org.zinnia.history.incident.IncidentSummary;
import org.zinnia.history.incident.JsonDocuments;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * Computes each incident's summary on first request, on {@code executor}, and stores it. Nothing is
 * computed during a recovery. Thread-safe.
 */
final class SummaryCache {
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final Logger LOG = LoggerFactory.getLogger(SummaryCache.class);

  /** {@code reason} says why {@code summary} is null. */
  record Result(@Nullable IncidentSummary summary, boolean isComputing, String reason) {}

  /** A summary changes only with these: by another fork, or by the branch of a withheld receipt. */
  private record Inputs(int newestEpoch, List<BranchReader> branches) {}

  private final class Computation {
    final Inputs inputs;
    volatile Result result = new Result(null, true, "reading the displaced blocks");
    volatile long endNanos;

    Computation(Inputs inputs) {
      this.inputs = inputs;
    }

    void recordProgress(long entryCount) {
      ChainHead head = host.getHead();
      if (executor.isShutdown()
          || head.isStale()
          || head.history().getEpoch() != inputs.newestEpoch) {
        throw new CancellationException("another epoch change or a shutdown has begun");
      }
      result = new Result(null, true, entryCount + " displaced entries are examined");
    }

    boolean isRetryDue() {
      Result current = result;
      return current.summary == null
          && !current.isComputing
          && System.nanoTime() - endNanos > RETRY_INTERVAL_NANOS;
    }
  }

  private final ReplicaHost host;
  private final ExecutorService executor;
  private final Map<Integer, Computation> computations = new HashMap<>();

  SummaryCache(ReplicaHost host, ExecutorService executor) {
    this.host = host;
    this.executor = executor;
  }

  /** Never waits for the computation. */
  synchronized Result requestSummary(ChainHead head, BranchListing listing, int epoch) {
    EpochHistory history = head.history();
    if (!new ChainReader(host.getStore(), head).isReconciled()) {
      return new Result(null, false, "the epoch change is not finished");
    }
    Inputs inputs = new Inputs(history.getEpoch(), listing.views());
    Computation known = computations.get(epoch);
    if (known != null
        && (known.result.isComputing || (known.inputs.equals(inputs) && !known.isRetryDue()))) {
      return known.result;
    }
    Computation computation = new Computation(inputs);
    computations.put(epoch, computation);
    executor.execute(() -> runComputation(computation, head, epoch));
    return computation.result;
  }

  private void runComputation(Computation computation, ChainHead head, int epoch) {
    Result result;
    try {
      result = new Result(loadOrComputeSummary(computation, head, epoch), false, "");
    } catch (RuntimeException exception) {
      result = new Result(null, false, String.valueOf(exception.getMessage()));
    }
    computation.endNanos = System.nanoTime();
    computation.result = result;
  }

  private IncidentSummary loadOrComputeSummary(Computation computation, ChainHead head, int epoch) {
    ChainStore store = host.getStore();
    EpochHistory history = head.history();
    IncidentScope.requireBackfill(store, history, epoch);
    IncidentScope scope =
        IncidentScope.find(history, epoch, LateCertificates.load(store::getDocument), store);
    // The documents without "v2" have net changes that omit cancels.
    String name = "incident-summary-v2-" + epoch;
    IncidentSummary stored = JsonDocuments.load(store, name, IncidentSummary.class);
    if (stored != null && stored.isCurrent(scope)) {
      return stored;
    }
    IncidentSummary summary =
        IncidentAnalysis.computeSummary(
            scope,
            store,
            IncidentAnalysis.selectState(head.checkpoint(), history),
            computation::recordProgress,
            _ -> {});
    host.saveDocument(name, JsonDocuments.encode(summary)).join();
    LOG.atInfo()
        .addKeyValue("incident", epoch)
        .addKeyValue("kept_count", summary.keptCount())
        .addKeyValue("replayed_count", summary.replayedCount())
        .addKeyValue("reverted_count", summary.revertedCount())
        .log("incident summarized");
    return summary;
  }
}
