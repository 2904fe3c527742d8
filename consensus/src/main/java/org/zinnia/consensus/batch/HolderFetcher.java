package org.zinnia.consensus.batch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Function;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.context.RoundTripProbe;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.protocol.committee.BankSet;

/**
 * Requests each missing item from one near holder that has answered before, and otherwise from
 * several more at each step, so that holders which do not answer cost little time. An item is
 * dropped one unit after its last request; its owner adds it again if it is still needed.
 */
public final class HolderFetcher<K> {
  private static final int MAXIMUM_ITEM_COUNT = 32_768;
  private static final int HOLDERS_PER_STEP = 3;

  /** Requests are grouped for this long, which keeps a correct peer within its budget. */
  private static final long GROUPING_MILLIS = 5;

  /** Sends one request. */
  public interface RequestSender<K> {
    /** {@code isHedged} if other holders get a request for the same keys at the same time. */
    void sendRequest(Peer peer, List<K> keys, boolean isHedged);
  }

  private record Target(Peer peer, boolean isHedged) {}

  private static final class Item<K> {
    final K key;
    final long addedMillis;
    long lastRequestMillis;
    long stepMillis;
    BankSet askedSeats = BankSet.EMPTY;

    Item(K key, long addedMillis) {
      this.key = key;
      this.addedMillis = addedMillis;
      lastRequestMillis = addedMillis;
    }
  }

  private final ReplicaContext context;
  private final Function<K, BankSet> findHolders;
  private final RequestSender<K> sender;
  private final Map<K, Item<K>> items = new HashMap<>();
  private final PriorityQueue<Item<K>> steps =
      new PriorityQueue<>(Comparator.comparingLong(item -> item.stepMillis));
  private long nextPassMillis = Long.MIN_VALUE;
  private int rotation;
  private BankSet busySeats = BankSet.EMPTY;

  /** The seats that have answered a request, and have not ignored one since. */
  private BankSet responsiveSeats = BankSet.EMPTY;

  /** {@code findHolders} returns no seat for an item that is no longer needed. */
  public HolderFetcher(
      ReplicaContext context, Function<K, BankSet> findHolders, RequestSender<K> sender) {
    this.context = context;
    this.findHolders = findHolders;
    this.sender = sender;
  }

  public void addItem(K key) {
    if (items.size() < MAXIMUM_ITEM_COUNT && !items.containsKey(key)) {
      Item<K> item = new Item<>(key, context.getTimeMillis());
      item.stepMillis = item.addedMillis + context.getTimeouts().getFetchDelayMillis();
      items.put(key, item);
      steps.add(item);
    }
  }

  /** Returns for how long the item was missing, or 0. */
  public long removeItem(K key) {
    Item<K> item = items.remove(key);
    return item == null ? 0 : context.getTimeMillis() - item.addedMillis;
  }

  /** A first request goes to {@code seats} only if no other holder is known after one step. */
  void setBusySeats(BankSet seats) {
    busySeats = seats;
  }

  void recordAnswer(int bank) {
    responsiveSeats = responsiveSeats.add(bank);
  }

  public int getItemCount() {
    return items.size();
  }

  /**
   * Sends the requests that are due, and returns when the next are.
   *
   * @param waitMillis for how long an item may be on its way without a request
   * @param hasBacklog whether an answer may take as long too, so that each step asks one holder
   */
  public long sendRequests(long waitMillis, boolean hasBacklog) {
    long nowMillis = context.getTimeMillis();
    if (!steps.isEmpty() && nowMillis >= Math.max(nextPassMillis, steps.element().stepMillis)) {
      nextPassMillis = nowMillis + GROUPING_MILLIS;
      rotation++;
      Pass pass = new Pass(waitMillis, hasBacklog);
      while (!steps.isEmpty() && steps.element().stepMillis <= nowMillis) {
        pass.runStep(steps.remove());
      }
      pass.requests.forEach(
          (target, keys) -> sender.sendRequest(target.peer, keys, target.isHedged));
    }
    return steps.isEmpty() ? Long.MAX_VALUE : Math.max(nextPassMillis, steps.element().stepMillis);
  }

