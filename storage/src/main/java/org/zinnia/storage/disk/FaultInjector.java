package org.zinnia.storage.disk;

import java.io.IOException;
import java.nio.file.Path;

/** Lets a test fail the file operations of a store, as a full or defective disk would. */
@FunctionalInterface
public interface FaultInjector {
  FaultInjector NONE = (_, _) -> {};

  enum FileOperation {
    WRITE,
    SYNC,
    RENAME
  }

  /** Called before each operation, on any thread. An exception replaces the operation. */
  void checkOperation(FileOperation operation, Path path) throws IOException;
}
