package org.zinnia.client.journal;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Abort;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;

/**
 * The durable state of one gateway's submissions. A task on the writer writes whatever has
 * accumulated and syncs it once. Thread-safe.
 */
public final class ClientJournal implements AutoCloseable {
  private static final long COMPACTION_SLACK_BYTES = 16 << 20;

  /**
   * The settings of a journal.
   *
   * @param retention null keeps the stored one, or else selects {@link Retention#DEFAULT}
   * @param writer runs the journal's blocking writes, one task at a time
   * @param clock the wall clock, for the retention
   */
  public record Options(@Nullable Retention retention, Executor writer, InstantSource clock) {}

  /** An entry that was read from the log, and whether an idempotency key is bound to it. */
  public record ImportedEntry(JournalEntry entry, boolean isClaimed) {}

  private record Write(JournalEntry entry, long knownSequence, Runnable onDurable) {}

  /** By id. */
  private final NavigableMap<Long, JournalEntry> openEntries = new TreeMap<>();

  /** The numbers above {@link #knownSequence} that open entries have got. */
  private final NavigableSet<Long> laterSequences = new TreeSet<>();

  private final Queue<Write> writes = new ArrayDeque<>();
  private final CompletableFuture<Exception> failure = new CompletableFuture<>();
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
  private final Options options;
  private final long slackBytes;
  private final FinalIndex finalEntries;
  private final ReceiptStore receiptStore;
  private final JournalFile file;
  private final SequenceGaps gaps;
  private volatile @Nullable Retention storedRetention;
  private long nextId;
  private long nextSequence;
  private long knownSequence;
  private long unverifiedEndSequence;
  private long expiredEndSequence;
  private volatile long acknowledgedEndSequence;
  private volatile boolean isFromFirstFormat;
  private volatile boolean isCompactionRequested;
  private boolean isWriteScheduled;
  private boolean isClosed;

  ClientJournal(Path directory, Digest chainId, int gatewayId, Options options, long slackBytes)
      throws IOException {
    this.options = options;
    this.slackBytes = slackBytes;
    gaps = new SequenceGaps(gatewayId);
    file = JournalFile.lock(directory, chainId, gatewayId);
    finalEntries = new FinalIndex(directory);
    receiptStore = new ReceiptStore(directory);
    try {
      Loader loader = new Loader();
      boolean isCurrentFormat = file.loadEntries(loader);
      // A conversion to format 2 is a compaction, so without one it has no number of format 1.
      if (!isCurrentFormat
          && (isFromFirstFormat || expiredEndSequence > 0 || loader.hasSkippedSequence())) {
        unverifiedEndSequence = knownSequence;
      }
      if (!isCurrentFormat || !getRetention().equals(storedRetention)) {
        compactFile();
      }
    } catch (IOException | RuntimeException exception) {
      closeFiles();
      throw exception;
    }
  }

  /** Opens a journal that writes on the calling thread. */
  public static ClientJournal open(
      Path directory, Digest chainId, int gatewayId, Retention retention) {
    return open(
        directory,
        chainId,
        gatewayId,
        new Options(retention, Runnable::run, InstantSource.system()));
  }

  /**
   * Throws {@link UncheckedIOException} if the journal is locked or unreadable, and {@link
   * InvalidDataException} if it is corrupt or belongs to another gateway or chain.
   */
  public static ClientJournal open(Path directory, Digest chainId, int gatewayId, Options options) {
    try {
      return new ClientJournal(directory, chainId, gatewayId, options, COMPACTION_SLACK_BYTES);
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot open the journal in " + directory + ": " + exception.getMessage(), exception);
    } catch (InvalidDataException exception) {
      throw new InvalidDataException(
          "cannot use the journal in " + directory + ": " + exception.getMessage());
    }
  }

  /** Returns the lowest sequence number above all that this journal has stored. */
  public synchronized long getNextSequence() {
    return nextSequence;
  }

