package org.zinnia.node.gateway.submit;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.node.gateway.common.FairPool;
import org.zinnia.protocol.memory.HeapShare;

/**
 * The complete requests of all submit streams that the intake has not taken yet. A stream limits
 * only its own bytes, so the banks and their gateways share a total here. Thread-safe.
 */
final class RequestQueue {

  /** {@code request} is null at the end of the caller's input. */
  record QueuedRequest(SubmitSession session, Wire.@Nullable SubmitRequest request) {}

  private final Map<SubmitSession, Long> bytesBySession = new HashMap<>();
  private final FairPool<SubmitSession> pool =
      new FairPool<>(HeapShare.WAITING_REQUESTS::getBytes, FairPool.TieBreak.EVICT_REQUESTER);
  private Queue<QueuedRequest> requests = new ArrayDeque<>();

  /**
   * Returns the sessions that this evicts, which the caller must close. Their queued requests are
   * dropped, and so are their later ones, which must not overtake those.
   */
  synchronized List<SubmitSession> addRequest(
      SubmitSession session, Wire.@Nullable SubmitRequest request) {
    if (session.isEvicted) {
      return List.of();
    }
    requests.add(new QueuedRequest(session, request));
    if (request == null) {
      return List.of();
    }
    long byteCount =
        bytesBySession.merge(session, (long) SubmitSession.computeWeight(request), Long::sum);
    List<SubmitSession> evicted =
        pool.putHolder(session, session.getPrincipal().getOwner(), byteCount);
    if (!evicted.isEmpty()) {
      evicted.forEach(holder -> holder.isEvicted = true);
      requests.removeIf(queued -> queued.session.isEvicted);
    }
    return evicted;
  }

  synchronized boolean isEmpty() {
    return requests.isEmpty();
  }

  /** Removes and returns all requests in their order of arrival. */
  synchronized Queue<QueuedRequest> takeRequests() {
    Queue<QueuedRequest> taken = requests;
    requests = new ArrayDeque<>();
    bytesBySession.keySet().forEach(pool::removeHolder);
    bytesBySession.clear();
    return taken;
  }
}
