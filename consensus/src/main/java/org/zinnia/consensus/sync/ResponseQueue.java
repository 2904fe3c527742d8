package org.zinnia.consensus.sync;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.Budget;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.Message;

/**
 * Creates the answers to the peers' requests in the background: each peer's at the rate of its
 * budget, and the peers in turn, so that one peer's requests wait behind only a few of another's.
 */
final class ResponseQueue {
  static final int JOBS_PER_PEER = 8;
  private static final int MAXIMUM_RUNNING_COUNT = 8;

  /** Reading one header from the store costs about as much as sending this many bytes. */
  private static final int HEADER_COST_BYTES = 1 << 10;

  /** The same for a block that is not stored, which is searched in every index table. */
  static final int MISS_COST_BYTES = 16 << 10;

  /** {@code message} is null if there is no answer. */
  record Response(@Nullable Message message, long costBytes) {
    static final Response NONE = new Response(null, 0);

    static Response ofHeaders(Message message, int readCount) {
      return new Response(message, (long) readCount * HEADER_COST_BYTES);
    }

    static Response of(Message message) {
      return new Response(message, message.encode().length);
    }
  }

  private static final class Jobs {
    final ArrayDeque<Supplier<Response>> waiting = new ArrayDeque<>();
    int runningCount;
  }

  private final ReplicaContext context;

  /** The peer whose last job started longest ago is first. */
  private final Map<Peer, Jobs> jobsByPeer = new LinkedHashMap<>();

  private int runningCount;

  ResponseQueue(ReplicaContext context) {
    this.context = context;
  }

  /**
   * Drops the job if the peer has too many. If a read of the store fails, the peer gets {@code
   * fallback}: the store repairs itself, and a peer's request must not stop this replica.
   */
  void addJob(Peer peer, Supplier<Response> createResponse, @Nullable Message fallback) {
    Jobs jobs = jobsByPeer.computeIfAbsent(peer, _ -> new Jobs());
    if (jobs.waiting.size() + jobs.runningCount < JOBS_PER_PEER) {
      jobs.waiting.add(
          () -> {
            try {
              return createResponse.get();
            } catch (UncheckedIOException _) {
              return new Response(fallback, SyncServer.RESPONSE_BYTES);
            }
          });
      startJobs();
    }
  }

  /** Returns how many answers to {@code peer} are still to be created. */
  int countJobs(Peer peer) {
    Jobs jobs = jobsByPeer.get(peer);
    return jobs == null ? 0 : jobs.waiting.size() + jobs.runningCount;
  }

  /** Call this periodically. */
  void runTimers() {
    startJobs();
    jobsByPeer.values().removeIf(jobs -> jobs.waiting.isEmpty() && jobs.runningCount == 0);
  }

  private void startJobs() {
    Peer peer;
    while (runningCount < MAXIMUM_RUNNING_COUNT && (peer = findNextPeer()) != null) {
      startJob(peer);
    }
  }

  private @Nullable Peer findNextPeer() {
    return jobsByPeer.entrySet().stream()
        .filter(
            entry ->
                !entry.getValue().waiting.isEmpty()
                    && entry.getKey().hasBudget(Budget.SYNC_BYTES, context.getTimeMillis()))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  private void startJob(Peer peer) {
    Jobs jobs = Objects.requireNonNull(jobsByPeer.remove(peer));
    jobsByPeer.put(peer, jobs);
    peer.chargeBudget(Budget.SYNC_BYTES, Budget.REQUEST_BYTES, context.getTimeMillis());
    jobs.runningCount++;
    runningCount++;
    context
        .getEnvironment()
        .readForPeer(
            jobs.waiting.remove(),
            response -> {
              jobs.runningCount--;
              runningCount--;
              peer.chargeBudget(Budget.SYNC_BYTES, response.costBytes, context.getTimeMillis());
              if (response.message != null) {
                context.getPeers().send(peer, response.message);
              }
              startJobs();
            });
  }
}
