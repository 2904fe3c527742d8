package org.zinnia.storage.archive;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Where a store moves its old files. */
public sealed interface ArchiveLocation {
  /** Returns {@code location} for a long command, which prefers waiting to failing. */
  static @Nullable ArchiveLocation addRetries(@Nullable ArchiveLocation location) {
    return location instanceof Bucket(ObjectStore store)
        ? new Bucket(new RetryingObjectStore(store))
        : location;
  }

  /** A directory of one replica. It is trusted like the data directory. */
  record Directory(Path path) implements ArchiveLocation {
    @Override
    public String toString() {
      return path.toString();
    }
  }

  /** An object's name depends on its content, so several replicas can share one store. */
  record Bucket(ObjectStore store) implements ArchiveLocation {
    @Override
    public String toString() {
      return store.toString();
    }
  }
}
