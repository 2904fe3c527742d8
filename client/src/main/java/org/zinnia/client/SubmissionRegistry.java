package org.zinnia.client;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;

/** Assigns sequence numbers, and finds the submissions that are not final. Thread-safe. */
final class SubmissionRegistry {
  static final int MAXIMUM_SUBMISSION_COUNT = 1 << 20;

  private final int gatewayId;
  private final @Nullable ClientJournal journal;
  private final Map<Long, Submission> bySequence = new HashMap<>();
  private final Map<String, Submission> byKey = new HashMap<>();
  private long nextSequence;
  private @Nullable String closeCause;

  SubmissionRegistry(int gatewayId, @Nullable ClientJournal journal, long firstSequence) {
    this.gatewayId = gatewayId;
    this.journal = journal;
    nextSequence =
        journal == null ? firstSequence : Math.max(firstSequence, journal.getNextSequence());
  }

  /**
   * Returns the submission under {@code key} or a new one. {@code onAdded} runs in sequence order.
   */
  synchronized Submission registerOperation(
      @Nullable String key, Operation operation, Consumer<Submission> onAdded) {
    Submission submission = key == null ? null : findByKey(key, onAdded);
    if (submission == null) {
      submission =
          addSubmission(
              new Submission(key, new EntryContent(gatewayId, nextSequence, operation)), onAdded);
      nextSequence++;
    } else if (!submission.getContent().operation().equals(operation)) {
      throw new IllegalArgumentException(
          "idempotencyKey \"%s\" was used for a different operation, with sequence number %d"
              .formatted(key, submission.getSequence()));
    }
    return submission;
  }

  /** A key that is final but retained becomes a submission again, which fetches its receipt. */
  synchronized @Nullable Submission findByKey(String key, Consumer<Submission> onAdded) {
    Submission submission = byKey.get(key);
    JournalEntry retained = submission == null && journal != null ? journal.findEntry(key) : null;
    return retained == null ? submission : restoreEntry(retained, onAdded);
  }

  /** Returns the submission with {@code sequence}, or a new cancel if its content is not known. */
  synchronized Submission registerCancel(long sequence, Consumer<Submission> onAdded) {
    if (sequence < 0 || sequence >= nextSequence) {
      throw new IllegalArgumentException(
          "sequence=" + sequence + " is not below the next sequence number " + nextSequence);
    }
    Submission submission = bySequence.get(sequence);
    if (submission != null) {
      return submission;
    }
    JournalEntry retained = journal == null ? null : journal.findEntry(sequence);
    return retained != null
        ? restoreEntry(retained, onAdded)
        : addSubmission(
            new Submission(null, new EntryContent(gatewayId, sequence, new Operation.Cancel())),
            onAdded);
  }

  synchronized Submission restoreEntry(JournalEntry entry, Consumer<Submission> onAdded) {
    Submission submission = new Submission(entry.idempotencyKey(), entry.content());
    submission.isCancelRequested = entry.isCancelRequested();
    submission.result =
        new SubmissionResult(entry.receipt(), entry.disposition(), entry.previousOutcome());
    return addSubmission(submission, onAdded);
  }

  synchronized void removeSubmission(Submission submission) {
    bySequence.remove(submission.getSequence());
    if (submission.getIdempotencyKey() != null) {
      byKey.remove(submission.getIdempotencyKey());
    }
  }

  synchronized int getSubmissionCount() {
    return bySequence.size();
  }

  synchronized List<Submission> listSubmissions() {
    return bySequence.values().stream()
        .sorted(Comparator.comparingLong(Submission::getSequence))
        .toList();
  }

  /** Refuses further submissions and returns the open ones. */
  synchronized List<Submission> close(String cause) {
    closeCause = closeCause == null ? cause : closeCause;
    return listSubmissions();
  }

  private Submission addSubmission(Submission submission, Consumer<Submission> onAdded) {
    if (closeCause != null) {
      throw new RejectedExecutionException("nothing was submitted: " + closeCause);
    }
    if (bySequence.size() >= MAXIMUM_SUBMISSION_COUNT) {
      throw new RejectedExecutionException(
          "nothing was submitted: " + bySequence.size() + " submissions are not final");
    }
    bySequence.put(submission.getSequence(), submission);
    if (submission.getIdempotencyKey() != null) {
      byKey.put(submission.getIdempotencyKey(), submission);
    }
    onAdded.accept(submission);
    return submission;
  }
}
