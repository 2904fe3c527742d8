package org.zinnia.client;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Moves submissions from pending to saved to final, or back to pending after a recovery. Each step
 * is durable in the journal before it has an effect outside the process. Runs on the client's loop.
 */
final class SubmissionTracker
    implements Outbox.Handler,
        ReceiptAuditor.Handler,
        JournalCheck.Handler,
        SubmissionDecider.Handler,
        ClaimTracker.Handler {
  private static final Logger LOGGER = LoggerFactory.getLogger(SubmissionTracker.class);
  private static final long TICK_MILLIS = 250;

  /**
   * {@code order} has each bank once; the first is the home, and the first {@code preferredCount}
   * are tried in that order.
   */
  record Options(
      Credentials credentials,
      GuardedListener listener,
      List<Integer> order,
      int preferredCount,
      long timeoutMillis,
      long firstSequence,
      boolean resumesPending) {}

  private final Caller caller;
  private final @Nullable ClientJournal journal;
  private final @Nullable JournalCheck check;
  private final @Nullable IdleCheck idleCheck;
  private final @Nullable HeldSubmissionCheck heldCheck;
  private final @Nullable SubmissionDecider decider;
  private final SubmissionRegistry registry;
  private final GatewayListener listener;
  private final Outbox outbox;
  private final EntrySender sender;
  private final ReceiptAuditor auditor;
  private final FinalReceiptAuditor finalAuditor;

  /** Null without a journal, and for an admin identity. */
  private final @Nullable ClaimTracker claims;

  /** Null if {@link #claims} is. */
  private final @Nullable PredecessorCheck predecessorCheck;

  /** Null without a journal, or without a listener to tell. */
  private final @Nullable StoredReceiptAuditor storedAuditor;

  private final ReversalResolver reversals;
  private final GapFiller gapFiller;
  private final DeadlineQueue deadlines =
      new DeadlineQueue(submission -> submission.getContent().sequence());

  /** The calls of {@link #completeJournal} that wait for the check. */
  private final List<CompletableFuture<Boolean>> journalCompletions = new ArrayList<>();

  private volatile ClientStatus status;

  /** Submissions whose displaced receipt has no successor yet. */
  private int displacedCount;

  private int alarmedEpoch;
  private boolean isResolutionScheduled;
  private boolean isDecisionScheduled;
  private boolean isClosed;

  SubmissionTracker(Caller caller, @Nullable ClientJournal journal, Options options) {
    int gatewayId = options.credentials.gatewayId();
    this.caller = caller;
    this.journal = journal;
    listener = options.listener;
    registry =
        new SubmissionRegistry(gatewayId, journal, options.firstSequence, this::scheduleSubmission);
    outbox = new Outbox(caller.getRuntime(), options.credentials, this);
    sender =
        new EntrySender(
            caller, outbox, listener, options.order, options.preferredCount, options.timeoutMillis);
    claims =
        journal == null || Ids.getGatewayIndex(gatewayId) == 0
            ? null
            : new ClaimTracker(caller, journal, outbox, sender, options, this);
    predecessorCheck =
        claims == null
            ? null
            : new PredecessorCheck(caller, gatewayId, registry, this::resumeResult);
    check =
        journal == null
            ? null
            : new JournalCheck(
                caller,
                journal,
                registry,
                claims,
                this,
                new JournalCheck.Options(
                    gatewayId, options.firstSequence, journal.getRetention().entryCount()));
    idleCheck =
        check == null ? null : new IdleCheck(caller, gatewayId, check, this::queueIfPermitted);
    heldCheck =
        check == null
            ? null
            : new HeldSubmissionCheck(caller, gatewayId, registry, check, this::releaseSequence);
    decider =
        journal == null
            ? null
            : new SubmissionDecider(caller.getRuntime(), journal, registry, this);
    auditor = new ReceiptAuditor(caller, this, options.order);
    finalAuditor = new FinalReceiptAuditor(caller, options.order, this::reopenSubmission);
    storedAuditor =
        journal == null || options.listener.delegate().equals(GatewayListener.NONE)
            ? null
            : new StoredReceiptAuditor(
                caller,
                journal,
                options.order,
                (submission, displacement) -> {
                  submission.isHeld = !options.resumesPending;
                  reopenSubmission(submission, displacement);
                });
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

  /** Only without a journal, which has its own claims. */
  void setClaimToken(int token) {
    outbox.token = token;
  }

  /** See {@link GapFiller#setEndSequence}. */
  void setGapEndSequence(long endSequence) {
    gapFiller.setEndSequence(endSequence);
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
    if (storedAuditor != null) {
      storedAuditor.close();
    }
    reversals.close();
    if (claims != null) {
      claims.getAuditor().close();
      storeClaims();
    }
    if (check != null) {
      check.close();
      Objects.requireNonNull(decider).close();
    }
    updateStatus(cause);
    UnavailableException exception = new UnavailableException(cause + "; the outcome is unknown");
    registry.close(cause).forEach(submission -> submission.fail(exception));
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

  void restartJournalCheck() {
    if (!isClosed && check != null) {
      check.restartCheck();
    }
  }

  /** Sends a submission that was only looked up so far. */
  void releaseSubmission(Submission submission) {
    submission.isRequested = true;
    if (isClosed || !submission.isHeld || submission.isFinished) {
      return;
    }
    submission.isHeld = false;
    if (submission.needsRepeat) {
      submission.needsRepeat = false;
      recordEntry(submission);
    }
    if (submission.hasSequence()) {
      // IdleCheck.clearSubmission accepts every sequence number below one that was sent.
      if (submission.needsReceipt()
          && isJournalComplete()
          && idleCheck != null
          && idleCheck.isIdle()) {
        restartJournalCheck();
      }
      queueIfPermitted(submission);
    } else {
      registry.requestDecision(submission);
      scheduleDecisions();
    }
  }

  void cancelSubmission(Submission submission) {
    if (isClosed || submission.isAbort()) {
      return;
    }
    // Also with a receipt: it can be another journal's, or a recovery can displace it.
    if (!submission.isCancelRequested && !submission.isHistorical) {
      submission.isCancelRequested = true;
      if (!submission.isFinished) {
        outbox.entries.removeSubmission(submission.getContent().sequence());
        recordEntry(submission);
        if (!submission.hasSequence()) {
          registry.requestDecision(submission);
        }
      }
    }
    releaseSubmission(submission);
  }

  @Override
  public void onReceipt(Submission submission, Receipt receipt, TrackedBlock block, int bank) {
    if (claims != null && claims.isRequest(submission)) {
      claims.acceptReceipt(submission, receipt, block);
      return;
    }
    deadlines.removeSubmission(submission);
    SubmissionResult previous = submission.result;
    TrackedBlock.Displacement displacement = submission.displacement;
    submission.result = previous.withReceipt(receipt);
    submission.displacement = null;
    if (displacement == null) {
      submission.isReceiptUnchecked = !isJournalComplete();
    }
    if (journal != null) {
      registry.updateReceiptState(submission);
      if (registry.hasUndecided()) {
        scheduleDecisions();
      }
    }
    submission.unreportedReceiptBank = bank;
    // With a journal, an equal operation can be another key's attempt.
    if (journal == null && submission.matchesReceipt(receipt)) {
      reportReceipt(submission);
    }
    if (displacement != null) {
      Receipt displaced = Objects.requireNonNull(previous.receipt());
      ReversalProof proof =
          new ReversalProof(
              displaced, displacement.survivingBlock(), displacement.proofs(), receipt);
      // A later recovery that keeps the changed outcome must not hide the change.
      if (submission.ownsReversal(displaced)
          && (previous.disposition() != Disposition.REVERTED
              || proof.getDisposition() == Disposition.REVERTED)) {
        submission.result =
            new SubmissionResult(receipt, proof.getDisposition(), displaced.outcome());
      }
      displacedCount--;
      // Before the journal write: a crash in between repeats the notification instead of losing it.
      listener.onReversal(submission, proof);
    }
    if (idleCheck != null && !submission.isHistorical) {
      idleCheck.recordReceipt(receipt.content().sequence());
    }
    checkOrigin(submission, receipt);
    recordState(submission, () -> trackReceipt(submission, block));
    resumeResults();
  }

  @Override
  public void onUnused(Submission submission) {
    if (claims != null && claims.isRequest(submission)) {
      claims.acceptUnused(submission);
      Objects.requireNonNull(check).scheduleTasks();
      return;
    }
    if (check != null) {
      check.acceptUnused(submission);
    }
    queueIfPermitted(submission);
  }

  @Override
  public void onFinalProofs() {
    if (!isClosed && (check == null || check.hasSurveyed())) {
      if (claims != null) {
        claims.getAuditor().applyResolutions();
      }
      auditor.applyResolutions();
    }
  }

  @Override
  public void onSequenceGap(long sequence) {
    if (claims == null || sequence < Claims.FIRST_SEQUENCE) {
      gapFiller.fillGapsBelow(sequence);
    } else {
      claims.acceptRefusal();
    }
  }

  @Override
  public void onWrongEpoch() {
    if (claims != null) {
      claims.acceptRefusal();
    }
  }

  @Override
  public void onClaimActive() {
    registry.listSubmissions().forEach(this::queueIfPermitted);
    Objects.requireNonNull(check).scheduleTasks();
  }

  @Override
  public void onClaimFailed(long firstSequence) {
    Objects.requireNonNull(check).addFailedClaim(firstSequence);
  }

  @Override
  public void onForeignClaim(long firstSequence) {
    Objects.requireNonNull(check).addForeignClaim(firstSequence);
  }

  @Override
  public void onEpochChanged() {
    if (!isJournalComplete()) {
      registry.listSubmissions().forEach(submission -> submission.isKnownUsed = false);
    }
    auditor.listSubmissions().forEach(Submission::withdrawSavedResult);
    finalAuditor.auditClosedEpoch();
    if (decider != null) {
      decider.auditClosedEpoch();
    }
  }

  @Override
  public void onFinal(Submission submission, TrackedBlock block, BlockProof finalProof) {
    Receipt firstReceipt = Objects.requireNonNull(submission.result.receipt());
    Receipt receipt = firstReceipt.withBlockProof(finalProof);
    submission.result = submission.result.withReceipt(receipt);
    submission.isProvenFinal = true;
    registry.updateReceiptState(submission);
    SubmissionDecider.FirstReceipt first = new SubmissionDecider.FirstReceipt(firstReceipt, block);
    boolean isOwnPayment =
        receipt.outcome() == Outcome.APPLIED
            && !submission.isReleased
            && (isJournalComplete() || !submission.isReceiptUnchecked)
            && (submission.isHistorical || clearFinalResult(submission));
    if (decider == null || submission.isHistorical || isOwnPayment) {
      reportResult(submission, first);
    } else {
      decider.addFinalSubmission(submission, first);
      scheduleDecisions();
      Objects.requireNonNull(check).scheduleTasks();
    }
    resumeResults();
  }

  @Override
  public boolean clearFinalResult(Submission submission) {
    return predecessorCheck == null
        || predecessorCheck.clearResult(submission, /* isFinal= */ true);
  }

  @Override
  public void reportResult(Submission submission, SubmissionDecider.FirstReceipt first) {
    finishSubmission(submission);
    if (!submission.isHistorical && !submission.isReleased) {
      finalAuditor.retainReceipt(submission, first.receipt(), first.block());
    }
  }

  @Override
  public void auditAgain(Submission submission, SubmissionDecider.FirstReceipt first) {
    submission.isProvenFinal = false;
    registry.updateReceiptState(submission);
    submission.result = submission.result.withReceipt(first.receipt());
    auditor.trackReceipt(submission, first.block());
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
      // consumed. It has not seen another entry's receipt for a released number.
      submission.isCancelRequested |=
          receipt.content().equals(submission.getContent())
              ? receipt.outcome() != Outcome.APPLIED && !submission.isAbort()
              : !submission.isReleased;
      registry.updateReceiptState(submission);
      if (predecessorCheck != null) {
        predecessorCheck.removeSubmission(submission);
        predecessorCheck.invalidateSurveys();
      }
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
  public void dequeueEntry(Submission submission) {
    outbox.entries.removeSubmission(submission.getContent().sequence());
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
    boolean isLookup =
        (submission.isReleased || submission.orderCancel != null)
            ? submission.isKnownUsed
            : submission.isHeld;
    if (!isLookup && !submission.isReleased) {
      deadlines.addSubmission(submission);
      submission.wasSent = true;
    }
    (isLookup ? outbox.lookups : outbox.entries).addSubmission(submission);
    sender.scheduleFlush();
  }

  @Override
  public void releaseSequence(Submission submission) {
    if (!submission.isReleased) {
      submission.isReleased = true;
      submission.withdrawSavedResult();
      deadlines.removeSubmission(submission);
      outbox.entries.removeSubmission(submission.getContent().sequence());
      recordEntry(submission);
    }
  }

  @Override
  public void holdResumedKeys() {
    for (Submission submission : registry.listAllSubmissions()) {
      if (!submission.isRequested
          && !submission.isHistorical
          && !submission.isCancelRequested
          && submission.getIdempotencyKey() != null) {
        submission.isHeld = true;
        submission.needsRepeat = true;
        recordState(submission, () -> {});
      }
    }
  }

  @Override
  public void onJournalComplete(long nextSequence) {
    Objects.requireNonNull(idleCheck).recordCurrent(nextSequence);
    storeClaims();
    decideSubmissions();
    registry.listSubmissions().forEach(this::queueIfPermitted);
    auditor.listSubmissions().forEach(this::publishSaved);
    List<CompletableFuture<Boolean>> completions = List.copyOf(journalCompletions);
    journalCompletions.clear();
    completions.forEach(completion -> completion.complete(true));
  }

  @Override
  public void onJournalBehind(JournalBehindException exception) {
    close(String.valueOf(exception.getMessage()));
  }

  /** Any thread. If the number changes before the task runs, that schedules another one. */
  private void scheduleSubmission(Submission submission) {
    long sequence = submission.getContent().sequence();
    caller
        .getLoop()
        .execute(
            () -> {
              if (submission.getContent().sequence() == sequence) {
                addSubmission(submission);
              }
            });
  }

  /** Starts a submission that is new or has a new number, or continues one from the journal. */
  private void addSubmission(Submission submission) {
    Receipt receipt = submission.result.receipt();
    if (isClosed || submission.isProvenFinal || submission.isFinished) {
      return;
    }
    if (!submission.hasSequence()) {
      scheduleDecisions();
    } else if (check != null && submission.isReleased && !submission.isHistorical) {
      // A crash can have interrupted the release of the other numbers.
      check.addForeignReceipt(submission);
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
          submission.getContent().sequence());
    }
    if (registry.reopenSubmission(submission)) {
      submission.withdrawFinalResult();
      recordState(submission, () -> onDisplaced(submission, displacement));
    } else if (!isClosed) {
      // A repeat of its key has the number until that has a final receipt.
      ClientLoop loop = caller.getLoop();
      loop.scheduleAt(
          loop.getNowMillis() + TICK_MILLIS, () -> reopenSubmission(submission, displacement));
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
    registry.pollLateUndecided(getWallClockMillis()).forEach(this::cancelSubmission);
    sender.runTasks(nowMillis);
    reversals.runTasks(nowMillis, sender.isGatewayRefused());
    // A backlog cannot drain while its claim is displaced.
    if (claims != null) {
      claims.getAuditor().runTasks(nowMillis, sender.getBank());
      storeClaims();
    }
    if ((check == null || check.hasSurveyed()) && !sender.isDrainingBacklog(nowMillis)) {
      auditor.runTasks(nowMillis, sender.getBank());
      finalAuditor.runTasks(nowMillis, sender.getBank());
      if (storedAuditor != null) {
        storedAuditor.runTasks(nowMillis, sender.getBank());
      }
    }
    if (check != null) {
      check.runTasks();
      Objects.requireNonNull(heldCheck).runTasks(nowMillis);
      if (predecessorCheck != null) {
        predecessorCheck.runTasks(nowMillis);
      }
      decideSubmissions();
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
    int nonFinalCount =
        auditor.getSubmissionCount()
            + displacedCount
            + (decider == null ? 0 : decider.getUnreportedCount());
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
      check.addForeignReceipt(submission);
    }
  }

  private void queueIfPermitted(Submission submission) {
    if (isClosed
        || !submission.isRecorded
        || !submission.hasSequence()
        || !submission.needsReceipt()) {
      return;
    }
    if (submission.isReleased
        || (!submission.isHeld
            && isJournalComplete()
            && (idleCheck == null || idleCheck.clearSubmission(submission))
            && acquireClaim(submission))) {
      queueSubmission(submission);
    }
  }

  /**
   * Returns whether {@code submission} needs no further claim. Otherwise {@link #onClaimActive}
   * follows.
   */
  private boolean acquireClaim(Submission submission) {
    if (claims == null || !submission.needsClaim()) {
      return true;
    }
    claims.addClaimIfAbsent();
    return claims.isActive();
  }

  private void storeClaims() {
    if (claims != null && isJournalComplete()) {
      claims.storeChanges();
    }
  }

  private void recordEntry(Submission submission) {
    submission.invalidateEntry();
    int version = submission.entryVersion;
    recordState(
        submission,
        () -> {
          submission.isRecorded |= version == submission.entryVersion;
          queueIfPermitted(submission);
        });
  }

  /** Decides after the queued tasks, so that one run covers a burst of receipts. */
  private void scheduleDecisions() {
    if (!isDecisionScheduled) {
      isDecisionScheduled = true;
      caller.getLoop().execute(this::decideSubmissions);
    }
  }

  private void decideSubmissions() {
    isDecisionScheduled = false;
    try {
      if (decider != null && !isClosed && isJournalComplete()) {
        decider.decideSubmissions();
      }
    } catch (UncheckedIOException exception) {
      close("cannot read the journal: " + exception.getMessage());
    }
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
        && !submission.isReleased
        && submission.matchesReceipt(receipt)
        && (predecessorCheck == null
            || predecessorCheck.clearResult(submission, /* isFinal= */ false))) {
      reportReceipt(submission);
      submission.completeSaved();
    }
  }

  private void reportReceipt(Submission submission) {
    Integer bank = submission.unreportedReceiptBank;
    submission.unreportedReceiptBank = null;
    if (bank != null && isVisible(submission)) {
      listener.onReceipt(submission, Objects.requireNonNull(submission.result.receipt()), bank);
    }
  }

  private void resumeResults() {
    if (predecessorCheck != null) {
      predecessorCheck.resumeResults();
    }
  }

  private void resumeResult(Submission submission) {
    if (isClosed || submission.isFinished || submission.needsReceipt()) {
      return;
    }
    publishSaved(submission);
    if (submission.isProvenFinal) {
      Objects.requireNonNull(decider).resumeSubmission(submission);
      scheduleDecisions();
    }
  }

  private void finishSubmission(Submission submission) {
    Receipt receipt = Objects.requireNonNull(submission.result.receipt());
    if (isVisible(submission) && submission.findFailure(receipt) == null) {
      reportReceipt(submission);
      listener.onFinal(submission, receipt);
    }
    if (journal != null && !submission.isHistorical) {
      journal.appendEntry(submission.createFinalEntry(getWallClockMillis()), () -> {});
    } else if (journal != null
        && submission.wasSent
        && submission.getContent().operation().equals(new Operation.Cancel())
        && receipt.content().equals(submission.getContent())
        && journal.getGapSequences().contains(receipt.content().sequence())) {
      // Otherwise the journal check would import this cancel(sequence) as another sender's.
      journal.appendEntry(JournalEntry.importReceipt(receipt, getWallClockMillis()), () -> {});
    }
    if (predecessorCheck != null) {
      predecessorCheck.removeSubmission(submission);
    }
    registry.removeSubmission(submission);
    submission.completeFinal(submission.result);
  }

  private void recordState(Submission submission, Runnable onDurable) {
    if (journal == null || submission.isHistorical) {
      onDurable.run();
    } else {
      // A new number must follow a claim that covers it, or a later claim would take it as owned.
      if (claims != null
          && !claims.isActive()
          && submission.getContent().sequence() >= journal.getNextSequence()) {
        claims.addClaimIfAbsent();
      }
      if (check != null && check.isComplete()) {
        check.skipToFirstSequence();
      }
      journal.appendEntry(submission.createOpenEntry(), () -> caller.getLoop().execute(onDurable));
    }
  }

  /** Aborts and the lookups of the journal's check are not the application's submissions. */
  static boolean isVisible(Submission submission) {
    return !(submission.isHistorical || submission.isAbort())
        || submission.getIdempotencyKey() != null;
  }

  private boolean isJournalComplete() {
    return check == null || check.isComplete();
  }

  private long getWallClockMillis() {
    return caller.getRuntime().getClock().millis();
  }
}
