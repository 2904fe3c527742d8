package org.zinnia.client;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.protocol.entry.Abort;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/**
 * One entry from its submission until it is final. The futures complete on the client's event loop,
 * and never by a timeout. They fail with {@link SequenceConflictException}; with {@link
 * IllegalArgumentException} if another journal has paid the key or the reference with other values,
 * or a reservation gives the reference to another key or the key another reference; or with {@link
 * UnavailableException} if the client stops first, which leaves the outcome unknown.
 */
public final class Submission {
  /** The result of {@link #getSequence} while the submission has no sequence number. */
  public static final long NO_SEQUENCE = JournalEntry.NO_SEQUENCE;

  static final long NOT_SENT = -1;

  /**
   * Whether its number has been used for some time, or belongs to no submission of this client. It
   * then has no open entry in the journal, and only a final receipt counts.
   */
  volatile boolean isHistorical;

  /**
   * Whether {@link Abort#forGap} is sent in place of the content, because another journal may have
   * executed the order. The final receipt for the number then shows whether the order keeps it.
   */
  volatile boolean isReleased;

  /** False until the application has submitted or cancelled it in this process. */
  volatile boolean isRequested = true;

  /** Whether a cancel is sent in place of the content. */
  volatile boolean isCancelRequested;

  /** Set before it starts if it is an {@link Order}: the cancel that names that. */
  volatile Operation.@Nullable Cancel orderCancel;

  private final @Nullable String idempotencyKey;
  private final boolean isAbort;
  private volatile EntryContent content;

  private volatile CompletableFuture<SubmissionResult> finalResult = new CompletableFuture<>();
  private volatile CompletableFuture<SubmissionResult> saved = new CompletableFuture<>();

  // The remaining fields belong to the client's event loop.

  /** The id of its open entry in the journal. */
  long id = JournalEntry.NO_ID;

  /** See {@link JournalEntry#NEEDS_REPEAT_FLAG}. */
  boolean needsRepeat;

  /** See {@link JournalEntry#RECEIPT_UNCHECKED_FLAG}. */
  boolean isReceiptUnchecked;

  /** Whether a final abort names its number. */
  boolean isAborted;

  /** Whether it has its result, and no open entry in the journal. */
  boolean isFinished;

  /** Counts the calls of {@link #invalidateEntry}. */
  int entryVersion;

  /** Whether its receipt is only looked up, because nobody has asked this client to send it. */
  boolean isHeld;

  /** Whether its present content, or cancel request, is durable and so may be sent. */
  boolean isRecorded;

  /** Whether an entry for it, with its present number, may have left this or an earlier process. */
  boolean wasSent;

  /** Whether enough replicas have said that its number is used to overrule a denial. */
  boolean isKnownUsed;

  /** Whether the receipt in {@link #result} has been accepted as final. */
  boolean isProvenFinal;

  /** The newest receipt. It is displaced while {@link #displacement} is set. */
  SubmissionResult result = SubmissionResult.UNKNOWN;

  /** The bank that delivered that receipt, until the listener has got it. */
  @Nullable Integer unreportedReceiptBank;

  TrackedBlock.@Nullable Displacement displacement;

  /** The signed entry, kept for retries. */
  @Nullable Entry entry;

  /** When the current stream first carried this submission. */
  long sentMillis = NOT_SENT;

  /** Whether it is in a {@link SendQueue} and not in flight. */
  boolean isUnsent;

  /** Whether a replica has reported it beyond a gateway limit that is not final; unverified. */
  boolean isDeferredByLimit;

  Submission(@Nullable String idempotencyKey, EntryContent content, boolean isHistorical) {
    this.idempotencyKey = idempotencyKey;
    this.content = content;
    this.isHistorical = isHistorical;
    isAbort = Abort.fromOperation(content.operation()) != null;
  }

  static Submission restoreEntry(JournalEntry entry) {
    Submission submission =
        new Submission(entry.idempotencyKey(), entry.content(), entry.isFinal());
    submission.isCancelRequested = entry.isCancelRequested();
    submission.isAborted = entry.hasFlag(JournalEntry.ABORTED_FLAG);
    if (!entry.isFinal()) {
      submission.id = entry.id();
      submission.isRequested = false;
      submission.isReleased = entry.hasFlag(JournalEntry.RELEASED_FLAG);
      submission.needsRepeat = entry.hasFlag(JournalEntry.NEEDS_REPEAT_FLAG);
      submission.isReceiptUnchecked = entry.hasFlag(JournalEntry.RECEIPT_UNCHECKED_FLAG);
    }
    submission.isRecorded = true;
    submission.wasSent = submission.hasSequence();
    submission.result =
        new SubmissionResult(entry.receipt(), entry.disposition(), entry.previousOutcome());
    return submission;
  }

  public @Nullable String getIdempotencyKey() {
    return idempotencyKey;
  }

  /** Its sequence number is the order's only if {@link #getSequence} returns that too. */
  public EntryContent getContent() {
    return content;
  }