  private final class Pass {
    final Map<Target, List<K>> requests = new LinkedHashMap<>();
    private final long nowMillis = context.getTimeMillis();
    private final Timeouts timeouts = context.getTimeouts();
    private final RoundTripProbe roundTrips = context.getRoundTrips();
    private final long waitMillis;
    private final boolean hasBacklog;
    private List<Peer> nearestPeers = List.of();

    Pass(long waitMillis, boolean hasBacklog) {
      this.waitMillis = waitMillis;
      this.hasBacklog = hasBacklog;
    }

    void runStep(Item<K> item) {
      if (!item.equals(items.get(item.key))) {
        return;
      }
      BankSet holders = findHolders.apply(item.key);
      long delayMillis = timeouts.getFetchStepMillis();
      long readyMillis = (hasBacklog ? item.lastRequestMillis : item.addedMillis) + waitMillis;
      if (nowMillis < readyMillis) {
        delayMillis = Math.min(delayMillis, readyMillis - nowMillis);
      } else {
        delayMillis += requestItem(item, holders.subtract(item.askedSeats));
      }
      if (holders.isEmpty()
          || nowMillis - item.lastRequestMillis > waitMillis + timeouts.unitMillis()) {
        items.remove(item.key);
      } else {
        item.stepMillis = nowMillis + delayMillis;
        steps.add(item);
      }
    }

    /** Returns how much longer than one step to wait for the answer. */
    private long requestItem(Item<K> item, BankSet seats) {
      boolean isFirst = item.askedSeats.isEmpty();
      List<Peer> peers = listNearestPeers(isFirst ? seats.subtract(busySeats) : seats);
      if (peers.isEmpty()
          && isFirst
          && nowMillis - item.addedMillis >= timeouts.getFetchStepMillis()) {
        peers = listNearestPeers(seats);
      }
      if (item.askedSeats.size() == 1) {
        responsiveSeats = responsiveSeats.subtract(item.askedSeats);
      }
      if (peers.isEmpty()) {
        return 0;
      }
      List<Peer> responsive =
          peers.stream().filter(peer -> responsiveSeats.contains(peer.getBank())).toList();
      boolean isHedged = !hasBacklog && (responsive.isEmpty() || !isFirst);
      List<Peer> asked =
          isHedged ? peers : List.of(selectNeighbor(responsive.isEmpty() ? peers : responsive));
      for (Peer holder : asked) {
        item.askedSeats = item.askedSeats.add(holder.getBank());
        requests
            .computeIfAbsent(new Target(holder, isHedged), _ -> new ArrayList<>())
            .add(item.key);
      }
      item.lastRequestMillis = nowMillis;
      return isHedged
          ? 0
          : Math.min(roundTrips.getRoundTripMillis(asked.getFirst()), timeouts.unitMillis() / 3);
    }

    private List<Peer> listNearestPeers(BankSet seats) {
      if (nearestPeers.isEmpty()) {
        nearestPeers =
            roundTrips.findNearestPeers(context.getCommittee().getBanks(), Integer.MAX_VALUE);
      }
      return nearestPeers.stream()
          .filter(peer -> seats.contains(peer.getBank()))
          .limit(HOLDERS_PER_STEP)
          .toList();
    }

    /** Holders that are about equally near take turns, so that no single uplink serves a region. */
    private Peer selectNeighbor(List<Peer> peers) {
      Peer selected = peers.get(Math.floorMod(rotation, peers.size()));
      int extraMillis =
          roundTrips.getRoundTripMillis(selected) - roundTrips.getRoundTripMillis(peers.getFirst());
      return extraMillis <= timeouts.getDistanceMarginMillis() / 4 ? selected : peers.getFirst();
    }
  }
}
