package org.zinnia.client;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.client.journal.SubmittedSequences;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Abort;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Completes the journal from the log: at the start, and whenever a receipt shows that another
 * journal has used a number. The client sends no order and assigns no number meanwhile.
 *
 * <p>If the journal lacks a number, every open submission's number is released. The check reads the
 * final receipt of each missing or released number. It consumes the unused ones with an abort,
 * because their entries may be in flight, and repeats that until the log has nothing new. Runs on
 * the client's loop.
 *
 * <p>If too few replicas answer a survey, a client with orders sends a claim in its place. That
 * applies only if the journal lacks no higher number and no claim. It says nothing about {@link
 * ClientJournal#getGapSequences}, so a journal with a gap needs the survey.
 */
final class JournalCheck {
  private static final int WINDOW_SIZE = 16_384;
  private static final long RETRY_MILLIS = 1_000;
  private static final long BURST_MILLIS = 10;

  /** A survey can count numbers of a block that is abandoned or displaced afterwards. */
  private static final long STALL_MILLIS = 5_000;

  /** How long another journal may take from a final cancel to its abort. */
  private static final long ABORT_TIMEOUT_MILLIS = 2_000;

  interface Handler {
    /** Fetches the receipt of a submission whose number is used. */
    void lookUpReceipt(Submission submission);

    /** Stops resending the entry of {@code submission} until {@link #onJournalComplete}. */
    void dequeueEntry(Submission submission);

    void repeatLookup(Submission submission);

    /** Gets a receipt for a released number, although the check has not ended. */
    void queueSubmission(Submission submission);

    /** Sets {@link Submission#isReleased}, durably. */
    void releaseSequence(Submission submission);

    /** The log has entries of unknown orders, for which the user has answered. */
    void holdResumedKeys();

    /** The journal accounts for every used number, and all are below {@code nextSequence}. */
    void onJournalComplete(long nextSequence);

    void onJournalBehind(JournalBehindException exception);
  }

  /**
   * @param firstSequence the user answers for the orders below this number
   * @param maximumImportCount the count of the retention
   */
  record Options(int gatewayId, long firstSequence, int maximumImportCount) {}

  private final Caller caller;
  private final ClientJournal journal;
  private final SubmissionRegistry registry;
  private final ReceiptImporter importer;
  private final @Nullable ClaimTracker claims;
  private final Handler handler;
  private final Options options;
  private final CompletableFuture<Boolean> firstAttempt = new CompletableFuture<>();
  private final CompletableFuture<Boolean> firstCompletion = new CompletableFuture<>();

  /** The submissions whose receipts the check waits for. */
  private final SequencedSet<Submission> awaited = new LinkedHashSet<>();

  private final List<Submission> window = new ArrayList<>();
  private SequenceSurvey.Result survey =
      new SequenceSurvey.Result(0, ImmutableRangeSet.of(), List.of(), 0, 0);

  /** The end of the last window. */
  private long importedSequence;

  /** From this number on, a finished submission can have another journal's equal receipt. */
  private long reimportSequence = Long.MAX_VALUE;

  /** The start of the last verification window, or 0 if no retained number is below it. */
  private long verifiedSequence = Long.MAX_VALUE;

  private final List<Submission> verificationWindow = new ArrayList<>();
  private final List<Submission> gapWindow = new ArrayList<>();

  /** Of the unverified numbers. It is read once, on demand. */
  private @Nullable SubmittedSequences submittedSequences;

  /** The lowest imported cancel that lacked an abort when the import last ended. */
  private long unexplainedCancelSequence = Submission.NO_SEQUENCE;

  /** Whether {@code firstSequence} acknowledges cancels only if it is above every used number. */
  private boolean isFirstSequenceStale;

  private long abortDeadlineMillis;
  private long surveyStartMillis;
  private boolean isReimporting;
  private boolean hasSurveyFailed;

  /** Whether a claim has been made in place of the next survey. */
  private boolean isClaimRequested;

  /** Whether a claim has replaced the last survey, which then names no used number. */
  private boolean isSurveyReplaced;

  private boolean needsSurvey = true;
  private boolean hasReleased;
  private boolean isSurveying;
  private boolean isRunScheduled;
  private long nextSurveyMillis;
  private long progressMillis;
  private boolean isClosed;
  private volatile boolean isComplete;
  private final AtomicLong progressCount = new AtomicLong();
  private volatile @Nullable String refusal;
  private volatile String progress = "comparing the journal with the log";

  JournalCheck(
      Caller caller,
      ClientJournal journal,
      SubmissionRegistry registry,
      @Nullable ClaimTracker claims,
      Handler handler,
      Options options) {
    this.claims = claims;
    this.caller = caller;
    this.journal = journal;
    this.registry = registry;
    this.handler = handler;
    this.options = options;
    journal.acknowledgeSequences(options.firstSequence);
    importer = new ReceiptImporter(journal, caller.getRuntime().getClock());
    isFirstSequenceStale = hasPassedFirstSequence();
  }

  boolean isComplete() {
    return isComplete;
  }

  /** Returns whether a survey has ended, and so has fetched the newest epoch records. */
  boolean hasSurveyed() {
    return progressCount.get() > 0 || firstAttempt.isDone();
  }

  /** Returns what an incomplete check waits for. Any thread. */
  String describeProgress() {
    return progress;
  }

  /**
   * Waits for the first check until it has made no progress for {@code timeout}, or with {@code
   * endsOnFailure} until too few replicas answer. Returns whether it has ended. Not on the loop.
   */
  boolean awaitCompletion(Duration timeout, boolean endsOnFailure) throws InterruptedException {
    for (long seenCount = -1; seenCount != progressCount.get(); ) {
      seenCount = progressCount.get();
      String cause = refusal;
      if (cause != null && !endsOnFailure) {
        throw new InvalidDataException(cause);
      }
      try {
        return (endsOnFailure ? firstAttempt : firstCompletion)
            .get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      } catch (ExecutionException exception) {
        throw (JournalBehindException) Objects.requireNonNull(exception.getCause());
      } catch (TimeoutException exception) {
        // The loop's condition decides.
      }
    }
    return false;
  }

  /** Starts again, because {@code submission} has another journal's receipt, or is released. */
  void addForeignReceipt(Submission submission) {
    markIncomplete();
    hasReleased &= submission.isReleased;
    releaseOpenSequences();
  }

  /** Starts again, because another journal may own the numbers from {@code firstSequence} on. */
  void addForeignClaim(long firstSequence) {
    markIncomplete();
    releaseOpenSequences();
    reimportSequence = Math.min(reimportSequence, firstSequence);
    scheduleTasks();
  }

  /** Like {@link #addForeignClaim}, and also releases the numbers assigned during this check. */
  void addFailedClaim(long firstSequence) {
    hasReleased = false;
    addForeignClaim(firstSequence);
  }

  /** Starts again, because another journal may have used numbers. */
  void restartCheck() {
    markIncomplete();
    runTasks();
  }

  /**
   * Counts the unused numbers below {@code firstSequence} as known, if an own claim covers them.
   * They stay a gap, which each check compares with its survey. The journal must have every used
   * number of the last survey.
   */
  void skipToFirstSequence() {
    long knownSequence = journal.getKnownSequence();
    if (knownSequence < options.firstSequence && (claims == null || claims.hasOwnClaim())) {
      journal.addGapSequences(
          ImmutableRangeSet.of(Range.closedOpen(knownSequence, options.firstSequence)));
      journal.skipSequences(options.firstSequence);
    }
  }

  /** A recovery has displaced the use of a number that the check waits for. */
  void acceptUnused(Submission submission) {
    if (!isComplete && !submission.isReleased && awaited.remove(submission)) {
      needsSurvey |= !isSurveyReplaced;
    }
  }

  void close() {
    isClosed = true;
    firstAttempt.complete(false);
    firstCompletion.complete(false);
  }

  /** Continues after the queued tasks, so that one run covers a burst of receipts. */
  void scheduleTasks() {
    if (!isComplete && !isRunScheduled) {
      isRunScheduled = true;
      caller.getLoop().scheduleAt(caller.getLoop().getNowMillis() + BURST_MILLIS, this::runTasks);
    }
  }

  void runTasks() {
    isRunScheduled = false;
    if (isComplete || isSurveying || isClosed) {
      return;
    }
    long nowMillis = caller.getLoop().getNowMillis();
    if (awaited.removeIf(this::isSettled)) {
      progressMillis = nowMillis;
      progressCount.incrementAndGet();
    }
    if (!awaited.isEmpty()) {
      progress =
          "the journal is behind the log, and waits for %d final receipts from sequence number %d on"
              .formatted(awaited.size(), awaited.getFirst().getContent().sequence());
      if (!hasSurveyed()) {
        // The journal had foreign receipts, and they are followed only after a survey.
        startSurvey();
        needsSurvey = true;
      } else if (nowMillis - progressMillis >= STALL_MILLIS) {
        progressMillis = nowMillis;
        resolveStall();
      }
      return;
    }
    if (claims != null && !claims.isSettled()) {
      if (!hasSurveyFailed) {
        progress = "the journal is behind the log, and waits for the final receipt of a claim";
      }
      return;
    }
    try {
      importWindow();
      importVerificationWindow();
      importGapWindow();
      if (reimportSequence >= journal.getKnownSequence()) {
        reimportSequence = Long.MAX_VALUE;
      }
      if (reimportSequence != Long.MAX_VALUE) {
        openReimportWindow();
      } else if (journal.getKnownSequence() < survey.nextSequence()) {
        openWindow(survey.nextSequence());
      } else if (!needsSurvey && journal.getUnverifiedEndSequence() > 0) {
        openVerificationWindow();
      } else if (!needsSurvey) {
        openGapWindow();
        if (gapWindow.isEmpty()) {
          finishCheck();
        }
      } else if (claims != null && isClaimRequested && claims.isActive()) {
        acceptSurvey(
            new SequenceSurvey.Result(
                claims.getFirstSequence(), ImmutableRangeSet.of(), List.of(), 0, 0),
            /* isClaim= */ true);
      } else if (claims != null
          && hasSurveyFailed
          && !isClaimRequested
          && hasOrders()
          && journal.getGapSequences().isEmpty()) {
        isClaimRequested = true;
        claims.addClaim();
      } else if (nowMillis >= nextSurveyMillis) {
        startSurvey();
      }
    } catch (JournalBehindException exception) {
      firstAttempt.completeExceptionally(exception);
      firstCompletion.completeExceptionally(exception);
      handler.onJournalBehind(exception);
    }
  }

  private boolean hasOrders() {
    return registry.hasRequestedRepeat()
        || registry.listAllSubmissions().stream()
            .anyMatch(submission -> !submission.isHeld && !submission.isHistorical);
  }

  /** If so, a cancel that a check finds can be newer than the choice of {@code firstSequence}. */
  private boolean hasPassedFirstSequence() {
    return journal.getNextSequence() > options.firstSequence
        && journal.getUnverifiedEndSequence() == 0;
  }

  private boolean isCancelAcknowledged(long sequence) {
    return sequence < options.firstSequence
        && (!isFirstSequenceStale || survey.nextSequence() <= options.firstSequence);
  }

  private void markIncomplete() {
    isFirstSequenceStale |= isComplete && hasPassedFirstSequence();
    needsSurvey = true;
    isComplete = false;
    registry.suspendDecisions();
  }

  private void releaseOpenSequences() {
    if (hasReleased) {
      return;
    }
    hasReleased = true;
    if (claims != null) {
      claims.lookUpNextClaim();
    }
    for (Submission submission : registry.listSubmissions()) {
      if (!submission.isHistorical) {
        handler.releaseSequence(submission);
        awaited.add(submission);
      }
    }
  }

  private void startSurvey() {
    isSurveying = true;
    surveyStartMillis = caller.getLoop().getNowMillis();
    needsSurvey = false;
    SequenceSurvey.surveyQuorum(caller, options.gatewayId, journal.getNextSequence())
        .whenCompleteAsync(
            (result, failure) -> {
              isSurveying = false;
              refusal =
                  failure != null && failure.getCause() instanceof InvalidDataException cause
                      ? cause.getMessage()
                      : null;
              if (failure != null) {
                needsSurvey = true;
                hasSurveyFailed = true;
                nextSurveyMillis = caller.getLoop().getNowMillis() + RETRY_MILLIS;
                progress =
                    "cannot compare the journal with the log: " + Caller.describeFailure(failure);
                firstAttempt.complete(false);
              } else if (!isClosed) {
                acceptSurvey(result, /* isClaim= */ false);
              }
            },
            caller.getLoop());
  }

  private void resolveStall() {
    List<Submission> unanswered = awaited.stream().filter(Submission::needsReceipt).toList();
    // A cancel takes an entry out of the outbox, and is itself held back until the check ends.
    unanswered.forEach(handler::lookUpReceipt);
    if (unanswered.stream().anyMatch(submission -> submission.isKnownUsed)) {
      SequenceSurvey.surveyQuorum(caller, options.gatewayId, journal.getNextSequence())
          .thenAcceptAsync(this::withdrawClaims, caller.getLoop());
    }
  }

  /** A replica's denial is believed again for each number that is not used after all. */
  private void withdrawClaims(SequenceSurvey.Result result) {
    for (Submission submission : awaited) {
      if (submission.isKnownUsed
          && submission.needsReceipt()
          && !result.isUsed(submission.getContent().sequence())) {
        submission.isKnownUsed = false;
        handler.repeatLookup(submission);
      }
    }
  }

  private void acceptSurvey(SequenceSurvey.Result result, boolean isClaim) {
    isSurveyReplaced = isClaim;
    needsSurvey &= !isClaim;
    hasSurveyFailed = false;
    isClaimRequested = false;
    if (claims != null) {
      claims.acceptSurvey(result.appliedClaimSequence());
    }
    progressMillis = caller.getLoop().getNowMillis();
    survey = result;
    progressCount.incrementAndGet();
    registry.skipSequences(result.nextSequence());
    for (Submission submission : registry.listSubmissions()) {
      if (!submission.isHistorical
          && submission.needsReceipt()
          && (isClaim || result.isUsed(submission.getContent().sequence()))) {
        submission.isKnownUsed = !isClaim;
        awaited.add(submission);
        // A suspended or deferred entry gets only refusals. A lookup shows that its number is
        // unused.
        if (isClaim && !submission.isReleased) {
          handler.dequeueEntry(submission);
        }
        handler.lookUpReceipt(submission);
      }
    }
    runTasks();
  }

  private void openWindow(long end) {
    long oldestRetained = end - options.maximumImportCount;
    if (journal.getKnownSequence() < oldestRetained) {
      requireAcknowledged(
          oldestRetained - 1,
          "it lacks %d entries, and the retention has %d"
              .formatted(end - journal.getKnownSequence(), options.maximumImportCount));
      releaseOpenSequences();
      handler.holdResumedKeys();
      journal.skipSequences(oldestRetained);
    }
    long start = journal.getKnownSequence();
    importedSequence = Math.min(end, start + WINDOW_SIZE);
    lookUpWindow(start, importedSequence);
  }

  private void openReimportWindow() {
    long knownSequence = journal.getKnownSequence();
    long start = Math.max(reimportSequence, knownSequence - options.maximumImportCount);
    reimportSequence = Math.min(knownSequence, start + WINDOW_SIZE);
    isReimporting = true;
    lookUpWindow(start, reimportSequence);
  }

  /** Releases no open submission, because the numbers are usually this journal's own. */
  private void openVerificationWindow() {
    long oldestRetained = Math.max(0, journal.getNextSequence() - options.maximumImportCount);
    long end = journal.getUnverifiedEndSequence();
    long start = Math.max(oldestRetained, end - WINDOW_SIZE);
    verifiedSequence = start == oldestRetained ? 0 : start;
    if (!isSurveyReplaced) {
      journal.addGapSequences(
          survey.used().complement().subRangeSet(Range.closedOpen(verifiedSequence, end)));
    }
    for (long sequence = start; sequence < end; sequence++) {
      if (isSurveyReplaced || survey.isUsed(sequence)) {
        lookUpSequence(sequence, verificationWindow);
      }
    }
    scheduleTasks();
  }

  private void importVerificationWindow() {
    List<Receipt> receipts =
        verificationWindow.stream()
            .map(ReceiptImporter::getReceipt)
            .filter(receipt -> !journal.isOwnTransfer(receipt.content()))
            .toList();
    verificationWindow.clear();
    journal.supersedeConflictingEntries(
        receipts.stream()
            .map(Receipt::content)
            .filter(content -> !(content.operation() instanceof Operation.Cancel))
            .filter(content -> getSubmittedSequences().hasSubmission(content.sequence()))
            .collect(Collectors.toMap(EntryContent::sequence, EntryContent::operation)));
    List<Receipt> missingReceipts =
        receipts.stream().filter(receipt -> needsImport(receipt.content())).toList();
    if (hasOpenOrder(missingReceipts) || hasAmbiguousOpenKey(missingReceipts)) {
      releaseOpenSequences();
      needsSurvey = true;
    }
    importer.importReceipts(missingReceipts);
    if (verifiedSequence < journal.getUnverifiedEndSequence()) {
      journal.markSequencesVerified(verifiedSequence);
    }
  }

  boolean isGapSequence(long sequence) {
    return journal.getGapSequences().contains(sequence);
  }

  ImmutableRangeSet<Long> findUsedGapSequences(SequenceSurvey.Result result) {
    return journal.getGapSequences().intersection(result.used());
  }

  /** Looks up the gap's numbers that the last survey counts as used. The others stay unused. */
  private void openGapWindow() {
    for (Range<Long> range : findUsedGapSequences(survey).asRanges()) {
      for (long sequence = range.lowerEndpoint();
          sequence < range.upperEndpoint() && gapWindow.size() < WINDOW_SIZE;
          sequence++) {
        lookUpSequence(sequence, gapWindow);
      }
    }
  }

  /** A gap abort, which {@link GapFiller} sends too, decides no order and so releases none. */
  private void importGapWindow() {
    List<Receipt> receipts = gapWindow.stream().map(ReceiptImporter::getReceipt).toList();
    gapWindow.clear();
    List<Receipt> missingReceipts = filterReimportedReceipts(receipts);
    if (missingReceipts.stream().anyMatch(receipt -> !Abort.isGap(receipt.content()))) {
      releaseOpenSequences();
      needsSurvey = true;
    }
    importer.importReceipts(missingReceipts);
    receipts.forEach(receipt -> journal.removeGapSequence(receipt.content().sequence()));
  }

  /** An admin identity cannot pay, and the journal has no record of its entries without a key. */
  private boolean needsImport(EntryContent content) {
    if (isAbortOrReservation(content)) {
      return true;
    }
    if (content.operation() instanceof Operation.Cancel) {
      return claims != null && isForeignCancel(content);
    }
    return content.operation() instanceof Operation.Transfer && !journal.isImported(content);
  }

  /** Includes the own and the accepted cancels whose records a compaction of format 2 dropped. */
  private boolean isForeignCancel(EntryContent cancel) {
    long sequence = cancel.sequence();
    return !getSubmittedSequences().hasCancelRequest(sequence)
        && (journal.isFromFirstFormat() || !journal.hasAcceptedCancel(sequence));
  }

  private SubmittedSequences getSubmittedSequences() {
    if (submittedSequences == null) {
      long end = journal.getUnverifiedEndSequence();
      submittedSequences = journal.readSubmittedSequences(end - options.maximumImportCount, end);
    }
    return submittedSequences;
  }

  /** Returns whether a transfer in {@code receipts} can be the order of an open submission. */
  private boolean hasOpenOrder(List<Receipt> receipts) {
    Set<Object> identities =
        receipts.stream()
            .map(receipt -> receipt.content().operation())
            .filter(Operation.Transfer.class::isInstance)
            .map(JournalCheck::getOrderIdentity)
            .collect(Collectors.toSet());
    return !identities.isEmpty()
        && registry.listSubmissions().stream()
            .filter(submission -> !submission.isHistorical)
            .map(submission -> getOrderIdentity(submission.getContent().operation()))
            .anyMatch(identities::contains);
  }

  /** Returns whether an open key without a reference can repeat a payment in {@code receipts}. */
  private boolean hasAmbiguousOpenKey(List<Receipt> receipts) {
    return receipts.stream()
            .filter(receipt -> receipt.content().sequence() >= options.firstSequence)
            .anyMatch(receipt -> journal.isSkippedPayment(receipt.content(), receipt.outcome()))
        && registry.listSubmissions().stream()
            .filter(
                submission -> !submission.isHistorical && submission.getIdempotencyKey() != null)
            .map(submission -> submission.getContent().operation())
            .filter(Operation.Transfer.class::isInstance)
            .anyMatch(operation -> !KeyResolver.hasReference(operation));
  }

  private static Object getOrderIdentity(Operation operation) {
    return operation instanceof Operation.Transfer transfer
        ? ClientJournal.getTransferIdentity(transfer)
        : operation;
  }

  private void lookUpSequence(long sequence, List<Submission> lookups) {
    Submission lookup = registry.registerLookup(sequence);
    if (lookup != null) {
      lookup.isKnownUsed = survey.isUsed(sequence);
      lookup.isReleased = true;
      lookups.add(lookup);
      awaited.add(lookup);
      handler.queueSubmission(lookup);
    }
  }

  private void lookUpWindow(long start, long end) {
    for (long sequence = start; sequence < end; sequence++) {
      lookUpSequence(sequence, window);
    }
    if (!window.isEmpty()) {
      releaseOpenSequences();
    }
    needsSurvey = true;
  }

  private void importWindow() {
    if (!window.isEmpty()) {
      List<Receipt> receipts = window.stream().map(ReceiptImporter::getReceipt).toList();
      importer.importReceipts(isReimporting ? filterReimportedReceipts(receipts) : receipts);
    }
    isReimporting = false;
    window.clear();
    journal.skipSequences(importedSequence);
  }

  /**
   * Omits the transfers without a reference and the cancels without a key hash that belong to this
   * journal's finished submissions, because each answers only one key, and the accepted cancels.
   * {@code receipts} ascend by sequence number.
   */
  private List<Receipt> filterReimportedReceipts(List<Receipt> receipts) {
    Supplier<SubmittedSequences> submitted =
        Suppliers.memoize(
            () ->
                journal.readSubmittedSequences(
                    receipts.getFirst().content().sequence(),
                    receipts.getLast().content().sequence() + 1));
    return receipts.stream()
        .filter(receipt -> needsReimport(receipt.content(), submitted))
        .toList();
  }

  private boolean needsReimport(EntryContent content, Supplier<SubmittedSequences> submitted) {
    Operation operation = content.operation();
    if (operation instanceof Operation.Transfer) {
      return KeyResolver.hasReference(operation) || !journal.isOwnTransfer(content);
    }
    return isAbortOrReservation(content)
        || (operation instanceof Operation.Cancel
            && !journal.hasAcceptedCancel(content.sequence())
            && !submitted.get().hasCancelRequest(content.sequence()));
  }

  /** Includes a cancel with a key hash. Such an entry has the same effect in every journal. */
  private static boolean isAbortOrReservation(EntryContent content) {
    return Abort.fromContent(content) != null
        || content.operation() instanceof Operation.Reservation;
  }

  /**
   * A gap below an own submission has numbers that a survey before a restart counted as used. Their
   * block can be on a branch that the last survey did not see, so they are settled first.
   */
  private void finishCheck() {
    skipToFirstSequence();
    long knownSequence = journal.getKnownSequence();
    long gapEnd =
        registry.listSubmissions().stream()
            .filter(submission -> !submission.isHistorical)
            .mapToLong(submission -> submission.getContent().sequence())
            .filter(sequence -> sequence >= knownSequence)
            .min()
            .orElse(knownSequence);
    if (gapEnd > knownSequence) {
      openWindow(gapEnd);
      return;
    }
    List<Submission> released =
        registry.listSubmissions().stream()
            .filter(submission -> submission.isReleased && !submission.isHistorical)
            .toList();
    if (!released.stream().allMatch(this::isSettled)) {
      awaited.addAll(released);
      needsSurvey = true;
      return;
    }
    importer.importReleasedSequences(released);
    if (scheduleAbortSurvey()) {
      return;
    }
    closeImportedCancels();
    hasReleased = false;
    isComplete = true;
    handler.onJournalComplete(survey.nextSequence());
    firstAttempt.complete(true);
    firstCompletion.complete(true);
  }

  /**
   * A running host sends an abort only after its cancel is final. Returns whether another survey
   * must look for one.
   */
  private boolean scheduleAbortSurvey() {
    long sequence =
        streamUnexplainedCancels()
            .filter(cancelled -> !isCancelAcknowledged(cancelled))
            .min()
            .orElse(Submission.NO_SEQUENCE);
    if (sequence == Submission.NO_SEQUENCE) {
      return false;
    }
    long nowMillis = caller.getLoop().getNowMillis();
    if (sequence != unexplainedCancelSequence) {
      unexplainedCancelSequence = sequence;
      abortDeadlineMillis = nowMillis + ABORT_TIMEOUT_MILLIS;
    }
    if (surveyStartMillis >= abortDeadlineMillis) {
      return false;
    }
    progress =
        "the journal is behind the log, and waits for the abort of cancelled sequence number "
            + sequence;
    needsSurvey = true;
    return true;
  }

  /**
   * Returns the sequence numbers of the imported cancels that no abort names. Omits possibly own
   * ones that only a comparison with a higher retention has imported, unless {@code firstSequence}
   * acknowledges them: an acknowledged cancel must still hold the unfinished keys.
   */
  private LongStream streamUnexplainedCancels() {
    long oldestRetained = journal.getNextSequence() - options.maximumImportCount;
    return journal.listImportedCancels().stream()
        .filter(
            cancel ->
                cancel.content().sequence() >= oldestRetained
                    || cancel.content().sequence() < options.firstSequence
                    || !cancel.hasFlag(JournalEntry.UNKNOWN_SENDER_FLAG))
        .mapToLong(cancel -> cancel.content().sequence())
        .filter(sequence -> !journal.isAborted(sequence));
  }

  /** A cancel's abort has a higher number, so only a complete import shows that there is none. */
  private void closeImportedCancels() {
    streamUnexplainedCancels()
        .max()
        .ifPresent(
            sequence -> {
              if (!isCancelAcknowledged(sequence)) {
                throw createBehindException(
                    sequence,
                    "sequence number %d was cancelled, and the log does not say for which order"
                        .formatted(sequence));
              }
              handler.holdResumedKeys();
            });
    journal.acceptImportedCancels();
  }

  private void requireAcknowledged(long sequence, String cause) {
    if (sequence >= options.firstSequence) {
      throw createBehindException(sequence, cause);
    }
  }

  private JournalBehindException createBehindException(long sequence, String cause) {
    return new JournalBehindException(cause, Math.max(survey.nextSequence(), sequence + 1));
  }

  /** Another journal's entry is imported only with a final receipt. */
  private boolean isSettled(Submission submission) {
    if (submission.needsReceipt()) {
      return false;
    }
    if (submission.isHistorical) {
      return submission.isProvenFinal;
    }
    return !submission.isReleased
        || (submission.isProvenFinal
            && caller
                .getRuntime()
                .isInHistory(ReceiptImporter.getReceipt(submission).blockProof()));
  }
}
