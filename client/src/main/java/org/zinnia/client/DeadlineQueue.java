package org.zinnia.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.zinnia.protocol.entry.Operation;

/** The transfers that have a deadline and await a receipt. Runs on the client's loop. */
final class DeadlineQueue {
  private final NavigableSet<Submission> submissions =
      new TreeSet<>(
          Comparator.comparingLong(DeadlineQueue::getNotAfterMillis)
              .thenComparingLong(submission -> submission.getContent().sequence()));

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
    return submission.getContent().operation() instanceof Operation.Transfer transfer
        ? Objects.requireNonNullElse(transfer.notAfterMillis(), Long.MAX_VALUE)
        : Long.MAX_VALUE;
  }
}
