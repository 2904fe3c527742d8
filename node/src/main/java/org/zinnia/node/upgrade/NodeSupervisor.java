package org.zinnia.node.upgrade;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.UpgradeStatus;
import org.zinnia.io.ThrottledLog;
import org.zinnia.node.Node;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.release.Release;

/**
 * Runs a node until the consortium approves its staged release, and then hands the node's state to
 * the process of that release. This process stays as the parent, because systemd and a container
 * stop a service whose first process has ended.
 *
 * <p>The handover is a restart: the directory locks admit one process, and both releases use one
 * signer state. Writing the active release is its only durable step. After a crash before it, the
 * old release starts and hands over again. After it, the old release only starts the new one.
 */
public final class NodeSupervisor implements AutoCloseable {
  private static final long POLL_MILLIS = 250;

  /** Lets the approval reach the peers, and its answer the submitter, before the sockets close. */
  private static final long FLUSH_MILLIS = 50;

  private static final Logger LOG = LoggerFactory.getLogger(NodeSupervisor.class);
  private static final ThrottledLog FILE_LOG = new ThrottledLog(NodeSupervisor.class);

  /** The program that runs a node, in this process and in those of other releases. */
  public interface Program {
    Node startNode() throws IOException;

    /** Returns the command that runs the release in {@code directory} as a {@link ChildProcess}. */
    List<String> createChildCommand(Path directory);

    /** Returns whether more seats than the fault bound run one of those protocol versions. */
    default boolean hasSeatsRunning(IntPredicate isProtocolVersion) throws IOException {
      return false;
    }

    /** Called when {@code successor} has been told to run the node. */
    default void onHandover(ChildProcess successor) {}
  }

  private final UpgradeFiles files;
  private final Program program;
  private final InstalledRelease own;
  private final Standby standby;
  private final Semaphore approvalSignal = new Semaphore(0);
  private @Nullable Node node;
  private @Nullable ChildProcess successor;
  private boolean isClosed;

  public NodeSupervisor(NodeConfig config, Path configFile, Program program) {
    this.program = program;
    files = new UpgradeFiles(config);
    own = new InstalledRelease(Release.CURRENT, System.getProperty("zinnia.home", ""));
    standby = new Standby(program::createChildCommand, configFile);
  }

  /**
   * Starts the node, or the later release that owns its state.
   *
   * @throws ReleaseMismatchException if neither is possible
   */
  public synchronized void startNode() throws IOException {
    InstalledRelease active = files.readActive();
    if (active == null && Files.exists(files.getActiveFile()) && !hasSwitchedSeats()) {
      throw new ReleaseMismatchException(
          "%s is damaged, and the node reaches at most a third of the seats under release %s. Delete that file if the node last ran this protocol version"
              .formatted(files.getActiveFile(), own.release()));
    }
    if (active == null
        && program.hasSeatsRunning(version -> version < own.release().protocolVersion())
        && !hasSwitchedSeats()) {
      throw new ReleaseMismatchException(
          "this is release %s, but the seats still run an earlier protocol version. Start their release, and run `zinnia node stage %s`"
              .formatted(own.release(), own.directory()));
    }
    if (active != null && isLater(active)) {
      startSuccessor(active, launchActiveRelease(active));
      return;
    }
    if (active != null && active.release().protocolVersion() < own.release().protocolVersion()) {
      requireApproval(active);
      files.writeActive(own);
    }
    node = program.startNode();
    node.getHost()
        .addListener(
            new ReplicaListener() {
              private boolean isSignalled;

              @Override
              public void onUpgradeStatus(UpgradeStatus status) {
                if (!isSignalled && status.confirmedVersion() != null) {
                  isSignalled = true;
                  approvalSignal.release();
                }
              }
            });
  }

  /** Returns the exit code of the successor. Without a handover it blocks until the JVM ends. */
  public int superviseNode() throws InterruptedException {
    ChildProcess child = pollHandover();
    for (; child == null; child = pollHandover()) {
      if (approvalSignal.tryAcquire(POLL_MILLIS, TimeUnit.MILLISECONDS)) {
        Thread.sleep(FLUSH_MILLIS);
      }
    }
    releaseHeap();
    return child.waitForExit();
  }

