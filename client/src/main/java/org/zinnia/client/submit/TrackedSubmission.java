package org.zinnia.client.submit;

import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.read.KeyReuse;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * The state of a {@link Submission}. Its public methods are thread-safe, and the others belong to
 * the client's loop unless they say otherwise.
 */
final class TrackedSubmission implements Submission {
  /** The creation time of an admin entry or a watch. */
  static final long UNKNOWN_TIME = Long.MIN_VALUE;

  static final long NOT_SENT = -1;

  private static final Operation CANCEL = new Operation.Cancel();

  /** What a submission waits for. Each state but the last two can also lead to FAILED. */
  enum State {
    /**
     * For its admin sequence number, its epoch record, the {@link OldOrderCheck}, or an earlier
     * submission with its id.
     */
    WAITING,
    /** For a receipt from the submit stream. It is in the {@link Outbox}. */
    SENDING,
    /** For a lookup, because it is too old to be signed, or its receipt is from after that. */
    EXPIRED,
    /** For the successor of a watched receipt that is displaced. */
    DISPLACED,
    /** For its receipt to become final or displaced. It is in the {@link ReceiptAuditor}. */
    SAVED,
    /** For the receipt that its own final one refers to; see {@link ReceiptMatcher#needsLink}. */
    LINKING,
    /** Only a recovery beyond the bound for finality leaves this state. */
    FINAL,
    FAILED;

    boolean canEnter(State next) {
      return switch (this) {
        case WAITING -> next == SENDING || next == DISPLACED || next == SAVED || next == FAILED;
        case SENDING -> next == SAVED || next == EXPIRED || next == FAILED;
        case EXPIRED -> next == SENDING || next == SAVED || next == FAILED;
        case DISPLACED -> next == SAVED || next == FINAL || next == FAILED;
        case SAVED -> next == LINKING || next == WAITING || next == FINAL || next == FAILED;
        case LINKING -> next == SAVED || next == FINAL || next == FAILED;
        case FINAL -> next == WAITING;
        case FAILED -> false;
      };
    }
  }

  /** Unique in its client, and ascending in the order of submission. */
  final long number;

  // These belong to the Outbox.
  @Nullable SendQueue queue;
  @Nullable TrackedSubmission previousInQueue;
  @Nullable TrackedSubmission nextInQueue;
  long queuePosition;

  /** When it entered the outbox. */
  long queuedMillis;

  /** When the stream of {@link #group} first carried it. */
  long sentMillis = NOT_SENT;

  /** The last group that carried it since it entered the outbox. */
  SentGroups.@Nullable SentGroup group;

  boolean isInFlight;
  int sendCount;

  /** Whether its wait has restarted, as after a failover. */
  boolean hasMoved;

  BankSet refusingBanks = BankSet.EMPTY;

  /** The next submission with the same id. It belongs to the {@link SubmissionRegistry}. */
  @Nullable TrackedSubmission nextWithId;

  private final @Nullable String idempotencyKey;
  private final int gatewayId;
  private final Operation operation;
  private final @Nullable Receipt watchedReceipt;
  private volatile @Nullable EntryId id;
  private volatile long createdMillis;
  private volatile boolean isCancelRequested;
  private final ResultSlot savedResult = new ResultSlot();
  private final ResultSlot finalResult = new ResultSlot();

  private State state = State.WAITING;
  private @Nullable Delivery delivery;
  private @Nullable Delivery reportedDelivery;
  private @Nullable Receipt linkedReceipt;

  /** The proof for its displaced receipt, without a current one, until that has a successor. */
  private @Nullable ReversalProof openReversal;

  private @Nullable Disposition disposition;
  private @Nullable Outcome previousOutcome;

  TrackedSubmission(long number, int gatewayId, SubmissionRequest request) {
    this.number = number;
    this.gatewayId = gatewayId;
    idempotencyKey = request.idempotencyKey();
    id = request.id();
    operation = request.operation();
    createdMillis = convertTime(request.createdAt());
    isCancelRequested = request.isCancel();
    watchedReceipt = null;
  }

  TrackedSubmission(long number, Receipt watchedReceipt) {
    this.number = number;
    this.watchedReceipt = watchedReceipt;
    gatewayId = watchedReceipt.content().gatewayId();
    idempotencyKey = null;
    id = watchedReceipt.content().id();
    operation = watchedReceipt.content().operation();
    createdMillis = UNKNOWN_TIME;
  }

  static ReversalProof completeReversal(ReversalProof reversal, Receipt current) {
    return new ReversalProof(
        reversal.displacedReceipt(), reversal.displacement(), reversal.proofs(), current);
  }

  @Override
  public @Nullable String getIdempotencyKey() {
    return idempotencyKey;
  }

  @Override
  public boolean hasId() {
    return id != null;
  }

  @Override
  public EntryId getId() {
    EntryId assigned = id;
    if (assigned == null) {
      throw new IllegalStateException("the admin entry has no sequence number yet");
    }
    return assigned;
  }

  @Override
  public Operation getOperation() {
    return operation;
  }

  @Override
  public EntryContent getContent() {
    return new EntryContent(gatewayId, getId(), operation);
  }

  @Override
  public @Nullable Instant getCreatedAt() {
    long millis = createdMillis;
    return millis == UNKNOWN_TIME ? null : Instant.ofEpochMilli(millis);
  }

  @Override
  public boolean isCancelRequested() {
    return isCancelRequested;
  }

  @Override
  public CompletableFuture<SubmissionResult> getSaved() {
    return savedResult.createFuture();
  }

  @Override
  public CompletableFuture<SubmissionResult> getFinal() {
    return finalResult.createFuture();
  }

