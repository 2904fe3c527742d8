package org.zinnia.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Decides what a final receipt means for a journaled submission, while the journal is complete.
 *
 * <p>A released submission regains its number if the receipt is of its own entry, and otherwise
 * loses it. A failure is reported only once an abort in the log names it, so that no other journal
 * sends that key. Runs on the client's loop.
 */
final class SubmissionDecider {
  /** The receipt that a submission had before its block became final. */
  record FirstReceipt(Receipt receipt, TrackedBlock block) {}

  interface Handler {
    /** The final receipt of {@code submission} is its result. */
    void reportResult(Submission submission, FirstReceipt first);

    /** See {@link PredecessorCheck#clearResult}. If false, {@link #resumeSubmission} follows. */
    boolean clearFinalResult(Submission submission);

    /** The epoch of its final proof has closed, so it needs another one. */
    void auditAgain(Submission submission, FirstReceipt first);
  }

  private final ClientRuntime runtime;
  private final ClientJournal journal;
  private final SubmissionRegistry registry;
  private final Handler handler;

  /** The submissions that have a final receipt and no result. */
  private final Map<Submission, FirstReceipt> unreported = new LinkedHashMap<>();

  /** Those of them that wait for no abort. Aborts come first, because they decide others. */
  private final NavigableSet<Submission> decidable =
      new TreeSet<>(
          Comparator.comparing((Submission submission) -> !submission.isAbort())
              .thenComparingLong(submission -> submission.id));

  private final Map<Operation, Submission> failedByAbort = new HashMap<>();
  private boolean isClosed;

  SubmissionDecider(
      ClientRuntime runtime, ClientJournal journal, SubmissionRegistry registry, Handler handler) {
    this.runtime = runtime;
    this.journal = journal;
    this.registry = registry;
    this.handler = handler;
  }

  void addFinalSubmission(Submission submission, FirstReceipt first) {
    unreported.put(submission, first);
    decidable.add(submission);
  }

  /** Decides {@code submission} again, if it has a final receipt and no result. */
  void resumeSubmission(Submission submission) {
    if (unreported.containsKey(submission)) {
      decidable.add(submission);
    }
  }

  int getUnreportedCount() {
    return unreported.size();
  }

  void close() {
    isClosed = true;
  }

  void auditClosedEpoch() {
    for (Submission submission : new ArrayList<>(unreported.keySet())) {
      submission.withdrawSavedResult();
      if (!hasCurrentProof(submission)) {
        auditAgain(submission);
      }
    }
  }

  /** The journal must be complete. */
  void decideSubmissions() {
    while (!isClosed && !decidable.isEmpty()) {
      decideSubmission(decidable.removeFirst());
    }
    registry.decideUnnumbered().forEach(Submission::fail);
  }

  private void decideSubmission(Submission submission) {
    Receipt receipt = Objects.requireNonNull(submission.result.receipt());
    String key = submission.getIdempotencyKey();
    Operation operation = submission.getContent().operation();
    if (!hasCurrentProof(submission)) {
      auditAgain(submission);
    } else if (submission.isAbort()) {
      reportResult(submission);
      Submission failed = failedByAbort.remove(operation);
      if (failed != null) {
        resumeSubmission(failed);
      }
    } else if (submission.isReleased && !regainsSequence(submission, receipt)) {
      // Without a key, nothing shows whether another journal has executed the same order.
      if (key == null && submission.wasSent && !submission.isCancelRequested) {
        reportResult(submission);
      } else {
        removeSequence(submission);
      }
    } else if (needsAbort(submission, receipt)) {
      submission.isReleased = false;
      decideFailure(submission, receipt);
    } else if (handler.clearFinalResult(submission)) {
      if (key != null && submission.isReleased) {
        claimImportedEntry(key, receipt);
      }
      submission.isReleased = false;
      reportResult(submission);
    }
  }

  /** A cancel of a bare number can be for any order, so other journals must stop at it. */
  private static boolean needsAbort(Submission submission, Receipt receipt) {
    return submission.getIdempotencyKey() == null
        ? receipt.outcome() == Outcome.CANCELLED
            && !(submission.getContent().operation() instanceof Operation.Cancel)
        : receipt.outcome() != Outcome.APPLIED;
  }

  private boolean regainsSequence(Submission submission, Receipt receipt) {
    Operation operation = submission.getContent().operation();
    String key = submission.getIdempotencyKey();
    if (key == null) {
      return submission.matchesReceipt(receipt) || operation instanceof Operation.Cancel;
    }
    // An equal entry after the key's abort is a later attempt.
    JournalEntry aborted = journal.findAbortedEntry(key, operation);
    KeyResolver resolver = new KeyResolver(journal, submission.getContent().gatewayId());
    return submission.matchesReceipt(receipt)
        && (aborted == null || aborted.content().equals(submission.getContent()))
        && journal.findImportedEntries(operation).stream()
            .map(ClientJournal.ImportedEntry::entry)
            .filter(entry -> entry.content().equals(receipt.content()))
            .noneMatch(entry -> resolver.isPaymentOfOtherKey(key, entry));
  }

  private void claimImportedEntry(String key, Receipt receipt) {
    List<ClientJournal.ImportedEntry> matches =
        journal.findImportedEntries(receipt.content().operation());
    for (ClientJournal.ImportedEntry match : matches) {
      if (match.entry().content().equals(receipt.content())) {
        journal.appendEntry(
            match.entry().withIdempotencyKey(key).withId(JournalEntry.NO_ID), () -> {});
      }
    }
  }

  private void decideFailure(Submission submission, Receipt receipt) {
    String key = submission.getIdempotencyKey();
    long sequence = submission.getContent().sequence();
    // Other journals take a cancel that names the key as its outcome, and can pay a later attempt.
    boolean isCancelDecisive =
        key != null
            && receipt.content().operation().equals(ClientJournal.createCancel(key))
            && journal.findAbortedEntry(key, submission.getContent().operation()) == null;
    KeyResolver.Resolution resolution =
        isCancelDecisive ? null : registry.resolveFailure(submission);
    if (key == null
        ? journal.isAborted(sequence)
        : resolution instanceof KeyResolver.Answered(JournalEntry entry)
            && entry.content().sequence() == sequence) {
      submission.isAborted = true;
      reportResult(submission);
    } else if (resolution == null || resolution instanceof KeyResolver.Rejected) {
      Operation abort = ClientJournal.createAbort(key, sequence).toOperation();
      failedByAbort.put(abort, submission);
      registry.registerAbort(abort);
    } else {
      removeSequence(submission);
    }
  }

  private void removeSequence(Submission submission) {
    unreported.remove(submission);
    journal.appendEntry(
        JournalEntry.supersedeContent(submission.getContent(), runtime.getClock().millis()),
        () -> {});
    registry.removeSequence(submission);
  }

  private void reportResult(Submission submission) {
    handler.reportResult(submission, Objects.requireNonNull(unreported.remove(submission)));
  }

  private void auditAgain(Submission submission) {
    decidable.remove(submission);
    handler.auditAgain(submission, Objects.requireNonNull(unreported.remove(submission)));
  }

  private boolean hasCurrentProof(Submission submission) {
    return runtime.isInHistory(Objects.requireNonNull(submission.result.receipt()).blockProof());
  }
}
