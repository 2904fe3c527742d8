package org.zinnia.client.submit;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.connection.Caller;

/**
 * Looks something up for many submissions, one batch at a time, and repeats that until the caller
 * accepts each answer. It passes each answer on as it arrives. Runs on the client's loop.
 *
 * @param <T> the answer for one submission
 */
final class BatchedLookups<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchedLookups.class);
  private static final int BATCH_SIZE = 1_024;
  private static final long RETRY_MILLIS = 500;

  private final ClientLoop loop;
  private final Predicate<TrackedSubmission> isWaiting;
  private final Function<List<TrackedSubmission>, List<CompletableFuture<T>>> lookup;
  private final BiPredicate<TrackedSubmission, T> acceptor;
  private final SequencedSet<TrackedSubmission> queue = new LinkedHashSet<>();
  private boolean isRunning;
  private int awaitedCount;
  private boolean needsRetry;

  /**
   * @param isWaiting whether a submission still needs an answer
   * @param lookup returns one answer for each submission
   * @param acceptor returns false if the lookup must be repeated
   */
  BatchedLookups(
      ClientLoop loop,
      Predicate<TrackedSubmission> isWaiting,
      Function<List<TrackedSubmission>, List<CompletableFuture<T>>> lookup,
      BiPredicate<TrackedSubmission, T> acceptor) {
    this.loop = loop;
    this.isWaiting = isWaiting;
    this.lookup = lookup;
    this.acceptor = acceptor;
  }

  void addSubmission(TrackedSubmission submission) {
    queue.add(submission);
    if (!isRunning) {
      isRunning = true;
      loop.execute(this::startBatch);
    }
  }

  /** The newest submissions get a part of each batch, so that they do not wait for a large file. */
  private void startBatch() {
    List<TrackedSubmission> batch = new ArrayList<>();
    while (!queue.isEmpty() && batch.size() < BATCH_SIZE) {
      TrackedSubmission next =
          batch.size() < BATCH_SIZE - BATCH_SIZE / 8 ? queue.removeFirst() : queue.removeLast();
      if (isWaiting.test(next)) {
        batch.add(next);
      }
    }
    isRunning = !batch.isEmpty();
    if (isRunning) {
      awaitedCount = batch.size();
      needsRetry = false;
      Iterator<CompletableFuture<T>> answers = lookup.apply(batch).iterator();
      for (TrackedSubmission submission : batch) {
        answers
            .next()
            .whenCompleteAsync(
                (answer, failure) -> finishLookup(submission, answer, failure), loop);
      }
    }
  }

  private void finishLookup(
      TrackedSubmission submission, @Nullable T answer, @Nullable Throwable failure) {
    if (isWaiting.test(submission) && (answer == null || !acceptor.test(submission, answer))) {
      if (failure != null && !needsRetry) {
        LOGGER.debug("a lookup of {} failed: {}", submission, Caller.describeFailure(failure));
      }
      queue.add(submission);
      needsRetry = true;
    }
    if (--awaitedCount > 0) {
      return;
    }
    if (needsRetry) {
      loop.scheduleAt(loop.getNowMillis() + RETRY_MILLIS, this::startBatch);
    } else {
      startBatch();
    }
  }
}
