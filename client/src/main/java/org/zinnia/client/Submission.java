package org.zinnia.client;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Operation;

/**
 * One entry from its submission until it is final. Thread-safe.
 *
 * <p>The futures complete on the client's event loop, and never by a timeout. They fail with {@link
 * PaymentConflictException}, {@link OrderTooOldException} or {@link SubmissionRefusedException}; or
 * with {@link UnavailableException} if the client stops first, which leaves the outcome unknown.
 * The submission holds each future until that is complete, so end one that you stop waiting for,
 * with {@code orTimeout} or {@code cancel}. The methods that await or poll a result hold nothing.
 */
public interface Submission {
  @Nullable String getIdempotencyKey();

  /** Returns false only while an admin identity's submission waits for its sequence number. */
  boolean hasId();

  /** Throws {@link IllegalStateException} unless {@link #hasId}. */
  EntryId getId();

  /** Returns a cancel if the submission only names a key. Any receipt is then its result. */
  Operation getOperation();

  /** Throws {@link IllegalStateException} unless {@link #hasId}. */
  EntryContent getContent();

  /** Returns the earliest creation time that the client was given for the order, if any. */
  @Nullable Instant getCreatedAt();

  /** Returns whether the client sends a cancel in place of the operation. */
  boolean isCancelRequested();

  /**
   * Completes with a receipt of the current epoch, or a final one. A recovery can still change a
   * saved outcome, so <b>never pay again before {@link #getFinal}</b> says that this one did not
   * apply. Once an epoch has closed, this returns a new future for the outcome that survives.
   */
  CompletableFuture<SubmissionResult> getSaved();

  /** Completes with a final receipt, and the disposition if a recovery moved it. */
  CompletableFuture<SubmissionResult> getFinal();

  /** Returns whether {@link #getSaved} is done. For polling, since it creates no future. */
  boolean isSavedResultDone();

  /** Returns whether {@link #getFinal} is done. For polling, since it creates no future. */
  boolean isFinalResultDone();

  /**
   * Returns the final result, or else a saved one that no recovery has put in doubt, or UNKNOWN.
   */
  SubmissionResult getCurrentResult();

  /**
   * Waits for {@link #getSaved}, and throws its failure. Returns {@link SubmissionResult#UNKNOWN}
   * if the client has stopped, and after {@code timeout}, when the client keeps retrying.
   */
  SubmissionResult awaitSaved(Duration timeout) throws InterruptedException;

  /** Like {@link #awaitSaved}, for {@link #getFinal}. */
  SubmissionResult awaitFinal(Duration timeout) throws InterruptedException;
}
