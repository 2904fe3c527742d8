package org.zinnia.client.submit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.submit.SentGroups.SentGroup;

/**
 * Submissions that wait for an answer, in the order of insertion. Each is unsent or in flight. The
 * links are fields of the submissions, so each is in at most one queue.
 */
final class SendQueue {
  enum Kind {
    CANCELS,
    ENTRIES,
    /** Payments whose receipts a recovery has displaced. Only their ids are sent. */
    DISPLACED,
    /**
     * Entries that a replica reports beyond a gateway limit that is not final, or dated after the
     * block time; unverified.
     */
    DEFERRED
  }

  final Kind kind;

  private @Nullable TrackedSubmission head;
  private @Nullable TrackedSubmission tail;

  /** It and all later submissions are unsent. */
  private @Nullable TrackedSubmission cursor;

  /** The unsent submissions before {@link #cursor}. */
  private final NavigableSet<TrackedSubmission> requeued =
      new TreeSet<>(Comparator.comparingLong(submission -> submission.queuePosition));

  /** Where {@link #scanUnsent} continues, or null to start at the head. */
  private @Nullable TrackedSubmission scanCursor;

  private long nextPosition;
  private int waitingCount;
  private int inFlightCount;

  SendQueue(Kind kind) {
    this.kind = kind;
  }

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
    if (submission.isInFlight) {
      endFlight(submission);
    } else {
      takeUnsent(submission);
    }
    TrackedSubmission previous = submission.previousInQueue;
    TrackedSubmission next = submission.nextInQueue;
    scanCursor = scanCursor == submission ? next : scanCursor;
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
    waitingCount--;
    submission.queue = null;
    submission.previousInQueue = null;
    submission.nextInQueue = null;
  }

  /** Returns the first unsent submission, or null. */
  @Nullable TrackedSubmission findUnsent() {
    return requeued.isEmpty() ? cursor : requeued.first();
  }

  /** Returns the first submission that has not been in flight from this queue, or null. */
  @Nullable TrackedSubmission findNeverSent() {
    return cursor;
  }

  /** {@code submission} must be the result of {@link #findUnsent}. */
  void markInFlight(TrackedSubmission submission, SentGroup group) {
    takeUnsent(submission);
    submission.group = group;
    submission.isInFlight = true;
    group.addSubmission(submission);
    inFlightCount++;
  }

  /** Keeps the send time, so that repeated refusals lead to a timeout. */
  void markUnsent(TrackedSubmission submission) {
    endFlight(submission);
    requeued.add(submission);
  }

  @Nullable TrackedSubmission findFirst() {
    return head;
  }

  /** Returns the unsent ones among the next {@code count} submissions of a cyclic scan. */
  List<TrackedSubmission> scanUnsent(int count) {
    List<TrackedSubmission> unsent = new ArrayList<>();
    TrackedSubmission next = scanCursor == null ? head : scanCursor;
    for (int index = 0; next != null && index < count; index++, next = next.nextInQueue) {
      if (!next.isInFlight) {
        unsent.add(next);
      }
    }
    scanCursor = next;
    return unsent;
  }

  Stream<TrackedSubmission> streamSubmissions() {
    return Stream.iterate(head, Objects::nonNull, submission -> submission.nextInQueue);
  }

  int getInFlightCount() {
    return inFlightCount;
  }

  int getUnsentCount() {
    return waitingCount - inFlightCount;
  }

  private void takeUnsent(TrackedSubmission submission) {
    if (cursor == submission) {
      cursor = submission.nextInQueue;
    } else {
      requeued.remove(submission);
    }
  }

  private void endFlight(TrackedSubmission submission) {
    Objects.requireNonNull(submission.group).releaseSubmission();
    submission.isInFlight = false;
    inFlightCount--;
  }
}
