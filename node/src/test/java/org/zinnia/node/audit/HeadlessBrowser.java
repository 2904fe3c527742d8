package org.zinnia.node.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs Chromium once and returns the document that a page's scripts have built. */
public final class HeadlessBrowser {
  private HeadlessBrowser() {}

  /** Returns null if Chromium is not installed. */
  public static Path findExecutable() {
    String configured = System.getenv("CHROMIUM");
    if (configured != null) {
      return Path.of(configured);
    }
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> Path.of(directory, "chromium"))
        .filter(Files::isExecutable)
        .findFirst()
        .orElse(null);
  }

  public static String renderPage(Path executable, String url, Path directory)
      throws IOException, InterruptedException {
    Path page = directory.resolve("page.html");
    Path log = directory.resolve("browser.log");
    var command =
        new ArrayList<>(
            List.of(
                executable.toString(),
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--enable-logging=stderr",
                "--user-data-dir=" + directory.resolve("profile"),
                // Virtual time stands still during a request, so machine load does not matter.
                "--virtual-time-budget=3000",
                "--dump-dom",
                url));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(page.toFile())
            .redirectError(log.toFile())
            .start();
    try {
      assertThat(process.waitFor()).as(Files.readString(log)).isZero();
    } finally {
      process.destroy();
    }
    // A script error or a violation of the content security policy is a console message.
    assertThat(Files.readString(log)).doesNotContain(":CONSOLE");
    return Files.readString(page);
  }
}
