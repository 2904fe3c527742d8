package org.zinnia.testbed.record;

import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Outcome;

/** One request or response of a gateway. Gateways and accounts are testbed numbers. */
public sealed interface TrafficRecord {
  long timeMicros();

  /** The block that a verified receipt names. */
  record CertifiedBlock(BlockId id, int epoch, boolean isReplay, boolean isFinal) {}

  /** A transfer that was scheduled after the warm-up has a verified final receipt. */
  record Finalized(long timeMicros, int gateway, long latencyMicros) implements TrafficRecord {}

  /** The status of a gateway's client has begun or ceased to show delayed finality. */
  record FinalityStatus(long timeMicros, int gateway, boolean isDelayed) implements TrafficRecord {}

  /** The load starts at {@code timeMicros}; figures cover the time from {@code warmupEndMicros}. */
  record Started(
      long timeMicros, long warmupEndMicros, long loadEndMicros, int shardIndex, int shardCount)
      implements TrafficRecord {}

  /** {@code timeMicros} is the scheduled time, however late the transfer really left. */
  record Sent(
      long timeMicros, int gateway, long sequence, int debitAccount, int creditAccount, long amount)
      implements TrafficRecord {}

  /** A verified receipt. A transfer gets a second one if a recovery moves it to another block. */
  record Saved(long timeMicros, int gateway, long sequence, CertifiedBlock block, Outcome outcome)
      implements TrafficRecord {}

  /** One replica refused {@code transferCount} transfers of one gateway. */
  record Refused(
      long timeMicros, int replica, ReplicaState state, int transferCount, boolean isRetryable)
      implements TrafficRecord {}

  /**
   * A verified event of {@code bank}'s feed. A reversal names the displaced block.
   *
   * @param isFromOwnReceipt whether it is a reversal that no replica listed
   */
  record FeedEvent(
      long timeMicros,
      int bank,
      int gateway,
      long sequence,
      CertifiedBlock block,
      boolean isReversal,
      boolean isFinalFeed,
      boolean isFromOwnReceipt)
      implements TrafficRecord {}

  /** The feed of {@code bank} has delivered its events up to {@code height}. */
  record FeedCursor(long timeMicros, int bank, long height, boolean isFinalFeed)
      implements TrafficRecord {}

  /** A reversal proof for a changed outcome, against seats of the displaced block's epoch. */
  record Reversed(long timeMicros, int gateway, long sequence, int epoch, BankSet culprits)
      implements TrafficRecord {}

  /** One replica's answer to a query that was sent at {@code requestMicros}. */
  sealed interface Read extends TrafficRecord {
    long requestMicros();

    int replica();

    int epoch();

    long height();

    boolean isStale();
  }

  /** {@code usedCount} is how many of the gateway's sequence numbers are used. */
  record GatewayRead(
      long timeMicros,
      long requestMicros,
      int replica,
      int gateway,
      long usedCount,
      int epoch,
      long height,
      boolean isStale)
      implements Read {}

  record BalanceRead(
      long timeMicros,
      long requestMicros,
      int replica,
      int account,
      long balance,
      int epoch,
      long height,
      boolean isStale)
      implements Read {}

  /**
   * The drain is over.
   *
   * @param cpuMicros the generator's CPU time after the warm-up
   * @param unaccountedCount the receipts of closed epochs that are neither final nor proven
   *     displaced
   */
  record Finished(long timeMicros, long cpuMicros, int unaccountedCount) implements TrafficRecord {}
}
