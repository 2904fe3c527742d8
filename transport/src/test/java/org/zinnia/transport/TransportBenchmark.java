package org.zinnia.transport;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.zinnia.transport.api.Lane;
import org.zinnia.transport.api.LinkStatistics;

/**
 * Prints the CPU cost of transports on loopback, without replicas. The argument is {@code peak},
 * for the traffic of each link at the peak load, or {@code bulk}, for one long transfer.
 */
final class TransportBenchmark {
  private static final int SAMPLE_COUNT = 6;
  private static final long SAMPLE_MILLIS = 5_000;

  private TransportBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    boolean isBulk = arguments[0].equals("bulk");
    var banks = Stream.generate(TestIdentity::generate).limit(isBulk ? 2 : 12).toList();
    var genesis = TestIdentity.createGenesis("benchmark", banks);
    List<TestEndpoint> endpoints = new ArrayList<>();
    for (TestIdentity bank : banks) {
      endpoints.add(new TestEndpoint(genesis, bank, null, 0));
    }
    TestEndpoint.waitUntil(
        "UDP",
        () -> endpoints.stream().allMatch(each -> each.datagramPeers.size() == banks.size() - 1));
    if (isBulk) {
      endpoints.getFirst().broadcastPeriodically(Lane.BULK, 1_000_000, 1);
    } else {
      for (TestEndpoint endpoint : endpoints) {
        endpoint.broadcastPeriodically(Lane.BATCH, 9_000, 40);
        endpoint.broadcastPeriodically(Lane.CONTROL, 1_200, 40);
        endpoint.broadcastPeriodically(Lane.CONTROL, 180, 15);
      }
    }
    endpoints.forEach(endpoint -> endpoint.recordsMessages = false);
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      printSample(endpoints);
    }
    endpoints.forEach(TestEndpoint::close);
  }

  private static void printSample(List<TestEndpoint> endpoints) throws InterruptedException {
    long[] start = readTotals(endpoints);
    Thread.sleep(SAMPLE_MILLIS);
    long[] totals = readTotals(endpoints);
    Arrays.setAll(totals, index -> totals[index] - start[index]);
    System.out.printf(
        "%d Mbit/s, %.2f cores, %.1f us for each datagram, sent and received; %d retransmissions%n",
        8 * totals[0] / SAMPLE_MILLIS / 1000,
        totals[1] / 1e6 / SAMPLE_MILLIS,
        totals[1] / 1e3 / totals[2],
        totals[3]);
  }

  /** Returns the delivered bytes, the CPU nanoseconds, the datagrams and the retransmissions. */
  private static long[] readTotals(List<TestEndpoint> endpoints) {
    var threads = ManagementFactory.getThreadMXBean();
    return new long[] {
      endpoints.stream().mapToLong(endpoint -> endpoint.counters.receivedBytes.sum()).sum(),
      Arrays.stream(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum(),
      sumLinks(endpoints, LinkStatistics::sentPackets),
      sumLinks(endpoints, LinkStatistics::retransmittedSegments)
    };
  }

  private static long sumLinks(List<TestEndpoint> endpoints, ToLongFunction<LinkStatistics> value) {
    return endpoints.stream()
        .flatMap(endpoint -> endpoint.transport.listConnections().stream())
        .mapToLong(connection -> value.applyAsLong(connection.statistics()))
        .sum();
  }
}
