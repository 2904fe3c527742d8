package org.zinnia.client;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Moves submissions from pending to saved to final, or back to pending after a recovery. Each step
 * is durable in the journal before it has an effect outside the process. Runs on the client's loop.
 */
final class SubmissionTracker implements Outbox.ReceiptHandler, ReceiptAuditor.Handler {
  private static final long TICK_MILLIS = 250;

  private final Caller caller;
  private final SubmissionRegistry registry;
  private final @Nullable ClientJournal journal;
  private final GatewayListener listener;
  private final Outbox outbox;
  private final EntrySender sender;
  private final ReceiptAuditor auditor;
  private volatile boolean areCrossChecksEnabled = true;
  private volatile ClientStatus status;

  /** Submissions whose displaced receipt has no successor yet. */
  private int displacedCount;

  private boolean isClosed;

  SubmissionTracker(
      Caller caller,
      Credentials credentials,
      SubmissionRegistry registry,
      @Nullable ClientJournal journal,
      GatewayListener listener,
      List<Integer> order,
      long timeoutMillis) {
    this.caller = caller;
    this.registry = registry;
    this.journal = journal;
    this.listener = listener;
    outbox = new Outbox(caller.getRuntime(), credentials, this);
    sender = new EntrySender(caller, outbox, listener, order, timeoutMillis);
    auditor = new ReceiptAuditor(caller, this, order);
    status =
        new ClientStatus(
            caller.getRuntime().getHistory().getEpoch(), -1, sender.getLastState(), 0, 0, 0, "");
  }

  void start() {
    sender.start();
    caller
        .getLoop()
        .scheduleAt(
            ClientLoop.getTimeMillis() + ThreadLocalRandom.current().nextLong(TICK_MILLIS),
            this::runTasks);
  }

  /** Stops sending and fails the futures that are not complete. */
  void close(String cause) {
    isClosed = true;
    sender.close();
    auditor.close();
    UnavailableException exception = new UnavailableException(cause + "; the outcome is unknown");
    for (Submission submission : registry.close(cause)) {
      submission.getSaved().completeExceptionally(exception);
      submission.getFinal().completeExceptionally(exception);
    }
  }

  /** Any thread. */
  ClientStatus getStatus() {
    return status;
  }

  /** Any thread. */
  void setCrossChecksEnabled(boolean isEnabled) {
    areCrossChecksEnabled = isEnabled;
  }

  /** Starts a new submission, or continues one from the journal. */
  void addSubmission(Submission submission) {
    Receipt receipt = submission.result.receipt();
    if (receipt == null) {
      recordState(submission, () -> queueEntry(submission));
    } else {
      publishSaved(
          submission,
          receipt,
          caller.getRuntime().getBlocks().addVerifiedBlock(receipt.blockProof()));
    }
  }

  void cancelSubmission(Submission submission) {
    if (submission.result.receipt() == null && !submission.isCancelRequested) {
      submission.isCancelRequested = true;
      submission.entry = null;
      outbox.entries.removeSubmission(submission.getSequence());
      recordState(submission, () -> queueEntry(submission));
    }
  }

  @Override
  public void onReceipt(Submission submission, Receipt receipt, TrackedBlock block, int bank) {
    listener.onReceipt(submission, receipt, bank);
    SubmissionResult previous = submission.result;
    TrackedBlock.Displacement displacement = submission.displacement;
    if (displacement == null) {
      submission.result =
          new SubmissionResult(receipt, previous.disposition(), previous.previousOutcome());
    } else {
      Receipt displaced = Objects.requireNonNull(previous.receipt());
      ReversalProof proof =
          new ReversalProof(
              displaced, displacement.survivingBlock(), displacement.proofs(), receipt);
      // A later recovery that keeps the changed outcome must not hide the change.
      boolean keepsReversal =
          previous.disposition() == Disposition.REVERTED
              && proof.getDisposition() != Disposition.REVERTED;
      submission.result =
          keepsReversal
              ? new SubmissionResult(receipt, Disposition.REVERTED, previous.previousOutcome())
              : new SubmissionResult(receipt, proof.getDisposition(), displaced.outcome());
      submission.displacement = null;
      displacedCount--;
      // Before the journal write: a crash in between repeats the notification instead of losing it.
      listener.onReversal(submission, proof);
    }
    recordState(submission, () -> publishSaved(submission, receipt, block));
  }

