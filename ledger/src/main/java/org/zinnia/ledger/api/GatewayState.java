package org.zinnia.ledger.api;

import java.util.List;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Claims;

/**
 * A gateway, or a bank's admin identity with its current admin key.
 *
 * @param usedIntervals the used numbers except those of claims: ascending, disjoint and not
 *     adjacent
 * @param nextClaimSequence claims of version 3 have used the numbers from {@link
 *     Claims#FIRST_SEQUENCE} to below this one
 */
public record GatewayState(
    int gatewayId,
    PublicKey key,
    boolean isRevoked,
    List<Interval> usedIntervals,
    long nextClaimSequence) {
  /** The sequence numbers from {@code start}, inclusive, to {@code end}, exclusive. */
  public record Interval(long start, long end) {}

  public boolean isUsed(long sequence) {
    return (sequence >= Claims.FIRST_SEQUENCE && sequence < nextClaimSequence)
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
