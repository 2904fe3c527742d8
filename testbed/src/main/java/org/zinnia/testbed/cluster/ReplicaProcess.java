package org.zinnia.testbed.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.FileTrees;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.runner.NodeLayout;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.replica.ControlMessage;
import org.zinnia.testbed.replica.ReplicaMain;

/** One replica as a child process, across its restarts, and the faults of its process and disk. */
final class ReplicaProcess {
  /**
   * A stopped process cannot notice that its parent has died, so a shell holds the pause, and ends
   * it when its own input closes.
   */
  private static final String PAUSE_SCRIPT =
      "trap '' INT HUP TERM; kill -STOP \"$1\"; echo; read -r line; kill -CONT \"$1\"";

  private final ReplicaLauncher launcher;
  private final int replica;
  private final ReplicaMain.Role role;
  private volatile @Nullable Process process;
  private volatile @Nullable Process pauseHolder;
  private @Nullable CpuLimiter limiter;
  private int cpuPercent = 100;

  ReplicaProcess(ReplicaLauncher launcher, int replica, ReplicaMain.Role role) {
    this.launcher = launcher;
    this.replica = replica;
    this.role = role;
  }

  /** Returns whether the process is alive and not paused. */
  boolean isRunning() {
    Process current = process;
    return current != null && current.isAlive() && pauseHolder == null;
  }

  /** Returns a description if the process has ended without being killed by this class. */
  Optional<String> findCrash() {
    Process current = process;
    return current == null || current.isAlive()
        ? Optional.empty()
        : Optional.of(
            "replica %d exited with code %d; see %s"
                .formatted(replica, current.exitValue(), launcher.cluster().getLogFile(replica)));
  }

  /** Returns the newest sample of the current process, or null. */
  @Nullable StatusSample readStatus() throws IOException {
    Process current = process;
    StatusSample sample = launcher.cluster().getRecords().getStatusFile(replica).readLastSample();
    return current != null && sample != null && sample.isOfProcess(current.toHandle())
        ? sample
        : null;
  }

  /** Does nothing if the replica has a process. */
  void startProcess(ControlMessage firstMessage) throws IOException {
    if (process == null) {
      process = launcher.startProcess(replica, role);
      sendMessage(firstMessage);
      updateLimiter();
    }
  }

  /** The limit also holds after a pause or a restart. 100 ends it. */
  synchronized void limitCpu(int percent) throws IOException {
    cpuPercent = percent;
    updateLimiter();
  }

  /** A limiter exists only while the process runs, because its signals would end a pause. */
  private synchronized void updateLimiter() throws IOException {
    endLimiter();
    Process current = process;
    if (current != null && isRunning() && cpuPercent < 100) {
      limiter = new CpuLimiter(current, cpuPercent);
    }
  }

  private synchronized void endLimiter() {
    if (limiter != null) {
      limiter.endLimit();
      limiter = null;
    }
  }

  void sendMessage(ControlMessage message) throws IOException {
    Process current = process;
    if (current != null && current.isAlive()) {
      current.getOutputStream().write(message.formatLine().getBytes(StandardCharsets.UTF_8));
      current.getOutputStream().flush();
    }
  }

  /** Sends SIGKILL and returns a task that completes when the process has ended. */
  CompletableFuture<?> killProcess() throws IOException {
    Process current = process;
    process = null;
    endLimiter();
    CompletableFuture<?> exit =
        current == null ? CompletableFuture.completedFuture(null) : killWithChildren(current);
    resumeProcess();
    return exit;
  }

  /** A child that nobody reaps never counts as ended, so its wait has a timeout. */
  private static CompletableFuture<?> killWithChildren(Process parent) {
    List<ProcessHandle> children = parent.children().toList();
    CompletableFuture<?> exit = parent.destroyForcibly().onExit();
    for (ProcessHandle child : children) {
      child.destroyForcibly();
      exit =
          CompletableFuture.allOf(
              exit, child.onExit().completeOnTimeout(child, 2, TimeUnit.SECONDS));
    }
    return exit;
  }

  /** Sends SIGTERM and waits until the process has ended. */
  void stopProcess() throws IOException {
    resumeProcess();
    Process current = process;
    process = null;
    endLimiter();
    if (current != null) {
      // Process.destroy() would also close the standard input, which halts the replica.
      current.toHandle().destroy();
      current.onExit().join();
    }
  }

  void pauseProcess() throws IOException {
    Process current = process;
    if (current != null && pauseHolder == null) {
      endLimiter();
      StatusSample status = readStatus();
      long nodeProcessId = status == null ? current.pid() : status.processId();
      Process holder =
          new ProcessBuilder("sh", "-c", PAUSE_SCRIPT, "sh", Long.toString(nodeProcessId)).start();
      pauseHolder = holder;
      if (holder.getInputStream().read() < 0) {
        throw new IOException("cannot pause replica " + replica);
      }
    }
  }

  void resumeProcess() throws IOException {
    Process holder = pauseHolder;
    if (holder != null) {
      holder.getOutputStream().close();
      holder.onExit().join();
      pauseHolder = null;
      updateLimiter();
    }
  }

  /** Pauses a running replica meanwhile, so the copy is what a crash would have left. */
  void copyDisk() throws IOException {
    boolean wasRunning = isRunning();
    pauseProcess();
    for (Path directory : listDiskDirectories(false)) {
      FileTrees.copyTree(directory, getCopy(directory));
    }
    if (wasRunning) {
      resumeProcess();
    }
  }

  /** Kills a running replica first. */
  void restoreDisk(boolean keepsSignerState) throws IOException {
    killProcess().join();
    for (Path directory : listDiskDirectories(keepsSignerState)) {
      InvalidDataException.require(
          Files.exists(getCopy(directory)),
          "restore-disk of replica %d has no earlier copy-disk",
          replica);
      FileTrees.copyTree(getCopy(directory), directory);
    }
  }

  /** Kills a running replica first, and afterwards does what {@code zinnia node rejoin} does. */
  void wipeDisk(boolean keepsSignerState) throws IOException {
    killProcess().join();
    for (Path directory : listDiskDirectories(keepsSignerState)) {
      FileTrees.deleteTree(directory);
    }
    NodeLayout.prepareRejoin(readConfig(), keepsSignerState);
  }

  private List<Path> listDiskDirectories(boolean keepsSignerState) throws IOException {
    NodeConfig config = readConfig();
    return keepsSignerState
        ? List.of(config.dataDirectory())
        : List.of(config.dataDirectory(), config.signerDirectory());
  }

  private NodeConfig readConfig() throws IOException {
    return NodeConfig.read(launcher.cluster().getConfigFile(replica));
  }

  private static Path getCopy(Path directory) {
    return directory.resolveSibling(directory.getFileName() + ".copy");
  }
}
