package org.zinnia.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** The archives in the test resources that released programs wrote. */
public final class FixtureArchives {
  private FixtureArchives() {}

  public static void extractArchive(String name, Path directory) throws IOException {
    try (var archive =
        new ZipInputStream(
            FixtureArchives.class.getResourceAsStream("/fixtures/" + name + ".zip"))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive, file);
      }
    }
  }
}
