package org.zinnia.cli.base;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Copies and deletes directory trees. Symbolic links are not followed. */
public final class FileTrees {
  private FileTrees() {}

  public static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      for (Path path : listPaths(root).reversed()) {
        Files.delete(path);
      }
    }
  }

  /** Replaces {@code target}. */
  public static void copyTree(Path source, Path target) throws IOException {
    deleteTree(target);
    for (Path path : listPaths(source)) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }

  private static List<Path> listPaths(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }
}
