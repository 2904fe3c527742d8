package org.zinnia.node.operator;

import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Ends a download whose caller reads slowly, but only while another request needs its permit. */
final class PreemptibleOutput extends OutputStream {
  /** With the timeout of one write, this is below the time for which a request waits. */
  private static final long MAXIMUM_BLOCKING_SECONDS = 8;

  private final OutputStream output;
  private final Semaphore permits;

  /** The time spent in writes since requests began to wait for {@link #permits}. */
  private long blockingNanos;

  PreemptibleOutput(OutputStream output, Semaphore permits) {
    this.output = output;
    this.permits = permits;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    long startNanos = System.nanoTime();
    output.write(bytes, offset, length);
    blockingNanos = permits.hasQueuedThreads() ? blockingNanos + System.nanoTime() - startNanos : 0;
    if (blockingNanos > TimeUnit.SECONDS.toNanos(MAXIMUM_BLOCKING_SECONDS)) {
      throw new IOException(
          "the caller has delayed another download for " + MAXIMUM_BLOCKING_SECONDS + " s");
    }
  }
}
