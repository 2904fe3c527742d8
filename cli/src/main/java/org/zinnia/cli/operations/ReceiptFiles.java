package org.zinnia.cli.operations;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.zinnia.node.runner.NodeLayout;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;

/** The receipt files below the paths that an operator has named. Symbolic links are followed. */
final class ReceiptFiles {
  private final List<Path> skippedPaths = new ArrayList<>();

  /** Throws if one of {@code roots} has no receipt, as an unmounted share has none. */
  List<Path> listFiles(List<Path> roots) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path root : roots) {
      int previousCount = files.size();
      try (Stream<Path> tree = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
        for (Path path : tree.sorted().toList()) {
          boolean isDirectory = Files.isDirectory(path);
          InvalidDataException.require(
              isDirectory || Files.isRegularFile(path),
              "%s is a dangling symbolic link, or not a regular file",
              path);
          if (!isDirectory && (path.equals(root) || isReceiptFile(path))) {
            files.add(path);
          } else if (!NodeLayout.hasEntries(path)) {
            skippedPaths.add(path);
          }
        }
      }
      InvalidDataException.require(files.size() > previousCount, "%s has no receipt file", root);
    }
    return files;
  }

  /** Returns the empty directories and the files of other formats. */
  List<Path> getSkippedPaths() {
    return skippedPaths;
  }

  /** Includes every JSON file, so that a damaged receipt is an error. */
  private static boolean isReceiptFile(Path file) throws IOException {
    if (file.toString().toLowerCase(Locale.ROOT).endsWith(".json")) {
      return true;
    }
    try {
      Documents.read(file, ReceiptDocument.class);
      return true;
    } catch (InvalidDataException _) {
      return false;
    }
  }
}
