package org.zinnia.node.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.protocol.release.Release;

/** An exception from {@link Standby#pollRelease} ends the running node. No locale accepts a NUL. */
class StandbyTest {
  private static final Release NEXT = new Release("next", Release.CURRENT.protocolVersion() + 1);

  @TempDir Path directory;

  @Test
  void reportsNoReleaseIfTheConfigurationHasAnInvalidPath() throws IOException {
    Path configFile =
        Files.writeString(directory.resolve("node.toml"), "member_file = \"a\\u0000b\"");

    assertThat(pollRelease(configFile, directory.toString())).isNull();
  }

  @Test
  void reportsNoReleaseIfItsDirectoryIsAnInvalidPath() {
    assertThat(pollRelease(directory.resolve("node.toml"), "a\0b")).isNull();
  }

  private static InstalledRelease pollRelease(Path configFile, String releaseDirectory) {
    try (Standby standby =
        new Standby(home -> List.of(home.resolve("bin/zinnia").toString()), configFile)) {
      return standby.pollRelease(new InstalledRelease(NEXT, releaseDirectory));
    }
  }
}
