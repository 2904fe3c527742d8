package org.zinnia.client.submit;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.client.AdminSequences;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.read.AdminSequenceSearch;

/**
 * Gives consecutive sequence numbers to an admin identity's submissions, from its lowest unused one
 * on. Those that {@link AdminSequences#needsRandomSequence must survive a fork} count from a random
 * number. Runs on the client's loop.
 */
final class AdminNumbering {
  private static final long UNKNOWN = -1;
  private static final long RETRY_MILLIS = 1_000;

  private final Caller caller;
  private final int adminId;
  private final SubmissionRegistry registry;
  private final List<TrackedSubmission> waiting = new ArrayList<>();
  private long nextSequence = UNKNOWN;

  /** It stays unknown if the admin identity has too many intervals. */
  private long nextRandomSequence = UNKNOWN;

  private boolean isClosed;
  private String lastError = "";

  AdminNumbering(Caller caller, int adminId, SubmissionRegistry registry) {
    this.caller = caller;
    this.adminId = adminId;
    this.registry = registry;
  }

  /** The registry reports {@code submission} as changed once it has its number. */
  void addSubmission(TrackedSubmission submission) {
    if (nextRandomSequence != UNKNOWN
        && AdminSequences.needsRandomSequence(submission.getOperation())) {
      registry.assignSequence(submission, nextRandomSequence);
      nextRandomSequence = submission.getId().getSequence() + 1;
    } else if (nextSequence != UNKNOWN) {
      registry.assignSequence(submission, nextSequence);
      nextSequence = submission.getId().getSequence() + 1;
    } else {
      waiting.add(submission);
      if (waiting.size() == 1) {
        findNextSequence();
      }
    }
  }

  /** Another sender has used one of the numbers. */
  void forgetNextSequence() {
    nextSequence = UNKNOWN;
    nextRandomSequence = UNKNOWN;
  }

  /** Returns why submissions wait for their numbers, or an empty string. */
  String getLastError() {
    return lastError;
  }

  void close() {
    isClosed = true;
  }

  private void findNextSequence() {
    if (!isClosed) {
      ClientLoop loop = caller.getLoop();
      AdminSequenceSearch.surveySequences(caller, adminId)
          .whenCompleteAsync(
              (survey, failure) -> {
                if (failure != null) {
                  lastError = Caller.describeFailure(failure);
                  loop.scheduleAt(loop.getNowMillis() + RETRY_MILLIS, this::findNextSequence);
                } else if (!isClosed) {
                  lastError = "";
                  nextSequence = survey.nextSequence();
                  if (survey.intervalCount() < AdminSequences.MAXIMUM_INTERVAL_COUNT) {
                    nextRandomSequence = AdminSequences.createRandomSequence(loop.getRandom());
                  }
                  waiting.forEach(this::addSubmission);
                  waiting.clear();
                }
              },
              loop);
    }
  }
}
