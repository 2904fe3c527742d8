package org.zinnia.node.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.node.gateway.common.FairQueue;
import org.zinnia.node.gateway.common.GatewayThreads;
import org.zinnia.storage.archive.Archive;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.archive.ObjectStore;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;

@Timeout(60)
class PeerReadExecutorTest {
  @TempDir Path directory;

  private final CompletableFuture<Boolean> answer = new CompletableFuture<>();
  private Archive archive;
  private Path file;

  @BeforeEach
  void archiveFile() throws IOException {
    var isSilent = new AtomicBoolean();
    var store =
        new ObjectStore() {
          @Override
          public void putObject(String name, Content content) {}

          @Override
          public String readRange(String name, String version, long offset, byte[] bytes) {
            if (isSilent.get()) {
              answer.join();
            }
            return NEWEST_VERSION;
          }
        };
    archive = new Archive(new Disk(FaultInjector.NONE), new ArchiveLocation.Bucket(store));
    file = Files.write(directory.resolve("file"), new byte[1]);
    archive.prepareMove(file).run();
    isSilent.set(true);
  }

  @Test
  void runsTheGatewayTasksOfOtherBanksWhileTheObjectStoreIsSilent() throws Exception {
    var threads = GatewayThreads.createScheduler("test", 2);
    var queue = new FairQueue(threads, 2);
    var reads =
        Stream.generate(() -> new FutureTask<>(() -> archive.probeObject(file)))
            .limit(100)
            .toList();
    var otherTask = new FutureTask<>(() -> true);
    try {
      reads.forEach(read -> queue.addTask("bank 0", read));
      queue.addTask(
          "bank 1", () -> queue.addTask("bank 1", () -> queue.addTask("bank 1", otherTask)));

      assertThat(otherTask.get(50, TimeUnit.SECONDS)).isTrue();
      assertThat(threads.getLargestPoolSize()).isLessThanOrEqualTo(8);
      answer.complete(true);
      for (var read : reads) {
        assertThat(read.get()).isOne();
      }
    } finally {
      answer.complete(true);
      GatewayThreads.stopScheduler(threads);
    }
  }

  @Test
  void runsOtherTasksWhileTheObjectStoreIsSilent() throws Exception {

    try (var executor = new PeerReadExecutor()) {
      for (int index = 0; index < 100; index++) {
        executor.execute(new FutureTask<>(() -> archive.probeObject(file)));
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
