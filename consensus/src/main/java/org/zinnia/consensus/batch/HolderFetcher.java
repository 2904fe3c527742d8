package org.zinnia.consensus.batch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.protocol.committee.BankSet;

/**
 * Requests missing items from the nearest seats that hold them, and from more of them at each step,
 * so that holders which do not answer cost little time. An item is dropped one unit after its last
 * request; its owner adds it again if it is still needed.
 */
public final class HolderFetcher<K> {
  private static final int MAXIMUM_ITEM_COUNT = 32_768;
  private static final int HOLDERS_PER_STEP = 3;

  /** Requests are grouped for this long, which keeps a correct peer within its budget. */
  private static final long GROUPING_MILLIS = 5;

  private static final class Item<K> {
    final K key;
    final long firstRequestMillis;
    long lastRequestMillis;
    long stepMillis;
    BankSet askedSeats = BankSet.EMPTY;

    Item(K key, long firstRequestMillis) {
      this.key = key;
      this.firstRequestMillis = firstRequestMillis;
      lastRequestMillis = firstRequestMillis;
      stepMillis = firstRequestMillis;
    }
  }

  private final ReplicaContext context;
  private final Function<K, BankSet> findHolders;
  private final BiConsumer<Peer, List<K>> sendRequest;
  private final LinkedHashMap<K, Item<K>> items = new LinkedHashMap<>();
  private final PriorityQueue<Item<K>> steps =
      new PriorityQueue<>(Comparator.comparingLong(item -> item.stepMillis));
  private long nextPassMillis = Long.MIN_VALUE;
  private long extraDelayMillis;

  /** {@code findHolders} returns no seat for an item that is no longer needed. */
  public HolderFetcher(
      ReplicaContext context,
      Function<K, BankSet> findHolders,
      BiConsumer<Peer, List<K>> sendRequest) {
    this.context = context;
    this.findHolders = findHolders;
    this.sendRequest = sendRequest;
  }

  /** Postpones the first request for an item, and each further one. */
  void setExtraDelayMillis(long delayMillis) {
    extraDelayMillis = delayMillis;
  }

  public void addItem(K key) {
    if (items.size() < MAXIMUM_ITEM_COUNT && !items.containsKey(key)) {
      Item<K> item =
          new Item<>(key, context.getTimeMillis() + context.getTimeouts().getFetchDelayMillis());
      item.stepMillis += extraDelayMillis;
      items.put(key, item);
      steps.add(item);
    }
  }

  /** Returns for how long the item was missing beyond the delay before a request, or 0. */
  public long removeItem(K key) {
    Item<K> item = items.remove(key);
    return item == null ? 0 : Math.max(0, context.getTimeMillis() - item.firstRequestMillis);
  }

  public int getItemCount() {
    return items.size();
  }

  /**
   * Sends the requests that are due, and returns when the next are.
   *
   * @param backlogMillis for how long an item may be waiting to be read from this replica's links,
   *     or 0. Copies would only add to that backlog, so one younger item is requested in each step.
   */
  public long sendRequests(long backlogMillis) {
    long nowMillis = context.getTimeMillis();
    if (!steps.isEmpty() && nowMillis >= Math.max(nextPassMillis, steps.element().stepMillis)) {
      nextPassMillis =
          nowMillis
              + (backlogMillis > 0 ? context.getTimeouts().getFetchStepMillis() : GROUPING_MILLIS);
      Map<Peer, List<K>> requests = new LinkedHashMap<>();
      List<Peer> nearestPeers =
          context
              .getRoundTrips()
              .findNearestPeers(context.getCommittee().getBanks(), Integer.MAX_VALUE);
      while (!steps.isEmpty() && steps.element().stepMillis <= nowMillis) {
        runStep(steps.remove(), backlogMillis, nearestPeers, requests);
      }
      requests.forEach(sendRequest);
    }
    return steps.isEmpty() ? Long.MAX_VALUE : Math.max(nextPassMillis, steps.element().stepMillis);
  }

  private void runStep(
      Item<K> item, long backlogMillis, List<Peer> nearestPeers, Map<Peer, List<K>> requests) {
    if (!item.equals(items.get(item.key))) {
      return;
    }
    long nowMillis = context.getTimeMillis();
    Timeouts timeouts = context.getTimeouts();
    BankSet holders = findHolders.apply(item.key);
    if (nowMillis - item.firstRequestMillis < backlogMillis
        && !item.equals(items.firstEntry().getValue())) {
      item.lastRequestMillis = nowMillis;
    } else {
      BankSet unrequestedSeats = holders.subtract(item.askedSeats);
      for (Peer holder :
          nearestPeers.stream()
              .filter(peer -> unrequestedSeats.contains(peer.getBank()))
              .limit(HOLDERS_PER_STEP)
              .toList()) {
        item.askedSeats = item.askedSeats.add(holder.getBank());
        item.lastRequestMillis = nowMillis;
        requests.computeIfAbsent(holder, _ -> new ArrayList<>()).add(item.key);
      }
    }
    if (holders.isEmpty() || nowMillis - item.lastRequestMillis > timeouts.unitMillis()) {
      items.remove(item.key);
    } else {
      item.stepMillis = nowMillis + timeouts.getFetchStepMillis() + extraDelayMillis;
      steps.add(item);
    }
  }
}
