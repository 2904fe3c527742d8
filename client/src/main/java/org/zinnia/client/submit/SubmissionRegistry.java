package org.zinnia.client.submit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.receipt.Receipt;

/**
 * The open submissions of a client. Those with one id form a list, of which only the first is sent.
 * Thread-safe.
 */
final class SubmissionRegistry {
  /** Cancels can exceed the limit by this fraction of it. */
  private static final int CANCEL_RESERVE_DIVISOR = 8;

  private final int gatewayId;
  private final int submissionLimit;
  private final int watchLimit;
  private final Runnable onChange;
  private final Map<EntryId, TrackedSubmission> firstById = new HashMap<>();

  /** Watches, and admin entries without a number. */
  private final Set<TrackedSubmission> unindexed = new HashSet<>();

  private final Map<Receipt, TrackedSubmission> watchesByReceipt = new HashMap<>();

  /** The ids with a cancel that applies to a later submission unless it has expired. */
  private final Set<EntryId> undecidedIds = new LinkedHashSet<>();

  /** Those that have become the first of their id, or are cancelled, and the loop has not seen. */
  private List<TrackedSubmission> changes = new ArrayList<>();

  private long nextNumber;
  private int submissionCount;
  private @Nullable String closeCause;

  /** {@code onChange} runs under the lock, when {@link #takeChanges} stops being empty. */
  SubmissionRegistry(int gatewayId, int submissionLimit, int watchLimit, Runnable onChange) {
    this.submissionLimit = submissionLimit;
    this.watchLimit = watchLimit;
    this.gatewayId = gatewayId;
    this.onChange = onChange;
  }

  /** Returns the open submission that {@code request} repeats, or else a new one. */
  synchronized TrackedSubmission registerRequest(SubmissionRequest request) {
    requireOpen();
    TrackedSubmission first = request.id() == null ? null : firstById.get(request.id());
    TrackedSubmission submission = first;
    while (submission != null && !submission.isRepeatedBy(request)) {
      submission = submission.nextWithId;
    }
    if (submission == null) {
      requireCapacity(request.isCancel() ? submissionLimit / CANCEL_RESERVE_DIVISOR : 0);
      submission = new TrackedSubmission(nextNumber++, gatewayId, request);
      addSubmission(submission);
    } else {
      submission.mergeRequest(request);
    }
    if (first != null && request.isCancel()) {
      requestCancel(submission);
    }
    return submission;
  }

  /** Returns the open watch of an equal receipt, or else a new one. */
  synchronized TrackedSubmission registerWatch(Receipt receipt) {
    requireOpen();
    TrackedSubmission submission = watchesByReceipt.get(receipt);
    if (submission == null) {
      requireCapacity(0);
      if (watchesByReceipt.size() >= watchLimit) {
        throw createRejection(watchesByReceipt.size() + " watched receipts are not final");
      }
      submission = new TrackedSubmission(nextNumber++, receipt);
      watchesByReceipt.put(receipt, submission);
      addSubmission(submission);
    }
    return submission;
  }

  /** Cancels the id, so this applies to every open submission that has it, except a later order. */
  synchronized void requestCancel(TrackedSubmission submission) {
    submission.requestCancel();
    TrackedSubmission first = submission.hasId() ? firstById.get(submission.getId()) : null;
    if (first != null) {
      for (TrackedSubmission next = first; next != null; next = next.nextWithId) {
        inheritCancel(next, submission);
      }
      recordChange(first);
    }
  }

  /** A key names one order until that expires, so an unexpired cancel spares no submission. */
  synchronized void applyUnexpiredCancels(Horizon horizon) {
    for (EntryId id : undecidedIds) {
      List<TrackedSubmission> submissions = new ArrayList<>();
      for (TrackedSubmission next = firstById.get(id); next != null; next = next.nextWithId) {
        submissions.add(next);
      }
      if (submissions.stream()
          .anyMatch(next -> next.isCancelRequested() && !SigningHorizon.isExpired(next, horizon))) {
        submissions.forEach(TrackedSubmission::requestCancel);
        recordChange(submissions.getFirst());
      }
    }
    undecidedIds.clear();
  }

