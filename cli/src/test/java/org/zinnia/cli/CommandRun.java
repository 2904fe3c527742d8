package org.zinnia.cli;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.zinnia.cli.base.CommandRunner;
import org.zinnia.protocol.document.Documents;
import tools.jackson.databind.JsonNode;

/** The result of one in-process run of the zinnia command. */
record CommandRun(int exitCode, String output, String errorOutput) {
  /**
   * Splits {@code arguments} at spaces, and resolves each that starts with "@" in {@code
   * directory}.
   */
  static CommandRun execute(Path directory, String arguments) {
    var output = new StringWriter();
    var errorOutput = new StringWriter();
    String[] words =
        Stream.of(arguments.split(" "))
            .map(
                word ->
                    word.startsWith("@") ? directory.resolve(word.substring(1)).toString() : word)
            .toArray(String[]::new);
    int exitCode =
        CommandRunner.createCommandLine(new ZinniaCommand(), words)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errorOutput))
            .execute(words);
    return new CommandRun(exitCode, output.toString(), errorOutput.toString());
  }

  JsonNode parseOutput() {
    return Documents.parseJson(output.getBytes(StandardCharsets.UTF_8));
  }
}
