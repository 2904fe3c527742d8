package org.zinnia.testbed.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import org.zinnia.testbed.record.WallClock;

/** Stops and continues a process, so that it runs for only a share of each 100 ms. */
final class CpuLimiter {
  private static final long PERIOD_MICROS = 100_000;

  /** The shell continues the process when its input closes, also if this process dies. */
  private static final String SIGNAL_SCRIPT =
      "trap '' INT HUP TERM; while read -r name; do kill -\"$name\" \"$1\"; done; kill -CONT \"$1\"";

  private final Process shell;
  private final Thread thread;

  CpuLimiter(Process target, int percent) throws IOException {
    shell =
        new ProcessBuilder("sh", "-c", SIGNAL_SCRIPT, "sh", Long.toString(target.pid()))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    thread =
        Thread.ofPlatform().name("cpu-limiter").daemon().start(() -> sendSignals(target, percent));
  }

  /** Returns when the process has been continued. */
  void endLimit() {
    thread.interrupt();
    shell.onExit().join();
  }

  private void sendSignals(Process target, int percent) {
    try (OutputStream signals = shell.getOutputStream()) {
      for (long startMicros = WallClock.getMicros();
          target.isAlive();
          startMicros += PERIOD_MICROS) {
        sendSignal(signals, "CONT");
        WallClock.sleepUntil(startMicros + PERIOD_MICROS * percent / 100);
        sendSignal(signals, "STOP");
        WallClock.sleepUntil(startMicros + PERIOD_MICROS);
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void sendSignal(OutputStream signals, String name) throws IOException {
    signals.write((name + "\n").getBytes(StandardCharsets.US_ASCII));
    signals.flush();
  }
}
