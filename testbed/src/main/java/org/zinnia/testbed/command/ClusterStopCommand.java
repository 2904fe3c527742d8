package org.zinnia.testbed.command;

import java.io.IOException;
import java.util.Optional;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.testbed.record.WallClock;
import picocli.CommandLine.Command;

@Command(
    name = "stop",
    description = "Stop the replicas and keep their data. One that takes over 10 s is killed.",
    footer = "  zinnia-testbed cluster stop --dir /tmp/cluster")
final class ClusterStopCommand extends DetachedClusterCommand {
  private static final long GRACE_MICROS = 10_000_000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int[] replicas = listReplicas();
    int stoppedCount = 0;
    for (int replica : replicas) {
      stoppedCount +=
          getCluster().getProcessFile(replica).findProcess().map(ProcessHandle::destroy).isPresent()
              ? 1
              : 0;
    }
    long deadlineMicros = WallClock.getMicros() + GRACE_MICROS;
    for (int replica : replicas) {
      Optional<ProcessHandle> process = getCluster().getProcessFile(replica).findProcess();
      while (process.isPresent()) {
        if (WallClock.getMicros() > deadlineMicros
            && !process.get().destroyForcibly()
            && process.get().isAlive()) {
          throw new IOException(
              "cannot stop process " + process.get().pid() + " of replica " + replica);
        }
        Thread.sleep(50);
        process = getCluster().getProcessFile(replica).findProcess();
      }
    }
    printResult(
        createObject().put("stopped_count", stoppedCount),
        "Stopped " + stoppedCount + " replicas.");
    return ExitCodes.SUCCESS;
  }
}
