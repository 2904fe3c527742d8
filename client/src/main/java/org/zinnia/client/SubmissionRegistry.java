package org.zinnia.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/**
 * Assigns sequence numbers, and finds the submission of an idempotency key or a number.
 * Thread-safe.
 */
final class SubmissionRegistry {
  static final int MAXIMUM_SUBMISSION_COUNT = 1 << 20;

  private static final UUID NO_REFERENCE = new UUID(0, 0);

  private final int gatewayId;
  private final @Nullable ClientJournal journal;
  private final Consumer<Submission> onAdded;
  private final Map<Long, Submission> bySequence = new HashMap<>();
  private final Map<String, Submission> byKey = new HashMap<>();

  /** The newest open transfer with each reference, if there is a journal. */
  private final Map<UUID, Submission> byReference = new HashMap<>();

  /** The send queues hold one submission for each number, so a second one waits for the first. */
  private final Map<Long, Queue<Submission>> waiting = new HashMap<>();

  /** Those whose numbers other entries have used. The application still knows them by these. */
  private final Map<Long, Submission> superseded = new HashMap<>();

  /** The numbers of both an imported order and a submission that had to give way to it. */
  private final Set<Long> ambiguousSequences = new HashSet<>();

  private long nextSequence;
  private @Nullable String closeCause;

  /** {@code onAdded} runs under the registry's lock, for new submissions in sequence order. */
  SubmissionRegistry(
      int gatewayId,
      @Nullable ClientJournal journal,
      long firstSequence,
      Consumer<Submission> onAdded) {
    this.gatewayId = gatewayId;
    this.journal = journal;
    this.onAdded = onAdded;
    nextSequence =
        journal == null ? firstSequence : Math.max(firstSequence, journal.getNextSequence());
  }

  /** Returns the submission under {@code key} or a new one. */
  synchronized Submission registerOperation(@Nullable String key, Operation operation) {
    Submission submission = key == null ? null : findPrevious(key, operation);
    return submission == null ? addOperation(key, operation) : submission;
  }

  synchronized Submission registerOrder(Order order) {
    Submission submission =
        new Submission(
            null, new EntryContent(gatewayId, order.sequence(), order.operation()), false);
    submission.isCancelRequested = order.isCancelRequested();
    skipSequences(order.sequence() + 1);
    return addSubmission(submission);
  }

  /**
   * Returns the submission under {@code key}, or binds the key to an imported entry with {@code
   * operation}, or returns null.
   */
  synchronized @Nullable Submission findPrevious(String key, Operation operation) {
    Submission submission = findByKey(key);
    if (submission == null) {
      JournalEntry imported = findImportedEntry(operation);
      if (imported != null) {
        return restoreEntry(claimEntry(imported, key), false);
      }
      requireUnusedReference(key, operation);
    } else if (!submission.getContent().operation().equals(operation)) {
      throw new IllegalArgumentException(
          "idempotencyKey \"%s\" was used for a different operation, with sequence number %d"
              .formatted(key, submission.getSequence()));
    }
    return submission;
  }

  /** A key that is final but retained becomes a submission again, which fetches its receipt. */
  synchronized @Nullable Submission findByKey(String key) {
    requireOpen();
    Submission submission = byKey.get(key);
    JournalEntry retained =
        submission == null && journal != null ? journal.findFinalEntry(key) : null;
    return retained == null ? submission : restoreEntry(retained, false);
  }

  synchronized @Nullable Submission findByReference(UUID reference) {
    requireOpen();
    Submission open = byReference.get(reference);
    JournalEntry retained = journal == null ? null : journal.findFinalEntry(reference);
    return retained == null || (open != null && open.getSequence() >= retained.content().sequence())
        ? open
        : restoreEntry(retained, false);
  }

  /**
   * Returns the submission that got {@code sequence}, or a new cancel if its content is not known.
   */
  synchronized Submission registerCancel(long sequence) {
    if (sequence < 0 || sequence > nextSequence) {
      throw new IllegalArgumentException(
          "sequence=" + sequence + " is not in 0.." + nextSequence + ", the next sequence number");
    }
    if (ambiguousSequences.contains(sequence)) {
      throw new IllegalArgumentException(
          "sequence="
              + sequence
              + " was given to two orders, by two journals; cancel the Submission instead");
    }
    if (journal != null && !superseded.containsKey(sequence) && journal.isSuperseded(sequence)) {
      throw new IllegalArgumentException(
          ("nothing was cancelled: the order that got sequence=%d does not have that number in the"
                  + " log, because another journal used this gateway. It may have been paid under"
                  + " another number; repeat it with its idempotency key to get its outcome")
              .formatted(sequence));
    }
    Submission submission = findHolder(sequence);
    if (submission == null) {
      submission = addSubmission(createCancel(sequence, sequence < nextSequence));
      nextSequence = Math.max(nextSequence, sequence + 1);
    }
    return submission;
  }

