package org.zinnia.cli.http;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.option.WaitOptions;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;

/**
 * One request's wait for a submission. Its timer and its futures end with it, so nothing refers to
 * the request afterwards, although the submission stays open until it is final.
 */
final class SettlementWait {
  /**
   * The first receipt can take this long even if the timeout is shorter. Each repeat of a final
   * payment is a new submission, and would otherwise time out before the replica's answer.
   */
  static final int FIRST_RECEIPT_SECONDS = 2;

  private static final long FIRST_RECEIPT_NANOS = TimeUnit.SECONDS.toNanos(FIRST_RECEIPT_SECONDS);

  /** How often a wait without a receipt checks whether the replicas refuse the gateway. */
  private static final long REFUSAL_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final long startNanos = System.nanoTime();
  private final CompletableFuture<Long> end = new CompletableFuture<>();
  private final Request request;
  private final WaitOptions options;
  private final Submission submission;
  private final AccessMonitor monitor;
  private @Nullable Future<?> timer;

  private SettlementWait(
      Request request, WaitOptions options, Submission submission, AccessMonitor monitor) {
    this.request = request;
    this.options = options;
    this.submission = submission;
    this.monitor = monitor;
  }

  /**
   * Completes with the value of System.nanoTime when the submission settles, fails or times out,
   * the replicas refuse the gateway, or the caller disconnects.
   */
  static CompletableFuture<Long> startWait(
      Request request, WaitOptions options, Submission submission, AccessMonitor monitor) {
    SettlementWait wait = new SettlementWait(request, options, submission, monitor);
    wait.scheduleCheck();
    wait.addCallbacks();
    return wait.end;
  }

  private void addCallbacks() {
    CompletableFuture<SubmissionResult> finalResult = submission.getFinal();
    CompletableFuture<SubmissionResult> savedResult = submission.getSaved();
    finalResult.whenComplete((_, _) -> endWait());
    savedResult.thenAccept(
        result -> {
          if (options.isSettled(result) || getRemainingNanos() <= 0) {
            endWait();
          }
        });
    request.disconnection().thenRun(this::endWait);
    end.thenRun(
        () -> {
          finalResult.complete(SubmissionResult.UNKNOWN);
          savedResult.complete(SubmissionResult.UNKNOWN);
          cancelTimer();
        });
  }

  private synchronized void scheduleCheck() {
    long remainingNanos = getRemainingNanos();
    long delayNanos =
        remainingNanos > 0 && submission.isSavedResultDone() ? remainingNanos : REFUSAL_CHECK_NANOS;
    timer = request.loop().schedule(this::checkProgress, delayNanos, TimeUnit.NANOSECONDS);
    if (end.isDone()) {
      cancelTimer();
    }
  }

  private void checkProgress() {
    boolean isTimedOut = getRemainingNanos() <= 0;
    if (submission.isSavedResultDone()
        ? isTimedOut
        : monitor.findRefusal() != null
            || (isTimedOut && System.nanoTime() - startNanos >= FIRST_RECEIPT_NANOS)) {
      endWait();
    } else {
      scheduleCheck();
    }
  }

  private long getRemainingNanos() {
    return options.getTimeout().toNanos() - (System.nanoTime() - startNanos);
  }

  private void endWait() {
    end.complete(System.nanoTime());
  }

  private synchronized void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
