package org.zinnia.testbed.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.LoadProfile;
import org.zinnia.testbed.scenario.Scenario;
import org.zinnia.testbed.scenario.TransferRequest;

/** The transfers that one thread sends, in order of time. */
interface Workload extends AutoCloseable {
  /**
   * Splits the transfers of {@code gateways}, which are in ascending order. Generated arrivals get
   * up to {@code threadCount} workloads. Files get their own, so that they delay no other transfer.
   */
  static List<Workload> openAll(Scenario scenario, int[] gateways, int threadCount) {
    List<Workload> workloads = new ArrayList<>();
    LoadProfile.Trace trace = scenario.load().trace();
    if (trace == null) {
      int partCount = Math.min(threadCount, gateways.length);
      for (int part = 0; part < partCount; part++) {
        int[] partGateways =
            IntStream.iterate(part, index -> index < gateways.length, index -> index + partCount)
                .map(index -> gateways[index])
                .toArray();
        workloads.add(new GeneratedWorkload(scenario, partGateways));
      }
    } else {
      workloads.add(new TraceWorkload(scenario.shape(), trace, gateways, false));
      if (trace.bulkFiles().stream()
          .anyMatch(file -> Arrays.binarySearch(gateways, file.gateway()) >= 0)) {
        workloads.add(new TraceWorkload(scenario.shape(), trace, gateways, true));
      }
    }
    for (Scenario.TimedEvent timed : scenario.events()) {
      if (timed.event() instanceof Event.SendFile file
          && Arrays.binarySearch(gateways, file.gateway()) >= 0) {
        workloads.add(new FileWorkload(scenario, file, scenario.getOffsetMicros(timed)));
      }
    }
    return workloads;
  }

  /** Returns null after the last transfer. Do not call it again then. */
  @Nullable TransferRequest createNextRequest() throws InterruptedException;

  /** Returns whether the transfers are rows of bulk files. */
  default boolean isBulk() {
    return false;
  }

  @Override
  default void close() {}
}