  /**
   * Returns {@link #NO_SEQUENCE} while the submission waits for the journal to be completed from
   * the log, or is 32,768 numbers above one without a receipt. The number changes if the client
   * finds that another journal has sent for this gateway.
   */
  public long getSequence() {
    return isReleased && !isHistorical ? NO_SEQUENCE : content.sequence();
  }

  /**
   * Completes with a receipt of the current epoch, or a final one. A recovery can still change a
   * saved outcome, so <b>never pay again before {@link #getFinal}</b> says that this one did not
   * apply. Once an epoch has closed, this returns a new future for the outcome that survives.
   */
  public CompletableFuture<SubmissionResult> getSaved() {
    return copyFuture(saved);
  }

  /** Completes with a final receipt, and the disposition if a recovery moved it. */
  public CompletableFuture<SubmissionResult> getFinal() {
    return copyFuture(finalResult);
  }

  /** Returns whether {@link #getSaved} is done. For polling, since it creates no future. */
  public boolean isSavedResultDone() {
    return saved.isDone();
  }

  /** Returns whether {@link #getFinal} is done. For polling, since it creates no future. */
  public boolean isFinalResultDone() {
    return finalResult.isDone();
  }

  /** Returns whether it only looks up the receipt of an earlier entry. */
  public boolean isHistorical() {
    return isHistorical;
  }

  /** Returns whether repeating it sends a cancel, or nothing, in place of its operation. */
  public boolean isCancelRequested() {
    return isCancelRequested;
  }

  void completeSaved() {
    saved.complete(result);
  }

  /**
   * Returns the final result, or else a saved one that no recovery has put in doubt, or UNKNOWN.
   */
  public SubmissionResult getCurrentResult() {
    CompletableFuture<SubmissionResult> current = saved;
    return current.state() == Future.State.SUCCESS ? current.resultNow() : SubmissionResult.UNKNOWN;
  }

  /** Returns {@link SubmissionResult#UNKNOWN} after {@code timeout}; the client keeps retrying. */
  public SubmissionResult awaitSaved(Duration timeout) throws InterruptedException {
    return awaitResult(saved, timeout);
  }

  /** Returns {@link SubmissionResult#UNKNOWN} after {@code timeout}; the client keeps retrying. */
  public SubmissionResult awaitFinal(Duration timeout) throws InterruptedException {
    return awaitResult(finalResult, timeout);
  }

  /** Returns whether it has no receipt, or only a displaced one. */
  boolean needsReceipt() {
    return result.receipt() == null || displacement != null;
  }

  /**
   * Returns false if its entry cannot pay: it consumes a gap, or its number is finally used. A
   * client that only completes its journal or repeats finished keys therefore fences no other.
   */
  boolean needsClaim() {
    return !isReleased && !isHistorical;
  }

  boolean hasSequence() {
    return content.sequence() != NO_SEQUENCE;
  }

  /** Returns whether it is the client's own abort for a failed submission. */
  boolean isAbort() {
    return isAbort;
  }

  /** Returns what must be signed for it now. */
  EntryContent getOutgoingContent() {
    if (!isReleased && !isCancelRequested) {
      return content;
    }
    long sequence = content.sequence();
    return new EntryContent(
        content.gatewayId(),
        sequence,
        isReleased ? Abort.forGap(sequence).toOperation() : createCancel());
  }

  /**
   * A cancel names no order if it is of a bare number, or of a client without a journal or table.
   */
  private Operation.Cancel createCancel() {
    if (orderCancel != null) {
      return orderCancel;
    }
    return id == JournalEntry.NO_ID || content.operation() instanceof Operation.Cancel
        ? new Operation.Cancel()
        : ClientJournal.createCancel(idempotencyKey);
  }

  /**
   * Returns whether {@code receipt} has its content, or a cancel that it may have sent. Version
   * 0.2.0 sent every cancel without a key hash.
   */
  boolean matchesReceipt(Receipt receipt) {
    return receipt.content().equals(content)
        || receipt.content().operation().equals(orderCancel)
        || (isCancelRequested
            && wasSent
            && receipt.content().operation() instanceof Operation.Cancel cancel
            && (cancel.keyHash() == null || cancel.equals(createCancel())));
  }

  /**
   * Returns whether the reversal of {@code displaced} is this submission's. Its number can have
   * held a gap abort or another sender's order. A lookup, or a cancel without a key, stands for its
   * number.
   */
  boolean ownsReversal(Receipt displaced) {
    return isHistorical
        || (getIdempotencyKey() == null && content.operation() instanceof Operation.Cancel)
        || matchesReceipt(displaced);
  }

  /** Returns whether {@code receipt} is for an entry that this submission did not send. */
  boolean isForeign(Receipt receipt) {
    return !matchesReceipt(receipt) && !(isReleased && Abort.isGap(receipt.content()));
  }

  /** Keeps it from being sent until its present state is durable. */
  void invalidateEntry() {
    isRecorded = false;
    entry = null;
    entryVersion++;
  }

