package org.zinnia.cli.base;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;
import java.util.concurrent.Callable;
import org.zinnia.protocol.document.Documents;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The superclass of every command. A verb overrides {@link #call} and returns one of the {@link
 * ExitCodes}; a noun only lists its subcommands. Each puts an example in its {@code footer}.
 */
@Command(
    footerHeading = "%nExample:%n",
    sortOptions = false,
    sortSynopsis = false,
    showDefaultValues = true,
    usageHelpWidth = 100)
public abstract class BaseCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--json", order = 1000, description = "Print the result as JSON.")
  private boolean isJson;

  @SuppressWarnings("UnusedVariable")
  @Option(
      names = {"-h", "--help"},
      order = 1001,
      usageHelp = true,
      description = "Show this help.")
  private boolean isHelpRequested;

  @Override
  public Integer call() throws Exception {
    throw new ParameterException(
        spec.commandLine(), "expected one of the commands " + spec.subcommands().keySet());
  }

  /** Returns whether --json was given to this command or to one of its parents. */
  protected final boolean isJson() {
    return isJson
        || (spec.parent() != null
            && spec.parent().userObject() instanceof BaseCommand parent
            && parent.isJson());
  }

  protected static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }

  /** Prints {@code json} or {@code lines} on standard output. */
  protected final void printResult(JsonNode json, Iterable<String> lines) {
    PrintWriter output = spec.commandLine().getOut();
    if (isJson()) {
      Documents.printJson(output, json);
    } else {
      lines.forEach(line -> output.println(escapeControlCharacters(line)));
    }
    output.flush();
  }

  protected final void printResult(JsonNode json, String... lines) {
    printResult(json, List.of(lines));
  }

  /** Writes a result that has a file format of its own. */
  @FunctionalInterface
  protected interface ResultWriter {
    void writeResult(Writer output) throws IOException;
  }

  protected final void printFile(ResultWriter writer) throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    writer.writeResult(output);
    output.flush();
  }

  /** Prints on standard error, so that standard output holds only the result. */
  protected final void printProgress(String line) {
    spec.commandLine().getErr().println(escapeControlCharacters(line));
    spec.commandLine().getErr().flush();
  }

  /** Keeps text from files and servers from forging output lines or controlling the terminal. */
  static String escapeControlCharacters(String line) {
    StringBuilder escaped = new StringBuilder();
    for (int index = 0; index < line.length(); index++) {
      char character = line.charAt(index);
      boolean isControl =
          Character.isISOControl(character) || Character.getType(character) == Character.FORMAT;
      escaped.append(isControl ? "\\u%04x".formatted((int) character) : character);
    }
    return escaped.toString();
  }
}
