package org.zinnia.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.client.journal.Retention;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * Submits the entries of one gateway and follows each until it is final. It verifies every receipt,
 * retries under the same sequence number through any replica, and reports what a recovery changes.
 * Thread-safe; only {@code open} and {@code awaitJournalCheck} wait for the network.
 */
public final class GatewayClient implements AutoCloseable {
  /** How long {@link Builder#open} waits for a check of the journal that makes no progress. */
  private static final Duration JOURNAL_CHECK_TIMEOUT = Duration.ofSeconds(10);

  private final ClientRuntime runtime;
  private final ClientLoop loop;
  private final int gatewayId;
  private final @Nullable ClientJournal journal;
  private final @Nullable Path epochsFile;
  private final SubmissionRegistry registry;
  private final SubmissionTracker tracker;
  private final boolean acceptsKeys;
  private final boolean resumesPending;
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private volatile List<Submission> heldAtOpen = List.of();

  /** The options of a client. */
  public static final class Builder {
    private final ClientRuntime runtime;
    private final Credentials credentials;
    private List<Integer> failoverOrder;
    private GatewayListener listener = GatewayListener.NONE;
    private Duration receiptTimeout = Duration.ofSeconds(3);
    private long firstSequence;
    private @Nullable Path journalDirectory;
    private @Nullable Retention retention;
    private boolean allowsKeysWithoutJournal;
    private boolean resumesPending = true;

    private Builder(ClientRuntime runtime, Credentials credentials) {
      this.runtime = runtime;
      this.credentials = credentials;
      failoverOrder = List.of(Ids.getGatewayBank(credentials.gatewayId()));
    }

    /**
     * Keeps a journal in {@code directory}, which is created if needed. Idempotency keys need one.
     * A host that sends fences the others; hosts that share the load need an {@link OrderTable}.
     */
    public Builder setJournalDirectory(Path directory) {
      journalDirectory = directory;
      return this;
    }

    /**
     * Accepts idempotency keys without a journal. A key is then forgotten when it is final or the
     * process ends, and repeating it after that <b>pays again</b>.
     */
    public Builder allowKeysWithoutJournal() {
      allowsKeysWithoutJournal = true;
      return this;
    }

    /**
     * Sets whether the journal's unfinished entries are sent again; true by default. Otherwise the
     * client only follows their receipts, until {@code submit} or {@code cancel} names one.
     */
    public Builder setResumePending(boolean resumesPending) {
      this.resumesPending = resumesPending;
      return this;
    }

    /** The journal stores it, for later clients that set none. */
    public Builder setRetention(Retention retention) {
      this.retention = retention;
      return this;
    }

    /**
     * Sets the lowest sequence number to assign; see {@link QueryClient#findNextSequence}. A
     * journal needs it only after a {@link JournalBehindException}.
     */
    public Builder setFirstSequence(long firstSequence) {
      if (firstSequence < 0) {
        throw new IllegalArgumentException("firstSequence=" + firstSequence + " is negative");
      }
      this.firstSequence = firstSequence;
      return this;
    }

    /**
     * The first bank is the home, by default the gateway's own. Unlisted banks follow the listed,
     * nearest first.
     */
    public Builder setFailoverOrder(List<Integer> banks) {
      failoverOrder = List.copyOf(banks);
      return this;
    }

    /**
     * Sets how long a replica may deliver no receipt before the client leaves it; 3 s by default.
     */
    public Builder setReceiptTimeout(Duration timeout) {
      receiptTimeout = timeout;
      return this;
    }

    public Builder setListener(GatewayListener listener) {
      this.listener = listener;
      return this;
    }

