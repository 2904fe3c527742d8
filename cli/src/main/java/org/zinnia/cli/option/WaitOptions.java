package org.zinnia.cli.option;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.ThrottledProgress;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import picocli.CommandLine.Option;

/** How long, and for which receipt, a command waits. */
public final class WaitOptions {
  /** Half of the client's limit. While finality is delayed, a file gets no further than this. */
  private static final int MAXIMUM_OPEN_COUNT = 1 << 19;

  @Option(
      names = "--wait",
      paramLabel = "LEVEL",
      description =
          "SAVED accepts a payment or change that applied but is not final. A rejection or a cancel must always be FINAL.")
  private SubmissionResult.Finality finality = SubmissionResult.Finality.FINAL;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the next receipt.")
  private int timeoutSeconds = 30;

  /** For picocli, which sets the options. */
  public WaitOptions() {}

  public WaitOptions(SubmissionResult.Finality finality, int timeoutSeconds) {
    this.finality = finality;
    this.timeoutSeconds = timeoutSeconds;
  }

  public SubmissionResult.Finality getFinality() {
    return finality;
  }

  public Duration getTimeout() {
    return Duration.ofSeconds(timeoutSeconds);
  }

  /** An outcome that invites another payment is settled only when no recovery can change it. */
  public boolean isSettled(SubmissionResult result) {
    return result.getFinality() == SubmissionResult.Finality.FINAL
        || (finality == SubmissionResult.Finality.SAVED
            && result.getOutcome() == SubmissionResult.Kind.APPLIED);
  }

  /** Returns the exit code for one entry, of a command that aims at {@code successKind}. */
  public int selectExitCode(SubmissionResult result, SubmissionResult.Kind successKind) {
    if (result.getOutcome() == successKind && isSettled(result)) {
      return ExitCodes.SUCCESS;
    }
    return result.getFinality() == SubmissionResult.Finality.FINAL
        ? ExitCodes.INVALID
        : ExitCodes.UNAVAILABLE;
  }

  /**
   * Waits until every submission is settled or has failed, or until none has made progress for the
   * timeout. Read the outcomes with {@link Submission#getCurrentResult} afterwards.
   */
  public void awaitSubmissions(List<Submission> submissions, Consumer<String> progress)
      throws InterruptedException {
    awaitSubmissions(submissions, progress, () -> false);
  }

  /** Also returns once {@code isSettledOtherwise}, which is polled, is true. */
  public void awaitSubmissions(
      List<Submission> submissions, Consumer<String> progress, BooleanSupplier isSettledOtherwise)
      throws InterruptedException {
    awaitSubmissions(submissions.iterator(), submissions.size(), progress, isSettledOtherwise);
  }

  /**
   * Takes {@code totalCount} submissions from {@code source}, which can create them, while few
   * enough are open. It leaves the rest after a timeout.
   */
  public void awaitSubmissions(
      Iterator<Submission> source,
      int totalCount,
      Consumer<String> progress,
      BooleanSupplier isSettledOtherwise)
      throws InterruptedException {
    List<Submission> open = new ArrayList<>();
    List<Submission> unsettled = new ArrayList<>();
    ThrottledProgress throttled = new ThrottledProgress(progress);
    int takenCount = 0;
    long highestCount = -1;
    long deadlineNanos = 0;
    while (true) {
      open.removeIf(Submission::isFinalResultDone);
      for (; source.hasNext() && open.size() < MAXIMUM_OPEN_COUNT; takenCount++) {
        open.add(source.next());
        unsettled.add(open.getLast());
      }
      unsettled.removeIf(
          submission -> submission.isFinalResultDone() || isSettled(submission.getCurrentResult()));
      long savedCount =
          takenCount
              - unsettled.stream().filter(submission -> !submission.isSavedResultDone()).count();
      int settledCount = takenCount - unsettled.size();
      if (savedCount + settledCount > highestCount) {
        highestCount = savedCount + settledCount;
        deadlineNanos = System.nanoTime() + getTimeout().toNanos();
      }
      if (settledCount == totalCount
          || System.nanoTime() - deadlineNanos >= 0
          || isSettledOtherwise.getAsBoolean()) {
        return;
      }
      if (totalCount > 1) {
        throttled.accept(
            "%d of %d saved, %d settled".formatted(savedCount, totalCount, settledCount));
      }
      // A recovery replaces the futures, so they are polled; less often if there are many.
      Thread.sleep(10 + unsettled.size() / 1_000);
    }
  }
}
