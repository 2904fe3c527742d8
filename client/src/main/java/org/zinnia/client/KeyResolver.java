package org.zinnia.client;

import java.util.List;
import java.util.UUID;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/** Finds what aborts and other journals' entries say about an idempotency key. Changes nothing. */
record KeyResolver(ClientJournal journal) {
  private static final UUID NO_REFERENCE = new UUID(0, 0);

  sealed interface Resolution {}

  /** The receipt for the sequence number of {@code entry} is the key's final result. */
  record Answered(JournalEntry entry) implements Resolution {}

  /** The reference is paid with other values, or under another key's reservation. */
  record Refused(IllegalArgumentException exception) implements Resolution {}

  /** An equal operation was rejected, and no abort says for which key. It needs one. */
  record Rejected(long sequence) implements Resolution {}

  static boolean hasReference(Operation operation) {
    return operation instanceof Operation.Transfer transfer
        && !transfer.reference().equals(NO_REFERENCE);
  }

  /**
   * Returns whether {@code entry} is an applied transfer that a reservation gives to another key.
   */
  boolean isPaymentOfOtherKey(String key, JournalEntry entry) {
    return entry.importedOutcome() == Outcome.APPLIED
        && entry.content().operation() instanceof Operation.Transfer transfer
        && hasReference(transfer)
        && journal.isReservedForOtherKey(key, transfer.reference(), entry.content().sequence());
  }

  /**
   * Returns null if {@code operation} must be sent under a new number.
   *
   * @param isAssigned whether an open submission has a sequence number
   */
  @Nullable Resolution resolveKey(String key, Operation operation, LongPredicate isAssigned) {
    JournalEntry aborted = journal.findAbortedEntry(key, operation);
    if (aborted != null) {
      return new Answered(aborted);
    }
    List<ClientJournal.ImportedEntry> matches = journal.findImportedEntries(operation);
    // Format 2 bound a key before the import had ended, and before it closed the open entry.
    JournalEntry bound = matches.isEmpty() ? null : journal.findFinalEntry(key);
    Resolution resolution = null;
    for (ClientJournal.ImportedEntry match : matches) {
      JournalEntry entry = match.entry();
      long sequence = entry.content().sequence();
      boolean isEqual = entry.content().operation().equals(operation);
      boolean isFree =
          !match.isClaimed() || (bound != null && bound.content().equals(entry.content()));
      if (entry.importedOutcome() != Outcome.APPLIED) {
        if (resolution == null
            && isEqual
            && isFree
            && !journal.isAborted(sequence)
            && !isAssigned.test(sequence)) {
          resolution = new Rejected(sequence);
        }
      } else if (isFree || hasReference(operation)) {
        if (isEqual && !isPaymentOfOtherKey(key, entry)) {
          return new Answered(entry.withIdempotencyKey(key));
        }
        if (!(resolution instanceof Refused)) {
          resolution =
              new Refused(
                  new IllegalArgumentException(
                      "the reference of idempotencyKey \"%s\" was %s, with sequence number %d, by another journal"
                          .formatted(
                              key,
                              isEqual ? "paid under another key" : "used for a different operation",
                              sequence)));
        }
      }
    }
    return resolution == null && bound != null && bound.importedOutcome() != null
        ? new Rejected(bound.content().sequence())
        : resolution;
  }
}
