package org.zinnia.node.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.storage.archive.Archive;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.archive.ObjectStore;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;

@Timeout(60)
class PeerReadExecutorTest {
  @TempDir Path directory;

  @Test
  void runsOtherTasksWhileTheObjectStoreIsSilent() throws Exception {
    var isSilent = new AtomicBoolean();
    var answer = new CompletableFuture<Boolean>();
    var store =
        new ObjectStore() {
          @Override
          public void putObject(String name, byte[] content) {}

          @Override
          public String readRange(String name, String version, long offset, byte[] bytes) {
            if (isSilent.get()) {
              answer.join();
            }
            return NEWEST_VERSION;
          }
        };
    var archive = new Archive(new Disk(FaultInjector.NONE), new ArchiveLocation.Bucket(store));
    Path file = Files.write(directory.resolve("file"), new byte[1]);
    archive.prepareMove(file).run();
    isSilent.set(true);

    try (var executor = new PeerReadExecutor()) {
      for (int index = 0; index < 100; index++) {
        executor.execute(new FutureTask<>(() -> archive.readFile(file)));
      }
      try {
        assertThat(CompletableFuture.supplyAsync(() -> true, executor).get(50, TimeUnit.SECONDS))
            .isTrue();
      } finally {
        answer.complete(true);
      }
    }
  }
}
