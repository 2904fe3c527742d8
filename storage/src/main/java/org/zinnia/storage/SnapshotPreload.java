package org.zinnia.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;

/** Reads the newest saved state while the log is recovered. It changes no file. */
final class SnapshotPreload {
  private record Result(List<Path> listedPaths, SnapshotFiles.Chain chain) {}

  private final CompletableFuture<@Nullable Result> result;

  SnapshotPreload(Path directory, FaultInjector faultInjector) {
    SnapshotFiles files = new SnapshotFiles(directory, new Disk(faultInjector));
    result =
        CompletableFuture.supplyAsync(
            () -> readState(files), Thread.ofPlatform().name("storage-preload").daemon()::start);
  }

  /** Returns null if the read met any fault, or if {@code files} have changed since it began. */
  SnapshotFiles.@Nullable Chain takeChain(SnapshotFiles files) throws IOException {
    Result read = result.exceptionally(_ -> null).join();
    return read != null && read.listedPaths.equals(files.listFiles()) ? read.chain : null;
  }

  private static @Nullable Result readState(SnapshotFiles files) {
    try {
      List<Path> paths = files.listFiles();
      SnapshotFiles.Chain chain = files.loadChain(Long.MAX_VALUE, false);
      return chain != null && files.disk().getMetrics().getCorruptionCount() == 0
          ? new Result(paths, chain)
          : null;
    } catch (IOException _) {
      // The store's own read reports it.
      return null;
    }
  }
}
