package org.zinnia.cli;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;
import org.zinnia.cli.base.CommandRunner;
import org.zinnia.protocol.document.Documents;
import tools.jackson.databind.JsonNode;

/** The result of one run of the zinnia command. */
record CommandRun(int exitCode, String output, String errorOutput) {
  /**
   * Splits {@code arguments} at spaces, and resolves each that starts with "@" in {@code
   * directory}. Like an application, it gives an order the key and the creation time that it lacks.
   */
  static CommandRun execute(Path directory, String arguments) {
    return executeVerbatim(directory, completeOrder(arguments));
  }

  static CommandRun executeVerbatim(Path directory, String arguments) {
    var output = new StringWriter();
    var errorOutput = new StringWriter();
    String[] words = splitArguments(directory, arguments).toArray(String[]::new);
    int exitCode =
        CommandRunner.createCommandLine(new ZinniaCommand(), words)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errorOutput))
            .execute(words);
    return new CommandRun(exitCode, output.toString(), errorOutput.toString());
  }

  /** Like {@link #execute}, in a new JVM. */
  static CommandRun executeInProcess(Path directory, int heapMebibytes, String arguments)
      throws IOException, InterruptedException {
    Path output = directory.resolve("process.out");
    Path errorOutput = directory.resolve("process.err");
    Process process =
        createProcessBuilder(directory, heapMebibytes, arguments)
            .redirectOutput(output.toFile())
            .redirectError(errorOutput.toFile())
            .start();
    try {
      return new CommandRun(
          process.waitFor(), Files.readString(output), Files.readString(errorOutput));
    } finally {
      process.destroyForcibly();
    }
  }

  static ProcessBuilder createProcessBuilder(
      Path directory, int heapMebibytes, String arguments, String... javaOptions) {
    return new ProcessBuilder(
        Streams.concat(
                Stream.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-Xmx" + heapMebibytes + "m"),
                Stream.of(javaOptions),
                Stream.of(
                    "-cp", System.getProperty("java.class.path"), ZinniaCommand.class.getName()),
                splitArguments(directory, completeOrder(arguments)))
            .toList());
  }

  private static String completeOrder(String arguments) {
    if (!arguments.matches("transfer (submit|cancel) .*")) {
      return arguments;
    }
    boolean isMessage = arguments.matches(".*(?<!--status-report) \\S+\\.xml( .*)?");
    return arguments
        + (isMessage || arguments.contains("--created-at") ? "" : TestConsortium.CREATED_AT)
        + (!arguments.contains("--amount") || arguments.contains("--idempotency-key")
            ? ""
            : " --idempotency-key " + UUID.randomUUID());
  }

  private static Stream<String> splitArguments(Path directory, String arguments) {
    return Stream.of(arguments.split(" "))
        .map(word -> word.startsWith("@") ? directory.resolve(word.substring(1)).toString() : word);
  }

  JsonNode parseOutput() {
    return Documents.parseJson(output.getBytes(StandardCharsets.UTF_8));
  }
}
