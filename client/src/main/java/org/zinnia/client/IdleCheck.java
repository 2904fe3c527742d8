package org.zinnia.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;

/**
 * Before a client sends after a time without receipts, asks its replica whether another journal has
 * used numbers meanwhile, as the active host does while a standby waits. A false claim only causes
 * a {@link JournalCheck}. Runs on the client's loop.
 */
final class IdleCheck {
  static final long IDLE_MILLIS = 2_000;
  private static final long CALL_TIMEOUT_MILLIS = 2_000;

  private final Caller caller;
  private final int gatewayId;
  private final JournalCheck journalCheck;
  private final Consumer<Submission> onCleared;
  private final List<Submission> deferred = new ArrayList<>();
  private long lastCurrentMillis;

  /** No number from this one on has been sent, or is known to be used. */
  private long unusedSequence;

  /** {@code onCleared} gets the deferred submissions in their order. */
  IdleCheck(
      Caller caller, int gatewayId, JournalCheck journalCheck, Consumer<Submission> onCleared) {
    this.caller = caller;
    this.gatewayId = gatewayId;
    this.journalCheck = journalCheck;
    this.onCleared = onCleared;
  }

  /** Records that the journal accounts for the log up to {@code nextSequence}, as of now. */
  void recordCurrent(long nextSequence) {
    lastCurrentMillis = caller.getLoop().getNowMillis();
    unusedSequence = Math.max(unusedSequence, nextSequence);
  }

  boolean isIdle() {
    return caller.getLoop().getNowMillis() - lastCurrentMillis > IDLE_MILLIS;
  }

  /** Returns whether {@code submission} may be sent now. Otherwise it asks {@code bank} first. */
  boolean clearSubmission(Submission submission, int bank) {
    if (submission.getSequence() < unusedSequence) {
      return true;
    }
    if (deferred.isEmpty() && !isIdle()) {
      unusedSequence = submission.getSequence() + 1;
      return true;
    }
    deferred.add(submission);
    if (deferred.size() == 1) {
      askReplica(bank);
    }
    return false;
  }

  /** Completes with whether {@code bank} claims that no number from {@code sequence} on is used. */
  static CompletableFuture<Boolean> isUnusedFrom(
      Caller caller, int bank, int gatewayId, long sequence) {
    Wire.GetGatewayRequest request =
        Wire.GetGatewayRequest.newBuilder()
            .setKnownEpoch(caller.getRuntime().getHistory().getEpoch())
            .setGatewayId(gatewayId)
            .build();
    return caller
        .callReplica(
            bank, GatewayServiceGrpc.getGetGatewayMethod(), request, true, CALL_TIMEOUT_MILLIS)
        .thenApply(
            response ->
                !response.getView().getStale()
                    && SequenceSurvey.findNextSequence(
                            gatewayId, SequenceSurvey.decodeUsed(response))
                        <= sequence);
  }

  private void askReplica(int bank) {
    isUnusedFrom(caller, bank, gatewayId, unusedSequence)
        .whenCompleteAsync(
            (isCurrent, failure) -> {
              List<Submission> cleared = List.copyOf(deferred);
              deferred.clear();
              if (failure == null && isCurrent) {
                recordCurrent(0);
                cleared.forEach(onCleared);
              } else {
                journalCheck.restartCheck();
              }
            },
            caller.getLoop());
  }
}