  /** Returns the lowest sequence number that this journal has neither stored nor skipped. */
  public synchronized long getKnownSequence() {
    return knownSequence;
  }

  /** Counts the numbers below {@code sequence} as known. The next entry makes that durable. */
  public synchronized void skipSequences(long sequence) {
    knownSequence = Math.max(knownSequence, sequence);
    while (!laterSequences.isEmpty() && laterSequences.first() <= knownSequence) {
      knownSequence = Math.max(knownSequence, laterSequences.removeFirst() + 1);
    }
    nextSequence = Math.max(nextSequence, knownSequence);
  }

  /** Returns the skipped numbers that a sender without a claim can use unnoticed. */
  public synchronized ImmutableRangeSet<Long> getGapSequences() {
    return gaps.getSequences();
  }

  /**
   * Adds those of {@code unused} that no open entry has to {@link #getGapSequences}. The next entry
   * makes that durable.
   */
  public synchronized void addGapSequences(RangeSet<Long> unused) {
    gaps.addSequences(unused);
    openEntries.values().forEach(entry -> gaps.removeSequence(entry.content().sequence()));
  }

  /** The journal accounts for the final entry with {@code sequence}. */
  public synchronized void removeGapSequence(long sequence) {
    gaps.removeSequence(sequence);
  }

  /**
   * Returns the exclusive end of the known numbers that must still be compared with the log, or 0.
   * Format 1 records neither skipped numbers nor sequence conflicts, and format 2 does not record
   * whether it was converted from format 1.
   */
  public synchronized long getUnverifiedEndSequence() {
    return unverifiedEndSequence;
  }

  /**
   * Returns whether the unverified {@code content} can be a finished order whose key is lost.
   * Format 1 or 2 can have dropped it, or have skipped it and then paid equal transfers without a
   * reference as new orders.
   */
  public synchronized boolean mayHaveExpired(EntryContent content) {
    return content.sequence() < unverifiedEndSequence
        && (content.sequence() < expiredEndSequence
            || FinalRecord.hasNilReference(content.operation()));
  }

  /**
   * The user answers for the orders below {@code endSequence}, so their skipped payments match only
   * their own accounts and amount. It is not stored.
   */
  public void acknowledgeSequences(long endSequence) {
    acknowledgedEndSequence = endSequence;
  }

  /**
   * Returns whether the unverified {@code content}, which the journal lacks, is an applied transfer
   * without a reference. Any order without a reference can repeat it.
   */
  public boolean isSkippedPayment(EntryContent content, @Nullable Outcome outcome) {
    return outcome == Outcome.APPLIED
        && FinalRecord.hasNilReference(content.operation())
        && mayHaveExpired(content);
  }

  /** Returns the values that every attempt of the order of {@code transfer} has. */
  public static Operation.Transfer getTransferIdentity(Operation.Transfer transfer) {
    return FinalRecord.hasNilReference(transfer)
        ? new Operation.Transfer(
            transfer.debitAccount(),
            transfer.creditAccount(),
            transfer.amount(),
            transfer.reference())
        : new Operation.Transfer(0, 0, 0, transfer.reference());
  }

  /**
   * Returns whether the unverified numbers come directly from format 1. Only format 2 has cancelled
   * unused numbers and accepted other journals' cancels, and its compaction keeps no record of
   * either.
   */
  public boolean isFromFirstFormat() {
    return isFromFirstFormat;
  }

  /** Reads all tables. {@code endSequence} is exclusive. */
  public SubmittedSequences readSubmittedSequences(long startSequence, long endSequence) {
    SubmittedSequences sequences = new SubmittedSequences(startSequence, endSequence);
    finalEntries.visitEntries(sequences::addEntry);
    return sequences;
  }

