package org.zinnia.client;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Limits;

/** Submissions that wait for an answer, by sequence number: unsent, or in flight on the stream. */
final class SendQueue {
  private final NavigableMap<Long, Submission> waiting = new TreeMap<>();
  private final NavigableMap<Long, Submission> unsent = new TreeMap<>();

  /** Adds {@code submission}, or marks it as unsent. */
  void addSubmission(Submission submission) {
    submission.sentMillis = Submission.NOT_SENT;
    waiting.put(submission.getSequence(), submission);
    unsent.put(submission.getSequence(), submission);
  }

  @Nullable Submission findSubmission(long sequence) {
    return waiting.get(sequence);
  }

  @Nullable Submission removeSubmission(long sequence) {
    unsent.remove(sequence);
    return waiting.remove(sequence);
  }

  /** Keeps the send time, so that repeated refusals lead to a timeout. */
  void requeueRefused(long sequence) {
    Submission submission = waiting.get(sequence);
    if (submission != null) {
      unsent.put(sequence, submission);
    }
  }

  void requeueAll() {
    waiting.values().forEach(submission -> submission.sentMillis = Submission.NOT_SENT);
    unsent.putAll(waiting);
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
    while (taken.size() < count
        && !unsent.isEmpty()
        && unsent.firstKey() - waiting.firstKey() < gapBound) {
      Submission submission = unsent.pollFirstEntry().getValue();
      if (submission.sentMillis == Submission.NOT_SENT) {
        submission.sentMillis = nowMillis;
      }
      taken.add(submission);
    }
    return taken;
  }

  /** Returns how long the lowest sequence number has been without an answer on this stream. */
  long getWaitMillis(long nowMillis) {
    long sentMillis =
        waiting.isEmpty() ? Submission.NOT_SENT : waiting.firstEntry().getValue().sentMillis;
    return sentMillis == Submission.NOT_SENT ? 0 : nowMillis - sentMillis;
  }

  int getInFlightCount() {
    return waiting.size() - unsent.size();
  }

  boolean hasUnsent() {
    return !unsent.isEmpty();
  }
}
