package org.zinnia.cli.base;

import java.time.Duration;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.storage.Progress;

/** Prints the current step of a long task with its rate and remaining time, every two seconds. */
public final class ProgressDisplay implements Consumer<Progress> {
  private final ThrottledProgress printer;

  /** The first report of the current step. */
  private @Nullable Progress start;

  private long startNanos;

  public ProgressDisplay(Consumer<String> printer) {
    this.printer = new ThrottledProgress(printer);
  }

  @Override
  public void accept(Progress progress) {
    if (start == null || !start.step().equals(progress.step())) {
      start = progress;
      startNanos = System.nanoTime();
    }
    printer.accept(
        formatLine(
            progress,
            progress.doneCount() - start.doneCount(),
            Duration.ofNanos(System.nanoTime() - startNanos)));
  }

  /** {@code recentCount} of the step's units were done within {@code elapsed}. */
  static String formatLine(Progress progress, long recentCount, Duration elapsed) {
    if (recentCount <= 0 || elapsed.isZero()) {
      return progress.step();
    }
    double rate = (double) recentCount * 1e9 / (double) elapsed.toNanos();
    String rateText = String.format(Locale.ROOT, rate < 100 ? "%.1f" : "%,.0f", rate);
    if (progress.totalCount() == 0) {
      return String.format(
          Locale.ROOT, "%s: %,d, %s a second", progress.step(), progress.doneCount(), rateText);
    }
    Duration remaining =
        Duration.ofSeconds(
            Math.round((double) (progress.totalCount() - progress.doneCount()) / rate));
    return String.format(
        Locale.ROOT,
        "%s: %,d of %,d, %s a second, %d:%02d:%02d left",
        progress.step(),
        progress.doneCount(),
        progress.totalCount(),
        rateText,
        remaining.toHours(),
        remaining.toMinutesPart(),
        remaining.toSecondsPart());
  }
}
