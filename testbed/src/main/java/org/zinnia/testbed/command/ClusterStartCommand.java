package org.zinnia.testbed.command;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.testbed.cluster.ReplicaLauncher;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.record.WallClock;
import org.zinnia.testbed.replica.ReplicaMain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    description =
        "Start the replicas that are not running. They keep running until 'cluster stop'.",
    footer = "  zinnia-testbed cluster start --dir /tmp/cluster")
final class ClusterStartCommand extends DetachedClusterCommand {
  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description =
          "How long to wait until they accept writes; 0 waits only until they have started.")
  private int timeoutSeconds = 120;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ReplicaLauncher launcher = new ReplicaLauncher(getCluster(), getCluster().readSpecification());
    Map<Integer, Process> processes = new TreeMap<>();
    int[] replicas = listReplicas();
    for (int replica : replicas) {
      if (getCluster().getProcessFile(replica).findProcess().isEmpty()) {
        processes.put(replica, launcher.startProcess(replica, ReplicaMain.Role.DETACHED));
      }
    }
    printProgress("Starting " + processes.size() + " replicas.");
    long deadlineMicros =
        timeoutSeconds == 0 ? Long.MAX_VALUE : WallClock.getMicros() + timeoutSeconds * 1_000_000L;
    for (int replica : replicas) {
      while (!isReady(readStatus(replica))) {
        Process process = processes.get(replica);
        if (process != null && !process.isAlive()) {
          throw new IOException(
              "replica " + replica + " exited; see " + getCluster().getLogFile(replica));
        }
        if (WallClock.getMicros() > deadlineMicros) {
          throw new IOException(
              "replica "
                  + replica
                  + " accepts no writes after "
                  + timeoutSeconds
                  + " s; it keeps running");
        }
        Thread.sleep(100);
      }
    }
    printStatuses();
    return ExitCodes.SUCCESS;
  }

  private boolean isReady(@Nullable StatusSample status) {
    return status != null
        && (timeoutSeconds == 0
            || status.state() == ReplicaState.ACTIVE
            || status.state() == ReplicaState.EXCLUDED);
  }
}
