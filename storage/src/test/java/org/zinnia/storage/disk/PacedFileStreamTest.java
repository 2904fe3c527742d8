package org.zinnia.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.storage.disk.FaultInjector.FileOperation;

class PacedFileStreamTest {
  private static final Duration SYNC_DELAY = Duration.ofMillis(200);

  private final List<Long> pausesNanos = new ArrayList<>();
  private final Disk disk = new Disk((operation, _) -> delayFirstSync(operation));
  private long syncEndNanos;

  @Test
  void pausesAfterASlowSyncWhileTheLogIsInUse(@TempDir Path directory) throws IOException {
    byte[] content = new byte[5 << 20];
    new Random(1).nextBytes(content);

    disk.replaceFile(directory.resolve("file"), output -> output.write(content));

    assertThat(pausesNanos.getFirst()).isGreaterThan(SYNC_DELAY.toNanos() / 2);
    assertThat(directory.resolve("file")).hasBinaryContent(content);
  }

  private void delayFirstSync(FileOperation operation) throws IOException {
    if (syncEndNanos != 0) {
      pausesNanos.add(System.nanoTime() - syncEndNanos);
    } else if (operation == FileOperation.SYNC) {
      disk.runLogOperation(FileOperation.SYNC, () -> {});
      try {
        Thread.sleep(SYNC_DELAY);
      } catch (InterruptedException exception) {
        throw new IOException(exception);
      }
      syncEndNanos = System.nanoTime();
    }
  }
}
