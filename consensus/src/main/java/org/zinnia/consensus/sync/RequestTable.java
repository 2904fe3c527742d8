package org.zinnia.consensus.sync;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.committee.BankSet;

/** Outstanding requests, each for one key, with a limit for each peer and a timeout. */
final class RequestTable<K, V> {
  /** A window shrinks at a queueing delay of this fraction of the request timeout. */
  private static final int QUEUEING_DIVISOR = 4;

  /** The same during a backfill, whose answers share the links with live batches. */
  private static final int BACKFILL_QUEUEING_DIVISOR = 16;

  record Request<V>(Peer peer, int connectionCount, long sentMillis, int weight, V value) {}

  private final ReplicaContext context;
  private final SourceSelector selector;
  private final int capacity;
  private final Map<K, Request<V>> requests = new LinkedHashMap<>();
  private final Map<Peer, RequestWindow> windows = new WeakHashMap<>();

  RequestTable(ReplicaContext context, SourceSelector selector, int capacity) {
    this.context = context;
    this.selector = selector;
    this.capacity = capacity;
  }

  int getSize() {
    return requests.size();
  }

  boolean isFull() {
    return requests.size() >= capacity;
  }

  boolean hasAvailablePeer(BankSet holders) {
    return !selector.listAvailablePeers(holders, this::hasCapacity).isEmpty();
  }

  /** Sends {@code message} unless a request for {@code key} is outstanding or no peer is free. */
  boolean send(K key, V value, BankSet holders, Message message) {
    return send(key, value, 1, holders, message);
  }

  /** The same for a request whose answer is as large as {@code weight} ordinary ones. */
  boolean send(K key, V value, int weight, BankSet holders, Message message) {
    return sendToPeer(
        key, value, weight, () -> selector.selectPeer(holders, this::hasCapacity), message);
  }

  /** Like {@link #send}, but asks no other peer if none of {@code seats} is free. */
  boolean sendToSeat(K key, V value, BankSet seats, Message message) {
    return sendToPeer(
        key,
        value,
        1,
        () ->
            selector.selectPeer(seats, peer -> seats.contains(peer.getBank()) && hasCapacity(peer)),
        message);
  }

  private boolean sendToPeer(
      K key, V value, int weight, Supplier<@Nullable Peer> selectPeer, Message message) {
    Peer peer = isFull() || requests.containsKey(key) ? null : selectPeer.get();
    if (peer == null) {
      return false;
    }
    requests.put(
        key,
        new Request<>(peer, peer.getConnectionCount(), context.getTimeMillis(), weight, value));
    context.getPeers().send(peer, message);
    return true;
  }

  /** Returns the peer that has the outstanding request for {@code key}, or null. */
  @Nullable Peer findPeer(K key) {
    Request<V> request = requests.get(key);
    return request == null ? null : request.peer;
  }

  /** Removes the request for {@code key} if it went to {@code peer}, and returns its value. */
  @Nullable V complete(K key, Peer peer) {
    Request<V> request = requests.get(key);
    if (request == null || !request.peer.equals(peer)) {
      return null;
    }
    requests.remove(key);
    selector.recordLatency(context.getTimeMillis() - request.sentMillis);
    int divisor =
        context.getStore().getLowestHeight() > 0 ? BACKFILL_QUEUEING_DIVISOR : QUEUEING_DIVISOR;
    getWindow(peer)
        .recordLatency(
            context.getTimeMillis() - request.sentMillis,
            selector.getRequestTimeoutMillis() / divisor);
    return request.value;
  }

  /** Removes the requests that timed out or whose connection is gone. */
  void expireRequests(Consumer<V> onExpired) {
    long nowMillis = context.getTimeMillis();
    for (Iterator<Request<V>> iterator = requests.values().iterator(); iterator.hasNext(); ) {
      Request<V> request = iterator.next();
      if (nowMillis - request.sentMillis >= selector.getRequestTimeoutMillis()) {
        iterator.remove();
        selector.recordFailure(request.peer);
        windows.remove(request.peer);
        onExpired.accept(request.value);
      } else if (request.connectionCount != request.peer.getConnectionCount()
          || !context.getPeers().isReachable(request.peer)) {
        // When a partition heals, both ends dial, and one connection soon replaces the other.
        iterator.remove();
        selector.recordMiss(request.peer);
        onExpired.accept(request.value);
      }
    }
  }

  private boolean hasCapacity(Peer peer) {
    int freeCount = getWindow(peer).getSize();
    for (Request<V> request : requests.values()) {
      freeCount -= request.peer.equals(peer) ? request.weight : 0;
    }
    return freeCount > 0;
  }

  private RequestWindow getWindow(Peer peer) {
    return windows.computeIfAbsent(peer, _ -> new RequestWindow());
  }
}
