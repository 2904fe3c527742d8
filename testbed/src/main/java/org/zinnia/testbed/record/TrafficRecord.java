package org.zinnia.testbed.record;

import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Outcome;

/**
 * One request or response of a gateway. Gateways and accounts are testbed numbers. A {@code
 * gateway} and an {@code orderNumber} name an order, whichever gateway of the bank has sent it.
 */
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
      long timeMicros,
      int gateway,
      long orderNumber,
      int debitAccount,
      int creditAccount,
      long amount,
      boolean isBulk)
      implements TrafficRecord {}

  /** A verified receipt. A transfer gets a second one if a recovery moves it to another block. */
  record Saved(
      long timeMicros, int gateway, long orderNumber, CertifiedBlock block, Outcome outcome)
      implements TrafficRecord {}

  /** Another gateway of the bank has repeated or cancelled the order. */
  record Repeated(long timeMicros, int gateway, long orderNumber, boolean isCancel)
      implements TrafficRecord {}

  /** The final receipt that such a gateway has got. */
  record RepeatResult(
      long timeMicros, int gateway, long orderNumber, CertifiedBlock block, Outcome outcome)
      implements TrafficRecord {}

  /** A submission has ended with an exception, such as a conflict, while its client was open. */
  record Failed(long timeMicros, int gateway, long orderNumber, String message)
      implements TrafficRecord {}

  /** An honest replica has searched the blocks up to {@code height} for the order's id. */
  record Lookup(long timeMicros, int gateway, long orderNumber, long height, boolean isFound)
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
      long orderNumber,
      CertifiedBlock block,
      boolean isReversal,
      boolean isFinalFeed,
      boolean isFromOwnReceipt)
      implements TrafficRecord {}

  /** The feed of {@code bank} has delivered its events up to {@code height}. */
  record FeedCursor(long timeMicros, int bank, long height, boolean isFinalFeed)
      implements TrafficRecord {}

  /** A reversal proof for a changed outcome, against seats of the displaced block's epoch. */
  record Reversed(long timeMicros, int gateway, long orderNumber, int epoch, BankSet culprits)
      implements TrafficRecord {}

  /**
   * What a replica says about the state from which it has answered.
   *
   * @param checkpointHeight from its status, if it is cut off: without a quorum, or excluded.
   *     Otherwise -1.
   */
  record ReadView(int epoch, long height, boolean isStale, long checkpointHeight) {
    /** A replica that is cut off also marks its newest state as stale. */
    public boolean isOfCheckpoint() {
      return isStale && (checkpointHeight < 0 || height == checkpointHeight);
    }
  }

  /** One replica's answer to a query that was sent at {@code requestMicros}. */
  sealed interface Read extends TrafficRecord {
    long requestMicros();

    int replica();

    ReadView view();
  }

  record GatewayRead(
      long timeMicros,
      long requestMicros,
      int replica,
      ReadView view,
      int gateway,
      boolean isRegistered)
      implements Read {}

  record BalanceRead(
      long timeMicros, long requestMicros, int replica, ReadView view, int account, long balance)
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