    /**
     * Starts the client. With a journal, it waits until that is completed from the log, unless too
     * few replicas answer; the client then holds its entries back until they do.
     *
     * @throws UncheckedIOException if the journal is locked or unreadable
     * @throws InvalidDataException if the journal is corrupt or belongs to another gateway or chain
     * @throws JournalBehindException if the log has entries that the journal cannot account for
     * @throws UnavailableException if an epoch has two successors
     */
    public GatewayClient open() {
      GatewayClient client = new GatewayClient(this);
      try {
        client.start();
        return client;
      } catch (RuntimeException exception) {
        client.close();
        throw exception;
      }
    }
  }

  private GatewayClient(Builder options) {
    runtime = options.runtime;
    EpochHistory history = runtime.getHistory();
    gatewayId = options.credentials.gatewayId();
    List<Integer> order =
        ReplicaSelector.completeOrder(
            options.failoverOrder, ReplicaSelector.countBanks(history, gatewayId), gatewayId);
    Caller caller = new Caller(options.runtime, options.credentials);
    loop = caller.getLoop();
    journal =
        options.journalDirectory == null
            ? null
            : ClientJournal.open(
                options.journalDirectory,
                history.getChainId(),
                gatewayId,
                new ClientJournal.Options(
                    options.retention, runtime.getJournalWriter(), runtime.getClock()));
    epochsFile =
        options.journalDirectory == null ? null : options.journalDirectory.resolve("epochs");
    acceptsKeys = journal != null || options.allowsKeysWithoutJournal;
    resumesPending = options.resumesPending;
    tracker =
        new SubmissionTracker(
            caller,
            journal,
            new SubmissionTracker.Options(
                options.credentials,
                new GuardedListener(options.listener),
                order,
                Math.max(1, Set.copyOf(options.failoverOrder).size()),
                options.receiptTimeout.toMillis(),
                options.firstSequence,
                options.resumesPending));
    registry = tracker.getRegistry();
    registry.setJournalCheckScheduler(this::restartJournalCheck);
    runtime.addClientCount(1);
  }

  public static Builder builder(ClientRuntime runtime, Credentials credentials) {
    return new Builder(runtime, credentials);
  }