  @Override
  public boolean isSavedResultDone() {
    return savedResult.isDone();
  }

  @Override
  public boolean isFinalResultDone() {
    return finalResult.isDone();
  }

  @Override
  public SubmissionResult getCurrentResult() {
    return savedResult.getResultNow();
  }

  @Override
  public SubmissionResult awaitSaved(Duration timeout) throws InterruptedException {
    return savedResult.awaitResult(timeout);
  }

  @Override
  public SubmissionResult awaitFinal(Duration timeout) throws InterruptedException {
    return finalResult.awaitResult(timeout);
  }

  /** Names the order in a message. */
  @Override
  public String toString() {
    if (idempotencyKey != null) {
      return "idempotencyKey \"" + idempotencyKey + "\"";
    }
    return hasId() && !getId().isSequence() ? "id " + id : "sequence number " + id;
  }

  State getState() {
    return state;
  }

  void enterState(State next) {
    if (!state.canEnter(next)) {
      throw new IllegalStateException("%s cannot go from %s to %s".formatted(this, state, next));
    }
    state = next;
  }

  void setId(EntryId assigned) {
    id = assigned;
  }

  long getCreatedMillis() {
    return createdMillis;
  }

  /** {@code request} has the id of this submission, and can be of another use of that id. */
  boolean isRepeatedBy(SubmissionRequest request) {
    return (request.operation() instanceof Operation.Cancel
            || operation.equals(request.operation()))
        && !KeyReuse.canBeDistinctOrders(createdMillis, convertTime(request.createdAt()));
  }

  /** Applies a repeat, under the registry's lock. The earliest creation time counts. */
  void mergeRequest(SubmissionRequest request) {
    long previousMillis = createdMillis;
    createdMillis = Math.min(previousMillis, convertTime(request.createdAt()));
  }

  /** Any thread. No operation is signed for this submission afterwards. */
  void requestCancel() {
    isCancelRequested = true;
  }

  /**
   * Applies a cancel of {@code other}, which has its id. Returns false instead if this can be a
   * later order.
   */
  boolean tryInheritCancel(TrackedSubmission other) {
    boolean isLaterOrder =
        createdMillis > other.createdMillis
            && KeyReuse.canBeDistinctOrders(createdMillis, other.createdMillis);
    if (other.isCancelRequested && !isLaterOrder) {
      requestCancel();
    }
    return isCancelRequested || !other.isCancelRequested;
  }

  /** Returns what must be signed for it now. */
  Operation getOutgoingOperation() {
    return isCancelRequested ? CANCEL : operation;
  }

  boolean isWatch() {
    return watchedReceipt != null;
  }

  Receipt getWatchedReceipt() {
    return Objects.requireNonNull(watchedReceipt);
  }

  /** It has one in the states SAVED, LINKING and FINAL. */
  Delivery getDelivery() {
    return Objects.requireNonNull(delivery);
  }

  @Nullable Receipt getLinkedReceipt() {
    return linkedReceipt;
  }

  void setLinkedReceipt(@Nullable Receipt receipt) {
    linkedReceipt = receipt;
  }

  @Nullable ReversalProof getOpenReversal() {
    return openReversal;
  }

  /** Enters SAVED. Returns the reversal that {@code next} completes, or null. */
  @Nullable ReversalProof acceptDelivery(Delivery next) {
    enterState(State.SAVED);
    delivery = next;
    if (openReversal == null) {
      return null;
    }
    ReversalProof proof = completeReversal(openReversal, next.receipt());
    recordDisposition(proof);
    return proof;
  }

  /** Closes the open reversal with the disposition of {@code proof}. */
  void recordDisposition(ReversalProof proof) {
    openReversal = null;
    // A later recovery that keeps the changed outcome must not hide the change.
    if (disposition != Disposition.REVERTED || proof.getDisposition() == Disposition.REVERTED) {
      disposition = proof.getDisposition();
      previousOutcome = proof.displacedReceipt().outcome();
    }
  }

  /**
   * Forgets the displaced receipt and every result, and enters WAITING.
   *
   * @param reversal null if the receipt was of another operation
   */
  void withdrawDelivery(@Nullable ReversalProof reversal) {
    if (state == State.FINAL) {
      finalResult.withdrawResult();
    }
    enterState(State.WAITING);
    withdrawSavedResult();
    openReversal = reversal;
    delivery = null;
    linkedReceipt = null;
  }

  /** Withdraws a saved result that may be displaced. */
  void withdrawSavedResult() {
    savedResult.withdrawResult();
  }

  /** Returns true once for each delivery. */
  boolean markReported() {
    boolean isFirst = reportedDelivery != delivery;
    reportedDelivery = delivery;
    return isFirst;
  }

  SubmissionResult createResult(@Nullable Receipt receipt, @Nullable Receipt payingReceipt) {
    return new SubmissionResult(receipt, disposition, previousOutcome, payingReceipt);
  }

  void completeSaved(SubmissionResult result) {
    if (!savedResult.isDone()) {
      savedResult.setResult(result);
    }
  }

  /** Completes both futures. It must be in the state FINAL. */
  void completeFinal(SubmissionResult result) {
    savedResult.setResult(result);
    finalResult.setResult(result);
  }

  /** Enters FAILED. A saved result outlasts only the end of the client. */
  void fail(RuntimeException failure) {
    enterState(State.FAILED);
    if (!savedResult.isDone() || !(failure instanceof UnavailableException)) {
      savedResult.setFailure(failure);
    }
    finalResult.setFailure(failure);
  }

  private static long convertTime(@Nullable Instant time) {
    return time == null ? UNKNOWN_TIME : time.toEpochMilli();
  }
}
