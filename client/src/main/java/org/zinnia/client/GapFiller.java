package org.zinnia.client;

/**
 * Consumes unused numbers that belong to no submission, such as those of a lost journal, once they
 * keep the gateway's later entries beyond the ledger's gap bound. Runs on the client's loop.
 */
final class GapFiller {
  private static final long SURVEY_INTERVAL_MILLIS = 2_000;

  private final Caller caller;
  private final SubmissionRegistry registry;
  private final int gatewayId;
  private boolean isSurveying;
  private long nextSurveyMillis;
  private volatile long endSequence = Long.MAX_VALUE;

  GapFiller(Caller caller, SubmissionRegistry registry, int gatewayId) {
    this.caller = caller;
    this.registry = registry;
    this.gatewayId = gatewayId;
  }

  /** No number from {@code endSequence} on counts as a gap. Any thread. */
  void setEndSequence(long endSequence) {
    this.endSequence = endSequence;
  }

  /** A replica has refused {@code sequence} for its distance. A faulty one can name any number. */
  void fillGapsBelow(long sequence) {
    if (isSurveying
        || caller.getLoop().getNowMillis() < nextSurveyMillis
        || !registry.hasSequence(sequence)) {
      return;
    }
    isSurveying = true;
    SequenceSurvey.surveyReplicas(caller, gatewayId, 0)
        .thenAccept(survey -> cancelUnused(survey, sequence))
        .whenComplete(
            (unusedResult, unusedFailure) -> {
              isSurveying = false;
              nextSurveyMillis = caller.getLoop().getNowMillis() + SURVEY_INTERVAL_MILLIS;
            });
  }

  /**
   * Only a number below a used one, or one that an order table has skipped, is a gap. So a wrong
   * first number cancels nothing.
   */
  private void cancelUnused(SequenceSurvey.Result survey, long refusedSequence) {
    long start = survey.getFirstUnused();
    long gapEnd = Math.max(survey.nextSequence(), registry.getSkippedSequence());
    long end = Math.min(Math.min(gapEnd, endSequence), start + Outbox.GAP_BOUND);
    for (long sequence = start;
        refusedSequence - start >= Outbox.GAP_BOUND && sequence < end;
        sequence++) {
      if (!survey.isUsed(sequence) && !registry.hasSequence(sequence)) {
        registry.registerGap(sequence);
      }
    }
  }
}
