package org.zinnia.client.submit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The signed groups that one stream has carried and its replica has not answered, oldest first. */
final class SentGroups {
  /**
   * One signed group, or the lookups of one request. A submission names its last one, also after a
   * refusal.
   */
  final class SentGroup {
    final long number = nextNumber++;
    final int round;
    final long sentMillis;
    private final SendQueue.Kind kind;
    private List<TrackedSubmission> submissions = new ArrayList<>(1);
    private int inFlightCount;

    private SentGroup(SendQueue.Kind kind, int round, long sentMillis) {
      this.kind = kind;
      this.round = round;
      this.sentMillis = sentMillis;
    }

    boolean isPartOf(SentGroups groups) {
      return groups == SentGroups.this;
    }

    boolean isLookup() {
      return kind == SendQueue.Kind.DISPLACED;
    }

    int getInFlightCount() {
      return inFlightCount;
    }

    void addSubmission(TrackedSubmission submission) {
      submissions.add(submission);
      inFlightCount++;
      inFlightCounts[kind.ordinal()]++;
    }

    /** One of its submissions is no longer in flight. */
    void releaseSubmission() {
      inFlightCounts[kind.ordinal()]--;
      if (--inFlightCount == 0) {
        submissions = List.of();
      }
    }

    /** Marks as unsent what is still in flight in this group. */
    void requeueSubmissions() {
      for (TrackedSubmission submission : submissions) {
        if (submission.group == this && submission.isInFlight && submission.queue != null) {
          submission.queue.markUnsent(submission);
        }
      }
    }
  }

  private final Deque<SentGroup> groups = new ArrayDeque<>();

  /** Those of the kind DISPLACED, whose waits say little about the replica. */
  private final Deque<SentGroup> displacedGroups = new ArrayDeque<>();

  private final int[] inFlightCounts = new int[SendQueue.Kind.values().length];
  private long nextNumber;

  /** The caller must add a submission to the group before any other call. */
  SentGroup startGroup(SendQueue.Kind kind, int round, long nowMillis) {
    Deque<SentGroup> target = kind == SendQueue.Kind.DISPLACED ? displacedGroups : groups;
    findOldestGroup(target);
    target.add(new SentGroup(kind, round, nowMillis));
    return target.getLast();
  }

  /** Returns the oldest group in flight that is not of the kind DISPLACED, or null. */
  @Nullable SentGroup findOldestGroup() {
    return findOldestGroup(groups);
  }

  @Nullable SentGroup findOldestDisplacedGroup() {
    return findOldestGroup(displacedGroups);
  }

  /** Returns the next group in flight to send elsewhere, or null. */
  @Nullable SentGroup findGroupToRequeue() {
    SentGroup group = findOldestGroup();
    return group != null ? group : findOldestDisplacedGroup();
  }

  private static @Nullable SentGroup findOldestGroup(Deque<SentGroup> source) {
    while (!source.isEmpty() && source.getFirst().inFlightCount == 0) {
      source.removeFirst();
    }
    return source.peekFirst();
  }

  /** Marks as unsent what is in flight in the groups after {@code number}, except lookups. */
  void requeueAfter(long number) {
    while (!groups.isEmpty() && groups.getLast().number > number) {
      groups.removeLast().requeueSubmissions();
    }
  }

  void requeueAll() {
    requeueAfter(-1);
    displacedGroups.forEach(SentGroup::requeueSubmissions);
    displacedGroups.clear();
  }

  int getInFlightCount(SendQueue.Kind kind) {
    return inFlightCounts[kind.ordinal()];
  }

  int getSignedInFlightCount() {
    return getInFlightCount() - getInFlightCount(SendQueue.Kind.DISPLACED);
  }

  int getInFlightCount() {
    int totalCount = 0;
    for (int count : inFlightCounts) {
      totalCount += count;
    }
    return totalCount;
  }
}
