package org.zinnia.cli.base;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Passes on at most one line of progress every two seconds, and none for short work. */
public final class ThrottledProgress implements Consumer<String> {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Consumer<String> printer;
  private long lastNanos = System.nanoTime();

  public ThrottledProgress(Consumer<String> printer) {
    this.printer = printer;
  }

  @Override
  public void accept(String line) {
    if (System.nanoTime() - lastNanos >= INTERVAL_NANOS) {
      lastNanos = System.nanoTime();
      printer.accept(line);
    }
  }
}
