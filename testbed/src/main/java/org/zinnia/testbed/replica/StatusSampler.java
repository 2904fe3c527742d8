package org.zinnia.testbed.replica;

import java.io.IOException;
import java.util.function.LongSupplier;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.testbed.record.ProcessUsage;
import org.zinnia.testbed.record.StatusFile;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.record.WallClock;

/** Records the status that the node publishes: on each change, and at least twice a second. */
record StatusSampler(ReplicaHost host, LongSupplier attackFlags, StatusFile file) {
  private static final long POLL_MILLIS = 20;
  private static final long SAMPLE_INTERVAL_MICROS = 500_000;

  void runForever() throws IOException, InterruptedException {
    StatusSample previous = null;
    while (true) {
      ReplicaStatus status = host.getStatus();
      long nowMicros = WallClock.getMicros();
      if (previous == null
          || nowMicros - previous.timeMicros() >= SAMPLE_INTERVAL_MICROS
          || status.state() != previous.state()
          || status.finality().isDelayed() != previous.isFinalityDelayed()
          || status.epoch() != previous.epoch()
          || status.leader() != previous.leader()) {
        StatusSample.Usage usage =
            new StatusSample.Usage(
                ProcessUsage.getCpuMicros(), ProcessUsage.readPeakResidentBytes());
        previous = StatusSample.fromStatus(nowMicros, status, attackFlags.getAsLong(), usage);
        file.appendSample(previous);
      }
      Thread.sleep(POLL_MILLIS);
    }
  }
}
