package org.zinnia.promises.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts the JVMs of the clients. */
final class JavaProcesses {
  private JavaProcesses() {}

  /** Appends the process's standard error to {@code errors.log} in the client's directory. */
  static Process startProcess(Identities identities, Class<?> mainClass, List<String> arguments)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-Xmx1500m",
                "-Xms64m",
                "-Xlog:disable",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName()));
    if (mainClass != LibraryHost.class) {
      command.add(1, "-XX:TieredStopAtLevel=1");
    }
    command.addAll(arguments);
    return new ProcessBuilder(command)
        .redirectError(
            ProcessBuilder.Redirect.appendTo(identities.resolveFile("errors.log").toFile()))
        .start();
  }
}
