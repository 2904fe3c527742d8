package org.zinnia.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/**
 * One entry from its submission until it is final. The futures complete on the client's event loop,
 * and never by a timeout. They fail with {@link SequenceConflictException}, or with {@link
 * UnavailableException} if the client closes first, which leaves the outcome unknown.
 */
public final class Submission {
  static final long NOT_SENT = -1;

  private final @Nullable String idempotencyKey;
  private final EntryContent content;
  private final CompletableFuture<SubmissionResult> saved = new CompletableFuture<>();
  private final CompletableFuture<SubmissionResult> finalResult = new CompletableFuture<>();

  // The remaining fields belong to the client's event loop.

  /** Whether a cancel is sent in place of the content. */
  boolean isCancelRequested;

  /** The newest receipt. It is displaced while {@link #displacement} is set. */
  SubmissionResult result = SubmissionResult.UNKNOWN;

  TrackedBlock.@Nullable Displacement displacement;

  /** Whether the newest published receipt is for another entry. */
  boolean hasConflict;

  /** The signed entry, kept for retries. */
  @Nullable Entry entry;

  /** When the current stream first carried this submission. */
  long sentMillis = NOT_SENT;

  /** Whether it is in a {@link SendQueue} and not in flight. */
  boolean isUnsent;

  Submission(@Nullable String idempotencyKey, EntryContent content) {
    this.idempotencyKey = idempotencyKey;
    this.content = content;
  }

  public @Nullable String getIdempotencyKey() {
    return idempotencyKey;
  }

  public EntryContent getContent() {
    return content;
  }

  public long getSequence() {
    return content.sequence();
  }

  /** Completes with the first receipt. A recovery can still change that outcome. */
  public CompletableFuture<SubmissionResult> getSaved() {
    return saved;
  }

  /** Completes with a receipt under a checkpoint, and the disposition if a recovery moved it. */
  public CompletableFuture<SubmissionResult> getFinal() {
    return finalResult;
  }

  /** Returns {@link SubmissionResult#UNKNOWN} after {@code timeout}; the client keeps retrying. */
  public SubmissionResult awaitSaved(Duration timeout) throws InterruptedException {
    return awaitResult(saved, timeout);
  }

  /** Returns {@link SubmissionResult#UNKNOWN} after {@code timeout}; the client keeps retrying. */
  public SubmissionResult awaitFinal(Duration timeout) throws InterruptedException {
    return awaitResult(finalResult, timeout);
  }

  /** Returns whether {@code receipt} is for another entry that is not a cancel of this one. */
  boolean conflictsWith(Receipt receipt) {
    return !receipt.content().equals(content)
        && !(receipt.content().operation() instanceof Operation.Cancel)
        && !(content.operation() instanceof Operation.Cancel);
  }

  private static SubmissionResult awaitResult(
      CompletableFuture<SubmissionResult> future, Duration timeout) throws InterruptedException {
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