  /** Gives an admin entry the lowest number from {@code sequence} on that is not open. */
  synchronized void assignSequence(TrackedSubmission submission, long sequence) {
    removeSubmission(submission);
    while (firstById.containsKey(EntryId.ofSequence(sequence))) {
      sequence++;
    }
    submission.setId(EntryId.ofSequence(sequence));
    addSubmission(submission);
  }

  /** Adds a new submission, or one whose final receipt is displaced. */
  synchronized void addSubmission(TrackedSubmission submission) {
    submissionCount++;
    TrackedSubmission last = null;
    if (isIndexed(submission)) {
      last = firstById.putIfAbsent(submission.getId(), submission);
    } else {
      unindexed.add(submission);
    }
    if (last == null) {
      recordChange(submission);
      return;
    }
    for (TrackedSubmission next = last; next != null; next = next.nextWithId) {
      inheritCancel(submission, next);
      last = next;
    }
    last.nextWithId = submission;
  }

  /** {@code submission} must be the first with its id. The next one starts. */
  synchronized void removeSubmission(TrackedSubmission submission) {
    submissionCount--;
    TrackedSubmission next = submission.nextWithId;
    submission.nextWithId = null;
    if (!isIndexed(submission)) {
      unindexed.remove(submission);
      if (submission.isWatch()) {
        watchesByReceipt.remove(submission.getWatchedReceipt(), submission);
      }
    } else if (next == null) {
      firstById.remove(submission.getId());
    } else {
      firstById.put(submission.getId(), next);
      recordChange(next);
    }
  }

  synchronized List<TrackedSubmission> takeChanges() {
    List<TrackedSubmission> taken = changes;
    changes = new ArrayList<>();
    return taken;
  }

  synchronized int getSubmissionCount() {
    return submissionCount;
  }

  /** Returns the open submissions in the order of submission. */
  synchronized List<TrackedSubmission> listSubmissions() {
    List<TrackedSubmission> open = new ArrayList<>(submissionCount);
    visitSubmissions(open::add);
    open.sort(Comparator.comparingLong(submission -> submission.number));
    return open;
  }

  /** Runs {@code visitor} under the lock for each open submission, in no order. */
  synchronized void visitSubmissions(Consumer<TrackedSubmission> visitor) {
    unindexed.forEach(visitor);
    for (TrackedSubmission first : firstById.values()) {
      for (TrackedSubmission next = first; next != null; next = next.nextWithId) {
        visitor.accept(next);
      }
    }
  }

  /** Refuses further submissions and returns the open ones. */
  synchronized List<TrackedSubmission> close(String cause) {
    closeCause = cause;
    return listSubmissions();
  }

  private void inheritCancel(TrackedSubmission submission, TrackedSubmission other) {
    if (!submission.tryInheritCancel(other)) {
      undecidedIds.add(submission.getId());
    }
  }

  private static boolean isIndexed(TrackedSubmission submission) {
    return submission.hasId() && !submission.isWatch();
  }

  private void recordChange(TrackedSubmission submission) {
    changes.add(submission);
    if (changes.size() == 1) {
      onChange.run();
    }
  }

  private void requireOpen() {
    if (closeCause != null) {
      throw createRejection(closeCause);
    }
  }

  private void requireCapacity(int reserveCount) {
    if (submissionCount - reserveCount >= submissionLimit) {
      throw createRejection(
          "%d submissions are not final, and the limit is %d"
              .formatted(submissionCount, submissionLimit));
    }
  }

  private static RejectedExecutionException createRejection(String cause) {
    return new RejectedExecutionException(
        "nothing was submitted: " + cause, new UnavailableException(cause));
  }
}
