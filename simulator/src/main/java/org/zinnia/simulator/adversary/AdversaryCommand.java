package org.zinnia.simulator.adversary;

import org.zinnia.protocol.committee.BankSet;

/** An instruction to one {@link Adversary}. */
public sealed interface AdversaryCommand {
  /**
   * Starts a fork in the current epoch. Every replica in {@code malicious} must get the same
   * command within five request timeouts.
   *
   * @param oneSideOnly the part of {@code malicious} that signs only the first side
   */
  record Fork(
      ForkMode mode, BankSet malicious, BankSet firstSide, BankSet secondSide, BankSet oneSideOnly)
      implements AdversaryCommand {
    public Fork {
      BankSet honest = firstSide.union(secondSide);
      if (honest.size() != firstSide.size() + secondSide.size()
          || !honest.intersect(malicious).isEmpty()) {
        throw new IllegalArgumentException(
            "malicious=%s, firstSide=%s and secondSide=%s must be disjoint"
                .formatted(malicious, firstSide, secondSide));
      }
      if (!malicious.containsAll(oneSideOnly) || oneSideOnly.containsAll(malicious)) {
        throw new IllegalArgumentException(
            "oneSideOnly=%s must be a proper subset of malicious=%s"
                .formatted(oneSideOnly, malicious));
      }
    }

    /** Returns the replicas that sign both sides. */
    public BankSet getDoubleSigners() {
      return malicious.subtract(oneSideOnly);
    }
  }

  /** Ends the fork. The misbehavior mode stays. */
  record Heal() implements AdversaryCommand {}

  /**
   * Replaces the previous mode.
   *
   * @param floodRate the messages a second to each peer in mode {@code FLOOD}; below the default,
   *     it also scales the junk down
   * @param accomplices the replicas that get this command
   * @param leadingCount if positive, the mode starts when an accomplice leads, and lasts for at
   *     most this many leaders
   */
  record Misbehave(MisbehaviorMode mode, int floodRate, BankSet accomplices, int leadingCount)
      implements AdversaryCommand {
    /** One hundred times the 130 messages a second that a replica sends to each peer under load. */
    public static final int DEFAULT_FLOOD_RATE = 13_000;

    public Misbehave(MisbehaviorMode mode) {
      this(mode, DEFAULT_FLOOD_RATE);
    }

    public Misbehave(MisbehaviorMode mode, int floodRate) {
      this(mode, floodRate, BankSet.EMPTY, 0);
    }

    /** A rate below the default gives less junk, which keeps simulated runs short. */
    int scaleCount(int count) {
      return Math.clamp((long) count * floodRate / DEFAULT_FLOOD_RATE, 1, count);
    }

    public Misbehave withAccomplices(BankSet banks) {
      return new Misbehave(mode, floodRate, banks, leadingCount);
    }
  }
}
