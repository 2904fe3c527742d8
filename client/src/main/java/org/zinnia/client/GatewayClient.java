package org.zinnia.client;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.client.journal.Retention;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * Submits the entries of one gateway and follows each until it is final. It verifies every receipt,
 * retries under the same sequence number through any replica, and reports what a recovery changes.
 * Thread-safe; no method waits for the network.
 */
public final class GatewayClient implements AutoCloseable {
  private final ClientLoop loop;
  private final @Nullable ClientJournal journal;
  private final SubmissionRegistry registry;
  private final SubmissionTracker tracker;

  /** The options of a client. */
  public static final class Builder {
    private final ClientRuntime runtime;
    private final Credentials credentials;
    private List<Integer> failoverOrder;
    private GatewayListener listener = GatewayListener.NONE;
    private Duration receiptTimeout = Duration.ofSeconds(3);
    private long firstSequence;
    private @Nullable Path journalDirectory;
    private Retention retention = Retention.DEFAULT;

    private Builder(ClientRuntime runtime, Credentials credentials) {
      this.runtime = runtime;
      this.credentials = credentials;
      failoverOrder = List.of(Ids.getGatewayBank(credentials.gatewayId()));
    }

    /**
     * Keeps a journal in {@code directory}, which is created if needed. Without one, idempotency
     * keys and receipts are forgotten when they become final or the process ends.
     */
    public Builder setJournalDirectory(Path directory) {
      journalDirectory = directory;
      return this;
    }

    public Builder setRetention(Retention retention) {
      this.retention = retention;
      return this;
    }

    /** Sets the lowest sequence number to assign; see {@link QueryClient#findNextSequence}. */
    public Builder setFirstSequence(long firstSequence) {
      if (firstSequence < 0) {
        throw new IllegalArgumentException("firstSequence=" + firstSequence + " is negative");
      }
      this.firstSequence = firstSequence;
      return this;
    }

    /**
     * The first bank is the home, by default the gateway's own. Unlisted banks follow the listed.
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
     * Starts the client and resumes the journal's submissions. Throws {@link UncheckedIOException}
     * if the journal is locked or unreadable, and {@link InvalidDataException} if it is corrupt or
     * belongs to another gateway or chain.
     */
    public GatewayClient open() {
      return new GatewayClient(this);
    }
  }

  private GatewayClient(Builder options) {
    EpochHistory history = options.runtime.getHistory();
    int gatewayId = options.credentials.gatewayId();
    List<Integer> order =
        ReplicaSelector.completeOrder(
            options.failoverOrder, history.getGenesis().members().size(), gatewayId);
    Caller caller = new Caller(options.runtime, options.credentials);
    loop = caller.getLoop();
    journal =
        options.journalDirectory == null
            ? null
            : ClientJournal.open(
                options.journalDirectory, history.getChainId(), gatewayId, options.retention);
    registry = new SubmissionRegistry(gatewayId, journal, options.firstSequence);
    tracker =
        new SubmissionTracker(
            caller,
            options.credentials,
            registry,
            journal,
            new GuardedListener(options.listener),
            order,
            options.receiptTimeout.toMillis());
    if (journal != null) {
      journal
          .getFailure()
          .thenAcceptAsync(failure -> tracker.close("cannot write the journal: " + failure), loop);
      journal
          .listOpenEntries()
          .forEach(entry -> registry.restoreEntry(entry, this::startSubmission));
    }
    loop.execute(tracker::start);
  }

  public static Builder builder(ClientRuntime runtime, Credentials credentials) {
    return new Builder(runtime, credentials);
  }

  /**
   * Submits {@code operation} at most once for {@code idempotencyKey}. Repeating the call, also
   * after a crash, leads to the first call's receipt.
   *
   * @throws IllegalArgumentException if the key is not 1 to 256 bytes or names another operation
   * @throws RejectedExecutionException if the client is closed or has 1,048,576 non-final
   *     submissions
   */
  public Submission submit(String idempotencyKey, Operation operation) {
    JournalEntry.checkKey(idempotencyKey);
    return registry.registerOperation(idempotencyKey, operation, this::startSubmission);
  }

  /**
   * Submits {@code operation} under a new sequence number. Repeating the call repeats the
   * operation.
   */
  public Submission submit(Operation operation) {
    return registry.registerOperation(null, operation, this::startSubmission);
  }

  /** Returns null if no submission has {@code idempotencyKey} within the retention. */
  public @Nullable Submission findSubmission(String idempotencyKey) {
    return registry.findByKey(idempotencyKey, this::startSubmission);
  }

  /**
   * Tries to consume {@code sequence} with a cancel. The result is CANCELLED, or the outcome of the
   * entry that executed first.
   */
  public Submission cancel(long sequence) {
    Submission submission = registry.registerCancel(sequence, this::startSubmission);
    loop.execute(() -> tracker.cancelSubmission(submission));
    return submission;
  }

  /** Returns the submissions that are not final, those resumed from the journal included. */
  public List<Submission> listOpenSubmissions() {
    return registry.listSubmissions();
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

  /** For tests of withheld receipts: while disabled, this client shows its blocks to no replica. */
  public void setCrossChecksEnabled(boolean isEnabled) {
    tracker.setCrossChecksEnabled(isEnabled);
  }

  /** Stops the client and unlocks the journal. Entries that were sent may still execute. */
  @Override
  public void close() {
    Runnable closeTracker = () -> tracker.close("the client is closed");
    if (loop.getEventLoop().inEventLoop()) {
      closeTracker.run();
    } else if (!loop.getEventLoop().isShuttingDown()) {
      loop.getEventLoop().submit(closeTracker).awaitUninterruptibly();
    }
    if (journal != null) {
      journal.close();
    }
  }

  private void startSubmission(Submission submission) {
    loop.execute(() -> tracker.addSubmission(submission));
  }
}
