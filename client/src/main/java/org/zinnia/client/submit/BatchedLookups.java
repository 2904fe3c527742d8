package org.zinnia.client.submit;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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
 * accepts each answer. Runs on the client's loop.
 *
 * @param <T> the answer for one submission
 */
final class BatchedLookups<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchedLookups.class);
  private static final long RETRY_MILLIS = 500;

  private final ClientLoop loop;
  private final int batchSize;
  private final Predicate<TrackedSubmission> isWaiting;
  private final Function<List<TrackedSubmission>, CompletableFuture<List<T>>> lookup;
  private final BiPredicate<TrackedSubmission, T> acceptor;
  private final Set<TrackedSubmission> queue = new LinkedHashSet<>();
  private boolean isRunning;

  /**
   * @param isWaiting whether a submission still needs an answer
   * @param lookup completes on the loop, with one answer for each submission
   * @param acceptor returns false if the lookup must be repeated
   */
  BatchedLookups(
      ClientLoop loop,
      int batchSize,
      Predicate<TrackedSubmission> isWaiting,
      Function<List<TrackedSubmission>, CompletableFuture<List<T>>> lookup,
      BiPredicate<TrackedSubmission, T> acceptor) {
    this.loop = loop;
    this.batchSize = batchSize;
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

  private void startBatch() {
    List<TrackedSubmission> batch = new ArrayList<>();
    for (Iterator<TrackedSubmission> iterator = queue.iterator();
        iterator.hasNext() && batch.size() < batchSize; ) {
      TrackedSubmission next = iterator.next();
      iterator.remove();
      if (isWaiting.test(next)) {
        batch.add(next);
      }
    }
    isRunning = !batch.isEmpty();
    if (isRunning) {
      lookup
          .apply(batch)
          .whenCompleteAsync((answers, failure) -> finishBatch(batch, answers, failure), loop);
    }
  }

  private void finishBatch(
      List<TrackedSubmission> batch, @Nullable List<T> answers, @Nullable Throwable failure) {
    if (failure != null) {
      LOGGER.debug("a lookup of {} failed: {}", batch.getFirst(), Caller.describeFailure(failure));
    }
    boolean isComplete = true;
    for (int index = 0; index < batch.size(); index++) {
      TrackedSubmission submission = batch.get(index);
      if (isWaiting.test(submission)
          && (answers == null || !acceptor.test(submission, answers.get(index)))) {
        queue.add(submission);
        isComplete = false;
      }
    }
    if (isComplete) {
      startBatch();
    } else {
      loop.scheduleAt(loop.getNowMillis() + RETRY_MILLIS, this::startBatch);
    }
  }
}
