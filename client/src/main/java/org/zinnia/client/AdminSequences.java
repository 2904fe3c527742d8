package org.zinnia.client;

import java.util.random.RandomGenerator;
import org.zinnia.protocol.entry.Operation;

/**
 * Chooses between consecutive and random sequence numbers. During a fork, two senders find the same
 * lowest unused number, and the replay then skips the displaced entry.
 */
public final class AdminSequences {
  /** Each random number costs an interval. This is half of the ledger's limit. */
  public static final int MAXIMUM_INTERVAL_COUNT = 32_768;

  private AdminSequences() {}

  /**
   * Returns whether a replay that skips {@code operation} can revert saved transfers, or leave a
   * gateway with more authority than its saved entries gave it.
   */
  public static boolean needsRandomSequence(Operation operation) {
    return operation instanceof Operation.OpenAccount
        || operation instanceof Operation.RegisterGateway
        || operation instanceof Operation.LimitGateway
        || operation instanceof Operation.RevokeGateway
        || operation instanceof Operation.CompleteImport;
  }

  /** Returns the start of a run of numbers that no other sender chooses. */
  public static long createRandomSequence(RandomGenerator random) {
    return random.nextLong(1L << 40, 1L << 52);
  }
}
