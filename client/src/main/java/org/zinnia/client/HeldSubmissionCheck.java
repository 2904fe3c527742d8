package org.zinnia.client;

import java.util.function.Consumer;

/**
 * Follows the sequence numbers of held submissions, which this process does not send. An earlier
 * process's entry can still use one, and an unused one stops the gateway at the gap bound. Runs on
 * the client's loop.
 */
final class HeldSubmissionCheck {
  private static final long SURVEY_INTERVAL_MILLIS = 2_000;

  private final Caller caller;
  private final int gatewayId;
  private final SubmissionRegistry registry;
  private final JournalCheck journalCheck;
  private final Consumer<Submission> releaseSequence;
  private boolean isSurveying;
  private long nextSurveyMillis;

  HeldSubmissionCheck(
      Caller caller,
      int gatewayId,
      SubmissionRegistry registry,
      JournalCheck journalCheck,
      Consumer<Submission> releaseSequence) {
    this.caller = caller;
    this.gatewayId = gatewayId;
    this.registry = registry;
    this.journalCheck = journalCheck;
    this.releaseSequence = releaseSequence;
  }

  void runTasks(long nowMillis) {
    if (!journalCheck.isComplete()) {
      return;
    }
    if (registry.isBlockedByHeldSubmission()) {
      registry.listHeldSubmissions().forEach(releaseSequence);
    }
    if (isSurveying || nowMillis < nextSurveyMillis) {
      return;
    }
    nextSurveyMillis = nowMillis + SURVEY_INTERVAL_MILLIS;
    if (!registry.listHeldSubmissions().isEmpty()) {
      isSurveying = true;
      SequenceSurvey.surveyReplicas(caller, gatewayId, Long.MAX_VALUE)
          .thenAcceptAsync(this::acceptSurvey, caller.getLoop())
          .whenCompleteAsync((unused, failure) -> isSurveying = false, caller.getLoop());
    }
  }

  /** The entry can be another journal's, so the journal's check fetches its receipt. */
  private void acceptSurvey(SequenceSurvey.Result survey) {
    if (registry.listHeldSubmissions().stream()
        .anyMatch(submission -> survey.isUsed(submission.getContent().sequence()))) {
      journalCheck.restartCheck();
    }
  }
}
