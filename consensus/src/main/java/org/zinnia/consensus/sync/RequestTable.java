package org.zinnia.consensus.sync;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.PublicKey;

/** Outstanding requests, each for one key, with a limit for each peer and a timeout. */
final class RequestTable<K, V> {
  /** A window shrinks at a queueing delay of this fraction of the request timeout. */
  private static final int QUEUEING_DIVISOR = 4;

  /** The same during a backfill, whose answers share the links with live batches. */
  private static final int BACKFILL_QUEUEING_DIVISOR = 16;

  /** Bounds how much a holder can keep for itself by answering quickly at first. */
  private static final int MAXIMUM_SKIP_COUNT = 24;

  private static final int MAXIMUM_REMEMBERED_KEY_COUNT = 4_096;
  private static final int MAXIMUM_OVERDUE_COUNT = 256;

  /**
   * @param skipCount how many further requests faster holders will answer before {@code peer} does
   */
  record Assignment(Peer peer, int skipCount) {}

  /**
   * The expected size of an answer.
   *
   * @param weight the answer is as large as this many ordinary ones
   * @param allowedMillis the request neither expires nor is repeated before this time
   */
  record Size(int weight, long allowedMillis) {
    static final Size ORDINARY = new Size(1, 0);
  }

  private record Request<V>(
      Peer peer,
      int connectionCount,
      long sentMillis,
      Size size,
      V value,
      BankSet holders,
      Message message) {}

  private final ReplicaContext context;
  private final SourceSelector selector;
  private final int capacity;
  private final RequestTimeout timeout;
  private final Map<K, Request<V>> requests = new LinkedHashMap<>();

  /** The slow requests that went to a second peer too. */
  private final Map<K, Request<V>> repeats = new LinkedHashMap<>();

  /**
   * The peers that each key was requested from, the most recent one last. Without them, a periodic
   * retry can reach the same peer every time, and never the only one that holds the data.
   */
  private final Map<K, List<PublicKey>> askedPeers = new BoundedMap<>(MAXIMUM_REMEMBERED_KEY_COUNT);

  private final Map<Peer, RequestWindow> windows = new WeakHashMap<>();

  /** The expired requests whose answers can still arrive, oldest first. */
  private final List<Map.Entry<K, Request<V>>> overdueRequests = new ArrayList<>();

  private final Map<Peer, Long> lateAnswerMillis = new WeakHashMap<>();
  private final TotalWindow totalWindow;

  RequestTable(ReplicaContext context, SourceSelector selector, int capacity) {
    this(context, selector, capacity, RequestTimeout.createFixed(context));
  }

  RequestTable(
      ReplicaContext context, SourceSelector selector, int capacity, RequestTimeout timeout) {
    this.timeout = timeout;
    this.context = context;
    this.selector = selector;
    this.capacity = capacity;
    totalWindow = new TotalWindow(capacity);
  }

  int getSize() {
    return requests.size();
  }

  /**
   * Counts the outstanding requests, and the expired ones whose answers are probably still queued.
   */
  int countExpectedAnswers() {
    return requests.size()
        + overdueRequests.stream()
            .map(entry -> entry.getValue().peer)
            .distinct()
            .mapToInt(this::countQueuedAnswers)
            .sum();
  }

  /** One slow seat can raise the timeout, so the caller must then repeat slow requests. */
  boolean isTimeoutRaised() {
    return timeout.isRaised();
  }

  /**
   * Returns how many outstanding requests this replica's own link answers well within the timeout.
   */
  int getTotalWindowSize() {
    return totalWindow.getSize();
  }

  boolean isFull() {
    return requests.size() >= capacity;
  }

  boolean hasAvailablePeer(BankSet holders) {
    return !selector.listAvailablePeers(holders, this::hasCapacity).isEmpty();
  }

  /** Sends {@code message} unless a request for {@code key} is outstanding or no peer is free. */
  boolean send(K key, V value, BankSet holders, Message message) {
    return send(key, value, Size.ORDINARY, holders, message);
  }

  /** The same for a request with a larger answer. */
  boolean send(K key, V value, Size size, BankSet holders, Message message) {
    return sendToPeer(key, value, size, holders, () -> selectPeer(key, size, holders), message);
  }

  /** The same for the peer of an {@link #assignPeer assignment}. */
  boolean send(K key, V value, Size size, BankSet holders, Peer peer, Message message) {
    return sendToPeer(key, value, size, holders, () -> peer, message);
  }

