package org.zinnia.node.runner;

import java.util.Map;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.protocol.crypto.PublicKey;

/**
 * Limits the signature checks that a peer can waste with batches that the replica discards. Beyond
 * the budget its batches arrive unchecked, and execution checks those that a block orders.
 * Thread-safe.
 */
final class SignatureCheckBudget {
  static final int ENTRIES_PER_SECOND = 5_000;
  static final int BURST_SECONDS = 10;
  private static final int MAXIMUM_PEER_COUNT = 1_024;
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final long BURST_NANOS = BURST_SECONDS * NANOS_PER_SECOND;

  /** For each peer, when the rate will have paid for all its discarded entries. */
  private final Map<PublicKey, Long> debtEndNanos = new BoundedMap<>(MAXIMUM_PEER_COUNT);

  synchronized boolean hasBudget(PublicKey peer, long nowNanos) {
    return getDebtNanos(peer, nowNanos) < BURST_NANOS;
  }

  /** The debt is capped, because entries that arrive unchecked cost no signature check. */
  synchronized void chargeDiscardedEntries(PublicKey peer, int entryCount, long nowNanos) {
    long debtNanos =
        getDebtNanos(peer, nowNanos) + entryCount * NANOS_PER_SECOND / ENTRIES_PER_SECOND;
    debtEndNanos.put(peer, nowNanos + Math.min(debtNanos, 2 * BURST_NANOS));
  }

  private long getDebtNanos(PublicKey peer, long nowNanos) {
    return Math.max(0, debtEndNanos.getOrDefault(peer, nowNanos) - nowNanos);
  }
}
