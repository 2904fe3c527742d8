package org.zinnia.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.client.journal.Retention;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Moves submissions from pending to saved to final, or back to pending after a recovery. Each step
 * is durable in the journal before it has an effect outside the process. Runs on the client's loop.
 */
final class SubmissionTracker
    implements Outbox.Handler, ReceiptAuditor.Handler, JournalCheck.Handler {
  private static final Logger LOGGER = LoggerFactory.getLogger(SubmissionTracker.class);
  private static final long TICK_MILLIS = 250;

  /**
   * {@code order} has each bank once; the first is the home, and the first {@code preferredCount}
   * are tried in that order.
   */
  record Options(
      Credentials credentials,
      GatewayListener listener,
      List<Integer> order,
      int preferredCount,
      long timeoutMillis,
      long firstSequence,
      Retention retention) {}

  private final Caller caller;
  private final @Nullable ClientJournal journal;
  private final @Nullable JournalCheck check;
  private final @Nullable IdleCheck idleCheck;
  private final int homeBank;
  private final SubmissionRegistry registry;
  private final GatewayListener listener;
  private final Outbox outbox;
  private final EntrySender sender;
  private final ReceiptAuditor auditor;
  private final FinalReceiptAuditor finalAuditor;
  private final ReversalResolver reversals;
  private final GapFiller gapFiller;
  private final DeadlineQueue deadlines = new DeadlineQueue();

  /** Those whose final receipt may be of another journal's entry. They end with the check. */
  private final List<Submission> superseded = new ArrayList<>();

  /** The calls of {@link #completeJournal} that wait for the check. */
  private final List<CompletableFuture<Boolean>> journalCompletions = new ArrayList<>();

  private volatile ClientStatus status;

  /** Submissions whose displaced receipt has no successor yet. */
  private int displacedCount;

  private int alarmedEpoch;
  private boolean isResolutionScheduled;
  private boolean isClosed;

  SubmissionTracker(Caller caller, @Nullable ClientJournal journal, Options options) {
    int gatewayId = options.credentials.gatewayId();
    this.caller = caller;
    this.journal = journal;
    listener = options.listener;
    registry =
        new SubmissionRegistry(
            gatewayId,
            journal,
            options.firstSequence,
            submission -> caller.getLoop().execute(() -> addSubmission(submission)));
    check =
        journal == null
            ? null
            : new JournalCheck(
                caller,
                journal,
                registry,
                this,
                new JournalCheck.Options(
                    gatewayId, options.firstSequence, options.retention.entryCount()));
    idleCheck =
        check == null ? null : new IdleCheck(caller, gatewayId, check, this::queueIfPermitted);
    homeBank = options.order.getFirst();
    outbox = new Outbox(caller.getRuntime(), options.credentials, this);
    sender =
        new EntrySender(
            caller, outbox, listener, options.order, options.preferredCount, options.timeoutMillis);
    auditor = new ReceiptAuditor(caller, this, options.order);
    finalAuditor = new FinalReceiptAuditor(caller, options.order, this::reopenSubmission);
    reversals = new ReversalResolver(caller, outbox, listener);
    gapFiller = new GapFiller(caller, registry, gatewayId);
    status =
        new ClientStatus(
            caller.getRuntime().getHistory().getEpoch(),
            -1,
            sender.getLastState(),
            0,
            0,
            0,
            false,
            "");
  }

  SubmissionRegistry getRegistry() {
    return registry;
  }

  @Nullable JournalCheck getJournalCheck() {
    return check;
  }

  /** Any thread. */
  ClientStatus getStatus() {
    return status;
  }

  void start() {
    sender.start();
    if (check != null) {
      check.runTasks();
    }
    ClientLoop loop = caller.getLoop();
    loop.scheduleAt(loop.getNowMillis() + loop.getRandom().nextLong(TICK_MILLIS), this::runTasks);
  }

  /** Stops sending and fails the futures that are not complete. */
  void close(String cause) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    sender.close();
    auditor.close();
    finalAuditor.close();
    reversals.close();
    if (check != null) {
      check.close();
    }
    updateStatus(cause);
    UnavailableException exception = new UnavailableException(cause + "; the outcome is unknown");
    registry.close(cause).forEach(submission -> submission.fail(exception));
    superseded.forEach(submission -> submission.fail(exception));
    journalCompletions.forEach(completion -> completion.completeExceptionally(exception));
  }

  /** Completes {@code completion} once the journal accounts for what other journals have sent. */
  void completeJournal(CompletableFuture<Boolean> completion) {
    if (isClosed) {
      completion.completeExceptionally(new UnavailableException(status.lastError()));
    } else if (check == null
        || (check.isComplete() && !Objects.requireNonNull(idleCheck).isIdle())) {
      completion.complete(true);
    } else {
      journalCompletions.add(completion);
      if (check.isComplete()) {
        check.restartCheck();
      }
    }
  }

  /** Sends a submission that was only looked up so far. */
  void releaseSubmission(Submission submission) {
    if (submission.isHeld) {
      submission.isHeld = false;
      queueIfPermitted(submission);
    }
  }

  void cancelSubmission(Submission submission) {
    Submission replacement = submission.replacement;
    if (replacement != null) {
      cancelSubmission(replacement);
      return;
    }
    if (isClosed) {
      return;
    }
    // Also with a receipt: it can be another journal's, or a recovery can displace it.
    if (!submission.isCancelRequested && !submission.isHistorical) {
      submission.isCancelRequested = true;
      if (!submission.getFinal().isDone()) {
        submission.isRecorded = false;
        submission.entry = null;
        outbox.entries.removeSubmission(submission.getSequence());
        recordEntry(submission);
      }
    }
    releaseSubmission(submission);
  }

  @Override
  public void onReceipt(Submission submission, Receipt receipt, TrackedBlock block, int bank) {
    deadlines.removeSubmission(submission);
    SubmissionResult previous = submission.result;
    TrackedBlock.Displacement displacement = submission.displacement;
    submission.result = previous.withReceipt(receipt);
    submission.displacement = null;
    if (isVisible(submission)) {
      listener.onReceipt(submission, receipt, bank);
    }
    if (displacement != null) {
      Receipt displaced = Objects.requireNonNull(previous.receipt());
      ReversalProof proof =
          new ReversalProof(
              displaced, displacement.survivingBlock(), displacement.proofs(), receipt);
      // A later recovery that keeps the changed outcome must not hide the change.
      if (previous.disposition() != Disposition.REVERTED
          || proof.getDisposition() == Disposition.REVERTED) {
        submission.result =
            new SubmissionResult(receipt, proof.getDisposition(), displaced.outcome());
      }
      displacedCount--;
      // Before the journal write: a crash in between repeats the notification instead of losing it.
      listener.onReversal(submission, proof);
    }
    if (idleCheck != null && !submission.isHistorical) {
      idleCheck.recordCurrent(0);
    }
    checkOrigin(submission, receipt);
    recordState(submission, () -> trackReceipt(submission, block));
  }

  @Override
  public void onUnused(Submission submission) {
    if (check != null) {
      check.acceptUnused(submission);
    }
    queueIfPermitted(submission);
  }

  @Override
  public void onFinalProofs() {
    if (!isClosed && (check == null || check.hasSurveyed())) {
      auditor.applyResolutions();
    }
  }

  @Override
  public void onSequenceGap(long sequence) {
    gapFiller.fillGapsBelow(sequence);
  }

  @Override
  public void onEpochChanged() {
    if (!isJournalComplete()) {
      registry.listSubmissions().forEach(submission -> submission.isKnownUsed = false);
    }
    auditor.listSubmissions().forEach(Submission::withdrawSavedResult);
    finalAuditor.auditClosedEpoch();
  }

  @Override
  public void onFinal(Submission submission, TrackedBlock block, BlockProof finalProof) {
    Receipt firstReceipt = Objects.requireNonNull(submission.result.receipt());
    Receipt receipt = firstReceipt.withBlockProof(finalProof);
    submission.result = submission.result.withReceipt(receipt);
    submission.isProvenFinal = true;

    if (registry.isImportedRejection(submission)) {
      deferRejection(submission);
      return;
    }
    if (journal == null || submission.isHistorical || isOwnOutcome(submission, receipt)) {
      finishSubmission(submission);
      if (!submission.isHistorical) {
        finalAuditor.retainReceipt(submission, firstReceipt, block);
      }
      return;
    }
    if (submission.isForeign(receipt)) {
      journal.appendEntry(JournalEntry.importReceipt(receipt, getWallClockMillis()), () -> {});
    }
    if (submission.isForeign(receipt) || !isJournalComplete() || isDuplicate(submission)) {
      registry.markSuperseded(submission);
    } else {
      finalAuditor.retainReceipt(submission, firstReceipt, block);
    }
    // No epoch change withdraws it from now on, and the check can still replace it.
    submission.withdrawSavedResult();
    registry.releaseSequence(submission);
    superseded.add(submission);
    if (isJournalComplete()) {
      finishSuperseded();
    }
  }

  @Override
  public void onDisplaced(Submission submission, TrackedBlock.Displacement displacement) {
    Receipt receipt = Objects.requireNonNull(submission.result.receipt());
    submission.withdrawSavedResult();
    if (submission.isHistorical) {
      submission.result = submission.result.withReceipt(null);
    } else {
      submission.displacement = displacement;
      // The journal's check may have counted the displaced entry, whose number can now be unused.
      submission.isKnownUsed = false;
      // The application may have repeated a payment that did not apply, so only its number is
      // consumed.
      submission.isCancelRequested |=
          receipt.outcome() != Outcome.APPLIED
              || !receipt.content().equals(submission.getContent());
      displacedCount++;
      reversals.addSubmission(submission);
    }
    lookUpReceipt(submission);
  }

  @Override
  public void lookUpReceipt(Submission submission) {
    if (!outbox.isQueued(submission)) {
      outbox.lookups.addSubmission(submission);
      sender.scheduleFlush();
    }
  }

  @Override
  public void repeatLookup(Submission submission) {
    outbox.lookups.requeueRefused(submission.getSequence());
    sender.scheduleFlush();
  }

  @Override
  public void queueSubmission(Submission submission) {
    if (!submission.needsReceipt() || outbox.isQueued(submission)) {
      return;
    }
    if (!submission.isHeld) {
      deadlines.addSubmission(submission);
    }
    submission.wasSent |= !submission.isHeld;
    (submission.isHeld ? outbox.lookups : outbox.entries).addSubmission(submission);
    sender.scheduleFlush();
  }

  @Override
  public void onJournalComplete(long nextSequence) {
    Objects.requireNonNull(idleCheck).recordCurrent(nextSequence);
    finishSuperseded();
    for (Submission submission : registry.listSubmissions()) {
      if (submission.needsReceipt() && isDuplicate(submission)) {
        cancelSubmission(submission);
      }
      queueIfPermitted(submission);
    }
    auditor.listSubmissions().forEach(this::publishSaved);
    List<CompletableFuture<Boolean>> completions = List.copyOf(journalCompletions);
    journalCompletions.clear();
    completions.forEach(completion -> completion.complete(true));
  }

  @Override
  public void onJournalBehind(JournalBehindException exception) {
    close(String.valueOf(exception.getMessage()));
  }

  /** Starts a new submission, or continues one from the journal. */
  private void addSubmission(Submission submission) {
    Receipt receipt = submission.result.receipt();
    if (isClosed || submission.isProvenFinal) {
      return;
    }
    if (receipt != null) {
      checkOrigin(submission, receipt);
      trackReceipt(
          submission, caller.getRuntime().getBlocks().addVerifiedBlock(receipt.blockProof()));
    } else if (submission.isRecorded) {
      queueIfPermitted(submission);
    } else {
      recordEntry(submission);
    }
  }

  /**
   * A recovery has displaced a final receipt, which takes more faulty replicas than finality
   * allows.
   */
  private void reopenSubmission(Submission submission, TrackedBlock.Displacement displacement) {
    int epoch = caller.getRuntime().getHistory().getEpoch();
    if (epoch > alarmedEpoch) {
      alarmedEpoch = epoch;
      LOGGER.error(
          "a recovery displaced final receipts of gateway {}, such as that of sequence number {}; its event feed lists all of them",
          Ids.formatGatewayId(submission.getContent().gatewayId()),
          submission.getSequence());
    }
    if (registry.reopenSubmission(submission)) {
      submission.withdrawFinalResult();
      recordState(submission, () -> onDisplaced(submission, displacement));
    }
  }

  private void runTasks() {
    String conflict = caller.getRuntime().findEpochConflict();
    if (conflict != null) {
      close(conflict);
    }
    if (isClosed) {
      return;
    }
    long nowMillis = caller.getLoop().getNowMillis();
    caller.getLoop().scheduleAt(nowMillis + TICK_MILLIS, this::runTasks);
    // The ledger skips a late transfer, so only a cancel gives it a receipt. No replica's claim
    // causes that, or a faulty one could cancel transfers early.
    deadlines.pollLateSubmissions(getWallClockMillis()).forEach(this::cancelSubmission);
    sender.runTasks(nowMillis);
    reversals.runTasks(nowMillis, sender.isGatewayRefused());
    if ((check == null || check.hasSurveyed()) && !sender.isDrainingBacklog(nowMillis)) {
      auditor.runTasks(nowMillis, sender.getBank());
      finalAuditor.runTasks(nowMillis, sender.getBank());
    }
    if (check != null) {
      check.runTasks();
    }
    if (!isClosed) {
      updateStatus(
          check == null || check.isComplete()
              ? sender.getLastError()
              : (check.describeProgress() + ". " + sender.getLastError()).strip());
    }
  }

  private void updateStatus(String lastError) {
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
            sender.isFinalityDelayReported()
                || auditor.isFinalityDelayed(caller.getLoop().getNowMillis()),
            lastError);
  }

  /** Stops sending if {@code receipt} shows that another journal uses this gateway. */
  private void checkOrigin(Submission submission, Receipt receipt) {
    if (check != null && !submission.isHistorical && submission.isForeign(receipt)) {
      if (check.isComplete()) {
        outbox.entries.removeAll();
      }
      check.addForeignReceipt(submission);
    }
  }

  private void queueIfPermitted(Submission submission) {
    if (!submission.isHeld
        && submission.isRecorded
        && submission.needsReceipt()
        && isJournalComplete()
        && (idleCheck == null
            || idleCheck.clearSubmission(
                submission, sender.getBank() < 0 ? homeBank : sender.getBank()))) {
      queueSubmission(submission);
    }
  }

  private void recordEntry(Submission submission) {
    boolean isCancel = submission.isCancelRequested;
    recordState(
        submission,
        () -> {
          submission.isRecorded |= isCancel == submission.isCancelRequested;
          queueIfPermitted(submission);
        });
  }

  private void trackReceipt(Submission submission, TrackedBlock block) {
    if (isClosed) {
      return;
    }
    if (check != null) {
      check.scheduleTasks();
    }
    BlockProof proof = Objects.requireNonNull(submission.result.receipt()).blockProof();
    if (proof.isFinal() && caller.getRuntime().isInHistory(proof)) {
      onFinal(submission, block, proof);
    } else {
      auditor.trackReceipt(submission, block);
      publishSaved(submission);
      if (block.findFinalProof(caller.getRuntime()) != null && !isResolutionScheduled) {
        // The final proof has overtaken the journal's sync.
        isResolutionScheduled = true;
        caller
            .getLoop()
            .execute(
                () -> {
                  isResolutionScheduled = false;
                  onFinalProofs();
                });
      }
    }
  }

  /**
   * A result that could make the application pay again, or that may be outdated, waits for
   * finality.
   */
  private void publishSaved(Submission submission) {
    Receipt receipt = Objects.requireNonNull(submission.result.receipt());
    if (!submission.isHistorical
        && isJournalComplete()
        && caller.getRuntime().isInHistory(receipt.blockProof())
        && (isOwnOutcome(submission, receipt) || isOwnCancel(submission, receipt))) {
      submission.getSaved().complete(submission.result);
    }
  }

  /**
   * A rejection with the same content can be another journal's first attempt, before a paid one.
   */
  private boolean isOwnOutcome(Submission submission, Receipt receipt) {
    return receipt.content().equals(submission.getContent())
        && (receipt.outcome() == Outcome.APPLIED
            || (isJournalComplete() && !isDuplicate(submission)));
  }

  private boolean isOwnCancel(Submission submission, Receipt receipt) {
    return !submission.isForeign(receipt) && !isDuplicate(submission);
  }

  /** Returns whether another journal has executed the operation of {@code submission}. */
  private boolean isDuplicate(Submission submission) {
    return !submission.isHistorical
        && submission.getIdempotencyKey() != null
        && registry.findImportedEntry(submission.getContent().operation()) != null;
  }

  /** The journal may still lack a later attempt that has paid the order. */
  private void deferRejection(Submission submission) {
    superseded.add(submission);
    if (!isJournalComplete()) {
      return;
    }
    if (Objects.requireNonNull(idleCheck).isIdle()) {
      Objects.requireNonNull(check).restartCheck();
    } else {
      finishSuperseded();
    }
  }

  private void finishSuperseded() {
    List<Submission> finished = List.copyOf(superseded);
    superseded.clear();
    for (Submission submission : finished) {
      Submission replacement = registry.replaceSubmission(submission);
      if (replacement == null) {
        finishSubmission(submission);
      } else {
        registry.removeSubmission(submission);
        submission.replacement = replacement;
        if (!submission.isHistorical) {
          Objects.requireNonNull(journal)
              .appendEntry(
                  submission.createFinalEntry(getWallClockMillis()).withIdempotencyKey(null),
                  () -> {});
        }
        replacement.getFinal().thenAccept(submission::completeFinal);
        replacement
            .getFinal()
            .whenComplete(
                (unused, failure) -> Optional.ofNullable(failure).ifPresent(submission::fail));
      }
    }
  }

  private void finishSubmission(Submission submission) {
    if (isVisible(submission)) {
      listener.onFinal(submission, Objects.requireNonNull(submission.result.receipt()));
    }
    if (journal != null && !submission.isHistorical) {
      journal.appendEntry(submission.createFinalEntry(getWallClockMillis()), () -> {});
    }
    registry.removeSubmission(submission);
    submission.completeFinal(submission.result);
  }

  private void recordState(Submission submission, Runnable onDurable) {
    if (journal == null || submission.isHistorical) {
      onDurable.run();
    } else {
      journal.appendEntry(submission.createOpenEntry(), () -> caller.getLoop().execute(onDurable));
    }
  }

  /** The lookups of the journal's check are not the application's submissions. */
  static boolean isVisible(Submission submission) {
    return !submission.isHistorical || submission.getIdempotencyKey() != null;
  }

  private boolean isJournalComplete() {
    return check == null || check.isComplete();
  }

  private long getWallClockMillis() {
    return caller.getRuntime().getClock().millis();
  }
}
