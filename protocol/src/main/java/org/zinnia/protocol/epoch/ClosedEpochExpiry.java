package org.zinnia.protocol.epoch;

import java.util.List;
import java.util.stream.IntStream;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.Horizon;

/**
 * The expiry times that closed epochs have reached. The ledger lowers its own if block time falls
 * at an epoch's start, although it has forgotten the orders up to the higher one. A client applies
 * that one again once its own clock has passed it, which refuses no new order.
 *
 * @param winners the last block of each closed epoch
 */
public record ClosedEpochExpiry(List<BlockHeader> winners) {
  /** An order that was created just before an expiry time has this long to get its receipt. */
  private static final long DELAY_MILLIS = 60_000;

  /** Omits the epochs that a compact history would have to load. */
  public static ClosedEpochExpiry fromHistory(EpochHistory history) {
    return new ClosedEpochExpiry(
        IntStream.rangeClosed(
                history.hasAllRecords() ? 1 : history.getFirstEpoch(), history.getEpoch())
            .mapToObj(history::getStartHeader)
            .toList());
  }

  /** Returns {@code horizon} itself unless block time has fallen. */
  public Horizon raiseHorizon(Horizon horizon, long nowMillis) {
    long expiryMillis = horizon.expiryMillis();
    for (BlockHeader winner : winners) {
      expiryMillis = selectExpiry(expiryMillis, winner.getHorizon().expiryMillis(), nowMillis);
      if (winner.height() > 0 && winner.height() <= horizon.height()) {
        long lastOrderMillis =
            winner.timestampMillis() + Horizon.MAXIMUM_LEAD_MILLIS + Horizon.CREATION_WINDOW_MILLIS;
        expiryMillis = selectExpiry(expiryMillis, lastOrderMillis, nowMillis);
      }
    }
    return expiryMillis == horizon.expiryMillis()
        ? horizon
        : new Horizon(horizon.height(), expiryMillis);
  }

  /**
   * Returns whether a lowered {@code expiryMillis} applies again. The ledger's rules use it too.
   */
  public static boolean hasPassed(long expiryMillis, long nowMillis) {
    return expiryMillis <= nowMillis - DELAY_MILLIS;
  }

  private static long selectExpiry(long currentMillis, long candidateMillis, long nowMillis) {
    return hasPassed(candidateMillis, nowMillis)
        ? Math.max(currentMillis, candidateMillis)
        : currentMillis;
  }
}
