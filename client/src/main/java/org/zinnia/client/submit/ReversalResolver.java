package org.zinnia.client.submit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.client.submit.TrackedSubmission.State;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Finds what became of displaced receipts for which the submit stream delivers no successor: a
 * watched receipt is never sent, a revoked key or a failed submission cannot send, and a suspended
 * bank's transfer gets no receipt. Its calls also work with a revoked key. Runs on the client's
 * loop.
 */
final class ReversalResolver {
  /**
   * The submit stream costs a replica far less than these calls, so they wait for this long a
   * pause.
   */
  private static final long STREAM_TIMEOUT_MILLIS = 60_000;

  private static final long CALL_TIMEOUT_MILLIS = 4_000;
  private static final int MAXIMUM_CALL_COUNT = 16;

  interface Handler {
    void onSuccessor(TrackedSubmission submission, Delivery delivery);

    /** More replicas than may be faulty say that the id is unused after the replay. */
    void onSuccessorAbsent(TrackedSubmission submission);

    /** {@code submission} has failed, so {@code reversal}'s current receipt is not its result. */
    void onReversalAfterFailure(TrackedSubmission submission, ReversalProof reversal);
  }

  private static final class Query {
    final TrackedSubmission submission;
    final ReversalProof reversal;
    final long startMillis;

    /** The banks whose replicas have no current receipt after their replay. */
    BankSet denyingBanks = BankSet.EMPTY;

    /** The banks that have sent a receipt which can be of another use of the id, by its block. */
    final Map<BlockHeader, BankSet> vouchingBanks = new HashMap<>();

    boolean isReported;

    Query(TrackedSubmission submission, long startMillis) {
      this.submission = submission;
      this.startMillis = startMillis;
      reversal = Objects.requireNonNull(submission.getOpenReversal());
    }

    boolean isOpen() {
      return !isReported && submission.getOpenReversal() == reversal;
    }
  }

  private final Caller caller;
  private final Handler handler;

  /** Those that only a call can answer. */
  private final Deque<Query> callQueries = new ArrayDeque<>();

  /** Those that the submit stream will probably answer, oldest first. There can be millions. */
  private final Deque<Query> streamQueries = new ArrayDeque<>();

  /** When the stream last answered one of those. */
  private long progressMillis = Long.MIN_VALUE;

  private boolean hasNewFailure;
  private int roundCount;
  private int callCount;
  private boolean isClosed;

  ReversalResolver(Caller caller, Handler handler) {
    this.caller = caller;
    this.handler = handler;
  }

  /** {@code submission} must have an open reversal. */
  void addSubmission(TrackedSubmission submission) {
    (submission.isWatch() ? callQueries : streamQueries)
        .add(new Query(submission, caller.getLoop().getNowMillis()));
  }

  /** A successor has arrived without a call. They come in the order of the replica's sweep. */
  void recordProgress() {
    progressMillis = caller.getLoop().getNowMillis();
  }

  /** A submission with an open reversal has failed. */
  void recordFailure() {
    hasNewFailure = true;
  }

  /** Asks the next replica, at once if {@code isGatewayRefused}. */
  void runTasks(long nowMillis, boolean isGatewayRefused) {
    if (hasNewFailure) {
      hasNewFailure = false;
      streamQueries.removeIf(
          query -> query.submission.getState() == State.FAILED && callQueries.add(query));
    }
    while (!streamQueries.isEmpty() && !streamQueries.getFirst().isOpen()) {
      streamQueries.removeFirst();
    }
    if (callCount > 0) {
      return;
    }
    List<Query> dueQueries = new ArrayList<>();
    collectOpenQueries(callQueries, unused -> true, dueQueries);
    collectOpenQueries(
        streamQueries,
        query ->
            isGatewayRefused
                || nowMillis - Math.max(query.startMillis, progressMillis) > STREAM_TIMEOUT_MILLIS,
        dueQueries);
    if (!dueQueries.isEmpty()) {
      int[] banks = caller.getRuntime().getHistory().getCommittee().getBanks().toArray();
      int bank = banks[Math.floorMod(roundCount++, banks.length)];
      dueQueries.forEach(query -> sendQuery(query, bank));
    }
  }

