package org.zinnia.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import org.zinnia.protocol.entry.Operation;

/** Orders transfers by their deadlines. Not thread-safe. */
final class DeadlineQueue {
  private final NavigableSet<Submission> submissions;

  /** The result of {@code getKey} must be unique, and constant while a submission is queued. */
  DeadlineQueue(ToLongFunction<Submission> getKey) {
    submissions =
        new TreeSet<>(
            Comparator.<Submission>comparingLong(DeadlineQueue::getNotAfterMillis)
                .thenComparingLong(getKey));
  }

  /** Ignores a submission without a deadline. */
  void addSubmission(Submission submission) {
    if (getNotAfterMillis(submission) != Long.MAX_VALUE) {
      submissions.add(submission);
    }
  }

  void removeSubmission(Submission submission) {
    submissions.remove(submission);
  }

  /** Removes and returns the submissions that are late. */
  List<Submission> pollLateSubmissions(long wallClockMillis) {
    List<Submission> late = new ArrayList<>();
    while (!submissions.isEmpty() && getNotAfterMillis(submissions.first()) < wallClockMillis) {
      late.add(submissions.removeFirst());
    }
    return late;
  }

  private static long getNotAfterMillis(Submission submission) {
    return getNotAfterMillis(submission.getContent().operation());
  }

  static long getNotAfterMillis(Operation operation) {
    return operation instanceof Operation.Transfer transfer
        ? Objects.requireNonNullElse(transfer.notAfterMillis(), Long.MAX_VALUE)
        : Long.MAX_VALUE;
  }
}
