package org.zinnia.client;

import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/** Stores the final receipts of entries that another journal has, or may have, sent. */
record ReceiptImporter(ClientJournal journal, InstantSource clock) {
  /** Ignores those that the journal has imported before. */
  void importReceipts(List<Receipt> receipts) {
    Set<EntryContent> cancels = new HashSet<>();
    journal.listImportedCancels().forEach(entry -> cancels.add(entry.content()));
    long nowMillis = clock.millis();
    for (Receipt receipt : receipts) {
      if (!receipt.content().operation().equals(new Operation.Cancel())) {
        if (!journal.isImported(receipt.content())) {
          journal.appendEntry(createEntry(receipt, nowMillis), () -> {});
        }
      } else if (cancels.add(receipt.content())) {
        journal.appendEntry(
            createEntry(receipt, JournalEntry.NOT_FINAL).withId(journal.allocateId()), () -> {});
      }
    }
  }

  private JournalEntry createEntry(Receipt receipt, long finalMillis) {
    JournalEntry entry = JournalEntry.importReceipt(receipt, finalMillis);
    return journal.mayHaveExpired(receipt.content())
        ? entry.withFlag(JournalEntry.UNKNOWN_SENDER_FLAG)
        : entry;
  }

  /**
   * Imports the receipts for the numbers of {@code released}. One that matches its submission can
   * be another journal's too, for another attempt of the same order.
   */
  void importReleasedSequences(List<Submission> released) {
    // Aborts and other keys' cancels first, because they decide about the matching receipts.
    importReceipts(
        released.stream()
            .filter(
                submission ->
                    submission.isAbort() || !submission.matchesReceipt(getReceipt(submission)))
            .map(ReceiptImporter::getReceipt)
            .toList());
    importReceipts(
        released.stream()
            .filter(this::mayAnswerOtherKey)
            .map(ReceiptImporter::getReceipt)
            .toList());
  }

  /** Without a reference an entry answers one key, which is its submission's unless that failed. */
  private boolean mayAnswerOtherKey(Submission submission) {
    String key = submission.getIdempotencyKey();
    Operation operation = submission.getContent().operation();
    return getReceipt(submission).content().equals(submission.getContent())
        && !(operation instanceof Operation.Cancel)
        && (KeyResolver.hasReference(operation)
            || (key != null && journal.findAbortedEntry(key, operation) != null));
  }

  static Receipt getReceipt(Submission submission) {
    return Objects.requireNonNull(submission.result.receipt());
  }
}