  /**
   * Chooses the fastest free holder for a sequence that is consumed in order, and whose first
   * missing part is {@code key}. A distant or slow holder should get a later part, or it would
   * delay the use of all that arrives meanwhile. Returns null if no peer is free.
   */
  @Nullable Assignment assignPeer(K key, BankSet holders) {
    if (askedPeers.containsKey(key)) {
      Peer other = selector.selectPeer(holders, this::hasCapacity, listAskedPeers(key));
      return other == null ? null : new Assignment(other, 0);
    }
    Peer peer = findFastestPeer(holders, this::hasCapacity);
    if (peer == null) {
      return null;
    }
    double latencyMillis = (double) estimateLatencyMillis(peer);
    double skipCount = 0;
    for (Peer other : selector.listAvailablePeers(holders, _ -> true)) {
      skipCount +=
          getWindow(other).getSize()
              * Math.max(0, latencyMillis / estimateLatencyMillis(other) - 1);
    }
    return new Assignment(peer, (int) Math.min(skipCount, MAXIMUM_SKIP_COUNT));
  }

  /**
   * Like {@link #sendToSeat}, for a small request on which much waits. It rather stays unsent than
   * goes to a peer that takes over twice as long as the fastest one that was not asked for it.
   */
  boolean sendToFastSeat(K key, V value, BankSet seats, Message message) {
    List<PublicKey> asked = listAskedPeers(key);
    Predicate<Peer> isNew =
        peer -> seats.contains(peer.getBank()) && !asked.contains(peer.getKey());
    Peer fastest = findFastestPeer(seats, isNew);
    if (fastest == null) {
      return sendToSeat(key, value, seats, message);
    }
    long limitMillis = 2 * estimateLatencyMillis(fastest);
    Predicate<Peer> isFast =
        peer -> hasCapacity(peer) && estimateLatencyMillis(peer) <= limitMillis;
    return sendToPeer(
        key, value, Size.ORDINARY, seats, () -> findFastestPeer(seats, isNew.and(isFast)), message);
  }

  /** Notes that {@code peer} was asked for {@code key}, so that another peer is asked next. */
  void recordAskedPeer(K key, Peer peer) {
    List<PublicKey> asked = askedPeers.computeIfAbsent(key, _ -> new ArrayList<>());
    asked.remove(peer.getKey());
    asked.add(peer.getKey());
  }

  /** Like {@link #send}, but asks no other peer if none of {@code seats} is free. */
  boolean sendToSeat(K key, V value, BankSet seats, Message message) {
    return sendToPeer(
        key,
        value,
        Size.ORDINARY,
        seats,
        () ->
            selector.selectPeer(
                seats,
                peer -> seats.contains(peer.getBank()) && hasCapacity(peer),
                listAskedPeers(key)),
        message);
  }

  /**
   * A request that may take long goes to an idle holder first, also to a distant one. So a long
   * catch-up takes a little of every uplink, and not much of the nearest few.
   */
  private @Nullable Peer selectPeer(K key, Size size, BankSet holders) {
    Peer idlePeer =
        size.allowedMillis >= selector.getRequestTimeoutMillis()
            ? selector.selectPeer(holders, peer -> countWeight(peer) == 0, listAskedPeers(key))
            : null;
    return idlePeer != null
        ? idlePeer
        : selector.selectPeer(holders, this::hasCapacity, listAskedPeers(key));
  }

  private boolean sendToPeer(
      K key,
      V value,
      Size size,
      BankSet holders,
      Supplier<@Nullable Peer> selectPeer,
      Message message) {
    Peer peer = isFull() || requests.containsKey(key) ? null : selectPeer.get();
    if (peer == null) {
      return false;
    }
    requests.put(
        key,
        new Request<>(
            peer,
            peer.getConnectionCount(),
            context.getTimeMillis(),
            size,
            value,
            holders,
            message));
    recordAskedPeer(key, peer);
    context.getPeers().send(peer, message);
    return true;
  }

