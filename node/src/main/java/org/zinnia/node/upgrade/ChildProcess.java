package org.zinnia.node.upgrade;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.release.Release;

/**
 * A node process of another release, which this process controls through its standard input. The
 * child is a {@link ParentConnection}. Releases of all protocol versions speak this protocol, so it
 * never changes.
 */
public final class ChildProcess implements AutoCloseable {
  /** Asks the child to check its configuration and to run briefly on temporary state. */
  static final String CHECK_COMMAND = "check";

  /** The same, for long enough to compile the code of a busy node. */
  static final String WARM_UP_COMMAND = "warm-up";

  /** Ends a warm-up early, if one is running. It has no answer of its own. */
  static final String END_WARM_UP_COMMAND = "end-warm-up";

  /** Asks the child to lock the node's directories and to run the node. */
  static final String START_COMMAND = "start";

  /** Begins the line that answers a check or a warm-up. The child's release follows as JSON. */
  static final String READY_PREFIX = "ready ";

  private static final int USAGE_EXIT_CODE = 2;
  private static final long EXIT_TIMEOUT_SECONDS = 5;

  /** The JVM of every node prints this, and has no option against it. */
  private static final String INCUBATOR_WARNING_PREFIX = "WARNING: Using incubator modules";

  private final Process process;
  private final Consumer<String> output;
  private final CompletableFuture<Release> readiness = new CompletableFuture<>();

  private ChildProcess(Process process, Consumer<String> output) {
    this.process = process;
    this.output = output;
  }

  /** The child shares this process's environment, working directory and standard error. */
  static ChildProcess launchProcess(List<String> command) throws IOException {
    return startChild(
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT),
        System.err::println);
  }

  /** For a child that is only checked. {@code output} gets what it prints until it is ready. */
  public static ChildProcess launchForCheck(List<String> command, Consumer<String> output)
      throws IOException {
    return startChild(new ProcessBuilder(command).redirectErrorStream(true), output);
  }

  private static ChildProcess startChild(ProcessBuilder builder, Consumer<String> output)
      throws IOException {
    ChildProcess child = new ChildProcess(builder.start(), output);
    Thread.ofPlatform().name("zinnia-child-output").daemon().start(child::readOutput);
    return child;
  }

  /** The result fails if the child ends before it has passed the check. */
  public CompletableFuture<Release> requestCheck() {
    sendLine(CHECK_COMMAND);
    return readiness;
  }

  CompletableFuture<Release> requestWarmUp() {
    sendLine(WARM_UP_COMMAND);
    return readiness;
  }

  void endWarmUp() {
    sendLine(END_WARM_UP_COMMAND);
  }

  void requestStart() {
    sendLine(START_COMMAND);
  }

  /** A child that has ended is noticed by its output and its exit code. */
  public void sendLine(String line) {
    new PrintStream(process.getOutputStream(), true, StandardCharsets.UTF_8).println(line);
  }

  boolean isAlive() {
    return process.isAlive();
  }

  /** Returns whether the child has refused its configuration, so that a restart is useless. */
  boolean hasUsageError() {
    return !process.isAlive() && process.exitValue() == USAGE_EXIT_CODE;
  }

  int waitForExit() throws InterruptedException {
    return process.waitFor();
  }

  /** Sends SIGTERM and waits. The input stays open, because its end would halt the child. */
  void stopNode() {
    process.toHandle().destroy();
    process.onExit().join();
  }

  /** Ends a child that does not run the node. */
  @Override
  public void close() {
    process.destroy();
    process.onExit().completeOnTimeout(process, EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    process.destroyForcibly();
  }

  private void readOutput() {
    try (BufferedReader reader = process.inputReader(StandardCharsets.UTF_8)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        if (line.startsWith(READY_PREFIX)) {
          byte[] json = line.substring(READY_PREFIX.length()).getBytes(StandardCharsets.UTF_8);
          readiness.complete(RecordMapper.fromJson(Documents.parseJson(json), Release.class));
        } else if (!readiness.isDone() && !line.startsWith(INCUBATOR_WARNING_PREFIX)) {
          output.accept(line);
        }
      }
      throw new IOException("its process exited with code " + process.onExit().join().exitValue());
    } catch (IOException | InvalidDataException exception) {
      readiness.completeExceptionally(exception);
    }
  }
}
