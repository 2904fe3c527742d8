package org.zinnia.node.upgrade;

import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.io.MonotonicClock;
import org.zinnia.protocol.release.Release;

/**
 * Keeps one warm process of the staged release, which holds no lock and signs nothing for the
 * chain. One thread only.
 */
final class Standby implements AutoCloseable {
  private static final long RETRY_INTERVAL_MILLIS = 10_000;
  private static final Logger LOG = LoggerFactory.getLogger(Standby.class);

  private final Function<Path, List<String>> createCommand;
  private final Path configFile;
  private @Nullable InstalledRelease staged;
  private @Nullable ChildProcess process;
  private CompletableFuture<Release> readiness = new CompletableFuture<>();
  private long nextLaunchMillis;
  private @Nullable FileStamps launchStamps;

  /**
   * The files that the last process has refused at its start. Another attempt with a wrong PIN
   * could lock a token.
   */
  private @Nullable FileStamps refusedStamps;

  Standby(Function<Path, List<String>> createCommand, Path configFile) {
    this.createCommand = createCommand;
    this.configFile = configFile;
  }

  /** Launches, replaces or ends the process. Returns the release that is ready, or null. */
  @Nullable InstalledRelease pollRelease(@Nullable InstalledRelease expected) {
    if (!Objects.equals(expected, staged)) {
      close();
      staged = expected;
      nextLaunchMillis = MonotonicClock.getMillis();
    }
    if (expected == null || MonotonicClock.getMillis() < nextLaunchMillis) {
      return null;
    }
    if (process == null && FileStamps.readStamps(configFile).equals(refusedStamps)) {
      return null;
    }
    try {
      return pollProcess(expected) ? expected : null;
    } catch (IOException | CompletionException | InvalidPathException exception) {
      boolean isRefused =
          process != null && readiness.isCompletedExceptionally() && process.hasUsageError();
      refusedStamps = isRefused ? launchStamps : null;
      LOG.atError()
          .addKeyValue("directory", expected.directory())
          .addKeyValue("reason", exception.getMessage())
          .log(
              isRefused
                  ? "the staged release refuses the configuration; correct it, and run `zinnia node stage` again"
                  : "the staged release does not run; trying again");
      close();
      nextLaunchMillis = MonotonicClock.getMillis() + RETRY_INTERVAL_MILLIS;
      return null;
    }
  }

  /** Makes the process ready as soon as it has passed its check. */
  void endWarmUp() {
    if (process != null && !readiness.isDone()) {
      process.endWarmUp();
    }
  }

  /** Passes the ready process to the caller. */
  ChildProcess takeProcess() {
    ChildProcess taken = Objects.requireNonNull(process);
    process = null;
    return taken;
  }

  @Override
  public void close() {
    if (process != null) {
      takeProcess().close();
    }
  }

  private boolean pollProcess(InstalledRelease expected) throws IOException {
    if (process == null) {
      launchStamps = FileStamps.readStamps(configFile);
      process = ChildProcess.launchProcess(createCommand.apply(Path.of(expected.directory())));
      readiness = process.requestWarmUp();
    }
    if (!readiness.isDone()) {
      return false;
    }
    Release actual = readiness.join();
    if (!actual.equals(expected.release())) {
      throw new IOException("it is release " + actual + ", expected " + expected.release());
    }
    if (!process.isAlive()) {
      throw new IOException("its process has ended");
    }
    return true;
  }
}