  /**
   * Forgets its previous number, which must be absent or finally used. Only the disposition
   * REVERTED remains: the others say that the result has the displaced receipt's content.
   */
  void setSequence(long sequence) {
    content = new EntryContent(content.gatewayId(), sequence, content.operation());
    invalidateEntry();
    withdrawSavedResult();
    result =
        result.disposition() == Disposition.REVERTED
            ? result.withReceipt(null)
            : SubmissionResult.UNKNOWN;
    isReleased = false;
    wasSent = false;
    isKnownUsed = false;
    isProvenFinal = false;
  }

  /** Withdraws a saved result that may be displaced. */
  void withdrawSavedResult() {
    if (saved.isDone() && !finalResult.isDone()) {
      saved = new CompletableFuture<>();
    }
  }

  /** Withdraws a final result that a recovery has displaced. */
  void withdrawFinalResult() {
    isProvenFinal = false;
    saved = new CompletableFuture<>();
    finalResult = new CompletableFuture<>();
  }

  /** Completes both futures. {@code outcome} has a final receipt. */
  void completeFinal(SubmissionResult outcome) {
    Exception failure = findFailure(Objects.requireNonNull(outcome.receipt()));
    if (failure != null) {
      fail(failure);
      return;
    }
    if (!saved.complete(outcome)) {
      saved = CompletableFuture.completedFuture(outcome);
    }
    finalResult.complete(outcome);
  }

  /**
   * Returns why the final {@code receipt} of its number is no result of this submission, or null.
   */
  @Nullable Exception findFailure(Receipt receipt) {
    if (isSequenceConflict(receipt)) {
      return new SequenceConflictException(receipt);
    }
    if (content.operation() instanceof Operation.Cancel
        && Abort.fromOperation(receipt.content().operation()) != null) {
      return new IllegalArgumentException(
          ("nothing was cancelled: sequence=%d has an abort. An order that had this number can be"
                  + " paid under another one; cancel it by its idempotency key")
              .formatted(content.sequence()));
    }
    return null;
  }

  void fail(Throwable failure) {
    if (!saved.completeExceptionally(failure) && !(failure instanceof UnavailableException)) {
      saved = finalResult;
    }
    finalResult.completeExceptionally(failure);
  }

  JournalEntry createOpenEntry() {
    return createJournalEntry(
        result.receipt(),
        JournalEntry.NOT_FINAL,
        (isReleased ? JournalEntry.RELEASED_FLAG : 0)
            | (needsRepeat ? JournalEntry.NEEDS_REPEAT_FLAG : 0)
            | (isReceiptUnchecked ? JournalEntry.RECEIPT_UNCHECKED_FLAG : 0));
  }

  JournalEntry createFinalEntry(long finalMillis) {
    Receipt receipt = Objects.requireNonNull(result.receipt());
    boolean isSuperseded = isAbort ? !matchesReceipt(receipt) : isSequenceConflict(receipt);
    return createJournalEntry(
        null,
        finalMillis,
        (isSuperseded ? JournalEntry.SUPERSEDED_FLAG : 0)
            | (isAborted ? JournalEntry.ABORTED_FLAG | JournalEntry.CANCEL_REQUESTED_FLAG : 0));
  }

  /** An abort ties a rejection to the key, also if that attempt had other values. */
  private boolean isSequenceConflict(Receipt receipt) {
    Operation executed = receipt.content().operation();
    return JournalEntry.isConflicting(content.operation(), executed)
        && !(isAborted && receipt.outcome().isRejected());
  }

  private JournalEntry createJournalEntry(@Nullable Receipt receipt, long finalMillis, int flags) {
    return new JournalEntry(
        id,
        idempotencyKey,
        content,
        flags | (isCancelRequested ? JournalEntry.CANCEL_REQUESTED_FLAG : 0),
        receipt,
        result.disposition(),
        result.previousOutcome(),
        finalMillis,
        null);
  }

  /** A caller's timeout must affect no other. Unlike {@code copy()}, it wraps no exception. */
  private static CompletableFuture<SubmissionResult> copyFuture(
      CompletableFuture<SubmissionResult> source) {
    CompletableFuture<SubmissionResult> copy = new CompletableFuture<>();
    source.handle(
        (value, failure) ->
            failure == null ? copy.complete(value) : copy.completeExceptionally(failure));
    return copy;
  }

  private static SubmissionResult awaitResult(
      CompletableFuture<SubmissionResult> future, Duration timeout) throws InterruptedException {
    if (!future.isDone() && timeout.isPositive()) {
      NettyLoop.requireBlockingAllowed("waiting for a submission");
    }
    try {
      return future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException exception) {
      return SubmissionResult.UNKNOWN;
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof SequenceConflictException conflict) {
        throw conflict;
      }
      if (exception.getCause() instanceof IllegalArgumentException refusal) {
        throw refusal;
      }
      return SubmissionResult.UNKNOWN;
    }
  }
}
