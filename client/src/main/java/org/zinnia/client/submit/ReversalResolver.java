package org.zinnia.client.submit;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.client.submit.TrackedSubmission.State;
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
  /** The submit stream costs a replica far less than these calls, so it gets this long. */
  private static final long STREAM_TIMEOUT_MILLIS = 60_000;

  private static final long CALL_TIMEOUT_MILLIS = 4_000;
  private static final int MAXIMUM_CALL_COUNT = 16;

  interface Handler {
    void onReceipt(TrackedSubmission submission, Delivery delivery);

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
  private final List<Query> queries = new ArrayList<>();
  private int roundCount;
  private int callCount;
  private boolean isClosed;

  ReversalResolver(Caller caller, Handler handler) {
    this.caller = caller;
    this.handler = handler;
  }

  /** {@code submission} must have an open reversal. */
  void addSubmission(TrackedSubmission submission) {
    queries.add(new Query(submission, caller.getLoop().getNowMillis()));
  }

  /** Asks the next replica, at once if {@code isGatewayRefused}. */
  void runTasks(long nowMillis, boolean isGatewayRefused) {
    queries.removeIf(query -> !query.isOpen());
    if (queries.isEmpty() || callCount > 0) {
      return;
    }
    int[] banks = caller.getRuntime().getHistory().getCommittee().getBanks().toArray();
    int bank = banks[Math.floorMod(roundCount++, banks.length)];
    queries.stream()
        .filter(
            query ->
                isGatewayRefused
                    || query.submission.isWatch()
                    || query.submission.getState() == State.FAILED
                    || nowMillis - query.startMillis > STREAM_TIMEOUT_MILLIS)
        .limit(MAXIMUM_CALL_COUNT)
        .toList()
        .forEach(query -> sendQuery(query, bank));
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
    if (current == null) {
      // Nothing proves an absence, so one of the replicas that claim it must be honest.
      Committee committee = history.getCommittee();
      query.denyingBanks = query.denyingBanks.add(bank).intersect(committee.getBanks());
      if (query.denyingBanks.size() > Thresholds.getFaultBound(committee.getSize())) {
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
    if (query.submission.getState() == State.FAILED) {
      query.isReported = true;
      handler.onReversalAfterFailure(query.submission, completed);
    } else {
      handler.onReceipt(query.submission, delivery);
    }
  }
}
