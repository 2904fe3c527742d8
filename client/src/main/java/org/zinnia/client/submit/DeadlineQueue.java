package org.zinnia.client.submit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.zinnia.protocol.entry.Operation;

/** Orders transfers by their deadlines. Not thread-safe. */
final class DeadlineQueue {
  private final NavigableSet<TrackedSubmission> submissions =
      new TreeSet<>(
          Comparator.comparingLong(DeadlineQueue::getNotAfterMillis)
              .thenComparingLong(submission -> submission.number));

  /** Ignores a submission without a deadline. */
  void addSubmission(TrackedSubmission submission) {
    if (getNotAfterMillis(submission) != Long.MAX_VALUE) {
      submissions.add(submission);
    }
  }

  void removeSubmission(TrackedSubmission submission) {
    submissions.remove(submission);
  }

  /** Removes and returns the submissions that are late. */
  List<TrackedSubmission> pollLateSubmissions(long wallClockMillis) {
    List<TrackedSubmission> late = new ArrayList<>();
    while (!submissions.isEmpty() && getNotAfterMillis(submissions.first()) < wallClockMillis) {
      late.add(submissions.removeFirst());
    }
    return late;
  }

  private static long getNotAfterMillis(TrackedSubmission submission) {
    return submission.getOperation() instanceof Operation.Transfer transfer
        ? Objects.requireNonNullElse(transfer.notAfterMillis(), Long.MAX_VALUE)
        : Long.MAX_VALUE;
  }
}
