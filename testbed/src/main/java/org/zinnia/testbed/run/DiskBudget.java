package org.zinnia.testbed.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.stream.IntStream;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.Scenario;

/** Refuses a run that would fill the disk. */
final class DiskBudget {
  private static final double BYTES_PER_TRANSFER = 140;
  private static final double BLOCKS_PER_SECOND = 40;
  private static final double BLOCK_BYTES_PER_REPLICA = 150;
  private static final double SNAPSHOT_BYTES_PER_ACCOUNT = 30;
  private static final double RESERVE_BYTES = 256e6;

  private DiskBudget() {}

  static void requireFreeSpace(Path directory, Scenario scenario) throws IOException {
    ClusterShape shape = scenario.shape();
    double seconds = (double) scenario.load().getEndMicros() / 1e6;
    // Replayed entries are stored twice.
    double transferBytes =
        (double) scenario.estimateTransferCount(IntStream.range(0, shape.gatewayCount()).toArray())
            * BYTES_PER_TRANSFER
            * (scenario.listForks().isEmpty() ? 1 : 1.1);
    double blockBytes =
        seconds * BLOCKS_PER_SECOND * BLOCK_BYTES_PER_REPLICA * shape.replicaCount();
    double requiredBytes =
        RESERVE_BYTES
            + 1.15 * (double) shape.historyBytes() * (1 + countHistoryCopies(scenario))
            + shape.replicaCount()
                * (transferBytes + blockBytes + SNAPSHOT_BYTES_PER_ACCOUNT * shape.accountCount());
    long freeBytes = Files.getFileStore(Files.createDirectories(directory)).getUsableSpace();
    if ((double) freeBytes < requiredBytes) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "the scenario needs about %.1f GB, but %s has %.1f GB free",
              requiredBytes / 1e9,
              directory,
              (double) freeBytes / 1e9));
    }
  }

  /** A replica stops sharing the generated history when its disk is wiped, copied or restored. */
  private static int countHistoryCopies(Scenario scenario) {
    int copyCount = 0;
    for (Scenario.TimedEvent timed : scenario.events()) {
      if (timed.event() instanceof Event.ProcessFault fault) {
        BankSet replicas = fault.replicas();
        copyCount +=
            switch (fault.action()) {
              case WIPE, COPY_DISK, RESTORE_DISK -> replicas == null ? 1 : replicas.size();
              case KILL, STOP, START, PAUSE, RESUME -> 0;
            };
      }
    }
    return copyCount;
  }
}
