package org.zinnia.testbed.demo;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.zinnia.cli.ZinniaCommand;
import org.zinnia.cli.base.CommandRunner;
import org.zinnia.cli.base.ExitCodes;

/**
 * Runs {@code zinnia verify} on the files of a run. Each method returns whether the verdict was
 * right.
 */
public record OfflineVerification(Path directory, Consumer<String> output) {
  private static final int MAXIMUM_LINE_COUNT = 6;
  private static final Pattern WRAPPED_LINE = Pattern.compile("(.{1,100})(?: |$)");
  private static final Pattern SIGNATURE = Pattern.compile("\"[0-9a-f]{128}\"");

  public boolean verifyFiles() throws IOException {
    Optional<Path> evidence = findFirstFile("evidence");
    Optional<Path> reversal = findFirstFile("reversals");
    return evidence.isPresent()
        && verifyFile(evidence.get()) == ExitCodes.SUCCESS
        && (reversal.isEmpty() || verifyFile(reversal.get()) == ExitCodes.SUCCESS)
        && verifyAlteredCopy(evidence.get());
  }

  private boolean verifyAlteredCopy(Path evidence) throws IOException {
    StringBuilder text = new StringBuilder(Files.readString(evidence));
    Matcher signature = SIGNATURE.matcher(text);
    if (!signature.find()) {
      return false;
    }
    int index = signature.start() + 1;
    text.setCharAt(index, text.charAt(index) == '0' ? '1' : '0');
    Path altered = Files.writeString(directory.resolve("altered-evidence.json"), text);
    output.accept("");
    output.accept("   The same evidence with one digit of one signature changed:");
    return verifyFile(altered) == ExitCodes.INVALID;
  }

  private int verifyFile(Path file) {
    output.accept("");
    output.accept("   $ zinnia verify " + directory.relativize(file) + " --genesis genesis.json");
    StringWriter text = new StringWriter();
    int exitCode =
        CommandRunner.createCommandLine(new ZinniaCommand())
            .setOut(new PrintWriter(text))
            .setErr(new PrintWriter(text))
            .execute(
                "verify",
                file.toString(),
                "--genesis",
                directory.resolve("genesis.json").toString());
    List<String> lines = text.toString().lines().toList();
    lines.stream()
        .limit(MAXIMUM_LINE_COUNT)
        .flatMap(line -> WRAPPED_LINE.matcher(line).results())
        .forEach(match -> output.accept("   " + match.group(1)));
    if (lines.size() > MAXIMUM_LINE_COUNT) {
      output.accept("   ... and " + (lines.size() - MAXIMUM_LINE_COUNT) + " more lines");
    }
    return exitCode;
  }

  private Optional<Path> findFirstFile(String directoryName) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve(directoryName))) {
      return files.min(Comparator.naturalOrder());
    }
  }
}
