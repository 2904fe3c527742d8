package org.zinnia.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.client.journal.ReceiptStore;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Does what {@link FinalReceiptAuditor} does, for the receipts that became final in earlier
 * processes. It reads them from the journal only after an epoch has closed. Runs on the client's
 * loop.
 */
final class StoredReceiptAuditor implements ReceiptAuditor.Handler {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoredReceiptAuditor.class);

  private final Caller caller;
  private final ClientJournal journal;
  private final BiConsumer<Submission, TrackedBlock.Displacement> onDisplaced;
  private final ReceiptAuditor auditor;

  // This process follows the resumed numbers, and those from its first one on, by itself.
  private final Set<Long> resumedSequences = new HashSet<>();
  private final long firstOwnSequence;

  /** The receipts from before this epoch have been requested from the journal. */
  private int loadedEpoch;

  private boolean isLoading;
  private boolean isAuditing;

  /** The next process repeats the audit, because a reopened submission may not be durable yet. */
  private boolean hasFoundDisplacement;

  private boolean isClosed;

  /** {@code journal} must be unchanged since it was opened. */
  StoredReceiptAuditor(
      Caller caller,
      ClientJournal journal,
      List<Integer> order,
      BiConsumer<Submission, TrackedBlock.Displacement> onDisplaced) {
    this.caller = caller;
    this.journal = journal;
    this.onDisplaced = onDisplaced;
    auditor = new ReceiptAuditor(caller, this, order);
    firstOwnSequence = journal.getNextSequence();
    journal.listOpenEntries().forEach(entry -> resumedSequences.add(entry.content().sequence()));
  }

  void runTasks(long nowMillis, int submitBank) {
    auditor.runTasks(nowMillis, submitBank);
    int epoch = caller.getRuntime().getHistory().getEpoch();
    if (isLoading || firstOwnSequence == 0) {
      return;
    }
    if (epoch > loadedEpoch) {
      loadReceipts(loadedEpoch, epoch);
      loadedEpoch = epoch;
    } else if (isAuditing && auditor.getSubmissionCount() == 0) {
      isAuditing = false;
      if (!hasFoundDisplacement) {
        caller.getRuntime().getWorkers().execute(() -> writeAudit(epoch));
      }
    }
  }

  void close() {
    isClosed = true;
    auditor.close();
  }

  @Override
  public void onFinal(Submission submission, TrackedBlock block, BlockProof finalProof) {}

  @Override
  public void onDisplaced(Submission submission, TrackedBlock.Displacement displacement) {
    hasFoundDisplacement = true;
    onDisplaced.accept(submission, displacement);
  }

  private void loadReceipts(int startEpoch, int endEpoch) {
    isLoading = true;
    isAuditing = false;
    CompletableFuture.supplyAsync(
            () -> readEntries(startEpoch, endEpoch), caller.getRuntime().getWorkers())
        .whenCompleteAsync(
            (entries, failure) -> {
              isLoading = false;
              if (failure == null) {
                isAuditing = true;
                entries.forEach(this::trackEntry);
              } else if (!isClosed) {
                LOGGER.error(
                    "cannot audit the journal's final receipts; the event feed has their reversals: {}",
                    Caller.describeFailure(failure));
              }
            },
            caller.getLoop());
  }

  /** Runs on a worker. Returns the newest entry of each number, oldest first. */
  private List<JournalEntry> readEntries(int startEpoch, int endEpoch) {
    try {
      ReceiptStore.Audit audit = journal.getReceiptStore().readAudit();
      if (audit.coversReceipt(endEpoch - 1, firstOwnSequence - 1)) {
        return List.of();
      }
      Set<Long> skippedSequences = new HashSet<>(resumedSequences);
      List<JournalEntry> entries = new ArrayList<>();
      for (JournalEntry entry :
          journal.getReceiptStore().readEntries(caller.getRuntime().getRetainedReceiptLimit())) {
        long sequence = entry.content().sequence();
        int epoch =
            Objects.requireNonNull(entry.receipt()).blockProof().certificate().statement().epoch();
        if (sequence < firstOwnSequence
            && skippedSequences.add(sequence)
            && epoch >= startEpoch
            && epoch < endEpoch
            && !audit.coversReceipt(epoch, sequence)) {
          entries.add(entry);
        }
      }
      return entries.reversed();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void trackEntry(JournalEntry entry) {
    Receipt receipt = Objects.requireNonNull(entry.receipt());
    TrackedBlock block = caller.getRuntime().getBlocks().addVerifiedBlock(receipt.blockProof());
    Submission submission = Submission.restoreEntry(entry.withId(JournalEntry.NO_ID));
    submission.isReleased = false;
    submission.result = submission.result.withReceipt(receipt.withBlockProof(block.getProof()));
    auditor.trackReceipt(submission, block);
  }

  private void writeAudit(int epoch) {
    long endSequence =
        resumedSequences.stream()
            .filter(sequence -> sequence >= 0)
            .reduce(firstOwnSequence, Math::min);
    try {
      journal.getReceiptStore().writeAudit(new ReceiptStore.Audit(epoch, endSequence));
    } catch (IOException exception) {
      LOGGER.warn(
          "cannot record the audit of final receipts before epoch {}: {}",
          epoch,
          exception.toString());
    }
  }
}