  /** Stops the node, in whichever process it runs. */
  @Override
  public synchronized void close() {
    isClosed = true;
    if (node != null) {
      node.close();
    }
    if (successor != null) {
      successor.stopNode();
    }
    standby.close();
  }

  private synchronized @Nullable ChildProcess pollHandover() {
    if (node != null && !isClosed) {
      try {
        updateStandby(node);
      } catch (IOException | InvalidDataException exception) {
        FILE_LOG
            .atWarn()
            .addKeyValue("reason", exception.toString())
            .log("cannot use the upgrade files in the signer directory");
      }
    }
    return successor;
  }

  private void updateStandby(Node running) throws IOException {
    UpgradeStatus status = running.getHost().getUpgradeStatus();
    InstalledRelease staged = files.readStaged();
    if (staged != null && !isLater(staged)) {
      files.writeStaged(null);
      staged = null;
    }
    InstalledRelease ready = standby.pollRelease(staged);
    Release readyRelease = ready == null ? null : ready.release();
    if (!Objects.equals(readyRelease, status.own().staged())) {
      var _ = running.getHost().runOnCore(replica -> replica.announceReleases(readyRelease));
    }
    Integer confirmedVersion = status.confirmedVersion();
    if (ready != null && Objects.equals(confirmedVersion, ready.release().protocolVersion())) {
      files.writeActive(ready);
      LOG.atInfo().addKeyValue("release", ready.release()).log("stopping for the approved upgrade");
      node = null;
      running.closeAtOnce();
      startSuccessor(ready, standby.takeProcess());
      return;
    }
    if (confirmedVersion != null) {
      standby.endWarmUp();
    }
    if (!Objects.equals(confirmedVersion, files.readApprovedVersion())) {
      files.writeApprovedVersion(confirmedVersion);
    }
    // Not at the start, which must succeed on a full disk.
    InstalledRelease active = files.readActive();
    if (active == null || (!active.equals(own) && !isLater(active))) {
      files.writeActive(own);
    }
  }

  private boolean hasSwitchedSeats() throws IOException {
    return program.hasSeatsRunning(version -> version == own.release().protocolVersion());
  }

  private boolean isLater(InstalledRelease other) {
    return other.release().protocolVersion() > own.release().protocolVersion();
  }

  /**
   * A later release may convert the data, after which the earlier one cannot open it. A correct
   * seat that has switched shows the approval too.
   */
  private void requireApproval(InstalledRelease active) throws IOException {
    Integer approvedVersion = files.readApprovedVersion();
    if (!Objects.equals(approvedVersion, own.release().protocolVersion()) && !hasSwitchedSeats()) {
      throw new ReleaseMismatchException(
          "this is release %s, which the node has no approval for, and it reaches at most a third of the seats under that protocol version. Start release %s from %s, and run `zinnia node stage %s`"
              .formatted(own.release(), active.release(), active.directory(), own.directory()));
    }
  }

  private ChildProcess launchActiveRelease(InstalledRelease active) throws IOException {
    Path directory = Path.of(active.directory());
    // This release can have replaced the later one, and would then start itself without end.
    if (!Files.isDirectory(directory) || Files.isSameFile(directory, Path.of(own.directory()))) {
      throw new ReleaseMismatchException(
          "this is release %s, but the node has switched to release %s, which is no longer in %s. Start a release of that protocol version. If the seats have never run that version, %s is damaged; delete that file"
              .formatted(
                  own.release(), active.release(), active.directory(), files.getActiveFile()));
    }
    return ChildProcess.launchProcess(program.createChildCommand(directory));
  }

  private void startSuccessor(InstalledRelease release, ChildProcess child) {
    successor = child;
    child.requestStart();
    program.onHandover(child);
    LOG.atInfo()
        .addKeyValue("release", release.release())
        .addKeyValue("directory", release.directory())
        .log("a child process runs the node");
  }

  /** The launcher's options would keep the stopped node's heap. */
  private static void releaseHeap() {
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    options.setVMOption("MinHeapFreeRatio", "0");
    options.setVMOption("MaxHeapFreeRatio", "10");
    System.gc();
  }
}
