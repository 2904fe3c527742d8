package org.zinnia.ledger.api;

import java.util.List;
import org.zinnia.protocol.crypto.PublicKey;

/**
 * A gateway, or a bank's admin identity with its current admin key.
 *
 * @param usedIntervals the used numbers except those of claims: ascending, disjoint and not
 *     adjacent
 */
public record GatewayState(
    int gatewayId,
    PublicKey key,
    boolean isRevoked,
    List<Interval> usedIntervals,
    ClaimState claims) {
  /** The sequence numbers from {@code start}, inclusive, to {@code end}, exclusive. */
  public record Interval(long start, long end) {}

  public boolean isUsed(long sequence) {
    return claims.isUsed(sequence)
        || usedIntervals.stream()
            .anyMatch(interval -> interval.start <= sequence && sequence < interval.end);
  }

  public long getFirstUnusedSequence() {
    return isUsed(0) ? usedIntervals.getFirst().end : 0;
  }

  /** Returns the number that follows the highest used one. */
  public long getNextSequence() {
    return usedIntervals.isEmpty() ? 0 : usedIntervals.getLast().end;
  }
}