  /** Returns a held cancel that looks {@code sequence} up, or null if it is this client's own. */
  synchronized @Nullable Submission registerLookup(long sequence) {
    Submission existing = bySequence.get(sequence);
    if (existing != null) {
      return existing.isHistorical ? existing : null;
    }
    Submission submission = createCancel(sequence, true);
    submission.isHeld = true;
    return addSubmission(submission);
  }

  synchronized Submission restoreEntry(JournalEntry entry, boolean isHeld) {
    Submission submission = Submission.restoreEntry(entry);
    Submission holder = findHolder(submission.getSequence());
    if (holder != null
        && !holder.isHistorical
        && !Objects.equals(holder.getIdempotencyKey(), entry.idempotencyKey())) {
      ambiguousSequences.add(submission.getSequence());
    }
    submission.isHeld = isHeld;
    return addSubmission(submission);
  }

  /** Adds a final submission again. Returns false if another one has its number. */
  synchronized boolean reopenSubmission(Submission submission) {
    return closeCause == null
        && bySequence.putIfAbsent(submission.getSequence(), submission) == null;
  }

  /**
   * Returns the entry that another journal sent for {@code operation}, unless each such entry has
   * its key. An applied one comes first, so that a paid order is never reported as rejected. A paid
   * order with a reference answers every key, because each of its attempts has another one.
   */
  @Nullable JournalEntry findImportedEntry(Operation operation) {
    List<ClientJournal.ImportedEntry> matches =
        listImportedEntries(operation).stream()
            .filter(match -> match.entry().content().operation().equals(operation))
            .toList();
    boolean isPaid =
        hasReference(operation)
            && matches.stream()
                .anyMatch(match -> match.entry().importedOutcome() == Outcome.APPLIED);
    return !isPaid && matches.stream().allMatch(ClientJournal.ImportedEntry::isClaimed)
        ? null
        : Collections.min(
                matches,
                Comparator.comparing(
                        (ClientJournal.ImportedEntry match) ->
                            match.entry().importedOutcome() != Outcome.APPLIED)
                    .thenComparing(ClientJournal.ImportedEntry::isClaimed))
            .entry();
  }

  /** Returns whether its key is bound to another journal's rejected transfer with a reference. */
  boolean isImportedRejection(Submission submission) {
    String key = submission.getIdempotencyKey();
    if (journal == null
        || key == null
        || !submission.isHistorical
        || !hasReference(submission.getContent().operation())) {
      return false;
    }
    JournalEntry entry = journal.findFinalEntry(key);
    return entry != null
        && entry.importedOutcome() != null
        && Objects.requireNonNull(submission.result.receipt()).outcome() != Outcome.APPLIED;
  }

  /**
   * Ends {@code submission}, whose number another entry has used. Returns the submission of an
   * imported entry with its operation, or else a new one if it was never sent. That takes over its
   * key. Otherwise returns null.
   */
  synchronized @Nullable Submission replaceSubmission(Submission submission) {

    String key = submission.getIdempotencyKey();
    if (journal == null || closeCause != null) {
      return null;
    }
    Operation operation = submission.getContent().operation();
    if (key != null && submission.isHistorical) {
      return replaceRejection(submission, key);
    }
    // A crash can follow the claim and precede the submission's own final entry.
    JournalEntry replacement = key == null ? null : journal.findFinalEntry(key);
    if (key != null && replacement == null) {
      JournalEntry imported = findImportedEntry(operation);
      replacement = imported == null ? null : claimEntry(imported, key);
    }
    if (replacement != null) {
      return restoreEntry(replacement, false);
    }
    return submission.wasSent
            || !submission.isForeign(Objects.requireNonNull(submission.result.receipt()))
            || submission.isCancelRequested
            || operation instanceof Operation.Cancel
        ? null
        : addOperation(key, operation);
  }

  /** Assigns no number below {@code sequence} from now on. */
  synchronized void skipSequences(long sequence) {
    nextSequence = Math.max(nextSequence, sequence);
  }

  synchronized boolean hasSequence(long sequence) {
    return bySequence.containsKey(sequence);
  }