  /**
   * Lowers {@link #getUnverifiedEndSequence} to {@code firstSequence}. One compaction makes this
   * durable together with {@link #supersedeConflictingEntries}.
   */
  public void markSequencesVerified(long firstSequence) {
    synchronized (this) {
      unverifiedEndSequence = firstSequence;
      isCompactionRequested = true;
    }
    // The writer compacts only after a write.
    removeEntry(allocateId());
  }

  /** Returns whether {@code content} is a final transfer that this journal has submitted. */
  public boolean isOwnTransfer(EntryContent content) {
    if (!(content.operation() instanceof Operation.Transfer transfer)) {
      return false;
    }
    FinalRecord.Key key = FinalRecord.Key.forReference(transfer.reference(), content.sequence());
    return finalEntries.findRecords(key, key).stream()
        .map(FinalRecord::entry)
        .anyMatch(entry -> entry.importedOutcome() == null && entry.content().equals(content));
  }

  /**
   * Marks each final submission as superseded that conflicts with the log's operation for its
   * sequence number in {@code executedOperations}. Reads all tables unless the map is empty.
   */
  public void supersedeConflictingEntries(Map<Long, Operation> executedOperations) {
    if (!executedOperations.isEmpty()) {
      finalEntries.supersedeEntries(
          entry -> {
            Operation executed = executedOperations.get(entry.content().sequence());
            return executed != null
                && entry.importedOutcome() == null
                && !entry.hasFlag(JournalEntry.ABORTED_FLAG)
                && JournalEntry.isConflicting(entry.content().operation(), executed);
          });
    }
  }

  /** Returns an id above that of every open entry. */
  public synchronized long allocateId() {
    return nextId++;
  }

  /** Returns the abort that says that {@code idempotencyKey} has failed under that number. */
  public static Abort createAbort(@Nullable String idempotencyKey, long failedSequence) {
    if (idempotencyKey == null) {
      return new Abort(0, 0, failedSequence);
    }
    FinalRecord.Key key = FinalRecord.Key.forIdempotencyKey(idempotencyKey, 0);
    return new Abort(key.hashHigh(), key.hashLow(), failedSequence);
  }

  /** Returns the cancel of an order. One without a key has the hash of the invalid empty key. */
  public static Operation.Cancel createCancel(@Nullable String idempotencyKey) {
    return new Operation.Cancel(computeKeyHash(Objects.requireNonNullElse(idempotencyKey, "")));
  }

  public Retention getRetention() {
    return Objects.requireNonNullElse(
        options.retention, Objects.requireNonNullElse(storedRetention, Retention.DEFAULT));
  }

  public ReceiptStore getReceiptStore() {
    return receiptStore;
  }

  /** Completes if a write fails. No later entry becomes durable. */
  public CompletableFuture<Exception> getFailure() {
    return failure;
  }

  /** Searches the open entries one by one, and then the final ones. */
  public @Nullable JournalEntry findEntry(String idempotencyKey) {
    return listOpenEntries().stream()
        .filter(entry -> idempotencyKey.equals(entry.idempotencyKey()))
        .findFirst()
        .orElseGet(() -> findFinalEntry(idempotencyKey));
  }

  /** Throws {@link UncheckedIOException} if damage could hide the entry. */
  public @Nullable JournalEntry findFinalEntry(String idempotencyKey) {
    List<FinalRecord> records =
        finalEntries.findRecords(FinalRecord.Key.forIdempotencyKey(idempotencyKey, 0));
    return records.isEmpty() ? null : records.getLast().entry().withIdempotencyKey(idempotencyKey);
  }

  /**
   * Returns the imported entries with {@code operation}, or with its reference if it is a transfer,
   * by ascending sequence number. An acknowledged {@link #isSkippedPayment skipped payment}, or a
   * possibly own one outside the retention's count, must have equal accounts and an equal amount.
   */
  public List<ImportedEntry> findImportedEntries(Operation operation) {
    return findImportedRecords(operation, 0, Long.MAX_VALUE).stream()
        .map(record -> new ImportedEntry(record.entry(), record.isClaimed()))
        .toList();
  }

