package org.zinnia.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Limits;
import org.zinnia.protocol.entry.Claims;

/**
 * Submissions that wait for an answer, by sequence number: unsent, or in flight on the stream. A
 * submission is in at most one queue. Sorted arrays cost fewer cache misses than a tree, and nearly
 * every insertion is at the end.
 */
final class SendQueue {
  private static final int MINIMUM_CAPACITY = 32;

  /** As {@link #toggleClaimOrder} returns them. */
  private long[] sequences = {};

  /** A removed submission leaves null and its sequence number. The slot at start is never null. */
  private @Nullable Submission[] submissions = {};

  private int start;
  private int end;

  /** No unsent submission has a lower index. */
  private int unsentStart;

  private int waitingCount;
  private int unsentCount;

  /** Adds {@code submission}, or marks it as unsent. */
  void addSubmission(Submission submission) {
    int index = findIndex(submission.getContent().sequence());
    if (index < 0) {
      index = insertSlot(submission.getContent().sequence());
    }
    if (submissions[index] == null) {
      submissions[index] = submission;
      waitingCount++;
    }
    submission.sentMillis = Submission.NOT_SENT;
    markUnsent(index);
  }

  @Nullable Submission findSubmission(long sequence) {
    int index = findIndex(sequence);
    return index < 0 ? null : submissions[index];
  }

  @Nullable Submission removeSubmission(long sequence) {
    int index = findIndex(sequence);
    Submission submission = index < 0 ? null : submissions[index];
    if (submission != null) {
      submissions[index] = null;
      waitingCount--;
      unsentCount -= submission.isUnsent ? 1 : 0;
      submission.isUnsent = false;
      while (start < end && submissions[start] == null) {
        start++;
      }
    }
    return submission;
  }

  /** Keeps the send time, so that repeated refusals lead to a timeout. */
  void requeueRefused(long sequence) {
    int index = findIndex(sequence);
    if (index >= 0) {
      markUnsent(index);
    }
  }

  /** Like {@link #requeueRefused}, for everything in flight. */
  void requeueInFlight() {
    for (int index = start; index < end && getInFlightCount() > 0; index++) {
      markUnsent(index);
    }
  }

  void removeAll() {
    while (start < end) {
      removeSubmission(toggleClaimOrder(sequences[start]));
    }
  }

  @Nullable Submission findLowestSubmission() {
    return start == end ? null : submissions[start];
  }

  boolean isLowest(long sequence) {
    return start < end && sequences[start] == toggleClaimOrder(sequence);
  }

  boolean isInFlight(long sequence) {
    Submission submission = findSubmission(sequence);
    return submission != null && !submission.isUnsent;
  }

  void requeueAll() {
    for (int index = start; index < end; index++) {
      Submission submission = submissions[index];
      if (submission != null) {
        submission.sentMillis = Submission.NOT_SENT;
        markUnsent(index);
      }
    }
  }

  /** Counts the wait of everything in flight from {@code nowMillis}. */
  void restartWaits(long nowMillis) {
    for (int index = start; index < end; index++) {
      Submission submission = submissions[index];
      if (submission != null && submission.sentMillis != Submission.NOT_SENT) {
        submission.sentMillis = nowMillis;
      }
    }
  }

  /**
   * Marks the lowest unsent submissions as in flight and returns them.
   *
   * @param window the limit on submissions in flight
   * @param gapBound the limit on the distance from the lowest waiting sequence number
   */
  List<Submission> takeUnsent(int window, long gapBound, long nowMillis) {
    int count = Math.min(window - getInFlightCount(), Limits.MAXIMUM_REQUEST_ENTRY_COUNT);
    List<Submission> taken = new ArrayList<>();
    unsentStart = Math.max(unsentStart, start);
    while (taken.size() < count
        && hasUnsent()
        && sequences[unsentStart] - sequences[start] < gapBound) {
      Submission submission = submissions[unsentStart++];
      if (submission != null && submission.isUnsent) {
        taken.add(markInFlight(submission, nowMillis));
      }
    }
    return taken;
  }

  /**
   * Like {@link #takeUnsent}, for up to {@code count} that match {@code filter} and without a
   * window.
   */
  List<Submission> takeUnsentMatches(
      Predicate<Submission> filter, int count, long gapBound, long nowMillis) {
    List<Submission> taken = new ArrayList<>();
    for (int index = start;
        index < end && taken.size() < count && sequences[index] - sequences[start] < gapBound;
        index++) {
      Submission submission = submissions[index];
      if (submission != null && submission.isUnsent && filter.test(submission)) {
        taken.add(markInFlight(submission, nowMillis));
      }
    }
    return taken;
  }

  /** Returns how long the lowest sequence number has been without an answer on this stream. */
  long getWaitMillis(long nowMillis) {
    long sentMillis =
        start == end ? Submission.NOT_SENT : Objects.requireNonNull(submissions[start]).sentMillis;
    return sentMillis == Submission.NOT_SENT ? 0 : nowMillis - sentMillis;
  }

  int getInFlightCount() {
    return waitingCount - unsentCount;
  }

  boolean hasUnsent() {
    return unsentCount > 0;
  }

  private int findIndex(long sequence) {
    return Arrays.binarySearch(sequences, start, end, toggleClaimOrder(sequence));
  }

  /**
   * Makes the number of a claim negative, and is its own inverse. A claim is thus sent first, and
   * the gap bound holds back the entries that need it.
   */
  private static long toggleClaimOrder(long sequence) {
    return sequence ^ ((sequence & Claims.FIRST_SEQUENCE) << 1);
  }

  private void markUnsent(int index) {
    Submission submission = submissions[index];
    if (submission != null && !submission.isUnsent) {
      submission.isUnsent = true;
      unsentStart = hasUnsent() ? Math.min(unsentStart, index) : index;
      unsentCount++;
    }
  }

  private int insertSlot(long sequence) {
    if (end == sequences.length) {
      compactSlots();
    }
    int index = -findIndex(sequence) - 1;
    System.arraycopy(sequences, index, sequences, index + 1, end - index);
    System.arraycopy(submissions, index, submissions, index + 1, end - index);
    sequences[index] = toggleClaimOrder(sequence);
    submissions[index] = null;
    end++;
    return index;
  }

  /** Drops the empty slots, and leaves at least half of the capacity free. */
  private void compactSlots() {
    int capacity = Math.max(MINIMUM_CAPACITY, 2 * waitingCount);
    long[] newSequences = new long[capacity];
    @Nullable Submission[] newSubmissions = new Submission[capacity];
    int count = 0;
    for (int index = start; index < end; index++) {
      if (submissions[index] != null) {
        newSequences[count] = sequences[index];
        newSubmissions[count++] = submissions[index];
      }
    }
    sequences = newSequences;
    submissions = newSubmissions;
    start = 0;
    unsentStart = 0;
    end = count;
  }

  private Submission markInFlight(Submission submission, long nowMillis) {
    submission.isUnsent = false;
    unsentCount--;
    if (submission.sentMillis == Submission.NOT_SENT) {
      submission.sentMillis = nowMillis;
    }
    return submission;
  }
}
