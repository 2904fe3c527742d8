package org.zinnia.testbed.record;

import it.unimi.dsi.fastutil.HashCommon;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Outcome;

/**
 * One request or response of a gateway. Gateways and accounts are testbed numbers. A {@code
 * gateway} and an {@code orderNumber} name an order, whichever gateway of the bank has sent it.
 */
public sealed interface TrafficRecord {
  /** The stripe of the records that concern no single order. */
  int GENERAL_STRIPE = 0;

  /** The number of the other stripes is prime, so that any bank's gateways use all of them. */
  int STRIPE_COUNT = 1 + 23;

  long timeMicros();

  /** Returns the stripe of the orders of {@code gateway}. The checker reads stripes in parallel. */
  static int findStripe(int gateway) {
    return 1 + Math.floorMod(gateway, STRIPE_COUNT - 1);
  }

  default int getStripe() {
    return this instanceof OrderRecord order ? findStripe(order.gateway()) : GENERAL_STRIPE;
  }

  /** A record that the checker applies to the row of its order. */
  sealed interface OrderRecord extends TrafficRecord {
    int gateway();

    long orderNumber();
  }

  /** A bank's feed of saved events, or of final ones. */
  record Feed(int bank, boolean isFinal) {}

  /** The block that a verified receipt names. */
  record CertifiedBlock(BlockId id, int epoch, boolean isReplay, boolean isFinal) {}

  /** A transfer that was scheduled after the warm-up has a verified final receipt. */
  record Finalized(long timeMicros, int gateway, long orderNumber) implements OrderRecord {}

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
      implements OrderRecord {}

  /** A verified receipt. A transfer gets a second one if a recovery moves it to another block. */
  record Saved(
      long timeMicros, int gateway, long orderNumber, CertifiedBlock block, Outcome outcome)
      implements OrderRecord {}

  /** Another gateway of the bank has repeated or cancelled the order. */
  record Repeated(long timeMicros, int gateway, long orderNumber, boolean isCancel)
      implements OrderRecord {}

  /** The final receipt that such a gateway has got. */
  record RepeatResult(
      long timeMicros, int gateway, long orderNumber, CertifiedBlock block, Outcome outcome)
      implements OrderRecord {}

  /** A submission has ended with an exception, such as a conflict, while its client was open. */
  record Failed(long timeMicros, int gateway, long orderNumber, String message)
      implements OrderRecord {}

  /** An honest replica has searched the blocks up to {@code height} for the order's id. */
  record Lookup(long timeMicros, int gateway, long orderNumber, long height, boolean isFound)
      implements OrderRecord {}

  /** One replica refused {@code transferCount} transfers of one gateway. */
  record Refused(
      long timeMicros, int replica, ReplicaState state, int transferCount, boolean isRetryable)
      implements TrafficRecord {}

  /**
   * A feed has delivered, or withdrawn, {@code eventCount} verified events of {@code block}. An
   * event that repeats, and a reversal of one that the feed does not hold, are not counted.
   *
   * @param digest the sum of {@link #computeDigest} over those events
   */
  record FeedChange(
      long timeMicros,
      Feed feed,
      CertifiedBlock block,
      boolean isReversal,
      int eventCount,
      long digest)
      implements TrafficRecord {
    public static long computeDigest(int gateway, long orderNumber) {
      return HashCommon.murmurHash3(HashCommon.murmurHash3(gateway + 1L) + orderNumber);
    }
  }

  /**
   * One reversal, recorded only for a bank with both feeds. It names the displaced block.
   *
   * @param isFromOwnReceipt whether no replica listed it
   */
  record FeedReversal(
      long timeMicros,
      Feed feed,
      int gateway,
      long orderNumber,
      CertifiedBlock block,
      boolean isFromOwnReceipt)
      implements TrafficRecord {}

  /** A trusted replica has confirmed the events of {@code feed} up to {@code height}. */
  record FeedCursor(long timeMicros, Feed feed, long height) implements TrafficRecord {}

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
  record BalanceRead(
      long timeMicros, long requestMicros, int replica, ReadView view, int account, long balance)
      implements TrafficRecord {}

  /**
   * The drain is over.
   *
   * @param cpuMicros the generator's CPU time after the warm-up
   * @param unaccountedCount the receipts of closed epochs that are neither final nor proven
   *     displaced
   */
  record Finished(long timeMicros, long cpuMicros, int unaccountedCount) implements TrafficRecord {}
}