  /**
   * Returns the newest final transfer with {@code reference}, without its idempotency key. Ignores
   * superseded ones, which formats 1 and 2 indexed by reference.
   */
  public @Nullable JournalEntry findFinalEntry(UUID reference) {
    return findFinalEntry(reference, Long.MAX_VALUE);
  }

  /** Like {@link #findFinalEntry(UUID)}, among the numbers below {@code sequenceLimit}. */
  public @Nullable JournalEntry findFinalEntry(UUID reference, long sequenceLimit) {
    return finalEntries.findRecords(FinalRecord.Key.forReference(reference, 0)).stream()
        .map(FinalRecord::entry)
        .filter(entry -> entry.content().sequence() < sequenceLimit)
        .filter(entry -> !entry.isSuperseded())
        .max(Comparator.comparingLong(entry -> entry.content().sequence()))
        .orElse(null);
  }

  /** Returns whether a {@link JournalEntry#isSuperseded superseded} entry had {@code sequence}. */
  public boolean isSuperseded(long sequence) {
    return !finalEntries.findRecords(FinalRecord.Key.forSupersededSequence(sequence)).isEmpty();
  }

  /**
   * Returns the final entry for {@code operation} if a final abort or an imported cancel names its
   * key. It has the failed number, and a cancel request, so that repeating it can never send the
   * operation.
   */
  public @Nullable JournalEntry findAbortedEntry(String idempotencyKey, Operation operation) {
    List<FinalRecord> records =
        finalEntries.findRecords(FinalRecord.Key.forAbortedKey(createAbort(idempotencyKey, 0), 0));
    if (records.isEmpty()) {
      return null;
    }
    JournalEntry stored = records.getLast().entry();
    Abort abort = Objects.requireNonNull(Abort.fromContent(stored.content()));
    return new JournalEntry(
        JournalEntry.NO_ID,
        idempotencyKey,
        new EntryContent(stored.content().gatewayId(), abort.failedSequence(), operation),
        JournalEntry.ABORTED_FLAG | JournalEntry.CANCEL_REQUESTED_FLAG,
        null,
        null,
        null,
        stored.finalMillis(),
        null);
  }

  /**
   * Returns the reservation of {@code reference} for {@code idempotencyKey}. Unless it is the only
   * attempt, it replaces a holder whose key has failed finally.
   */
  public Operation.Reservation createReservation(
      String idempotencyKey, UUID reference, boolean isOnlyAttempt) {
    long attempt = Operation.Reservation.ONLY_ATTEMPT;
    if (!isOnlyAttempt) {
      // Hosts that know the same holder use the same attempt, so only one of them succeeds.
      UUID holder = findHolderKeyHash(reference, Long.MAX_VALUE);
      long failedSequence = holder == null ? JournalEntry.NO_SEQUENCE : findFailedSequence(holder);
      attempt = Operation.Reservation.FIRST_ATTEMPT + failedSequence + 1;
    }
    return new Operation.Reservation(reference, computeKeyHash(idempotencyKey), attempt);
  }

  /**
   * Returns whether, for a transfer under {@code sequence}, {@code reference} is reserved for a key
   * other than {@code idempotencyKey}, and that key has not failed.
   */
  public boolean isReservedForOtherKey(String idempotencyKey, UUID reference, long sequence) {
    UUID holder = findHolderKeyHash(reference, sequence);
    return holder != null
        && !holder.equals(computeKeyHash(idempotencyKey))
        && !isTombstoneKeyHash(holder, reference)
        && findFailedSequence(holder) == JournalEntry.NO_SEQUENCE;
  }

  /** Returns the key that reserves {@code reference} without a transfer, after its final cancel. */
  public static String deriveTombstoneKey(UUID reference) {
    return "tombstone:" + reference;
  }

