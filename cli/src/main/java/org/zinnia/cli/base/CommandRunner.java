package org.zinnia.cli.base;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.epoch.MissingRecordsException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Runs a command and turns each exception into a one-line message and an exit code. */
public final class CommandRunner {
  private CommandRunner() {}

  /** Runs {@code root} with {@code arguments}, and ends the process with its exit code. */
  public static void runAndExit(BaseCommand root, String[] arguments) {
    // Formatted numbers become parts of class names, file names and results.
    Locale.setDefault(Locale.ROOT);
    CommandLine commandLine = createCommandLine(root, arguments);
    for (int index = 0; index < arguments.length; index++) {
      // The JVM replaces each byte that it cannot decode, which makes different arguments equal.
      if (arguments[index].contains("\uFFFD")) {
        String message =
            "argument %d, \"%s\", is not valid in the locale's encoding %s; pass UTF-8 with LC_ALL=C.UTF-8"
                .formatted(index + 1, arguments[index], Inputs.getArgumentEncoding());
        System.exit(reportUsageError(new ParameterException(commandLine, message), arguments));
      }
    }
    System.exit(commandLine.execute(arguments));
  }

  /**
   * Returns a command line that can execute {@code arguments}. Without arguments it has every
   * command.
   */
  public static CommandLine createCommandLine(BaseCommand root, String... arguments) {
    return createCommandPath(root, List.of(arguments))
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionStrategy(CommandRunner::executeAndCheckOutput)
        .setParameterExceptionHandler(CommandRunner::reportUsageError)
        .setExecutionExceptionHandler(
            (exception, commandLine, result) ->
                reportError(commandLine, classifyException(exception), result.originalArgs()));
  }

  /** Fails if standard output does, so that a truncated result does not pass for a whole one. */
  private static int executeAndCheckOutput(CommandLine.ParseResult result) {
    int exitCode = new CommandLine.RunLast().execute(result);
    CommandLine commandLine = result.asCommandLineList().getLast();
    if (!commandLine.getOut().checkError() && !System.out.checkError()) {
      return exitCode;
    }
    String message =
        "cannot write to standard output, so the result is incomplete; the command itself ended with exit code "
            + exitCode;
    return reportError(
        commandLine, new CommandException(ExitCodes.UNAVAILABLE, message), List.of());
  }

  /**
   * Builds only the commands that {@code arguments} begins with, because the reflection over all of
   * them takes a third of a short command's time.
   */
  private static CommandLine createCommandPath(Object instanceOrType, List<String> arguments) {
    Class<?> type = instanceOrType instanceof Class<?> given ? given : instanceOrType.getClass();
    Command command = type.getAnnotation(Command.class);
    for (Class<?> subcommand : command.subcommands()) {
      if (!arguments.isEmpty()
          && arguments.getFirst().equals(subcommand.getAnnotation(Command.class).name())) {
        return new CommandLine(CommandSpec.create().name(command.name()))
            .addSubcommand(createCommandPath(subcommand, arguments.subList(1, arguments.size())));
      }
    }
    return new CommandLine(instanceOrType);
  }

  private static int reportUsageError(ParameterException exception, String[] arguments) {
    CommandLine commandLine = exception.getCommandLine();
    String advice = RemovedNames.findAdvice(List.of(arguments));
    reportError(
        commandLine,
        new CommandException(
            ExitCodes.USAGE, advice == null ? String.valueOf(exception.getMessage()) : advice),
        List.of(arguments));
    if (advice == null) {
      UnmatchedArgumentException.printSuggestions(exception, commandLine.getErr());
    }
    commandLine
        .getErr()
        .println("Run '" + commandLine.getCommandSpec().qualifiedName() + " --help' for usage.");
    commandLine.getErr().flush();
    return ExitCodes.USAGE;
  }

  private static int reportError(
      CommandLine commandLine, CommandException error, List<String> arguments) {
    String message = String.valueOf(error.getMessage());
    commandLine
        .getErr()
        .println(
            commandLine.getCommandSpec().qualifiedName()
                + ": "
                + BaseCommand.escapeControlCharacters(message));
    commandLine.getErr().flush();
    if (arguments.contains("--json")) {
      commandLine
          .getOut()
          .print(
              Documents.formatJson(
                  BaseCommand.createObject()
                      .put("error", message)
                      .put("exit_code", error.getExitCode())));
      commandLine.getOut().flush();
    }
    return error.getExitCode();
  }

  private static CommandException classifyException(Throwable exception) {
    boolean isWrapper =
        exception instanceof UncheckedIOException
            || exception instanceof CompletionException
            || exception instanceof ExecutionException;
    if (isWrapper && exception.getCause() != null) {
      return classifyException(exception.getCause());
    }
    String message =
        Objects.requireNonNullElse(exception.getMessage(), exception.getClass().getSimpleName());
    return switch (exception) {
      case CommandException error -> error;
      case MissingRecordsException _ -> new CommandException(ExitCodes.UNAVAILABLE, message);
      case InvalidDataException _, IllegalArgumentException _ ->
          new CommandException(ExitCodes.INVALID, message);
      case NoSuchFileException _ ->
          new CommandException(ExitCodes.USAGE, message + ": no such file or directory");
      case FileAlreadyExistsException _ ->
          new CommandException(ExitCodes.INVALID, message + ": already exists");
      case AccessDeniedException _ ->
          new CommandException(ExitCodes.UNAVAILABLE, message + ": permission denied");
      case IOException _, UnavailableException _ ->
          new CommandException(ExitCodes.UNAVAILABLE, message);
      // Its own message denies one submission, but the command can have sent others.
      case RejectedExecutionException _
          when exception.getCause() instanceof UnavailableException cause ->
          new CommandException(
              ExitCodes.UNAVAILABLE,
              cause.getMessage() + "; entries that were sent may still execute");
      default ->
          new CommandException(
              ExitCodes.UNAVAILABLE, "internal error: " + describeOrigin(exception));
    };
  }

  private static String describeOrigin(Throwable exception) {
    StackTraceElement[] frames = exception.getStackTrace();
    return frames.length == 0 ? exception.toString() : exception + " in " + frames[0];
  }
}
