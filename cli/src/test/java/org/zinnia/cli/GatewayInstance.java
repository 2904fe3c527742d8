package org.zinnia.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;

/** A process of 'zinnia gateway serve' for bank 0 of a {@link TestConsortium}. */
final class GatewayInstance implements AutoCloseable {
  private static final Pattern URL = Pattern.compile("listening at (\\S+)\n");

  final Process process;
  private final Path outputFile;

  GatewayInstance(Path directory, String furtherArguments) {
    this(directory, furtherArguments, 512);
  }

  GatewayInstance(Path directory, String furtherArguments, int heapMebibytes) {
    try {
      outputFile = Files.createTempFile(directory, "gateway", ".out");
      Path tokenFile =
          Files.writeString(Path.of(outputFile + ".token"), "old-token\n" + HttpCaller.TOKEN);
      process =
          CommandRun.createProcessBuilder(
                  directory,
                  heapMebibytes,
                  "gateway serve --listen 127.0.0.1:0 --gateway 0:1 --key @bank0/gateway.key --token-file @"
                      + tokenFile.getFileName()
                      + TestConsortium.GENESIS
                      + furtherArguments,
                  "-XX:TieredStopAtLevel=1",
                  "-XX:+UseSerialGC")
              .redirectErrorStream(true)
              .redirectOutput(outputFile.toFile())
              .start();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns nothing unless the process listens. */
  Optional<String> findUrl() {
    return process.isAlive()
        ? URL.matcher(readOutput()).results().map(match -> match.group(1)).findFirst()
        : Optional.empty();
  }

  String awaitUrl() {
    TestConsortium.waitUntil(() -> findUrl().isPresent() || !process.isAlive());
    return findUrl()
        .orElseThrow(() -> new AssertionError("the gateway has ended: " + readOutput()));
  }

  /** Sends SIGKILL. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private String readOutput() {
    try {
      return Files.readString(outputFile);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