  /** Such a key has failed, even if its cancel has left the retention. */
  public static boolean isTombstoneKeyHash(UUID keyHash, UUID reference) {
    return keyHash.equals(computeKeyHash(deriveTombstoneKey(reference)));
  }

  /** Returns whether another key, failed or not, has the last final, applied reservation. */
  public boolean hasOtherHolder(String idempotencyKey, UUID reference) {
    UUID holder = findHolderKeyHash(reference, Long.MAX_VALUE);
    return holder != null && !holder.equals(computeKeyHash(idempotencyKey));
  }

  /** Returns whether a final, applied reservation of {@code reference} is an only attempt. */
  public boolean hasOnlyAttemptReservation(UUID reference) {
    return findImportedEntries(new Operation.Reservation(reference, new UUID(0, 0), 0)).stream()
        .map(ImportedEntry::entry)
        .anyMatch(
            entry ->
                entry.importedOutcome() == Outcome.APPLIED
                    && ((Operation.Reservation) entry.content().operation()).attempt()
                        == Operation.Reservation.ONLY_ATTEMPT);
  }

  /** Returns whether the newest final entry with {@code reservation} lost to another holder. */
  public boolean isReservationRefused(Operation.Reservation reservation) {
    return findImportedEntries(reservation).reversed().stream()
        .map(ImportedEntry::entry)
        .filter(entry -> entry.content().operation().equals(reservation))
        .limit(1)
        .anyMatch(entry -> entry.importedOutcome() == Outcome.REJECTED_ALREADY_EXISTS);
  }

  /** Returns the references of the final, applied reservations of a key, oldest first. */
  public List<UUID> listReservedReferences(String idempotencyKey) {
    return finalEntries
        .findRecords(FinalRecord.Key.forReservedKey(computeKeyHash(idempotencyKey), 0))
        .stream()
        .map(record -> ((Operation.Reservation) record.entry().content().operation()).reference())
        .toList();
  }

  /** Returns the reference of the newest open or applied reservation of each key that has one. */
  public Map<String, UUID> findReservedReferences(Collection<String> idempotencyKeys) {
    // The open entries are read first, so one that becomes final meanwhile is not missed.
    Map<UUID, UUID> openReferences = new HashMap<>();
    for (JournalEntry entry : listOpenEntries()) {
      if (entry.content().operation() instanceof Operation.Reservation reservation) {
        openReferences.put(reservation.keyHash(), reservation.reference());
      }
    }
    Map<String, UUID> references = new HashMap<>();
    for (String key : idempotencyKeys) {
      UUID keyHash = computeKeyHash(key);
      listReservedReferences(key).forEach(reference -> references.put(key, reference));
      if (openReferences.containsKey(keyHash)) {
        references.put(key, openReferences.get(keyHash));
      }
    }
    return references;
  }

  /**
   * Reads the last final, applied reservation of {@code reference} below {@code sequence}, or else
   * the first one above it: a pending transfer keeps its number when it is reserved later.
   */
  private @Nullable UUID findHolderKeyHash(UUID reference, long sequence) {
    UUID holder = null;
    for (ImportedEntry match :
        findImportedEntries(new Operation.Reservation(reference, new UUID(0, 0), 0))) {
      EntryContent content = match.entry.content();
      if (match.entry.importedOutcome() == Outcome.APPLIED
          && (holder == null || content.sequence() < sequence)) {
        holder = ((Operation.Reservation) content.operation()).keyHash();
      }
    }
    return holder;
  }

  /** Returns {@link JournalEntry#NO_SEQUENCE} unless an abort or a cancel has {@code keyHash}. */
  private long findFailedSequence(UUID keyHash) {
    Abort abort = new Abort(keyHash.getMostSignificantBits(), keyHash.getLeastSignificantBits(), 0);
    return finalEntries.findRecords(FinalRecord.Key.forAbortedKey(abort, 0)).stream()
        .map(record -> Objects.requireNonNull(Abort.fromContent(record.entry().content())))
        .mapToLong(Abort::failedSequence)
        .max()
        .orElse(JournalEntry.NO_SEQUENCE);
  }

