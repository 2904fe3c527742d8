package org.zinnia.node.upgrade;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.release.Release;

/**
 * The child's side of a {@link ChildProcess}. This process ends with its standard input, so killing
 * the process that a supervisor has started also kills the node.
 */
public final class ParentConnection {
  private static final int ORPHAN_EXIT_CODE = 3;

  private final BlockingQueue<String> lines = new LinkedBlockingQueue<>();
  private volatile boolean isStarted;

  @FunctionalInterface
  public interface ConfigCheck {
    void checkConfig() throws IOException;
  }

  private ParentConnection() {}

  public static ParentConnection openConnection() {
    ParentConnection connection = new ParentConnection();
    Thread.ofPlatform().name("zinnia-parent-input").daemon().start(connection::readInput);
    return connection;
  }

  /**
   * Answers the parent's checks, and returns when the parent has released the node's state.
   *
   * @param hasSpareCores false if a warm-up would slow the running node, so that a check replaces
   *     it
   * @param configCheck runs every second. If it throws, the parent learns before the handover that
   *     this process cannot run the node.
   */
  public void waitForStart(boolean hasSpareCores, ConfigCheck configCheck)
      throws IOException, InterruptedException {
    try (var _ = RehearsalLogFilter.installFilter()) {
      for (String command = takeLine();
          !ChildProcess.START_COMMAND.equals(command);
          command = lines.poll(1, TimeUnit.SECONDS)) {
        if (command == null) {
          configCheck.checkConfig();
        } else if (!command.equals(ChildProcess.END_WARM_UP_COMMAND)) {
          boolean isWarmUp = hasSpareCores && command.equals(ChildProcess.WARM_UP_COMMAND);
          Rehearsal.runRehearsal(() -> isWarmUp && lines.isEmpty());
          System.out.println(ChildProcess.READY_PREFIX + RecordMapper.toJson(Release.CURRENT));
        }
      }
    }
    isStarted = true;
  }

  public String takeLine() throws InterruptedException {
    return lines.take();
  }

  /** A running node halts as in a crash. A rehearsal first deletes its files. */
  private void readInput() {
    try {
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
          .lines()
          .forEach(lines::add);
    } finally {
      if (isStarted) {
        Runtime.getRuntime().halt(ORPHAN_EXIT_CODE);
      }
      System.exit(ORPHAN_EXIT_CODE);
    }
  }
}
