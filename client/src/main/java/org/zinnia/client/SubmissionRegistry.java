package org.zinnia.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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

  /**
   * With a journal, an order gets a number only within this distance of the lowest one without a
   * receipt. The rest of the gap bound stays free for aborts, which a suspended bank needs too.
   */
  static final long ASSIGNMENT_WINDOW = Outbox.GAP_BOUND / 2;

  /** The same distance for a cancel, which a suspended bank can send beyond its refused orders. */
  private static final long CANCEL_ASSIGNMENT_WINDOW = (ASSIGNMENT_WINDOW + Outbox.GAP_BOUND) / 2;

  private static final Logger LOGGER = LoggerFactory.getLogger(SubmissionRegistry.class);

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

  /** The submissions without a sequence number, by id. */
  private final NavigableMap<Long, Submission> unnumbered = new TreeMap<>();

  /** Those of them that wait for {@link #decideUnnumbered}. The others are held. */
  private final NavigableMap<Long, Submission> undecided = new TreeMap<>();

  /** The undecided submissions with a cancel request, by id. */
  private final NavigableMap<Long, Submission> undecidedCancels = new TreeMap<>();

  /**
   * The repeats of final keys that have, or can have, a sequence conflict. They wait for the
   * complete journal, which can have another journal's payment of the order.
   */
  private final Queue<Submission> deferredRepeats = new ArrayDeque<>();

  private final DeadlineQueue undecidedDeadlines = new DeadlineQueue(submission -> submission.id);

  /** The open submissions that have a number and no receipt, if there is a journal. */
  private final NavigableMap<Long, Submission> unanswered = new TreeMap<>();

  /** The numbers of the open submissions whose receipt is not final, if there is a journal. */
  private final NavigableSet<Long> savedSequences = new TreeSet<>();

  /** The unfinished reservations, each under its reference and under its key hash. */
  private final Map<UUID, Set<Submission>> openReservations = new HashMap<>();

  private final Set<Operation> openAborts = new HashSet<>();

  /**
   * The id of each open journal entry whose submission was refused with a cancel request, by key.
   * The key's next submission inherits the id and the request.
   */
  private final Map<String, Long> refusedCancelIds = new HashMap<>();

  /** The {@link #checkGeneration} at which each undecided submission was requested. */
  private final Map<Submission, Long> requestGenerations = new HashMap<>();

  /** Counts the restarts of the journal check. */
  private long checkGeneration;

  /** {@link ClientJournal#getUnverifiedEndSequence} at open, and 0 once the journal is complete. */
  private long unverifiedEndSequence;

  private @Nullable Runnable journalCheckScheduler;
  private boolean isJournalCheckScheduled;
  private boolean isJournalComplete;
  private long nextSequence;
  private long skippedSequence;
  private @Nullable String closeCause;

  /**
   * {@code onAdded} runs under the registry's lock, whenever a submission is added, gets a number
   * or loses it.
   */
  SubmissionRegistry(
      int gatewayId,
      @Nullable ClientJournal journal,
      long firstSequence,
      Consumer<Submission> onAdded) {
    this.gatewayId = gatewayId;
    this.journal = journal;
    this.onAdded = onAdded;
    unverifiedEndSequence = journal == null ? 0 : journal.getUnverifiedEndSequence();
    nextSequence =
        journal == null ? firstSequence : Math.max(firstSequence, journal.getNextSequence());
  }

  /**
   * {@code scheduler} runs under the registry's lock, and queues a restart of the journal check.
   */
  synchronized void setJournalCheckScheduler(Runnable scheduler) {
    journalCheckScheduler = scheduler;
  }

  /** Returns the submission under {@code key} or a new one. */
  synchronized Submission registerOperation(@Nullable String key, Operation operation) {
    Submission submission = key == null ? null : findEqual(key, operation);
    return submission == null ? addOperation(key, operation, false) : submission;
  }

  synchronized Submission registerOrder(Order order, boolean isKnownUsed) {
    Submission submission =
        new Submission(
            null, new EntryContent(gatewayId, order.sequence(), order.operation()), false);
    submission.isCancelRequested = order.isCancelRequested();
    submission.orderCancel = order.createCancel();
    submission.isKnownUsed = isKnownUsed;
    submission.wasSent = isKnownUsed;
    skipSequences(order.sequence() + 1);
    return addSubmission(submission);
  }

  /** Gives {@code abort} the next number, unless it is open already. */
  synchronized void registerAbort(Operation abort) {
    if (closeCause == null && !openAborts.contains(abort)) {
      Submission submission =
          new Submission(null, new EntryContent(gatewayId, nextSequence++, abort), false);
      indexSubmission(submission);
      startSubmission(submission);
    }
  }

  /**
   * Returns the submission under {@code key}, or a new one if the complete journal has another
   * journal's entry for it, or null.
   */
  synchronized @Nullable Submission findPrevious(String key, Operation operation) {
    Submission submission = findEqual(key, operation);
    return submission == null && resolveNewKey(key, operation) != null && isJournalComplete
        ? addOperation(key, operation, true)
        : submission;
  }

  /**
   * Returns whether {@code key} is new, and another key has the imported payment that answers it.
   */
  synchronized boolean isPaidUnderOtherKey(String key, Operation operation) {
    return journal != null
        && KeyResolver.hasReference(operation)
        && findByKey(key) == null
        && journal.findAbortedEntry(key, operation) == null
        && journal.findImportedEntries(operation).stream()
            .anyMatch(
                match ->
                    match.entry().importedOutcome() == Outcome.APPLIED
                        && (match.isClaimed()
                            || new KeyResolver(journal, gatewayId)
                                .isPaymentOfOtherKey(key, match.entry())));
  }

  /** Like {@link #findPrevious}, and null if the key {@link #isPaidUnderOtherKey}. */
  synchronized @Nullable Submission findOwn(String key, Operation operation) {
    return isPaidUnderOtherKey(key, operation) ? null : findPrevious(key, operation);
  }

  /** A key that is final but retained becomes a submission again, which fetches its receipt. */
  synchronized @Nullable Submission findByKey(String key) {
    requireOpen();
    Submission submission = byKey.get(key);
    JournalEntry retained =
        submission == null && journal != null ? journal.findFinalEntry(key) : null;
    if (retained == null) {
      return submission;
    }
    Operation operation = retained.content().operation();
    KeyResolver.Resolution resolution = retained.isSuperseded() ? resolveKey(key, operation) : null;
    IllegalArgumentException refusal = findConflictRefusal(key, operation, resolution);
    if (refusal != null) {
      return createRefusedSubmission(key, operation, refusal);
    }
    // In format 2 a key has another journal's rejection, although a later attempt may have paid.
    Outcome imported = retained.importedOutcome();
    if (KeyResolver.hasReference(operation)
        && ((imported != null && imported.isRejected())
            || resolution instanceof KeyResolver.Answered)) {
      return addOperation(key, operation, true);
    }
    if (isJournalComplete
        || (!retained.isSuperseded() && retained.content().sequence() >= unverifiedEndSequence)) {
      return restoreEntry(retained, false);
    }
    requireCapacity();
    Submission deferred = Submission.restoreEntry(retained);
    deferred.isRequested = false;
    byKey.put(key, deferred);
    deferredRepeats.add(deferred);
    return deferred;
  }

  /**
   * Returns the exception that replaces the sequence conflict of {@code key}, which would permit
   * another payment, or null.
   */
  private static @Nullable IllegalArgumentException findConflictRefusal(
      String key, Operation operation, KeyResolver.@Nullable Resolution resolution) {
    if (resolution instanceof KeyResolver.Refused refused) {
      return refused.exception();
    }
    // Binding the transfer to this key could take it from the key that it has paid.
    return resolution instanceof KeyResolver.Answered(JournalEntry entry)
            && entry.importedOutcome() == Outcome.APPLIED
            && operation instanceof Operation.Transfer
            && !KeyResolver.hasReference(operation)
        ? new AmbiguousTransferException(
            "idempotencyKey \"%s\" had a sequence conflict, and another journal paid an equal transfer without a reference with sequence number %d; if that transfer is this order, do not submit it again, and otherwise use a new key and a reference"
                .formatted(key, entry.content().sequence()))
        : null;
  }

  /** Starts one of {@link #deferredRepeats}, or removes it and returns its refusal. */
  private @Nullable IllegalArgumentException decideDeferredRepeat(Submission submission) {
    String key = Objects.requireNonNull(submission.getIdempotencyKey());
    Operation operation = submission.getContent().operation();
    JournalEntry retained = Objects.requireNonNull(journal).findFinalEntry(key);
    KeyResolver.Resolution resolution =
        retained == null || retained.isSuperseded() ? resolveKey(key, operation) : null;
    IllegalArgumentException refusal = findConflictRefusal(key, operation, resolution);
    if (refusal != null) {
      removeSubmission(submission);
      return refusal;
    }
    if (KeyResolver.hasReference(operation) && resolution instanceof KeyResolver.Answered) {
      applyResolution(submission, resolution);
    } else {
      recordAmbiguity(submission);
      startSubmission(submission);
    }
    indexSubmission(submission);
    return null;
  }

  synchronized @Nullable Submission findByReference(UUID reference) {
    requireOpen();
    Submission open = byReference.get(reference);
    JournalEntry retained = journal == null ? null : journal.findFinalEntry(reference);
    return retained == null || (open != null && getRank(open) >= retained.content().sequence())
        ? open
        : restoreEntry(retained, false);
  }

  synchronized @Nullable Submission findFinalByReference(UUID reference, long sequenceLimit) {
    JournalEntry retained =
        journal == null ? null : journal.findFinalEntry(reference, sequenceLimit);
    return retained == null || retained.isSuperseded() ? null : restoreEntry(retained, false);
  }

  /**
   * Returns the submission that got {@code sequence}, or a new cancel if its content is not known.
   */
  synchronized Submission registerCancel(long sequence) {
    checkCancel(sequence);
    Submission submission = findHolder(sequence);
    if (submission == null) {
      submission = addSubmission(createCancel(sequence, sequence < nextSequence));
      nextSequence = Math.max(nextSequence, sequence + 1);
    }
    return submission;
  }

  /** Throws unless {@code sequence} identifies at most one order. */
  synchronized void checkCancel(long sequence) {
    // Without a journal, an earlier process can have sent the next number.
    if (sequence < 0 || sequence > (journal == null ? nextSequence : nextSequence - 1)) {
      throw new IllegalArgumentException(
          ("nothing was cancelled: this client never assigned sequence=%d, and its next sequence"
                  + " number is %d. Another journal's order can be paid under another number; repeat it"
                  + " with its idempotency key to get its outcome")
              .formatted(sequence, nextSequence));
    }
    if (ambiguousSequences.contains(sequence)) {
      throw new AmbiguousTransferException(
          "sequence="
              + sequence
              + " was given to two orders, by two journals; cancel the order by its Submission or idempotency key");
    }
    if (journal != null && !superseded.containsKey(sequence) && journal.isSuperseded(sequence)) {
      throw new AmbiguousTransferException(
          ("nothing was cancelled: the order that got sequence=%d does not have that number in the"
                  + " log, because another journal used this gateway. It may have been paid under"
                  + " another number; repeat it with its idempotency key to get its outcome")
              .formatted(sequence));
    }
  }

  /**
   * Returns the submission under {@code key}, which has reserved {@code reference}, or another
   * journal's payment for that reference or for the key, or else a new cancel.
   */
  synchronized Submission registerReservedKey(String key, UUID reference) {
    Submission existing = findByKey(key);
    if (existing != null) {
      return existing;
    }
    Operation placeholder = KeyResolver.createPlaceholder(reference);
    ClientJournal keyJournal = Objects.requireNonNull(journal);
    if (keyJournal.findAbortedEntry(key, placeholder) == null) {
      List<JournalEntry> entries = new ArrayList<>();
      keyJournal.findImportedEntries(placeholder).forEach(match -> entries.add(match.entry()));
      entries.addAll(new KeyResolver(keyJournal, gatewayId).listKeyPayments(key));
      for (JournalEntry entry : entries) {
        Operation operation = entry.content().operation();
        if (entry.importedOutcome() == Outcome.APPLIED && !isPaidUnderOtherKey(key, operation)) {
          return addOperation(key, operation, true);
        }
      }
    }
    return addOperation(key, placeholder, /* isHeld= */ false, /* isCancelRequested= */ true);
  }

  /** Returns the submission under {@code key}, or a new one that never sends {@code operation}. */
  synchronized Submission registerCancelledKey(String key, Operation operation) {
    Submission existing = findEqual(key, operation);
    return existing == null
        ? addOperation(key, operation, /* isHeld= */ false, /* isCancelRequested= */ true)
        : existing;
  }

  /** Consumes an unused number of no submission. Another journal would stop at a cancel. */
  synchronized void registerGap(long sequence) {
    if (journal == null) {
      registerCancel(sequence);
    } else if (sequence < nextSequence) {
      Submission submission = createCancel(sequence, true);
      submission.isReleased = true;
      addSubmission(submission);
    }
  }

  /** Returns a submission that looks {@code sequence} up, or null if it is this client's own. */
  synchronized @Nullable Submission registerLookup(long sequence) {
    Submission existing = bySequence.get(sequence);
    if (existing != null) {
      return existing.isHistorical ? existing : null;
    }
    Submission submission = createCancel(sequence, true);
    startSubmission(submission);
    return submission;
  }

  /** Adds the journal's open entries at once, so that the client's loop sees all or none. */
  synchronized List<Submission> restoreEntries(List<JournalEntry> entries, boolean isHeld) {
    return entries.stream().map(entry -> restoreEntry(entry, isHeld)).toList();
  }

  /** Adds a final submission again. Returns false if another one has its number. */
  synchronized boolean reopenSubmission(Submission submission) {
    if (closeCause != null
        || bySequence.putIfAbsent(submission.getContent().sequence(), submission) != null) {
      return false;
    }
    submission.isFinished = false;
    indexSubmission(submission);
    return true;
  }

  /** Ignores rejections without an abort, because {@code submission} has its own failure. */
  synchronized KeyResolver.@Nullable Resolution resolveFailure(Submission submission) {
    String key = submission.getIdempotencyKey();
    return journal == null || key == null
        ? null
        : new KeyResolver(journal, gatewayId)
            .resolveKey(key, submission.getContent().operation(), sequence -> true);
  }

  /** Assigns no number and answers no new key until {@link #decideUnnumbered}. */
  synchronized void suspendDecisions() {
    isJournalComplete = false;
    isJournalCheckScheduled = false;
    checkGeneration++;
  }

  /**
   * Decides the submissions without a number, in their order, from a complete journal. Returns the
   * refused ones, whose futures the caller must fail. Only on the client's loop.
   */
  synchronized Map<Submission, IllegalArgumentException> decideUnnumbered() {
    if (!isJournalComplete) {
      isJournalComplete = true;
      unverifiedEndSequence = 0;
      unnumbered.values().forEach(this::addUndecided);
    }
    Map<Submission, IllegalArgumentException> refusals = new LinkedHashMap<>();
    while (closeCause == null && !deferredRepeats.isEmpty()) {
      // It stays queued if reading the journal throws, so that close() returns it.
      IllegalArgumentException refusal = decideDeferredRepeat(deferredRepeats.element());
      Submission submission = deferredRepeats.remove();
      if (refusal != null) {
        refusals.put(submission, refusal);
      }
    }
    while (closeCause == null && !undecided.isEmpty()) {
      Submission submission = undecided.firstEntry().getValue();
      KeyResolver.Resolution resolution = resolveSubmission(submission);
      if (resolution == null && !submission.isHeld) {
        resolution = findReservationConflict(submission);
        // The holder can have failed since a check that started before the request.
        if (resolution != null
            && requestGenerations.computeIfAbsent(submission, unused -> checkGeneration)
                == checkGeneration) {
          scheduleJournalCheck();
          break;
        }
      }
      if (resolution instanceof KeyResolver.Refused refused) {
        boolean isAmbiguous = refused.exception() instanceof AmbiguousTransferException;
        if (!submission.isRequested && !submission.isHeld) {
          LOGGER.warn("a resumed submission was refused: {}", refused.exception().getMessage());
          submission.isHeld = isAmbiguous && !submission.isCancelRequested;
        }
        if (!submission.isHeld || !isAmbiguous) {
          refusals.put(submission, refuseSubmission(submission, refused));
        } else if (!submission.needsRepeat) {
          // It stays open until a caller gets the refusal.
          keepRefusedEntry(submission);
        }
      } else if ((resolution != null || !submission.isHeld)
          && !applyResolution(submission, resolution)) {
        break;
      }
      removeUndecided(submission);
    }
    assignCancelSequences();
    return refusals;
  }

  /** Removes {@code submission}, and returns the exception for its futures. */
  private IllegalArgumentException refuseSubmission(
      Submission submission, KeyResolver.Refused refused) {
    removeSubmission(submission);
    if (!submission.isCancelRequested || refused.unclaimedSequence() == Submission.NO_SEQUENCE) {
      Objects.requireNonNull(journal).removeEntry(submission.id);
      return refused.exception();
    }
    String key = Objects.requireNonNull(submission.getIdempotencyKey());
    keepRefusedEntry(submission);
    refusedCancelIds.put(key, submission.id);
    return new AmbiguousTransferException(
        "idempotencyKey \"%s\" was neither sent nor cancelled: it has no reference, like the transfer that another journal paid with sequence number %d; if that or a later such transfer is this order, do not submit it again, and otherwise repeat the orders of those transfers, or set a first sequence number above those that precede the journal's upgrade, and then repeat this key, whose cancel request stays in the journal"
            .formatted(key, refused.unclaimedSequence()));
  }

  /** The entry must not resume if the cause of the refusal leaves the retention. */
  private void keepRefusedEntry(Submission submission) {
    submission.needsRepeat = true;
    Objects.requireNonNull(journal).appendEntry(submission.createOpenEntry(), () -> {});
  }

  /** Removes and returns the late transfers that the full window leaves without a number. */
  synchronized List<Submission> pollLateUndecided(long wallClockMillis) {
    return isJournalComplete && isWindowFull(ASSIGNMENT_WINDOW)
        ? undecidedDeadlines.pollLateSubmissions(wallClockMillis).stream()
            .filter(submission -> !submission.isHeld)
            .toList()
        : List.of();
  }

  /** Returns whether one of {@link #deferredRepeats} was submitted or cancelled in this process. */
  synchronized boolean hasRequestedRepeat() {
    return deferredRepeats.stream().anyMatch(submission -> submission.isRequested);
  }

  synchronized boolean hasUndecided() {
    return !undecided.isEmpty();
  }

  /** {@code submission} has no number, and is new, not held any more, or cancelled. */
  synchronized void requestDecision(Submission submission) {
    requestGenerations.put(submission, checkGeneration);
    addUndecided(submission);
  }

  private void addUndecided(Submission submission) {
    undecided.put(submission.id, submission);
    if (submission.isCancelRequested) {
      undecidedCancels.put(submission.id, submission);
    } else {
      undecidedDeadlines.addSubmission(submission);
    }
  }

  /**
   * Takes its number, which has a final receipt, from {@code submission}. A cancel of that number
   * still refers to the submission, not to the log's entry.
   */
  synchronized void removeSequence(Submission submission) {
    superseded.put(submission.getContent().sequence(), submission);
    releaseSequence(submission);
    submission.setSequence(Submission.NO_SEQUENCE);
    startSubmission(submission);
  }

  /** Records that {@code submission} has got a receipt, or that this is final or displaced. */
  synchronized void updateReceiptState(Submission submission) {
    if (journal == null || submission.isHistorical) {
      return;
    }
    long sequence = submission.getContent().sequence();
    if (submission.needsReceipt()) {
      unanswered.put(sequence, submission);
    } else {
      unanswered.remove(sequence);
    }
    if (submission.needsReceipt() || submission.isProvenFinal) {
      savedSequences.remove(sequence);
    } else {
      savedSequences.add(sequence);
    }
  }

  /**
   * Returns the lowest open number that has no receipt and passes {@code filter}, or else
   * MAX_VALUE.
   */
  synchronized long findUnansweredSequence(LongPredicate filter) {
    for (long sequence : unanswered.keySet()) {
      if (filter.test(sequence)) {
        return sequence;
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns the lowest open number whose receipt is not final, or else MAX_VALUE. */
  synchronized long findSavedSequence() {
    return savedSequences.isEmpty() ? Long.MAX_VALUE : savedSequences.first();
  }

  synchronized boolean isLowestUnansweredHeld() {
    return !unanswered.isEmpty() && unanswered.firstEntry().getValue().isHeld;
  }

  /** Returns the held submissions for whose numbers nothing is sent. Only on the client's loop. */
  synchronized List<Submission> listHeldSubmissions() {
    return unanswered.values().stream()
        .filter(submission -> submission.isHeld && !submission.isReleased)
        .toList();
  }

  synchronized boolean isBlockedByHeldSubmission() {
    return !undecided.isEmpty() && isWindowFull(ASSIGNMENT_WINDOW) && isLowestUnansweredHeld();
  }

  /** Assigns no number below {@code sequence} from now on. */
  synchronized void skipSequences(long sequence) {
    nextSequence = Math.max(nextSequence, sequence);
  }

  /** No later order of the {@link OrderTable} gets a number below {@code sequence}. */
  synchronized void setSkippedSequence(long sequence) {
    skippedSequence = sequence;
  }

  synchronized long getSkippedSequence() {
    return skippedSequence;
  }

  synchronized boolean hasSequence(long sequence) {
    return bySequence.containsKey(sequence);
  }

  /** Frees the number of a submission that has a final receipt, and keeps its key. */
  synchronized void releaseSequence(Submission submission) {
    long sequence = submission.getContent().sequence();
    Queue<Submission> queue =
        bySequence.remove(sequence, submission) && !waiting.isEmpty()
            ? waiting.remove(sequence)
            : null;
    if (queue != null) {
      queue.forEach(this::startSubmission);
    }
  }

  synchronized void removeSubmission(Submission submission) {
    submission.isFinished = true;
    releaseSequence(submission);
    unnumbered.remove(submission.id);
    if (submission.isAbort()) {
      openAborts.remove(submission.getContent().operation());
    }
    for (UUID indexKey : listReservationIndexKeys(submission)) {
      Set<Submission> open = openReservations.get(indexKey);
      if (open != null && open.remove(submission) && open.isEmpty()) {
        openReservations.remove(indexKey);
      }
    }
    if (submission.getIdempotencyKey() != null) {
      byKey.remove(submission.getIdempotencyKey(), submission);
    }
    if (journal != null
        && submission.getContent().operation() instanceof Operation.Transfer transfer) {
      byReference.remove(transfer.reference(), submission);
    }
  }

  synchronized int getSubmissionCount() {
    return bySequence.size() + deferredRepeats.size() + unnumbered.size();
  }

  /** Returns those that have a sequence number, then the others in the order of submission. */
  synchronized List<Submission> listAllSubmissions() {
    List<Submission> all = new ArrayList<>(listSubmissions());
    all.addAll(deferredRepeats);
    all.addAll(unnumbered.values());
    return all;
  }

  /** Returns those that have a sequence number, released or not. */
  synchronized List<Submission> listSubmissions() {
    return bySequence.values().stream()
        .sorted(Comparator.comparingLong(SubmissionRegistry::getRank))
        .toList();
  }

  /** Refuses further submissions and returns the open ones. */
  synchronized List<Submission> close(String cause) {
    closeCause = closeCause == null ? cause : closeCause;
    List<Submission> open = listAllSubmissions();
    waiting.values().forEach(open::addAll);
    return open;
  }

  /** A submission without a number is newer than all others. */
  private static long getRank(Submission submission) {
    return submission.hasSequence() ? submission.getContent().sequence() : Long.MAX_VALUE;
  }

  private static boolean hasPlaceholder(Submission submission) {
    return submission.isCancelRequested
        && KeyResolver.isPlaceholder(submission.getContent().operation());
  }

  private @Nullable Submission findHolder(long sequence) {
    return superseded.getOrDefault(sequence, bySequence.get(sequence));
  }

  private @Nullable Submission findEqual(String key, Operation operation) {
    Submission submission = findByKey(key);
    if (submission != null
        && !submission.getContent().operation().equals(operation)
        && !hasPlaceholder(submission)) {
      long sequence = submission.getSequence();
      throw new IllegalArgumentException(
          "idempotencyKey \"%s\" was used for a different operation%s"
              .formatted(key, sequence < 0 ? "" : ", with sequence number " + sequence));
    }
    return submission;
  }

  private KeyResolver.@Nullable Resolution resolveSubmission(Submission submission) {
    return resolveKey(submission.getIdempotencyKey(), submission.getContent().operation());
  }

  private KeyResolver.@Nullable Resolution resolveKey(@Nullable String key, Operation operation) {
    return journal == null || key == null
        ? null
        : new KeyResolver(journal, gatewayId).resolveKey(key, operation, this::isAssigned);
  }

  private KeyResolver.@Nullable Resolution resolveNewKey(
      @Nullable String key, Operation operation) {
    KeyResolver.Resolution resolution = resolveKey(key, operation);
    if (resolution instanceof KeyResolver.Refused refused) {
      throw refused.exception();
    }
    return resolution;
  }

  private KeyResolver.@Nullable Refused findReservationConflict(Submission submission) {
    String key = submission.getIdempotencyKey();
    return journal == null || key == null || submission.isCancelRequested
        ? null
        : new KeyResolver(journal, gatewayId)
            .findReservationConflict(
                key, submission.getContent().operation(), this::listOpenReservations);
  }

  private List<Operation.Reservation> listOpenReservations(UUID referenceOrKeyHash) {
    return openReservations.getOrDefault(referenceOrKeyHash, Set.of()).stream()
        .map(open -> (Operation.Reservation) open.getContent().operation())
        .toList();
  }

  private static List<UUID> listReservationIndexKeys(Submission submission) {
    return submission.getContent().operation() instanceof Operation.Reservation reservation
        ? List.of(reservation.reference(), reservation.keyHash())
        : List.of();
  }

  private boolean isAssigned(long sequence) {
    Submission holder = bySequence.get(sequence);
    return holder != null && !holder.isHistorical;
  }

  private boolean isWindowFull(long windowSize) {
    return !unanswered.isEmpty() && nextSequence - unanswered.firstKey() >= windowSize;
  }

  /** A cancel precedes the waiting orders, unless it could take an imported entry from one. */
  private void assignCancelSequences() {
    while (closeCause == null
        && !undecidedCancels.isEmpty()
        && !isWindowFull(CANCEL_ASSIGNMENT_WINDOW)) {
      Submission submission = undecidedCancels.pollFirstEntry().getValue();
      if (!submission.isHeld
          && resolveSubmission(submission) == null
          && applyResolution(submission, null)) {
        removeUndecided(submission);
      }
    }
  }

  private void scheduleJournalCheck() {
    if (!isJournalCheckScheduled) {
      isJournalCheckScheduled = true;
      Objects.requireNonNull(journalCheckScheduler).run();
    }
  }

  private void removeUndecided(Submission submission) {
    requestGenerations.remove(submission);
    undecided.remove(submission.id);
    undecidedCancels.remove(submission.id);
    undecidedDeadlines.removeSubmission(submission);
  }

  private Submission addOperation(@Nullable String key, Operation operation, boolean isHeld) {
    return addOperation(key, operation, isHeld, /* isCancelRequested= */ false);
  }

  private Submission addOperation(
      @Nullable String key, Operation operation, boolean isHeld, boolean isCancelRequested) {
    requireCapacity();
    if (journal == null) {
      return addSubmission(
          new Submission(key, new EntryContent(gatewayId, nextSequence++, operation), false));
    }
    KeyResolver.Resolution resolution = resolveNewKey(key, operation);
    Submission submission =
        new Submission(key, new EntryContent(gatewayId, Submission.NO_SEQUENCE, operation), false);
    submission.isHeld = isHeld;
    submission.isRequested = !isHeld;
    Long refusedCancelId = key == null ? null : refusedCancelIds.remove(key);
    if (refusedCancelId != null) {
      submission.id = refusedCancelId;
    }
    submission.isCancelRequested = isCancelRequested || refusedCancelId != null;
    indexSubmission(submission);
    if (!isJournalComplete
        || (resolution == null
            && (!undecided.isEmpty() || findReservationConflict(submission) != null))
        || !applyResolution(submission, resolution)) {
      startSubmission(submission);
    }
    return submission;
  }

  /** Gives {@code submission} its number. Returns false if it must wait for one. */
  private boolean applyResolution(
      Submission submission, KeyResolver.@Nullable Resolution resolution) {
    if (resolution instanceof KeyResolver.Answered(JournalEntry entry)) {
      Objects.requireNonNull(journal).appendEntry(entry.withId(submission.id), () -> {});
      submission.setSequence(entry.content().sequence());
      submission.isHistorical = true;
      submission.isCancelRequested |= entry.isCancelRequested();
      submission.isAborted = entry.hasFlag(JournalEntry.ABORTED_FLAG);
    } else if (resolution instanceof KeyResolver.Rejected(long sequence)) {
      if (bySequence.containsKey(sequence)) {
        return false;
      }
      submission.setSequence(sequence);
    } else if (isWindowFull(
        submission.isCancelRequested ? CANCEL_ASSIGNMENT_WINDOW : ASSIGNMENT_WINDOW)) {
      return false;
    } else {
      submission.setSequence(nextSequence++);
    }
    submission.isHeld = false;
    submission.needsRepeat = false;
    unnumbered.remove(submission.id);
    recordAmbiguity(submission);
    startSubmission(submission);
    return true;
  }

  private Submission restoreEntry(JournalEntry entry, boolean isHeld) {
    if (entry.isFinal()) {
      requireCapacity();
    }
    Submission submission = Submission.restoreEntry(entry);
    submission.isHeld =
        (isHeld || submission.needsRepeat)
            && !submission.isAbort()
            && !(entry.content().operation() instanceof Operation.Reservation);
    recordAmbiguity(submission);
    indexSubmission(submission);
    startSubmission(submission);
    return submission;
  }

  private void recordAmbiguity(Submission submission) {
    long sequence = submission.getContent().sequence();
    Submission former = superseded.isEmpty() ? null : superseded.get(sequence);
    if (former != null
        && !Objects.equals(former.getIdempotencyKey(), submission.getIdempotencyKey())) {
      ambiguousSequences.add(sequence);
    }
  }

  private Submission createCancel(long sequence, boolean isHistorical) {
    return new Submission(
        null, new EntryContent(gatewayId, sequence, new Operation.Cancel()), isHistorical);
  }

  private Submission createRefusedSubmission(
      String key, Operation operation, IllegalArgumentException refusal) {
    Submission submission =
        new Submission(key, new EntryContent(gatewayId, Submission.NO_SEQUENCE, operation), true);
    submission.isFinished = true;
    submission.fail(refusal);
    return submission;
  }

  private void requireOpen() {
    if (closeCause != null) {
      throw createRejection(closeCause);
    }
  }

  private void requireCapacity() {
    requireOpen();
    if (getSubmissionCount() >= MAXIMUM_SUBMISSION_COUNT) {
      throw createRejection(getSubmissionCount() + " submissions are not final");
    }
  }

  private static RejectedExecutionException createRejection(String cause) {
    return new RejectedExecutionException(
        "nothing was submitted: " + cause, new UnavailableException(cause));
  }

  private Submission addSubmission(Submission submission) {
    requireCapacity();
    indexSubmission(submission);
    startSubmission(submission);
    return submission;
  }

  private void indexSubmission(Submission submission) {
    if (journal != null && !submission.isHistorical && submission.id == JournalEntry.NO_ID) {
      submission.id = journal.allocateId();
    }
    if (submission.isAbort()) {
      openAborts.add(submission.getContent().operation());
    }
    for (UUID indexKey : listReservationIndexKeys(submission)) {
      openReservations.computeIfAbsent(indexKey, unused -> new HashSet<>()).add(submission);
    }
    if (submission.getIdempotencyKey() != null) {
      byKey.put(submission.getIdempotencyKey(), submission);
    }
    if (journal != null
        && submission.getContent().operation() instanceof Operation.Transfer transfer) {
      byReference.merge(
          transfer.reference(),
          submission,
          BinaryOperator.maxBy(
              Comparator.comparingLong(SubmissionRegistry::getRank)
                  .thenComparingLong(open -> open.id)));
    }
  }

  private void startSubmission(Submission submission) {
    long sequence = submission.getContent().sequence();
    if (!submission.hasSequence()) {
      unnumbered.put(submission.id, submission);
      requestDecision(submission);
      onAdded.accept(submission);
    } else if (bySequence.putIfAbsent(sequence, submission) == null) {
      updateReceiptState(submission);
      onAdded.accept(submission);
    } else {
      waiting.computeIfAbsent(sequence, unused -> new ArrayDeque<>()).add(submission);
    }
  }
}
