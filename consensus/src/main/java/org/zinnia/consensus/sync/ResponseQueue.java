package org.zinnia.consensus.sync;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.zinnia.consensus.context.Budget;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.SyncMessage;

/** Creates the answers to each peer's requests in the background, at the rate of its budget. */
final class ResponseQueue {
  static final int JOBS_PER_PEER = 8;

  /** Reading one header from the store costs about as much as sending this many bytes. */
  private static final int HEADER_COST_BYTES = 1 << 10;

  private static final class Jobs {
    final ArrayDeque<Supplier<Optional<Message>>> waiting = new ArrayDeque<>();
    int runningCount;
  }

  private final ReplicaContext context;
  private final Map<Peer, Jobs> jobsByPeer = new LinkedHashMap<>();

  ResponseQueue(ReplicaContext context) {
    this.context = context;
  }

  /** Drops the job if the peer has too many. */
  void addJob(Peer peer, Supplier<Optional<Message>> createResponse) {
    Jobs jobs = jobsByPeer.computeIfAbsent(peer, _ -> new Jobs());
    if (jobs.waiting.size() + jobs.runningCount < JOBS_PER_PEER) {
      jobs.waiting.add(createResponse);
      startJobs(peer, jobs);
    }
  }

  /** Call this periodically. */
  void runTimers() {
    jobsByPeer.forEach(this::startJobs);
    jobsByPeer.values().removeIf(jobs -> jobs.waiting.isEmpty() && jobs.runningCount == 0);
  }

  private void startJobs(Peer peer, Jobs jobs) {
    while (!jobs.waiting.isEmpty() && peer.hasBudget(Budget.SYNC_BYTES, context.getTimeMillis())) {
      peer.chargeBudget(Budget.SYNC_BYTES, Budget.REQUEST_BYTES, context.getTimeMillis());
      jobs.runningCount++;
      Supplier<Optional<Message>> createResponse = jobs.waiting.remove();
      context
          .getEnvironment()
          .runInBackground(
              () -> createResponse.get().map(Response::new),
              response -> {
                jobs.runningCount--;
                response.ifPresent(present -> sendResponse(peer, present));
              });
    }
  }

  private void sendResponse(Peer peer, Response response) {
    peer.chargeBudget(Budget.SYNC_BYTES, response.costBytes, context.getTimeMillis());
    context.getPeers().send(peer, response.message);
  }

  private record Response(Message message, long costBytes) {
    Response(Message message) {
      this(
          message,
          switch (message) {
            case SyncMessage.HeaderResponse response ->
                (long) response.headers().size() * HEADER_COST_BYTES;
            case SyncMessage.BlockResponse response ->
                response.blocks().stream().mapToLong(BlockFetcher::estimateLength).sum();
            case SyncMessage.ChunkResponse response ->
                response.chunks().stream().mapToLong(chunk -> chunk.length).sum();
            default -> message.encode().length;
          });
    }
  }
}
