package org.zinnia.client;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.ReplicaSelector;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.read.LostKeyFinder;
import org.zinnia.client.submit.SubmissionRequest;
import org.zinnia.client.submit.SubmissionTracker;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Submits the entries of one gateway and follows each until it is final. It verifies every receipt,
 * retries through any replica, and reports what a recovery changes. Above about 1,000 entries in a
 * second it uses several replicas at once, and keeps no order.
 *
 * <p>It stores nothing. The ledger executes each idempotency key of a bank once, so any host and
 * any gateway of that bank can repeat a call. Thread-safe; no method waits for the network.
 *
 * <p>The methods that return a {@link Submission} throw {@link RejectedExecutionException} if the
 * client is closed or at a limit of {@link Builder#setOpenLimits}.
 */
public final class GatewayClient implements AutoCloseable {
  private static final Operation CANCEL = new Operation.Cancel();
  private static final int DEFAULT_OPEN_LIMIT = 1 << 20;

  private final RuntimeCore runtime;
  private final ClientLoop loop;
  private final int gatewayId;
  private final SubmissionTracker tracker;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  /** The options of a client. */
  public static final class Builder {
    private final RuntimeCore runtime;
    private final Credentials credentials;
    private List<Integer> failoverOrder;
    private GatewayListener listener = GatewayListener.NONE;
    private Duration receiptTimeout = Duration.ofSeconds(3);
    private int groupLimit = Group.MAXIMUM_ITEM_COUNT;
    private int submissionLimit = DEFAULT_OPEN_LIMIT;
    private int watchLimit = DEFAULT_OPEN_LIMIT;

    private Builder(RuntimeCore runtime, Credentials credentials) {
      this.runtime = runtime;
      this.credentials = credentials;
      failoverOrder = List.of(Ids.getGatewayBank(credentials.gatewayId()));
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
     * Sets how long an entry may have no receipt before the client leaves its replica; 3 s by
     * default.
     */
    public Builder setReceiptTimeout(Duration timeout) {
      receiptTimeout = timeout;
      return this;
    }

    /**
     * Sets the most entries under one signature: 1 to 256, and 256 by default. Only a client with
     * over 100 requests a second delays entries to fill a group, by at most 10 ms.
     */
    public Builder setGroupLimit(int groupLimit) {
      if (groupLimit < 1 || groupLimit > Group.MAXIMUM_ITEM_COUNT) {
        throw new IllegalArgumentException(
            "groupLimit=%d is not in 1..%d".formatted(groupLimit, Group.MAXIMUM_ITEM_COUNT));
      }
      this.groupLimit = groupLimit;
      return this;
    }

    /**
     * Bounds the memory while finality is delayed: at most {@code submissionLimit} submissions are
     * not final, of which at most {@code watchLimit} watch a receipt. Both are 1,048,576 by
     * default. A repeat or a cancel of an open submission always passes, and other cancels can
     * exceed {@code submissionLimit} by an eighth.
     */
    public Builder setOpenLimits(int submissionLimit, int watchLimit) {
      if (submissionLimit < 1 || watchLimit < 0) {
        throw new IllegalArgumentException(
            "submissionLimit=%d is below 1, or watchLimit=%d is negative"
                .formatted(submissionLimit, watchLimit));
      }
      this.submissionLimit = submissionLimit;
      this.watchLimit = watchLimit;
      return this;
    }

    public Builder setListener(GatewayListener listener) {
      this.listener = listener;
      return this;
    }

    /**
     * Starts the client.
     *
     * @throws UnavailableException if an epoch has two successors
     */
    public GatewayClient open() {
      String conflict = runtime.findEpochConflict();
      if (conflict != null) {
        throw new UnavailableException(conflict);
      }
      return new GatewayClient(this);
    }
  }

  private GatewayClient(Builder options) {
    runtime = options.runtime;
    gatewayId = options.credentials.gatewayId();
    List<Integer> order =
        ReplicaSelector.completeOrder(
            options.failoverOrder,
            ReplicaSelector.countBanks(runtime.getHistory(), gatewayId),
            gatewayId);
    Caller caller = new Caller(runtime, options.credentials);
    loop = caller.getLoop();
    tracker =
        new SubmissionTracker(
            caller,
            new SubmissionTracker.Options(
                options.credentials,
                options.listener,
                order,
                Math.max(1, Set.copyOf(options.failoverOrder).size()),
                options.receiptTimeout.toMillis(),
                options.groupLimit,
                options.submissionLimit,
                options.watchLimit));
    runtime.addClientCount(1);
    tracker.start();
  }

  public static Builder builder(ClientRuntime runtime, Credentials credentials) {
    return new Builder(runtime.getCore(), credentials);
  }

  /**
   * Returns the reference that the commands of release 0.3.0 and earlier gave a transfer that
   * stated none. In an imported entry, it equals a missing reference.
   */
  public static UUID deriveReference(int gatewayId, String idempotencyKey) {
    return LostKeyFinder.deriveReference(gatewayId, idempotencyKey);
  }

  /**
   * Executes {@code operation} at most once for {@code idempotencyKey}. If the bank has used the
   * key, the result is that first receipt, or a {@link PaymentConflictException} if it has another
   * operation.
   *
   * @param createdAt when the order was created, before any attempt. Store it with the order, and
   *     pass the same value in every repeat. An order that the ledger may have forgotten is only
   *     looked up; see {@link OrderTooOldException}.
   * @throws IllegalArgumentException if the key is not 1 to 256 bytes, or {@code createdAt} is over
   *     a minute in the future or after the transfer's deadline
   * @throws IllegalStateException for an admin identity
   */
  public Submission submit(String idempotencyKey, Operation operation, Instant createdAt) {
    return submitPayment(
        idempotencyKey, EntryId.fromKey(idempotencyKey), operation, createdAt, false);
  }

  /** Like {@link #submit(String, Operation, Instant)}, for the payment id itself. */
  public Submission submit(EntryId id, Operation operation, Instant createdAt) {
    return submitPayment(null, id, operation, createdAt, false);
  }

  /**
   * Submits {@code operation} under an unused sequence number of an admin identity. Repeating the
   * call repeats the operation.
   *
   * @throws IllegalStateException for a gateway
   */
  public Submission submit(Operation operation) {
    requireAdmin();
    return tracker.submitRequest(createRequest(null, null, operation, null, false));
  }

  /**
   * Executes {@code operation} at most once for {@code sequence} of an admin identity. A cancel
   * consumes that number.
   *
   * @throws IllegalStateException for a gateway
   */
  public Submission submitAdminEntry(long sequence, Operation operation) {
    requireAdmin();
    if (sequence < 0) {
      throw new IllegalArgumentException("sequence=" + sequence + " is negative");
    }
    return tracker.submitRequest(
        createRequest(null, EntryId.ofSequence(sequence), operation, null, false));
  }

  /**
   * Tries to consume {@code idempotencyKey} with a cancel. The result is CANCELLED, or the outcome
   * of the entry that executed first. Only a <b>final</b> CANCELLED or rejection permits another
   * payment. It throws like {@link #submit(String, Operation, Instant)}.
   *
   * <p>If the order is open in this client, this returns that submission. It fails with {@link
   * PaymentConflictException} if another operation has executed first, which can be a payment.
   *
   * @param createdAt when the order was created, not the cancel
   */
  public Submission cancel(String idempotencyKey, Instant createdAt) {
    return cancel(idempotencyKey, CANCEL, createdAt);
  }

  /**
   * Like {@link #cancel(String, Instant)}, and fails with {@link PaymentConflictException} if
   * another operation than {@code operation} has executed first. It never sends {@code operation}.
   */
  public Submission cancel(String idempotencyKey, Operation operation, Instant createdAt) {
    return submitPayment(
        idempotencyKey, EntryId.fromKey(idempotencyKey), operation, createdAt, true);
  }

  /** Like {@link #cancel(String, Instant)}, for the payment id itself. */
  public Submission cancel(EntryId id, Instant createdAt) {
    return submitPayment(null, id, CANCEL, createdAt, true);
  }

  /** Like {@link #cancel(String, Instant)}. Returns {@code submission}, which is of this client. */
  public Submission cancel(Submission submission) {
    tracker.cancelSubmission(submission);
    return submission;
  }

  /**
   * Presents a stored receipt to the replicas, and follows it until it is final or reverted. It
   * sends no entry. If a recovery has dropped the entry, the result has the disposition REVERTED
   * and no receipt; repeat or cancel its key then. The futures fail with {@link
   * InvalidDataException} if the receipt is invalid, and with {@link PaymentConflictException} if
   * another operation has its id after the recovery. Equal receipts share one submission.
   */
  public Submission watchReceipt(Receipt receipt) {
    return tracker.watchReceipt(receipt);
  }

  /**
   * Looks the key up among the ids that the ledger retains. The future completes on the event loop.
   * It fails with {@link UnavailableException} if too few replicas have a current answer, and with
   * {@link InvalidDataException} if a quorum refuses the credentials.
   */
  public CompletableFuture<PaymentLookup> findPayment(String idempotencyKey) {
    return findPayment(EntryId.fromKey(idempotencyKey));
  }

  /**
   * Like {@link #findPayment(String)}, for an order that the ledger may have forgotten. Replicas
   * then also search what remains of their older index. It returns no entry of another order; see
   * {@link QueryClient#findPayment(String, Instant)}.
   */
  public CompletableFuture<PaymentLookup> findPayment(String idempotencyKey, Instant createdAt) {
    return tracker
        .getFinder()
        .findPayments(List.of(EntryId.fromKey(idempotencyKey)), createdAt)
        .thenApply(List::getFirst);
  }

  /** Like {@link #findPayment(String)}, for the payment id itself. */
  public CompletableFuture<PaymentLookup> findPayment(EntryId id) {
    return tracker
        .getFinder()
        .findPayments(List.of(id), /* createdAt= */ null)
        .thenApply(List::getFirst);
  }

  /** Like {@link #findPayment(String)}, with one lookup for each key in the same order. */
  public CompletableFuture<List<PaymentLookup>> findPayments(List<String> idempotencyKeys) {
    return tracker
        .getFinder()
        .findPayments(
            idempotencyKeys.stream().map(EntryId::fromKey).toList(), /* createdAt= */ null);
  }

  /**
   * Like {@link #findPayment(String)}, for the applied transfers with {@code reference} that the
   * bank has sent or received.
   */
  public CompletableFuture<PaymentLookup> findPaymentByReference(UUID reference) {
    return tracker
        .getFinder()
        .findPaymentsByReference(List.of(reference))
        .thenApply(List::getFirst);
  }

  /** Returns the submissions that are not final, in the order of submission. */
  public List<Submission> listOpenSubmissions() {
    return tracker.listOpenSubmissions();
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

  /** Stops the client. Entries that were sent may still execute. */
  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      tracker.close("the client is closed");
      runtime.addClientCount(-1);
    }
  }

  private Submission submitPayment(
      @Nullable String key, EntryId id, Operation operation, Instant createdAt, boolean isCancel) {
    if (isAdmin()) {
      throw new IllegalStateException(
          "%s is an admin identity, which has sequence numbers and no idempotency keys; call submitAdminEntry"
              .formatted(Ids.formatGatewayId(gatewayId)));
    }
    if (id.isSequence()) {
      throw new IllegalArgumentException("id=" + id + " is a sequence number, not a payment id");
    }
    SubmissionRequest.checkCreationTime(operation, createdAt, runtime.getClock().instant());
    return tracker.submitRequest(createRequest(key, id, operation, createdAt, isCancel));
  }

  private static SubmissionRequest createRequest(
      @Nullable String key,
      @Nullable EntryId id,
      Operation operation,
      @Nullable Instant createdAt,
      boolean isCancel) {
    return new SubmissionRequest(
        key, id, operation, createdAt, isCancel || operation instanceof Operation.Cancel);
  }

  private void requireAdmin() {
    if (!isAdmin()) {
      throw new IllegalStateException(
          "gateway %s is no admin identity, and has no sequence numbers; call submit(idempotencyKey, operation, createdAt)"
              .formatted(Ids.formatGatewayId(gatewayId)));
    }
  }

  private boolean isAdmin() {
    return Ids.getGatewayIndex(gatewayId) == 0;
  }
}