  /** Makes a cancel of the number of {@code submission} refer to it, not to the foreign entry. */
  synchronized void markSuperseded(Submission submission) {
    superseded.put(submission.getSequence(), submission);
  }

  /** Frees the number of a submission that has a final receipt, and keeps its key. */
  synchronized void releaseSequence(Submission submission) {
    long sequence = submission.getSequence();
    Queue<Submission> queue =
        bySequence.remove(sequence, submission) && !waiting.isEmpty()
            ? waiting.remove(sequence)
            : null;
    if (queue != null) {
      queue.forEach(this::startSubmission);
    }
  }

  synchronized void removeSubmission(Submission submission) {
    releaseSequence(submission);
    if (submission.getIdempotencyKey() != null) {
      byKey.remove(submission.getIdempotencyKey(), submission);
    }
    if (journal != null
        && submission.getContent().operation() instanceof Operation.Transfer transfer) {
      byReference.remove(transfer.reference(), submission);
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
    List<Submission> open = new ArrayList<>(listSubmissions());
    waiting.values().forEach(open::addAll);
    return open;
  }

  /** Moves {@code key} from an imported rejection to the order's payment, if there is one. */
  private @Nullable Submission replaceRejection(Submission rejection, String key) {
    JournalEntry imported = findImportedEntry(rejection.getContent().operation());
    if (imported == null
        || imported.importedOutcome() != Outcome.APPLIED
        || imported.content().equals(rejection.getContent())) {
      return null;
    }
    ambiguousSequences.add(rejection.getSequence());
    return restoreEntry(claimEntry(imported, key), false);
  }

  private static boolean hasReference(Operation operation) {
    return operation instanceof Operation.Transfer transfer
        && !transfer.reference().equals(NO_REFERENCE);
  }

  private @Nullable Submission findHolder(long sequence) {
    return superseded.getOrDefault(sequence, bySequence.get(sequence));
  }

  private Submission addOperation(@Nullable String key, Operation operation) {
    Submission submission =
        addSubmission(
            new Submission(key, new EntryContent(gatewayId, nextSequence, operation), false));
    nextSequence++;
    return submission;
  }

  private List<ClientJournal.ImportedEntry> listImportedEntries(Operation operation) {
    return journal == null ? List.of() : journal.findImportedEntries(operation);
  }

  /** The log has no idempotency keys, so a changed order shows only by its reference. */
  private void requireUnusedReference(String key, Operation operation) {
    for (ClientJournal.ImportedEntry match : listImportedEntries(operation)) {
      if (!match.isClaimed() && match.entry().importedOutcome() == Outcome.APPLIED) {
        throw new IllegalArgumentException(
            "the reference of idempotencyKey \"%s\" was used for a different operation, with sequence number %d, by another journal"
                .formatted(key, match.entry().content().sequence()));
      }
    }
  }

  private JournalEntry claimEntry(JournalEntry imported, String key) {
    JournalEntry claimed = imported.withIdempotencyKey(key);
    Objects.requireNonNull(journal).appendEntry(claimed, () -> {});
    return claimed;
  }

  private Submission createCancel(long sequence, boolean isHistorical) {
    return new Submission(
        null, new EntryContent(gatewayId, sequence, new Operation.Cancel()), isHistorical);
  }

  private void requireOpen() {
    if (closeCause != null) {
      throw new RejectedExecutionException("nothing was submitted: " + closeCause);
    }
  }

  private Submission addSubmission(Submission submission) {
    requireOpen();
    if (bySequence.size() >= MAXIMUM_SUBMISSION_COUNT) {
      throw new RejectedExecutionException(
          "nothing was submitted: " + bySequence.size() + " submissions are not final");
    }
    if (submission.getIdempotencyKey() != null) {
      byKey.put(submission.getIdempotencyKey(), submission);
    }
    if (journal != null
        && submission.getContent().operation() instanceof Operation.Transfer transfer) {
      byReference.merge(
          transfer.reference(),
          submission,
          BinaryOperator.maxBy(Comparator.comparingLong(Submission::getSequence)));
    }
    startSubmission(submission);
    return submission;
  }

  private void startSubmission(Submission submission) {
    if (bySequence.putIfAbsent(submission.getSequence(), submission) == null) {
      onAdded.accept(submission);
    } else {
      waiting
          .computeIfAbsent(submission.getSequence(), unused -> new ArrayDeque<>())
          .add(submission);
    }
  }
}
