package org.zinnia.client.read;

import java.util.HashMap;
import java.util.Map;

/** The forgotten heights that the replicas have stated during one search. */
final class RetentionClaims {
  private record Claim(long forgottenHeight, boolean isStale) {}

  private final int bankCount;
  private final int faultBound;
  private final Map<Integer, Claim> claims = new HashMap<>();

  RetentionClaims(int bankCount, int faultBound) {
    this.bankCount = bankCount;
    this.faultBound = faultBound;
  }

  void addClaim(int bank, long forgottenHeight, boolean isStale) {
    claims.put(bank, new Claim(forgottenHeight, isStale));
  }

  /** Lets a replica that may have caught up state its height again. */
  void removeStaleClaim(int bank) {
    claims.computeIfPresent(bank, (unused, claim) -> claim.isStale ? null : claim);
  }

  boolean hasClaim(int bank) {
    return claims.containsKey(bank);
  }

  /** Returns whether the replica of {@code bank} says that {@code height} is forgotten. */
  boolean isDisputed(int bank, long height) {
    Claim claim = claims.get(bank);
    return claim != null && claim.forgottenHeight >= height;
  }

  int countCurrentConfirmations(long height) {
    return countConfirmations(height, /* includesStale= */ false);
  }

  /**
   * It takes one honest and current replica. While none is current, it takes so many that an honest
   * one of them would have voted for a later use of the key.
   */
  boolean isRetained(long height) {
    return countCurrentConfirmations(height) > faultBound
        || countConfirmations(height, /* includesStale= */ true) >= bankCount - faultBound;
  }

  private int countConfirmations(long height, boolean includesStale) {
    int count = 0;
    for (Claim claim : claims.values()) {
      count += claim.forgottenHeight < height && (includesStale || !claim.isStale) ? 1 : 0;
    }
    return count;
  }
}
