package org.zinnia.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Before a client sends after a time without receipts, asks a quorum whether another journal has
 * used numbers meanwhile, as the active host does while a standby waits. Runs on the client's loop.
 */
final class IdleCheck {
  static final long IDLE_MILLIS = 2_000;

  private final Caller caller;
  private final int gatewayId;
  private final JournalCheck journalCheck;
  private final Consumer<Submission> onCleared;
  private final List<Submission> deferred = new ArrayList<>();
  private long lastCurrentMillis;

  /** No number from this one on has been sent, or is known to be used. */
  private long unusedSequence;

  /** A receipt for a lower number can be old, and so says nothing about the present. */
  private long surveyedSequence;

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
    surveyedSequence = Math.max(surveyedSequence, nextSequence);
  }

  /** Records that a submission of this client has got its own receipt. */
  void recordReceipt(long sequence) {
    if (sequence >= surveyedSequence) {
      recordCurrent(0);
    }
  }

  boolean isIdle() {
    return caller.getLoop().getNowMillis() - lastCurrentMillis > IDLE_MILLIS;
  }

  /** Returns whether {@code submission} may be sent now. Otherwise it asks the replicas first. */
  boolean clearSubmission(Submission submission) {
    // Another sender's cancel of that number has equal content, so only a survey can detect it.
    boolean isIdleGapCancel =
        submission.isHistorical
            && !submission.wasSent
            && isIdle()
            && journalCheck.isGapSequence(submission.getContent().sequence());
    if (submission.getContent().sequence() < unusedSequence && !isIdleGapCancel) {
      return true;
    }
    if (deferred.isEmpty() && !isIdle()) {
      unusedSequence = submission.getContent().sequence() + 1;
      return true;
    }
    deferred.add(submission);
    if (deferred.size() == 1) {
      askReplicas();
    }
    return false;
  }

  /** Completes with whether no number from {@code sequence} on is used. Fails without a quorum. */
  static CompletableFuture<Boolean> isUnusedFrom(Caller caller, int gatewayId, long sequence) {
    return SequenceSurvey.surveyQuorum(caller, gatewayId, sequence)
        .thenApply(survey -> survey.nextSequence() <= sequence);
  }

  private void askReplicas() {
    long sequence = unusedSequence;
    SequenceSurvey.surveyQuorum(caller, gatewayId, sequence)
        .thenApply(
            survey ->
                survey.nextSequence() <= sequence
                    && journalCheck.findUsedGapSequences(survey).isEmpty())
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
