package org.zinnia.client;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.zinnia.protocol.entry.Abort;

/**
 * Defers the result of a key while a lower open number can have another journal's abort for it.
 *
 * <p>A receipt does not say which journal sent its entry, so an equal one can be a later attempt of
 * the same order. That attempt follows the key's final abort or cancel, which has a lower number.
 * The receipt is therefore the key's once each lower number has its own submission's receipt, or is
 * unused in a later survey of a quorum. For a final result those receipts must be final, because
 * they can be of another branch. Runs on the client's loop.
 */
final class PredecessorCheck {
  /** Most missing receipts arrive before this, which spares the survey. */
  private static final long SURVEY_DELAY_MILLIS = 1_000;

  private final Caller caller;
  private final int gatewayId;
  private final SubmissionRegistry registry;
  private final Consumer<Submission> onCleared;

  /** By sequence number, those that wait for a receipt of a lower number or for a survey. */
  private final NavigableMap<Long, Submission> awaitingReceipts = new TreeMap<>();

  /** By sequence number, those that wait for a lower number's receipt to become final. */
  private final NavigableMap<Long, Submission> awaitingFinality = new TreeMap<>();

  /**
   * The numbers whose receipts preceded a survey in which all lower unanswered ones were unused.
   */
  private final Set<Long> surveyedSequences = new HashSet<>();

  /** The numbers whose receipts preceded the running survey. */
  private final Set<Long> surveyingSequences = new HashSet<>();

  private long blockingSequence = Submission.NO_SEQUENCE;
  private long nextSurveyMillis;
  private boolean isSurveying;

  /** {@code onCleared} gets each deferred submission, and must ask again. */
  PredecessorCheck(
      Caller caller, int gatewayId, SubmissionRegistry registry, Consumer<Submission> onCleared) {
    this.caller = caller;
    this.gatewayId = gatewayId;
    this.registry = registry;
    this.onCleared = onCleared;
  }

  /** Returns whether the receipt of {@code submission} may be reported. Otherwise defers it. */
  boolean clearResult(Submission submission, boolean isFinal) {
    long sequence = submission.getContent().sequence();
    // A cancel's receipt names its key.
    if (submission.getIdempotencyKey() == null
        || Abort.fromContent(ReceiptImporter.getReceipt(submission).content()) != null) {
      return true;
    }
    if (findLowestUnanswered() < sequence && !surveyedSequences.contains(sequence)) {
      awaitingReceipts.put(sequence, submission);
      return false;
    }
    if (isFinal && registry.findSavedSequence() < sequence) {
      awaitingFinality.put(sequence, submission);
      return false;
    }
    return true;
  }

  void removeSubmission(Submission submission) {
    long sequence = submission.getContent().sequence();
    awaitingReceipts.remove(sequence, submission);
    awaitingFinality.remove(sequence, submission);
    surveyedSequences.remove(sequence);
    surveyingSequences.remove(sequence);
  }

  /** A receipt is displaced, so the surveys did not consider its number. */
  void invalidateSurveys() {
    surveyedSequences.clear();
    surveyingSequences.clear();
  }

  /** Passes on those whose lower numbers have got their receipts. */
  void resumeResults() {
    resumeResults(awaitingReceipts.headMap(findLowestUnanswered(), true));
    resumeResults(awaitingFinality.headMap(registry.findSavedSequence(), true));
  }

  void runTasks(long nowMillis) {
    resumeResults();
    long lowestSequence = findLowestUnanswered();
    if (awaitingReceipts.isEmpty()) {
      blockingSequence = Submission.NO_SEQUENCE;
      return;
    }
    if (lowestSequence != blockingSequence) {
      blockingSequence = lowestSequence;
      nextSurveyMillis = nowMillis + SURVEY_DELAY_MILLIS;
    }
    // Nothing is sent for a held number.
    if (!isSurveying && (nowMillis >= nextSurveyMillis || registry.isLowestUnansweredHeld())) {
      isSurveying = true;
      nextSurveyMillis = nowMillis + SURVEY_DELAY_MILLIS;
      surveyingSequences.clear();
      surveyingSequences.addAll(awaitingReceipts.keySet());
      SequenceSurvey.surveyQuorum(caller, gatewayId, Long.MAX_VALUE)
          .thenAcceptAsync(this::acceptSurvey, caller.getLoop())
          .whenCompleteAsync((unused, failure) -> isSurveying = false, caller.getLoop());
    }
  }

  private void acceptSurvey(SequenceSurvey.Result survey) {
    long usedSequence = registry.findUnansweredSequence(survey::isUsed);
    surveyingSequences.stream()
        .filter(sequence -> sequence < usedSequence)
        .forEach(surveyedSequences::add);
    resumeResults(awaitingReceipts.headMap(usedSequence, false));
  }

  private void resumeResults(NavigableMap<Long, Submission> deferred) {
    if (!deferred.isEmpty()) {
      List<Submission> submissions = new ArrayList<>(deferred.values());
      deferred.clear();
      submissions.forEach(onCleared);
    }
  }

  private long findLowestUnanswered() {
    return registry.findUnansweredSequence(sequence -> true);
  }
}