  private static UUID computeKeyHash(String idempotencyKey) {
    FinalRecord.Key key = FinalRecord.Key.forIdempotencyKey(idempotencyKey, 0);
    return new UUID(key.hashHigh(), key.hashLow());
  }

  /** Returns whether a final abort under another number names {@code failedSequence}. */
  public boolean isAborted(long failedSequence) {
    return !finalEntries
        .findRecords(FinalRecord.Key.forAbortedSequence(failedSequence, 0))
        .isEmpty();
  }

  /** Returns whether {@link #findImportedEntries} has {@code content}. */
  public boolean isImported(EntryContent content) {
    return !findImportedRecords(content.operation(), content.sequence(), content.sequence())
        .isEmpty();
  }

  /** Both bounds are inclusive. */
  private Collection<FinalRecord> findImportedRecords(
      Operation operation, long firstSequence, long lastSequence) {
    boolean hasNilReference = FinalRecord.hasNilReference(operation);
    Map<Long, FinalRecord> records = new TreeMap<>();
    for (Operation identity :
        hasNilReference ? List.of(FinalRecord.NIL_TRANSFER, operation) : List.of(operation)) {
      FinalRecord.Key first = FinalRecord.Key.forOperation(identity, firstSequence);
      for (FinalRecord record : finalEntries.findRecords(first, first.withSequence(lastSequence))) {
        records.put(record.key().sequence(), record);
      }
    }
    if (hasNilReference) {
      long firstUnacknowledged = Math.max(firstSequence, acknowledgedEndSequence);
      // A comparison with a higher retention has imported own expired payments below this number.
      long oldestRetained = getNextSequence() - getRetention().entryCount();
      for (FinalRecord.Key first :
          List.of(
              FinalRecord.Key.forSkippedPayment(firstUnacknowledged),
              FinalRecord.Key.forPossiblyExpiredPayment(
                  Math.max(firstUnacknowledged, oldestRetained)))) {
        if (first.sequence() <= lastSequence) {
          finalEntries
              .findRecords(first, first.withSequence(lastSequence))
              .forEach(record -> records.putIfAbsent(record.key().sequence(), record));
        }
      }
    }
    return records.values();
  }

  /** Returns the open submissions in the order of their ids. */
  public synchronized List<JournalEntry> listOpenEntries() {
    return openEntries.values().stream()
        .filter(entry -> entry.importedOutcome() == null && !entry.hasFlag(JournalEntry.CLAIM_FLAG))
        .toList();
  }

  /** Returns the claims in the order of their ids. */
  public synchronized List<JournalEntry> listClaims() {
    return openEntries.values().stream()
        .filter(entry -> entry.hasFlag(JournalEntry.CLAIM_FLAG))
        .toList();
  }

  /** Returns other senders' cancels without a key hash. Each stays open until it is explained. */
  public synchronized List<JournalEntry> listImportedCancels() {
    return openEntries.values().stream().filter(entry -> entry.importedOutcome() != null).toList();
  }

  /** Makes each of {@link #listImportedCancels} final. */
  public void acceptImportedCancels() {
    long nowMillis = options.clock.millis();
    listImportedCancels()
        .forEach(cancel -> appendEntry(cancel.withFinalMillis(nowMillis), () -> {}));
  }

  /** Returns whether {@code sequence} has a final cancel without a key hash, own or imported. */
  public boolean hasAcceptedCancel(long sequence) {
    return !finalEntries.findRecords(FinalRecord.Key.forCancelledSequence(sequence)).isEmpty();
  }

  /** Ends the open entry with {@code id}, and retains nothing of it. */
  public void removeEntry(long id) {
    EntryContent content = new EntryContent(0, JournalEntry.NO_SEQUENCE, new Operation.Cancel());
    appendEntry(new JournalEntry(id, null, content, 0, null, null, null, 0, null), () -> {});
  }

