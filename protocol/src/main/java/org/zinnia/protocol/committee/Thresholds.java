package org.zinnia.protocol.committee;

/** Every threshold of the protocol, as a function of the committee size. */
public final class Thresholds {
  private Thresholds() {}

  public static int getFaultBound(int size) {
    return (size - 1) / 3;
  }

  /**
   * Returns how many replicas confirm a claim that has no proof: several, of which one is honest.
   */
  public static int getConfirmationCount(int size) {
    return Math.max(1, getFaultBound(size)) + 1;
  }

  /** Not 2f + 1, which is too small unless {@code size} is 3f + 1. */
  public static int getQuorum(int size) {
    return size - getFaultBound(size);
  }

  /** The culprits of one fork plus a quorum of the remaining replicas. */
  public static int getSupermajority(int size) {
    int culpritCount = getFaultBound(size) + 1;
    return culpritCount + getQuorum(size - culpritCount);
  }

  /** The fewest proven keys with which a quorum of honest replicas can finish an epoch change. */
  public static int getFreezeCount(int size) {
    return Math.max(1, getSupermajority(size) - getQuorum(size));
  }

  public static int getMaximumFreshSeats(int size) {
    return getQuorum(size) + getSupermajority(size) - size - 1;
  }
}