  /** Reads {@code source} up to the first query that is not due, and drops the closed ones. */
  private static void collectOpenQueries(
      Deque<Query> source, Predicate<Query> isDue, List<Query> target) {
    for (Iterator<Query> queries = source.iterator();
        queries.hasNext() && target.size() < MAXIMUM_CALL_COUNT; ) {
      Query query = queries.next();
      if (!query.isOpen()) {
        queries.remove();
      } else if (isDue.test(query)) {
        target.add(query);
      } else {
        return;
      }
    }
  }

  void close() {
    isClosed = true;
  }

  private void sendQuery(Query query, int bank) {
    Wire.SubmitReceiptRequest request =
        Wire.SubmitReceiptRequest.newBuilder()
            .setKnownEpoch(caller.getRuntime().getHistory().getEpoch())
            .setReceipt(WireCodec.encodeValue(query.reversal.displacedReceipt()))
            .setAcceptsMissingCulprits(true)
            .build();
    callCount++;
    // After a failed call or an invalid answer the query stays open for the next replica.
    // Without the token, a replica omits a current receipt that has another operation.
    caller
        .callReplica(
            bank, GatewayServiceGrpc.getSubmitReceiptMethod(), request, true, CALL_TIMEOUT_MILLIS)
        .thenAcceptAsync(response -> acceptResponse(query, bank, response), caller.getLoop())
        .whenCompleteAsync((unused, failure) -> callCount--, caller.getLoop());
  }

  private void acceptResponse(Query query, int bank, Wire.SubmitReceiptResponse response) {
    if (isClosed || !query.isOpen() || !response.hasReversalProof()) {
      return;
    }
    caller.acceptView(bank, response.getView());
    RuntimeCore runtime = caller.getRuntime();
    EpochHistory history = runtime.getHistory();
    Receipt current =
        WireCodec.decodeValue(response.getReversalProof(), ReversalProof::read).current();
    if (current == null || isOfLaterOrder(query, current, history)) {
      // Nothing proves an absence, so one of the replicas that claim it must be honest.
      query.denyingBanks = query.denyingBanks.add(bank);
      if (hasHonestReplica(query.denyingBanks, history)) {
        query.isReported = true;
        handler.onSuccessorAbsent(query.submission);
      }
      return;
    }
    ReversalProof completed = TrackedSubmission.completeReversal(query.reversal, current);
    completed.verifyCurrentReceipt(history);
    Delivery delivery = Delivery.ofVerifiedReceipt(runtime, current, bank);
    if (!runtime.isInHistory(delivery.block().getProof())) {
      return;
    }
    if (!ReversalProof.isSameUse(query.reversal.displacedReceipt(), current, history)) {
      // Nothing proves that it is the first result above the fork, so an honest replica must say
      // so.
      BankSet banks =
          query.vouchingBanks.merge(
              current.blockProof().header(), BankSet.of(bank), BankSet::union);
      if (!hasHonestReplica(banks, history)) {
        return;
      }
    }
    if (query.submission.getState() == State.FAILED) {
      query.isReported = true;
      handler.onReversalAfterFailure(query.submission, completed);
    } else {
      handler.onSuccessor(query.submission, delivery);
    }
  }

  /** No repeat of a watched receipt's order is sent after its expiry, so that is another order. */
  private static boolean isOfLaterOrder(Query query, Receipt current, EpochHistory history) {
    Receipt displaced = query.reversal.displacedReceipt();
    return query.submission.isWatch()
        && current.getEpoch() > displaced.getEpoch()
        && current
            .blockProof()
            .header()
            .isAfterExpiry(displaced.blockProof().header().timestampMillis())
        && !ReversalProof.isSameUse(displaced, current, history);
  }

  private static boolean hasHonestReplica(BankSet banks, EpochHistory history) {
    Committee committee = history.getCommittee();
    return banks.intersect(committee.getBanks()).size()
        > Thresholds.getFaultBound(committee.getSize());
  }
}
