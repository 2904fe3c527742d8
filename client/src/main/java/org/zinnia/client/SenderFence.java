package org.zinnia.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Fences every sender of a gateway before a loss of orders is reported. A paused host can hold a
 * lost order, which must not execute after the operator has read the statement. Not thread-safe.
 */
final class SenderFence implements AutoCloseable {
  private static final long TIMEOUT_MILLIS = 10_000;
  private static final long RETRY_INTERVAL_MILLIS = 200;

  private final Caller caller;
  private final Credentials credentials;
  private final int token;
  private final JournalBehindException loss;
  private final long deadlineMillis;

  private @Nullable CompletableFuture<SequenceSurvey.Result> pendingSurvey;
  private @Nullable CompletableFuture<Long> pendingClaim;

  /** The number of the applied claim, or 0. */
  private long claimSequence;

  private long nextSequence;
  private long nextRequestMillis;
  private volatile boolean isClaimFinal;

  /**
   * @param token no entry may be signed with it
   */
  SenderFence(Caller caller, Credentials credentials, int token, JournalBehindException loss) {
    this.caller = caller;
    this.credentials = credentials;
    this.token = token;
    this.loss = loss;
    nextSequence = loss.getNextSequence();
    deadlineMillis = caller.getRuntime().getNowMillis() + TIMEOUT_MILLIS;
  }

  /** Throws {@link JournalBehindException} once the claim is final, or after the timeout. */
  void pollClaim() {
    long nowMillis = caller.getRuntime().getNowMillis();
    if (isClaimFinal) {
      throw loss.withNextSequence(nextSequence, "");
    }
    if (nowMillis >= deadlineMillis) {
      throw loss.withNextSequence(
          0,
          "; no claim was final within %d ms, so lost orders can still execute; run the relay again before you call skipSequences"
              .formatted(TIMEOUT_MILLIS));
    }
    if (pendingSurvey != null && pendingSurvey.isDone()) {
      if (pendingSurvey.state() == Future.State.SUCCESS) {
        SequenceSurvey.Result used = pendingSurvey.resultNow();
        nextSequence = Math.max(nextSequence, used.nextSequence());
        pendingClaim = new ClaimSender(caller, credentials, token, used).startAttempt();
      }
      pendingSurvey = null;
    }
    if (pendingClaim != null && pendingClaim.isDone()) {
      claimSequence = pendingClaim.resultNow();
      pendingClaim = null;
    }
    if (pendingSurvey != null || pendingClaim != null || nowMillis < nextRequestMillis) {
      return;
    }
    nextRequestMillis = nowMillis + RETRY_INTERVAL_MILLIS;
    if (claimSequence == 0) {
      pendingSurvey =
          CompletableFuture.completedFuture(credentials.gatewayId())
              .thenComposeAsync(id -> SequenceSurvey.surveyQuorum(caller, id, 0), caller.getLoop());
    } else {
      long sequence = claimSequence;
      caller.getLoop().execute(() -> requestReceipts(sequence));
    }
  }

  @Override
  public void close() {
    if (pendingClaim != null) {
      pendingClaim.cancel(false);
    }
  }

  private void requestReceipts(long sequence) {
    for (int bank : caller.getRuntime().getHistory().getCommittee().getSeats().keySet()) {
      SequenceSurvey.fetchReceipt(caller, bank, credentials.gatewayId(), sequence)
          .thenAccept(this::acceptReceipt);
    }
  }

  /** After a recovery, the claim's number can belong to another claim. */
  private void acceptReceipt(Receipt receipt) {
    if (receipt.outcome() == Outcome.APPLIED
        && receipt.content().operation() instanceof Operation.Claim claim
        && claim.token() == token
        && caller.getRuntime().getHistory().classifyBlockProof(receipt.blockProof())
            == BlockVerdict.FINAL) {
      isClaimFinal = true;
    }
  }
}