  @Override
  public void onFinal(Submission submission, BlockProof finalProof) {
    SubmissionResult saved = submission.result;
    Receipt old = Objects.requireNonNull(saved.receipt());
    Receipt receipt =
        new Receipt(old.content(), old.outcome(), old.leafIndex(), old.resultsPath(), finalProof);
    submission.result = new SubmissionResult(receipt, saved.disposition(), saved.previousOutcome());
    listener.onFinal(submission, receipt);
    if (journal != null) {
      journal.appendEntry(
          createJournalEntry(submission, null, System.currentTimeMillis()), () -> {});
    }
    registry.removeSubmission(submission);
    completeFuture(submission.getFinal(), submission, receipt);
  }

  @Override
  public void onDisplaced(Submission submission, TrackedBlock.Displacement displacement) {
    Receipt receipt = Objects.requireNonNull(submission.result.receipt());
    submission.displacement = displacement;
    // The application may have repeated a payment that did not apply, so only its number is
    // consumed.
    submission.isCancelRequested =
        receipt.outcome() != Outcome.APPLIED || !receipt.content().equals(submission.getContent());
    displacedCount++;
    outbox.lookups.addSubmission(submission);
    sender.scheduleFlush();
  }

  private void runTasks() {
    if (isClosed) {
      return;
    }
    long nowMillis = ClientLoop.getTimeMillis();
    caller.getLoop().scheduleAt(nowMillis + TICK_MILLIS, this::runTasks);
    sender.runTasks(nowMillis);
    auditor.runTasks(nowMillis, sender.getBank(), areCrossChecksEnabled);
    int epoch = caller.getRuntime().getHistory().getEpoch();
    int nonFinalCount = auditor.getSubmissionCount() + displacedCount;
    status =
        new ClientStatus(
            epoch,
            sender.getBank(),
            sender.getLastState(),
            registry.getSubmissionCount() - nonFinalCount,
            nonFinalCount,
            auditor.countUnaccounted(epoch) + displacedCount,
            sender.getLastError());
  }

  private void queueEntry(Submission submission) {
    if (submission.result.receipt() == null) {
      outbox.entries.addSubmission(submission);
      sender.scheduleFlush();
    }
  }

  private void publishSaved(Submission submission, Receipt receipt, TrackedBlock block) {
    submission.hasConflict = submission.conflictsWith(receipt);
    completeFuture(submission.getSaved(), submission, receipt);
    if (receipt.blockProof().isFinal()) {
      onFinal(submission, receipt.blockProof());
    } else {
      auditor.trackReceipt(submission, block);
    }
  }

  private void recordState(Submission submission, Runnable onDurable) {
    if (journal == null) {
      onDurable.run();
    } else {
      journal.appendEntry(
          createJournalEntry(submission, submission.result.receipt(), JournalEntry.NOT_FINAL),
          () -> caller.getLoop().execute(onDurable));
    }
  }

  private static JournalEntry createJournalEntry(
      Submission submission, @Nullable Receipt receipt, long finalMillis) {
    return new JournalEntry(
        submission.getIdempotencyKey(),
        submission.getContent(),
        submission.isCancelRequested,
        receipt,
        submission.result.disposition(),
        submission.result.previousOutcome(),
        finalMillis);
  }

  private static void completeFuture(
      CompletableFuture<SubmissionResult> future, Submission submission, Receipt receipt) {
    if (submission.hasConflict) {
      future.completeExceptionally(new SequenceConflictException(receipt));
    } else {
      future.complete(submission.result);
    }
  }
}