  /** Runs {@code onDurable} on the writer after the sync, or never after a failure or close. */
  public void appendEntry(JournalEntry entry, Runnable onDurable) {
    synchronized (this) {
      if (isClosed) {
        return;
      }
      // A frame that ends with a gap must not store a known sequence number above later gaps.
      gaps.takeUnwrittenEntries().forEach(gap -> writes.add(new Write(gap, 0, () -> {})));
      indexEntry(entry);
      writes.add(new Write(entry, knownSequence, onDurable));
    }
    scheduleWrites();
  }

  /** Waits for the earlier entries to be written, and releases the lock. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    scheduleWrites();
    termination.join();
  }

  private synchronized void indexEntry(JournalEntry entry) {
    long sequence =
        entry.hasFlag(JournalEntry.CLAIM_FLAG)
            ? JournalEntry.NO_SEQUENCE
            : entry.content().sequence();
    gaps.removeSequence(sequence);
    if (!entry.isFinal()) {
      openEntries.put(entry.id(), entry);
      nextId = Math.max(nextId, entry.id() + 1);
      if (sequence > knownSequence) {
        laterSequences.add(sequence);
      }
    } else {
      JournalEntry open = openEntries.remove(entry.id());
      JournalEntry retained = entry;
      if (open != null
          && open.receipt() != null
          && open.content().equals(entry.content())
          && entry.importedOutcome() == null
          && !entry.isSuperseded()) {
        receiptStore.addEntry(open);
        // Its outcome decides the holder, so it is retained like another journal's reservation.
        if (open.receipt().content().operation() instanceof Operation.Reservation) {
          retained = JournalEntry.importReceipt(open.receipt(), entry.finalMillis());
        }
      }
      if (sequence != JournalEntry.NO_SEQUENCE) {
        finalEntries.addEntry(retained);
      }
      // The compaction that ends the comparison moves this record to a table.
      if (entry.hasFlag(JournalEntry.UNKNOWN_SENDER_FLAG)
          && isSkippedPayment(entry.content(), entry.importedOutcome())) {
        finalEntries.addRecord(
            new FinalRecord(
                sequence < expiredEndSequence
                    ? FinalRecord.Key.forPossiblyExpiredPayment(sequence)
                    : FinalRecord.Key.forSkippedPayment(sequence),
                entry.withIdempotencyKey(null),
                entry.idempotencyKey() != null));
      }
    }
    nextSequence = Math.max(nextSequence, sequence + 1);
    skipSequences(sequence == knownSequence ? sequence + 1 : 0);
  }

  private void scheduleWrites() {
    synchronized (this) {
      if (isWriteScheduled) {
        return;
      }
      isWriteScheduled = true;
    }
    options.writer.execute(this::runWrites);
  }

  private void runWrites() {
    try {
      for (List<Write> group = takeWrites(); group != null; group = takeWrites()) {
        if (group.isEmpty()) {
          return;
        }
        file.appendAndSync(
            group.stream().map(Write::entry).toList(), group.getLast().knownSequence);
        group.forEach(write -> write.onDurable.run());
        if (isCompactionRequested
            || file.needsCompaction(slackBytes)
            || finalEntries.isBufferFull()) {
          compactFile();
        }
      }
    } catch (IOException | RuntimeException exception) {
      synchronized (this) {
        isClosed = true;
      }
      finalEntries.setCloseCause("cannot write the journal: " + exception);
      failure.complete(exception);
    }
    closeFiles();
  }

  /** Returns null once the journal is closed and has written everything. */
  private synchronized @Nullable List<Write> takeWrites() {
    if (writes.isEmpty() && isClosed) {
      return null;
    }
    List<Write> group = new ArrayList<>();
    while (!writes.isEmpty() && group.size() < JournalFile.MAXIMUM_FRAME_ENTRY_COUNT) {
      group.add(writes.remove());
    }
    isWriteScheduled = !group.isEmpty();
    return group;
  }

