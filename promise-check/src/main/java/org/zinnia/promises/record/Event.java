package org.zinnia.promises.record;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request, a response or a step of the run. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Event {
  /**
   * The first event of a record.
   *
   * @param culprits the replicas that may misbehave
   * @param retentionMillis the time for which the ledger remembers a key
   */
  record Setup(
      long seed, int bankCount, long openingBalance, List<Integer> culprits, long retentionMillis)
      implements Event {}

  record Fault(String description) implements Event {}

  /**
   * From here on, the culprits can sign two branches of {@code epoch}.
   *
   * @param mayMissBranch whether lost signer states exceed the bound for finding every transfer
   */
  record Fork(int epoch, int seatCount, boolean mayMissBranch) implements Event {}

  /** Every honest replica is active again after the fork of {@code epoch}. */
  record Recovered(int epoch) implements Event {}

  /** While {@code isActive}, no message of {@code replica} reaches a peer. */
  record OutboundLoss(int replica, boolean isActive) implements Event {}

  /** The feeds have had their time to become complete up to {@code height}, under load. */
  record FeedDeadline(long height) implements Event {}

  /** The process of {@code client} is killed, so its open requests get no response. */
  record ClientKilled(String client) implements Event {}

  /** A crash, an undocumented error, or a wait of the run that has timed out. */
  record Failure(String description) implements Event {}

  /** The last event. Every feed has passed {@code height}, above which no entry has executed. */
  record End(long height, List<Integer> seats) implements Event {}

  enum Action {
    SUBMIT,
    CANCEL,
    WATCH_RECEIPT,
    SEND_CONTROL,
    PRESENT_RECEIPT,
    FIND_KEY,
    FIND_REFERENCE,
    READ_BALANCE,
    READ_PROVEN_BALANCE,
    LIST_ACCOUNTS,
    READ_STATUS,
    FOLLOW_SAVED,
    FOLLOW_FINAL,
    READ_HISTORY,
    CUT_LINKS,
    DELAY_FEEDS;

    /** Returns whether the request changes its host, and has no response. */
    public boolean isHostFault() {
      return this == CUT_LINKS || this == DELAY_FEEDS;
    }

    /** Returns whether the library answers with a saved result, and then with a final one. */
    public boolean isFollowedUntilFinal() {
      return this == SUBMIT || this == CANCEL || this == WATCH_RECEIPT || this == SEND_CONTROL;
    }
  }

  /**
   * A call by {@code client} as a gateway of {@code bank}.
   *
   * @param replica the only replica to ask, or null for the usual failover
   * @param argument an account, an encoded receipt or cursor, a height, a list of replicas, the
   *     milliseconds between two batches of a feed, or the sequence number of {@code control}. For
   *     a submit, the library takes the index of another gateway, and the command the row count of
   *     a payment file.
   */
  record Request(
      long id,
      String client,
      Action action,
      int bank,
      @Nullable Order order,
      @Nullable Control control,
      @Nullable Integer replica,
      String argument)
      implements Event {}

  sealed interface Response extends Event {
    long requestId();
  }

  enum Verdict {
    /** The execution is the result of the request. */
    EXECUTED,
    /** The key or the reference has another operation. */
    CONFLICT,
    TOO_OLD,
    NOT_FOUND,
    /** A recovery has dropped the entry of a watched receipt. */
    DROPPED,
    /** A documented timeout or refusal. */
    UNKNOWN
  }

  /**
   * The result of a request for an order, or the refusal of a read.
   *
   * @param payment for a duplicate, the payment of its reference
   * @param detail a message, or for some saved executions the encoded receipt
   */
  record Result(
      long requestId,
      Verdict verdict,
      @Nullable Execution execution,
      @Nullable Execution payment,
      String detail)
      implements Response {
    public Result(long requestId, Verdict verdict, String detail) {
      this(requestId, verdict, null, null, detail);
    }
  }

  /** {@code state} is that of the replica, or empty if the response has none. */
  record Balances(
      long requestId,
      Map<String, Long> balances,
      int epoch,
      long height,
      boolean isStale,
      String state)
      implements Response {}

  record Status(long requestId, String state, int epoch, boolean isWritable, List<Integer> proven)
      implements Response {}

  /** A reversal proof. {@code culprits} are the seats that it proves faulty; HTTP omits them. */
  record Reversal(
      Execution displaced, @Nullable Execution current, @Nullable List<Integer> culprits)
      implements Event {}

  record Refusal(int replica, int bank, int gatewayIndex, String reason, boolean isRetryable)
      implements Event {}

  /** {@code withdrawnHeight} is set if the feed withdraws all events above it. */
  record Batch(
      long requestId,
      List<Execution> transfers,
      List<Reversal> reversals,
      boolean mayRepeat,
      @Nullable Long withdrawnHeight,
      long completeHeight,
      String cursor)
      implements Response {}

  /** One replica's list of the transfers that a bank has sent, applied or not, in log order. */
  record History(long requestId, List<Execution> transfers) implements Response {}
}