  /**
   * Sends each slow request once more, to another holder, oldest first. A faulty holder could
   * otherwise delay its part until the timeout. A request is slow once its holder has taken half as
   * long again as usual or exceeded the base timeout, and the other holder could have answered
   * twice.
   */
  void repeatSlowRequests(Predicate<V> isNeeded) {
    long nowMillis = context.getTimeMillis();
    long unitMillis = context.getTimeouts().unitMillis();
    requests.forEach(
        (key, slow) -> {
          long ageMillis = nowMillis - slow.sentMillis;
          long slowMillis =
              Math.min(
                  3 * getUsualLatencyMillis(slow.peer) / 2,
                  context.getTimeouts().getRequestMillis());
          Peer peer =
              ageMillis > Math.max(unitMillis, Math.max(slowMillis, slow.size.allowedMillis))
                      && !repeats.containsKey(key)
                      && isNeeded.test(slow.value)
                  ? findFastestPeer(
                      slow.holders, other -> !other.equals(slow.peer) && hasCapacity(other))
                  : null;
          if (peer != null && ageMillis > 2 * estimateLatencyMillis(peer)) {
            repeats.put(
                key,
                new Request<>(
                    peer,
                    peer.getConnectionCount(),
                    nowMillis,
                    slow.size,
                    slow.value,
                    slow.holders,
                    slow.message));
            context.getPeers().send(peer, slow.message);
          }
        });
  }

  /** Returns the peer that has the outstanding request for {@code key}, or null. */
  @Nullable Peer findPeer(K key) {
    Request<V> request = requests.get(key);
    return request == null ? null : request.peer;
  }

  /** Returns whether {@code peer} has a request for {@code key} that has not expired. */
  boolean isOutstanding(K key, Peer peer) {
    Request<V> repeat = repeats.get(key);
    return peer.equals(findPeer(key)) || (repeat != null && repeat.peer.equals(peer));
  }

  /** Returns whether {@code peer} can still answer an expired request with a matching value. */
  boolean hasOverdueRequest(K key, Peer peer, Predicate<V> condition) {
    return overdueRequests.stream()
        .anyMatch(
            entry ->
                entry.getKey().equals(key)
                    && entry.getValue().peer.equals(peer)
                    && condition.test(entry.getValue().value));
  }

  /**
   * Removes the outstanding request for {@code key} if it went to {@code peer}, and returns its
   * value.
   */
  @Nullable V completeRequest(K key, Peer peer) {
    return isOutstanding(key, peer) ? acceptAnswer(key, peer, false) : null;
  }

  /** Like {@link #completeRequest}, for an empty answer, which shows nothing of the peer's rate. */
  @Nullable V acceptRefusal(K key, Peer peer) {
    return isOutstanding(key, peer)
        ? removeRequest(key, peer).value
        : acceptLateAnswer(key, peer, false);
  }

  /**
   * Like {@link #completeRequest}, but also for an expired request: on a slow link every answer may
   * be late.
   *
   * @param isUseful whether the answer has data that is still missing
   */
  @Nullable V acceptAnswer(K key, Peer peer, boolean isUseful) {
    if (!isOutstanding(key, peer)) {
      return acceptLateAnswer(key, peer, isUseful);
    }
    Request<V> request = removeRequest(key, peer);
    long latencyMillis = Math.max(1, context.getTimeMillis() - request.sentMillis);
    selector.recordLatency(latencyMillis);
    if (isUseful) {
      timeout.recordUsefulAnswer(latencyMillis, false);
      long limitMillis = Math.max(selector.getRequestTimeoutMillis(), request.size.allowedMillis);
      totalWindow.recordRequest(latencyMillis > limitMillis / QUEUEING_DIVISOR);
    }
    int divisor =
        context.getStore().getLowestHeight() > 0 ? BACKFILL_QUEUEING_DIVISOR : QUEUEING_DIVISOR;
    getWindow(peer).recordLatency(latencyMillis, selector.getRequestTimeoutMillis() / divisor);
    return request.value;
  }

  private Request<V> removeRequest(K key, Peer peer) {
    return Objects.requireNonNull((peer.equals(findPeer(key)) ? requests : repeats).remove(key));
  }

  private @Nullable V acceptLateAnswer(K key, Peer peer, boolean isUseful) {
    for (int index = 0; index < overdueRequests.size(); index++) {
      Request<V> request = overdueRequests.get(index).getValue();
      if (request.peer.equals(peer) && overdueRequests.get(index).getKey().equals(key)) {
        overdueRequests.remove(index);
        lateAnswerMillis.put(peer, context.getTimeMillis());
        if (isUseful) {
          timeout.recordUsefulAnswer(context.getTimeMillis() - request.sentMillis, true);
        }
        return request.value;
      }
    }
    return null;
  }

  /** Removes the requests that timed out or whose connection is gone. */
  void expireRequests(Consumer<V> onExpired) {
    expireRequests(requests, onExpired);
    expireRequests(repeats, _ -> {});
    overdueRequests.removeIf(
        entry -> entry.getValue().connectionCount != entry.getValue().peer.getConnectionCount());
    overdueRequests.subList(0, Math.max(0, overdueRequests.size() - MAXIMUM_OVERDUE_COUNT)).clear();
  }