  /** The new file covers the queued writes too, so these only have to be acknowledged. */
  private void compactFile() throws IOException {
    List<JournalEntry> entries;
    List<FinalRecord> records;
    List<Write> covered;
    long next;
    long known;
    long unverifiedEnd;
    long expiredEnd;
    long abortCount;
    synchronized (this) {
      entries = new ArrayList<>(gaps.createEntries());
      entries.addAll(openEntries.values());
      records = finalEntries.listBufferedRecords();
      covered = List.copyOf(writes);
      writes.clear();
      next = nextSequence;
      known = knownSequence;
      unverifiedEnd = unverifiedEndSequence;
      expiredEnd = expiredEndSequence;
      isCompactionRequested = false;
      abortCount = finalEntries.countAborts();
    }
    abortCount +=
        entries.stream()
            .filter(entry -> FinalRecord.isAuxiliary(entry.content().operation()))
            .count();
    Retention retention = getRetention();
    // An older format does not say how long its application retains keys.
    boolean isRetentionKnown = options.retention != null || storedRetention != null;
    long expirySequence = next - retention.entryCount() - abortCount;
    if (isRetentionKnown && unverifiedEnd > 0) {
      synchronized (this) {
        expiredEndSequence = Math.max(expiredEndSequence, expirySequence);
        expiredEnd = expiredEndSequence;
      }
    }
    finalEntries.flushRecords(
        records,
        !isRetentionKnown
            ? FinalIndex.Expiry.NONE
            : new FinalIndex.Expiry(
                expirySequence, options.clock.millis() - retention.duration().toMillis()));
    receiptStore.flushEntries();
    file.replaceEntries(
        new JournalFile.Header(
            next,
            known,
            finalEntries.listTables(),
            retention,
            unverifiedEnd,
            expiredEnd,
            isFromFirstFormat),
        entries);
    storedRetention = retention;
    finalEntries.deleteUnusedFiles();
    covered.forEach(write -> write.onDurable.run());
  }

  private void closeFiles() {
    finalEntries.close();
    receiptStore.close();
    try {
      file.close();
    } catch (IOException exception) {
      failure.complete(exception);
    }
    termination.complete(true);
  }

  private final class Loader implements JournalFile.Visitor {
    /** The sequence numbers that have an order or an imported entry, before format 3. */
    private final RangeSet<Long> storedSequences = TreeRangeSet.create();

    boolean hasSkippedSequence() {
      return knownSequence > 0 && !storedSequences.encloses(Range.closedOpen(0L, knownSequence));
    }

    @Override
    public void visitHeader(JournalFile.Header header) throws IOException {
      finalEntries.openTables(header.tables());
      storedRetention = header.retention();
      nextSequence = header.nextSequence();
      knownSequence = header.knownSequence();
      unverifiedEndSequence = header.unverifiedEndSequence();
      expiredEndSequence = header.expiredEndSequence();
      isFromFirstFormat = header.isFromFirstFormat();
    }

    @Override
    public void visitFrame(List<JournalEntry> entries, long frameKnownSequence) throws IOException {
      for (JournalEntry entry : entries) {
        if (!gaps.loadEntry(entry)) {
          indexEntry(entry);
        }
        if (storedRetention == null
            && (entry.importedOutcome() != null
                || !(entry.content().operation() instanceof Operation.Cancel))) {
          long sequence = entry.content().sequence();
          storedSequences.add(Range.closedOpen(sequence, sequence + 1));
        }
      }
      skipSequences(frameKnownSequence);
      if (finalEntries.isBufferFull()) {
        finalEntries.flushRecords(finalEntries.listBufferedRecords(), FinalIndex.Expiry.NONE);
      }
    }
  }
}
