package org.zinnia.client;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/**
 * One entry from its submission until it is final. The futures complete on the client's event loop,
 * and never by a timeout. They fail with {@link SequenceConflictException}, or with {@link
 * UnavailableException} if the client stops first, which leaves the outcome unknown.
 */
public final class Submission {
  static final long NOT_SENT = -1;

  /**
   * Whether its number has been used for some time, or belongs to no submission of this client. It
   * then has no open entry in the journal, and only a final receipt counts.
   */
  final boolean isHistorical;

  private final @Nullable String idempotencyKey;
  private final EntryContent content;

  private volatile CompletableFuture<SubmissionResult> finalResult = new CompletableFuture<>();
  private volatile CompletableFuture<SubmissionResult> saved = new CompletableFuture<>();

  /** The submission that has taken over its key, because another journal had used its number. */
  volatile @Nullable Submission replacement;

  // The remaining fields belong to the client's event loop.

  /** Whether a cancel is sent in place of the content. */
  boolean isCancelRequested;

  /** Whether its receipt is only looked up, because nobody has asked this client to send it. */
  boolean isHeld;

  /** Whether its present content, or cancel request, is durable and so may be sent. */
  boolean isRecorded;

  /** Whether an entry for it may have left this or an earlier process. */
  boolean wasSent;

  /** Whether enough replicas have said that its number is used to overrule a denial. */
  boolean isKnownUsed;

  /** Whether the receipt in {@link #result} has been accepted as final. */
  boolean isProvenFinal;

  /** The newest receipt. It is displaced while {@link #displacement} is set. */
  SubmissionResult result = SubmissionResult.UNKNOWN;

  TrackedBlock.@Nullable Displacement displacement;

  /** The signed entry, kept for retries. */
  @Nullable Entry entry;

  /** When the current stream first carried this submission. */
  long sentMillis = NOT_SENT;

  /** Whether it is in a {@link SendQueue} and not in flight. */
  boolean isUnsent;

  Submission(@Nullable String idempotencyKey, EntryContent content, boolean isHistorical) {
    this.idempotencyKey = idempotencyKey;
    this.content = content;
    this.isHistorical = isHistorical;
  }

  static Submission restoreEntry(JournalEntry entry) {
    Submission submission =
        new Submission(entry.idempotencyKey(), entry.content(), entry.isFinal());
    submission.isCancelRequested = entry.isCancelRequested();
    submission.isRecorded = true;
    submission.wasSent = true;
    submission.result =
        new SubmissionResult(entry.receipt(), entry.disposition(), entry.previousOutcome());
    return submission;
  }

  public @Nullable String getIdempotencyKey() {
    return idempotencyKey;
  }

  public EntryContent getContent() {
    return content;
  }

  /** It changes if the client finds that another journal has used the number. */
  public long getSequence() {
    Submission successor = replacement;
    return successor == null ? content.sequence() : successor.getSequence();
  }

  /**
   * Completes with a receipt of the current epoch, or a final one. A recovery can still change a
   * saved outcome, so <b>never pay again before {@link #getFinal}</b> says that this one did not
   * apply. Once an epoch has closed, this returns a new future for the outcome that survives.
   */
  public CompletableFuture<SubmissionResult> getSaved() {
    return saved;
  }

  /** Completes with a final receipt, and the disposition if a recovery moved it. */
  public CompletableFuture<SubmissionResult> getFinal() {
    return finalResult;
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

  /** Returns whether {@code receipt} is for an entry that this submission did not send. */
  boolean isForeign(Receipt receipt) {
    return !receipt.content().equals(content)
        && !(isCancelRequested && receipt.content().operation() instanceof Operation.Cancel);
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
    Receipt receipt = Objects.requireNonNull(outcome.receipt());
    if (isSequenceConflict(receipt)) {
      fail(new SequenceConflictException(receipt));
      return;
    }
    if (!saved.complete(outcome)) {
      saved = CompletableFuture.completedFuture(outcome);
    }
    finalResult.complete(outcome);
  }

  void fail(Throwable failure) {
    if (!saved.completeExceptionally(failure) && failure instanceof SequenceConflictException) {
      saved = finalResult;
    }
    finalResult.completeExceptionally(failure);
  }

  JournalEntry createOpenEntry() {
    return createJournalEntry(result.receipt(), JournalEntry.NOT_FINAL, false);
  }

  JournalEntry createFinalEntry(long finalMillis) {
    boolean isSuperseded =
        getSequence() != content.sequence()
            || isSequenceConflict(Objects.requireNonNull(result.receipt()));
    return createJournalEntry(null, finalMillis, isSuperseded);
  }

  private boolean isSequenceConflict(Receipt receipt) {
    Operation executed = receipt.content().operation();
    return !executed.equals(content.operation())
        && !(executed instanceof Operation.Cancel)
        && !(content.operation() instanceof Operation.Cancel);
  }

  private JournalEntry createJournalEntry(
      @Nullable Receipt receipt, long finalMillis, boolean isSuperseded) {
    return new JournalEntry(
        idempotencyKey,
        content,
        isCancelRequested,
        receipt,
        result.disposition(),
        result.previousOutcome(),
        finalMillis,
        null,
        isSuperseded);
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
      return SubmissionResult.UNKNOWN;
    }
  }
}
