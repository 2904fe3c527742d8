package org.zinnia.consensus.context;

/**
 * A token bucket whose tokens are microseconds, so it needs no periodic refill. A charge always
 * succeeds, and can take the level below zero.
 */
final class TokenBucket {
  private final long capacityMicros;

  /** When the bucket will be full again. */
  private long fullMicros = Long.MIN_VALUE / 2;

  TokenBucket(long capacityMicros) {
    this.capacityMicros = capacityMicros;
  }

  long getLevelMicros(long nowMillis) {
    return capacityMicros - Math.max(0, fullMicros - 1_000 * nowMillis);
  }

  void chargeCost(long costMicros, long nowMillis) {
    fullMicros = Math.max(fullMicros, 1_000 * nowMillis) + costMicros;
  }
}