  /** Returns the reference that the commands give a transfer that states none. */
  public static UUID deriveReference(int gatewayId, String idempotencyKey) {
    return UUID.nameUUIDFromBytes(
        (gatewayId + ":" + idempotencyKey).getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Submits {@code operation} at most once for {@code idempotencyKey}. Repeating the call, also
   * after a crash, leads to the first call's surviving outcome. If the journal lacks the key, and
   * it has failed in another journal, or that has paid the same operation, that is the outcome.
   *
   * @throws IllegalArgumentException if the key is not 1 to 256 bytes or names another operation,
   *     or if another journal has paid the key or the reference with other values, or under another
   *     key's reservation
   * @throws AmbiguousTransferException if a transfer with an unknown key can be this order
   * @throws IllegalStateException if the client has no journal
   * @throws RejectedExecutionException if the client is closed or has 1,048,576 non-final
   *     submissions
   */
  public Submission submit(String idempotencyKey, Operation operation) {
    checkKey(idempotencyKey);
    Submission submission = registry.registerOperation(idempotencyKey, operation);
    if (!submission.isRequested) {
      loop.execute(() -> tracker.releaseSubmission(submission));
    }
    return submission;
  }

  /**
   * Submits {@code operation} under a new sequence number. Repeating the call repeats the
   * operation.
   */
  public Submission submit(Operation operation) {
    return registry.registerOperation(null, operation);
  }

  /** Returns null if no submission has {@code idempotencyKey} within the retention. */
  public @Nullable Submission findSubmission(String idempotencyKey) {
    return registry.findByKey(idempotencyKey);
  }

  /**
   * Returns what {@link #submit(String, Operation)} would repeat, or null if it would submit
   * something new or must wait for the journal to be completed. It throws like that method, and
   * sends no new order.
   */
  public @Nullable Submission findSubmission(String idempotencyKey, Operation operation) {
    checkKey(idempotencyKey);
    return registry.findPrevious(idempotencyKey, operation);
  }

  /**
   * Returns whether {@code idempotencyKey} is unknown, and another journal's payment of the
   * reference already answers another key, or follows a reservation for one. {@link #submit(String,
   * Operation)} would then pay nothing, although the order may be a new one.
   */
  public boolean isPaidUnderOtherKey(String idempotencyKey, Operation operation) {
    checkKey(idempotencyKey);
    return registry.isPaidUnderOtherKey(idempotencyKey, operation);
  }

  /**
   * Returns the operation that reserves {@code reference} for {@code idempotencyKey}. Submit it
   * without a key, and the transfer only if it is applied. The journal must be complete.
   *
   * @param isOnlyAttempt whether any reservation of the bank for another gateway or key rejects it.
   *     Otherwise only one of this gateway does, unless its key has failed finally.
   * @throws IllegalStateException if the client has no journal
   */
  public Operation.Reservation createReservation(
      String idempotencyKey, UUID reference, boolean isOnlyAttempt) {
    return getJournal(idempotencyKey).createReservation(idempotencyKey, reference, isOnlyAttempt);
  }

  /**
   * Returns whether the journal has a final reservation that gives {@code reference} to a key other
   * than {@code idempotencyKey}, and that key has not failed.
   *
   * @throws IllegalStateException if the client has no journal
   */
  public boolean isHeldByOtherKey(String idempotencyKey, UUID reference) {
    return getJournal(idempotencyKey)
        .isReservedForOtherKey(idempotencyKey, reference, Long.MAX_VALUE);
  }

  /** Like {@link #isHeldByOtherKey}, also if that key has failed. */
  public boolean hasOtherHolder(String idempotencyKey, UUID reference) {
    return getJournal(idempotencyKey).hasOtherHolder(idempotencyKey, reference);
  }

  /**
   * Returns whether the last final reservation of {@code reference} for {@code idempotencyKey}, as
   * the only attempt, lost to another holder.
   *
   * @throws IllegalStateException if the client has no journal
   */
  public boolean isReservationRefused(String idempotencyKey, UUID reference) {
    return getJournal(idempotencyKey)
        .isReservationRefused(
            createReservation(idempotencyKey, reference, /* isOnlyAttempt= */ true));
  }

  /**
   * Returns the reference of the newest open or applied reservation of each key that has one.
   *
   * @throws IllegalStateException if the client has no journal
   */
  public Map<String, UUID> findReservedReferences(Collection<String> idempotencyKeys) {
    return getJournal().findReservedReferences(idempotencyKeys);
  }

  /**
   * Like {@link #cancel(Submission)}, for a key that may have only a reservation. If no transfer is
   * known, the submission has one of amount 0 with the reserved reference.
   *
   * @throws IllegalArgumentException if {@link #findReservedReferences} lacks the key, or another
   *     journal has paid the reference under another key
   */
  public Submission cancelReservedKey(String idempotencyKey) {
    UUID reference = findReservedReferences(List.of(idempotencyKey)).get(idempotencyKey);
    if (reference == null) {
      throw new IllegalArgumentException(
          "idempotencyKey \"" + idempotencyKey + "\" has no reservation in the journal");
    }
    return cancel(registry.registerReservedKey(idempotencyKey, reference));
  }

  /**
   * Like {@link #cancel(Submission)}, for a key that may be new. It throws like {@link
   * #submit(String, Operation)}, and never sends {@code operation}.
   */
  public Submission cancelKey(String idempotencyKey, Operation operation) {
    // Without a journal, the registry would send the operation.
    getJournal(idempotencyKey);
    return cancel(registry.registerCancelledKey(idempotencyKey, operation));
  }

  /**
   * Returns another journal's rejected transfer for {@code idempotencyKey}, unless this journal has
   * finished that key with its values. Finds it only under {@code reference}, or a reference that
   * is reserved for the key or derived from it.
   *
   * @throws IllegalStateException if the client has no journal
   */
  public @Nullable EntryContent findRejectedAttempt(String idempotencyKey, UUID reference) {
    return new KeyResolver(getJournal(idempotencyKey), gatewayId)
        .findRejectedAttempt(idempotencyKey, reference);
  }

  /** Makes the later lookups that wait for the journal cover all entries that are final now. */
  public void restartJournalCheck() {
    loop.execute(tracker::restartJournalCheck);
  }

  /**
   * Like {@link #findSubmission(String, Operation)}, once the journal has been completed from the
   * log. Completes with null only if the key is new or {@link #isPaidUnderOtherKey}.
   */
  public CompletableFuture<@Nullable Submission> findSubmissionByKey(
      String idempotencyKey, Operation operation) {
    checkKey(idempotencyKey);
    return queryCompleteJournal(() -> registry.findOwn(idempotencyKey, operation));
  }

  /**
   * Completes with the newest transfer with {@code reference} within the retention, or null, once
   * the journal has been completed from the log. If the transfer was final before this call, it has
   * no idempotency key. Fails with {@link UnavailableException} if the client stops first.
   */
  public CompletableFuture<@Nullable Submission> findSubmissionByReference(UUID reference) {
    return queryCompleteJournal(() -> registry.findByReference(reference));
  }

  /**
   * Like {@link #findSubmissionByReference}, among the final transfers with a number below {@code
   * sequenceLimit}.
   */
  public CompletableFuture<@Nullable Submission> findFinalSubmission(
      UUID reference, long sequenceLimit) {
    return queryCompleteJournal(() -> registry.findFinalByReference(reference, sequenceLimit));
  }

  /**
   * Returns whether the journal has a final abort or cancel that names {@code idempotencyKey}.
   *
   * @throws IllegalStateException if the client has no journal
   */
  public boolean isKeyAborted(String idempotencyKey) {
    return getJournal(idempotencyKey).findAbortedEntry(idempotencyKey, new Operation.Cancel())
        != null;
  }

  /**
   * Tries to consume {@code sequence} with a cancel. The result is CANCELLED, or the outcome of the
   * entry that executed first. Only a <b>final</b> CANCELLED permits another payment. The futures
   * fail with {@link IllegalArgumentException} if the number has an abort and no known order.
   *
   * @throws IllegalArgumentException if the number was never assigned, if two journals have given
   *     it to different orders, or if its order lost it before a restart
   */
  public Submission cancel(long sequence) {
    return cancel(registry.registerCancel(sequence));
  }

  /** Throws what {@link #cancel(long)} would throw for {@code sequence}, and cancels nothing. */
  public void checkCancel(long sequence) {
    registry.checkCancel(sequence);
  }

  /**
   * Like {@link #cancel(long)}, whatever number {@code submission} has now. It must be of this
   * client.
   */
  public Submission cancel(Submission submission) {
    loop.execute(() -> tracker.cancelSubmission(submission));
    return submission;
  }

  /** Returns the submissions that are not final, those resumed from the journal included. */
  public List<Submission> listOpenSubmissions() {
    return registry.listAllSubmissions().stream().filter(SubmissionTracker::isVisible).toList();
  }

  /**
   * With {@code setResumePending(false)}, returns the submissions that were unfinished in the
   * journal when the client opened, also those that have become final since. Otherwise it is empty.
   */
  public List<Submission> listSubmissionsHeldAtOpen() {
    return heldAtOpen.stream().filter(SubmissionTracker::isVisible).toList();
  }

  /**
   * Waits until the journal has been completed from the log, and returns false if that makes no
   * progress for {@code timeout}. {@link ClientStatus#lastError} then has the cause.
   *
   * @throws JournalBehindException if the log has entries that the journal cannot account for
   * @throws InvalidDataException if the replicas have refused the credentials
   */
  public boolean awaitJournalCheck(Duration timeout) throws InterruptedException {
    NettyLoop.requireBlockingAllowed("awaitJournalCheck");
    JournalCheck check = tracker.getJournalCheck();
    return check == null || check.awaitCompletion(timeout, false);
  }

  /** Returns the state as of at most 250 ms ago. */
  public ClientStatus getStatus() {
    return tracker.getStatus();
  }

  /**
   * Returns the event loop that runs this client's listener. A submit from it needs no thread
   * switch.
   */
  public Executor getExecutor() {
    return loop;
  }

  /** Stops the client and unlocks the journal. Entries that were sent may still execute. */
  @Override
  public void close() {
    if (isClosed.getAndSet(true)) {
      return;
    }
    loop.runAndWait(() -> tracker.close("the client is closed"));
    runtime.addClientCount(-1);
    if (journal != null && epochsFile != null) {
      runtime.getEpochs().removeFile(epochsFile);
      journal.close();
    }
  }

  /**
   * For a client without a journal directory, whose numbers all come from an {@link OrderTable}.
   */
  Submission submitOrder(Order order, boolean isKnownUsed) {
    return registry.registerOrder(order, isKnownUsed);
  }

  /** For such a client: the ledger skips its entries unless {@code token} is current. */
  void setClaimToken(int token) {
    loop.execute(() -> tracker.setClaimToken(token));
  }

  /**
   * For such a client: it cancels the unused numbers without an order below {@code skippedSequence}
   * once they keep an order beyond the gap bound.
   */
  void setSkippedSequence(long skippedSequence) {
    registry.setSkippedSequence(skippedSequence);
  }

  /**
   * For such a client: it has every open order below {@code endSequence}, and takes no other number
   * for a gap.
   */
  void setGapEndSequence(long endSequence) {
    tracker.setGapEndSequence(endSequence);
  }

  private void start() {
    if (journal != null && epochsFile != null) {
      try {
        runtime.persistEpochs(epochsFile);
      } catch (IOException exception) {
        throw new UncheckedIOException(
            "cannot use " + epochsFile + ": " + exception.getMessage(), exception);
      }
      journal
          .getFailure()
          .thenAcceptAsync(failure -> tracker.close("cannot write the journal: " + failure), loop);
      List<Submission> restored =
          registry.restoreEntries(journal.listOpenEntries(), !resumesPending);
      heldAtOpen = resumesPending ? List.of() : restored;
    }
    String conflict = runtime.findEpochConflict();
    if (conflict != null) {
      throw new UnavailableException(conflict);
    }
    loop.execute(tracker::start);
    JournalCheck check = tracker.getJournalCheck();
    if (check != null && !loop.isCurrentThread()) {
      try {
        check.awaitCompletion(JOURNAL_CHECK_TIMEOUT, true);
      } catch (InterruptedException exception) {
        // The check continues on the loop.
        Thread.currentThread().interrupt();
      }
    }
  }

  private CompletableFuture<@Nullable Submission> queryCompleteJournal(
      Supplier<@Nullable Submission> query) {
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    CompletableFuture<@Nullable Submission> submission =
        completion.<@Nullable Submission>thenApply(unused -> query.get());
    loop.execute(() -> tracker.completeJournal(completion));
    return submission;
  }

  private ClientJournal getJournal(String idempotencyKey) {
    JournalEntry.checkKey(idempotencyKey);
    return getJournal();
  }

  private ClientJournal getJournal() {
    if (journal == null) {
      throw new IllegalStateException("a reservation needs a journal; call setJournalDirectory");
    }
    return journal;
  }

  private void checkKey(String idempotencyKey) {
    JournalEntry.checkKey(idempotencyKey);
    if (!acceptsKeys) {
      throw new IllegalStateException(
          "an idempotency key needs a journal, or repeating it could pay again; call setJournalDirectory, or allowKeysWithoutJournal");
    }
  }
}
