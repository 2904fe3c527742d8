package org.zinnia.client;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Finds what became of displaced receipts for which the submit stream delivers no successor: a
 * revoked key cannot look up, and a suspended bank's transfer gets no receipt. Its calls need no
 * key. Runs on the client's loop.
 */
final class ReversalResolver {
  /** Longer than a replica defers lookups, which cost it far less than these calls. */
  private static final long STREAM_TIMEOUT_MILLIS = 60_000;

  private static final long CALL_TIMEOUT_MILLIS = 4_000;
  private static final int MAXIMUM_CALL_COUNT = 16;

  private static final class Query {
    final Submission submission;
    final TrackedBlock.Displacement displacement;
    final Receipt displacedReceipt;
    final long startMillis;

    /** The banks whose replicas have no current receipt after their replay. */
    final Set<Integer> denyingBanks = new HashSet<>();

    boolean isReported;

    Query(Submission submission, long startMillis) {
      this.submission = submission;
      this.startMillis = startMillis;
      displacement = Objects.requireNonNull(submission.displacement);
      displacedReceipt = Objects.requireNonNull(submission.result.receipt());
    }

    boolean isOpen() {
      return !isReported && displacement.equals(submission.displacement);
    }

    ReversalProof createProof(@Nullable Receipt current) {
      return new ReversalProof(
          displacedReceipt, displacement.survivingBlock(), displacement.proofs(), current);
    }
  }

  private final Caller caller;
  private final Outbox outbox;
  private final GatewayListener listener;
  private final List<Query> queries = new ArrayList<>();
  private int roundCount;
  private int callCount;
  private boolean isClosed;

  ReversalResolver(Caller caller, Outbox outbox, GatewayListener listener) {
    this.caller = caller;
    this.outbox = outbox;
    this.listener = listener;
  }

  /** {@code submission} must have a displacement. */
  void addSubmission(Submission submission) {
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
        .filter(query -> isGatewayRefused || nowMillis - query.startMillis > STREAM_TIMEOUT_MILLIS)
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
            .setReceipt(WireCodec.encodeValue(query.displacedReceipt))
            .setWithWinnerPaths(true)
            .setAcceptsMissingCulprits(true)
            .build();
    callCount++;
    // After a failed call or an invalid answer the query stays open for the next replica.
    caller
        .callReplica(
            bank, GatewayServiceGrpc.getSubmitReceiptMethod(), request, false, CALL_TIMEOUT_MILLIS)
        .thenAcceptAsync(response -> acceptResponse(query, bank, response), caller.getLoop())
        .whenCompleteAsync((unused, failure) -> callCount--, caller.getLoop());
  }

  private void acceptResponse(Query query, int bank, Wire.SubmitReceiptResponse response) {
    if (isClosed || !query.isOpen() || !response.hasReversalProof()) {
      return;
    }
    caller.acceptView(bank, response.getView());
    ClientRuntime runtime = caller.getRuntime();
    EpochHistory history = runtime.getHistory();
    Receipt current =
        WireCodec.decodeValue(response.getReversalProof(), ReversalProof::read).current();
    ReversalProof proof = query.createProof(current);
    if (current == null) {
      // Nothing proves an absence, so one of the replicas that claim it must be honest.
      Committee committee = history.getCommittee();
      query.denyingBanks.add(bank);
      query.denyingBanks.removeIf(denier -> !committee.getBanks().contains(denier));
      if (query.denyingBanks.size() > Thresholds.getFaultBound(committee.getSize())) {
        query.isReported = true;
        listener.onReversal(query.submission, proof);
      }
      return;
    }
    proof.verifyCurrentReceipt(history);
    TrackedBlock block = runtime.getBlocks().addVerifiedBlock(current.blockProof());
    if (runtime.isInHistory(block.getProof())) {
      outbox.entries.removeSubmission(query.submission.getContent().sequence());
      outbox.lookups.removeSubmission(query.submission.getContent().sequence());
      query.submission.entry = null;
      outbox.handler.onReceipt(
          query.submission, current.withBlockProof(block.getProof()), block, bank);
    }
  }
}
