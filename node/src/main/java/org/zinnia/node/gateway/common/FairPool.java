package org.zinnia.node.gateway.common;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A capacity that parties share, and within a party its members. Anyone may use what is free.
 * Beyond the capacity it evicts a holder of the largest member of the largest party. Each scope has
 * the whole capacity. Not thread-safe.
 */
public final class FairPool<H> {
  /** A bank and its gateway, or all callers without a token and one address. */
  public record Owner(String party, Object member) {}

  /** Which of several equally large owners loses a holder. */
  public enum TieBreak {
    /** Owners that retry do not evict one another in turn. */
    EVICT_REQUESTER,

    /** No number of owners can exclude a new one. */
    EVICT_OLDEST
  }

  /** The levels are scope, party, member and holder. */
  private static final class Node<H> {
    final @Nullable Node<H> parent;
    final Object key;
    final Map<Object, Node<H>> children = new LinkedHashMap<>();
    @Nullable H holder;
    long amount;

    Node(@Nullable Node<H> parent, Object key) {
      this.parent = parent;
      this.key = key;
    }
  }

  private final LongSupplier capacity;
  private final TieBreak tieBreak;
  private final Node<H> root = new Node<>(null, "");
  private final Map<H, Node<H>> leaves = new HashMap<>();

  public FairPool(long capacity, TieBreak tieBreak) {
    this(() -> capacity, tieBreak);
  }

  /** A lower capacity takes effect with the next {@link #putHolder}. */
  public FairPool(LongSupplier capacity, TieBreak tieBreak) {
    this.capacity = capacity;
    this.tieBreak = tieBreak;
  }

  /** For a pool with a single scope. */
  public List<H> putHolder(H holder, Owner owner, long amount) {
    return putHolder(holder, "", owner, amount);
  }

  /**
   * Sets the owner and the amount of {@code holder}. Returns the holders that this evicts, which
   * can include {@code holder}. They have left the pool, and the caller must close them.
   */
  public List<H> putHolder(H holder, Object scope, Owner owner, long amount) {
    removeHolder(holder);
    if (amount == 0) {
      return List.of();
    }
    List<Node<H>> path = new ArrayList<>();
    for (Object key : List.of(scope, owner.party, owner.member, holder)) {
      Node<H> parent = path.isEmpty() ? root : path.getLast();
      path.add(parent.children.computeIfAbsent(key, _ -> new Node<>(parent, key)));
      path.getLast().amount += amount;
    }
    path.getLast().holder = holder;
    leaves.put(holder, path.getLast());
    List<H> evicted = new ArrayList<>();
    while (path.getFirst().amount > capacity.getAsLong()) {
      evicted.add(selectLargestHolder(path));
      removeHolder(evicted.getLast());
    }
    return List.copyOf(evicted);
  }

  public void removeHolder(H holder) {
    Node<H> node = leaves.remove(holder);
    long amount = node == null ? 0 : node.amount;
    for (; node != null && node.parent != null; node = node.parent) {
      node.amount -= amount;
      if (node.amount == 0) {
        node.parent.children.remove(node.key);
      }
    }
  }

  private H selectLargestHolder(List<Node<H>> requesterPath) {
    Node<H> node = requesterPath.getFirst();
    while (node.holder == null) {
      Node<H> largest = node.children.values().iterator().next();
      for (Node<H> child : node.children.values()) {
        if (child.amount > largest.amount
            || (child.amount == largest.amount
                && tieBreak == TieBreak.EVICT_REQUESTER
                && requesterPath.contains(child))) {
          largest = child;
        }
      }
      node = largest;
    }
    return node.holder;
  }
}
