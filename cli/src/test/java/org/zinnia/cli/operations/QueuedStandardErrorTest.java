package org.zinnia.cli.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class QueuedStandardErrorTest {
  @Test
  void dropsAndCountsTheLinesBeyondItsQueue() throws IOException, InterruptedException {
    var unblocked = new CompletableFuture<Void>();
    var flushes = new Semaphore(0);
    var output =
        new ByteArrayOutputStream() {
          @Override
          public void flush() {
            flushes.release();
            unblocked.join();
          }
        };
    var stream = new QueuedStandardError(new PrintStream(output, false, UTF_8));
    stream.write("first\n".getBytes(UTF_8));
    flushes.acquire();

    for (int index = 0; index < QueuedStandardError.MAXIMUM_QUEUED_WRITE_COUNT + 5; index++) {
      stream.write("line\n".getBytes(UTF_8));
    }
    unblocked.complete(null);
    flushes.acquire(QueuedStandardError.MAXIMUM_QUEUED_WRITE_COUNT);
    stream.write("last\n".getBytes(UTF_8));
    flushes.acquire();

    assertThat(output.toString(UTF_8))
        .hasLineCount(QueuedStandardError.MAXIMUM_QUEUED_WRITE_COUNT + 3)
        .endsWith("dropped_count=\"5\"\nlast\n");
  }
}
