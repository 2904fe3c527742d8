package org.zinnia.client.submit;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Submissions that wait for an answer, in the order of insertion. Each is unsent or in flight. The
 * links are fields of the submissions, so no operation allocates, and each is in at most one queue.
 */
final class SendQueue {
  private @Nullable TrackedSubmission head;
  private @Nullable TrackedSubmission tail;

  /** No unsent submission precedes it. Null only if none is unsent. */
  private @Nullable TrackedSubmission cursor;

  private long nextPosition;
  private int waitingCount;
  private int inFlightCount;

  /** Appends {@code submission} as unsent. */
  void addSubmission(TrackedSubmission submission) {
    submission.queue = this;
    submission.queuePosition = nextPosition++;
    submission.previousInQueue = tail;
    if (tail == null) {
      head = submission;
    } else {
      tail.nextInQueue = submission;
    }
    tail = submission;
    cursor = cursor == null ? submission : cursor;
    waitingCount++;
  }

  void removeSubmission(TrackedSubmission submission) {
    TrackedSubmission previous = submission.previousInQueue;
    TrackedSubmission next = submission.nextInQueue;
    if (previous == null) {
      head = next;
    } else {
      previous.nextInQueue = next;
    }
    if (next == null) {
      tail = previous;
    } else {
      next.previousInQueue = previous;
    }
    cursor = cursor == submission ? next : cursor;
    waitingCount--;
    inFlightCount -= isInFlight(submission) ? 1 : 0;
    submission.queue = null;
    submission.previousInQueue = null;
    submission.nextInQueue = null;
    submission.groupNumber = TrackedSubmission.NOT_SENT;
  }

  static boolean isInFlight(TrackedSubmission submission) {
    return submission.groupNumber != TrackedSubmission.NOT_SENT;
  }

  /** Returns the first unsent submission, or null. */
  @Nullable TrackedSubmission findUnsent() {
    while (cursor != null && isInFlight(cursor)) {
      cursor = cursor.nextInQueue;
    }
    return cursor;
  }

  void markInFlight(TrackedSubmission submission, long groupNumber, int round, long nowMillis) {
    submission.groupNumber = groupNumber;
    submission.sentRound = round;
    startWait(submission, nowMillis);
    inFlightCount++;
  }

  /** Keeps the send time, so that repeated refusals lead to a timeout. */
  void markUnsent(TrackedSubmission submission) {
    submission.groupNumber = TrackedSubmission.NOT_SENT;
    inFlightCount--;
    if (cursor == null || submission.queuePosition < cursor.queuePosition) {
      cursor = submission;
    }
  }

  /** Marks as unsent what is in flight in the groups after {@code groupNumber}. */
  void requeueAfter(long groupNumber) {
    int remainingCount = inFlightCount;
    for (TrackedSubmission next = head;
        next != null && remainingCount > 0;
        next = next.nextInQueue) {
      remainingCount -= isInFlight(next) ? 1 : 0;
      if (next.groupNumber > groupNumber) {
        markUnsent(next);
      }
    }
  }

  /** Sets the send time of each submission that has one. */
  void replaceSendTimes(long sentMillis) {
    for (TrackedSubmission next = head; next != null; next = next.nextInQueue) {
      if (next.sentMillis != TrackedSubmission.NOT_SENT) {
        next.sentMillis = sentMillis;
      }
    }
  }

  /** Counts the wait of the first submission from {@code nowMillis}, unless it has begun. */
  void startWait(long nowMillis) {
    if (head != null) {
      startWait(head, nowMillis);
    }
  }

  /** Returns how long the first submission has been without a receipt on this stream. */
  long getWaitMillis(long nowMillis) {
    return head == null || head.sentMillis == TrackedSubmission.NOT_SENT
        ? 0
        : nowMillis - head.sentMillis;
  }

  @Nullable TrackedSubmission findFirst() {
    return head;
  }

  Stream<TrackedSubmission> streamSubmissions() {
    return Stream.iterate(head, Objects::nonNull, submission -> submission.nextInQueue);
  }

  int getInFlightCount() {
    return inFlightCount;
  }

  boolean hasUnsent() {
    return waitingCount > inFlightCount;
  }

  private static void startWait(TrackedSubmission submission, long nowMillis) {
    if (submission.sentMillis == TrackedSubmission.NOT_SENT) {
      submission.sentMillis = nowMillis;
    }
  }
}
