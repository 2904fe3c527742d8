package org.zinnia.cli.operations;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Writes {@link System#err} on its own thread, so that a blocked reader stops no thread of a node.
 * Unlike an asynchronous appender, it also covers libraries' own logs and uncaught exceptions. A
 * log event is one write, so a full queue drops whole lines.
 */
final class QueuedStandardError extends OutputStream {
  static final int MAXIMUM_QUEUED_WRITE_COUNT = 8_192;

  private static final long DRAIN_TIMEOUT_SECONDS = 2;

  private final PrintStream target;
  private final ThreadPoolExecutor writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(MAXIMUM_QUEUED_WRITE_COUNT),
          Thread.ofPlatform().name("zinnia-log").daemon().factory());
  private long droppedCount;

  QueuedStandardError(PrintStream target) {
    this.target = target;
  }

  static QueuedStandardError installStream() {
    QueuedStandardError stream = new QueuedStandardError(System.err);
    System.setErr(new PrintStream(stream, false, stream.target.charset()));
    return stream;
  }

  /** Waits briefly for the queued writes, and restores the original stream. */
  void uninstallStream() {
    writer.shutdown();
    try {
      writer.awaitTermination(DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    System.setErr(target);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    long precedingDroppedCount = droppedCount;
    try {
      writer.execute(() -> writeToTarget(copy, precedingDroppedCount));
      droppedCount = 0;
    } catch (RejectedExecutionException _) {
      droppedCount++;
    }
  }

  /** The warning bypasses the logger, whose line a full queue would drop too. */
  private void writeToTarget(byte[] bytes, long precedingDroppedCount) {
    if (precedingDroppedCount > 0) {
      target.printf(
          "time=%s level=WARN logger=QueuedStandardError message=\"standard error was blocked\" dropped_count=\"%d\"%n",
          Instant.now().truncatedTo(ChronoUnit.MILLIS), precedingDroppedCount);
    }
    target.writeBytes(bytes);
    target.flush();
  }
}