  private void expireRequests(Map<K, Request<V>> table, Consumer<V> onExpired) {
    long nowMillis = context.getTimeMillis();
    long timeoutMillis = timeout.getMillis();
    for (Iterator<Map.Entry<K, Request<V>>> iterator = table.entrySet().iterator();
        iterator.hasNext(); ) {
      Map.Entry<K, Request<V>> entry = iterator.next();
      Request<V> request = entry.getValue();
      if (nowMillis - request.sentMillis >= Math.max(timeoutMillis, request.size.allowedMillis)) {
        overdueRequests.add(Map.Entry.copyOf(entry));
        iterator.remove();
        timeout.recordExpiry(request.peer);
        totalWindow.recordRequest(/* isSlow= */ true);
        selector.recordFailure(request.peer);
        windows.remove(request.peer);
        onExpired.accept(request.value);
      } else if (request.connectionCount != request.peer.getConnectionCount()
          || !mayAnswer(request.peer)) {
        // When a partition heals, both ends dial, and one connection soon replaces the other.
        // So the peer is not avoided, but the next request for this key prefers another one.
        overdueRequests.add(Map.Entry.copyOf(entry));
        iterator.remove();
        onExpired.accept(request.value);
      }
    }
  }

  /** A full link also delays the heartbeats, so a connected peer's silence means nothing then. */
  private boolean mayAnswer(Peer peer) {
    return timeout.isRaised()
        ? context.getPeers().getConnectedPeers(peer.getBank()).contains(peer)
        : context.getPeers().isReachable(peer);
  }

  private @Nullable Peer findFastestPeer(BankSet holders, Predicate<Peer> isEligible) {
    return selector.listAvailablePeers(holders, isEligible).stream()
        .min(Comparator.comparingLong(this::estimateLatencyMillis))
        .orElse(null);
  }

  /** The first answer takes a second round trip, in which the congestion window grows. */
  private long getUsualLatencyMillis(Peer peer) {
    long measuredMillis = getWindow(peer).getLatencyMillis();
    long unitMillis = context.getTimeouts().unitMillis();
    return measuredMillis > 0
        ? measuredMillis
        : 2 * Math.min(context.getRoundTrips().getRoundTripMillis(peer), unitMillis)
            + Math.ceilDiv(unitMillis, 3);
  }

  /** A peer is at least as slow as its oldest unanswered request shows. */
  private long estimateLatencyMillis(Peer peer) {
    long latencyMillis = getUsualLatencyMillis(peer);
    for (Map<K, Request<V>> table : List.of(requests, repeats)) {
      for (Request<V> request : table.values()) {
        if (request.peer.equals(peer)) {
          latencyMillis = Math.max(latencyMillis, context.getTimeMillis() - request.sentMillis);
        }
      }
    }
    return latencyMillis;
  }

  private List<PublicKey> listAskedPeers(K key) {
    return askedPeers.getOrDefault(key, List.of());
  }

  private boolean hasCapacity(Peer peer) {
    return countWeight(peer) < getWindow(peer).getSize();
  }

  /** Returns the weight of the answers that are expected from {@code peer}. */
  private int countWeight(Peer peer) {
    int weight = countQueuedAnswers(peer);
    for (Map<K, Request<V>> table : List.of(requests, repeats)) {
      for (Request<V> request : table.values()) {
        weight += request.peer.equals(peer) ? request.size.weight : 0;
      }
    }
    return weight;
  }

  /**
   * On a slow link, an expired request is still in the peer's queue while its answers keep
   * arriving.
   */
  private int countQueuedAnswers(Peer peer) {
    if (overdueRequests.isEmpty() || !timeout.isRaised()) {
      return 0;
    }
    long sinceMillis = context.getTimeMillis() - timeout.getMillis();
    boolean isAnswering = lateAnswerMillis.getOrDefault(peer, Long.MIN_VALUE) > sinceMillis;
    return overdueRequests.stream()
        .map(Map.Entry::getValue)
        .filter(
            request ->
                request.peer.equals(peer) && (isAnswering || request.sentMillis > sinceMillis))
        .mapToInt(request -> request.size.weight)
        .sum();
  }

  private RequestWindow getWindow(Peer peer) {
    return windows.computeIfAbsent(peer, _ -> new RequestWindow());
  }
}
