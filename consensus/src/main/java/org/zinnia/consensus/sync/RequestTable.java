package org.zinnia.consensus.sync;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.committee.BankSet;

/** Outstanding requests, each for one key, with a limit for each peer and a timeout. */
final class RequestTable<K, V> {
  private static final int REQUESTS_PER_PEER = 2;

  record Request<V>(Peer peer, int connectionCount, long deadlineMillis, V value) {}

  private final ReplicaContext context;
  private final SourceSelector selector;
  private final int capacity;
  private final Map<K, Request<V>> requests = new LinkedHashMap<>();

  RequestTable(ReplicaContext context, SourceSelector selector, int capacity) {
    this.context = context;
    this.selector = selector;
    this.capacity = capacity;
  }

  boolean isFull() {
    return requests.size() >= capacity;
  }

  /** Sends {@code message} unless a request for {@code key} is outstanding or no peer is free. */
  boolean send(K key, V value, BankSet holders, Message message) {
    Peer peer =
        isFull() || requests.containsKey(key)
            ? null
            : selector.selectPeer(holders, this::hasCapacity);
    if (peer == null) {
      return false;
    }
    requests.put(
        key,
        new Request<>(
            peer,
            peer.getConnectionCount(),
            context.getTimeMillis() + selector.getRequestTimeoutMillis(),
            value));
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
    return request.value;
  }

  /** Removes the requests that timed out or whose connection is gone. */
  void expireRequests(Consumer<V> onExpired) {
    long nowMillis = context.getTimeMillis();
    for (Iterator<Request<V>> iterator = requests.values().iterator(); iterator.hasNext(); ) {
      Request<V> request = iterator.next();
      if (request.deadlineMillis <= nowMillis || !context.getPeers().isReachable(request.peer)) {
        iterator.remove();
        selector.recordFailure(request.peer);
        onExpired.accept(request.value);
      } else if (request.connectionCount != request.peer.getConnectionCount()) {
        // When a partition heals, both ends dial, and one connection soon replaces the other.
        iterator.remove();
        selector.recordMiss(request.peer);
        onExpired.accept(request.value);
      }
    }
  }

  private boolean hasCapacity(Peer peer) {
    return requests.values().stream().filter(request -> request.peer.equals(peer)).count()
        < REQUESTS_PER_PEER;
  }
}
