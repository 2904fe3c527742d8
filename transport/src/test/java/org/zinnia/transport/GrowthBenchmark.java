package org.zinnia.transport;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.zinnia.io.NettyTransport;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.transport.api.Lane;
import org.zinnia.transport.api.LinkStatistics;

/**
 * Prints the cost of the socket threads of one node with 30 peers on loopback, without a replica.
 * The argument is the transfers a second of the whole committee. The links to 18 peers lose 0.2%.
 */
final class GrowthBenchmark {
  private static final int SEAT_COUNT = 31;
  private static final int LOSSY_PEER_COUNT = 18;
  private static final double LOSS_RATE = 0.002;
  private static final int ENTRY_LENGTH = 106;
  private static final int SAMPLE_COUNT = 7;
  private static final int SAMPLE_SECONDS = 4;
  private static final String THREAD_NAME = "measured";

  private GrowthBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    int transferRate = Integer.parseInt(arguments[0]);
    var banks = Stream.generate(TestIdentity::generate).limit(SEAT_COUNT).toList();
    var genesis = TestIdentity.createGenesis("benchmark", banks);
    var loops = NettyTransport.createPollingLoops(THREAD_NAME, 2, Duration.ofMillis(2));
    var node = new TestEndpoint(genesis, banks.getFirst(), null, loops);
    node.lossRate = LOSS_RATE;
    List<TestEndpoint> peers = new ArrayList<>();
    for (TestIdentity bank : banks.subList(1, SEAT_COUNT)) {
      peers.add(new TestEndpoint(genesis, bank, null, 0));
      peers.getLast().lossRate = peers.size() <= LOSSY_PEER_COUNT ? LOSS_RATE : 0;
    }
    TestEndpoint.waitUntil("UDP", () -> node.datagramPeers.size() == peers.size());
    startLoad(node, node.connectedPeers, transferRate);
    peers.forEach(peer -> startLoad(peer, Set.of(node.key), transferRate));
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      printSample(node, transferRate);
    }
    node.close();
    peers.forEach(TestEndpoint::close);
  }

  /** Sends batches, acknowledgements, votes and gossip at the rates of a replica. */
  private static void startLoad(TestEndpoint sender, Set<PublicKey> receivers, int transferRate) {
    sender.recordsMessages = false;
    sender.sendPeriodically(
        receivers, Lane.BATCH, transferRate * ENTRY_LENGTH / SEAT_COUNT / 25, 40);
    sender.sendPeriodically(receivers, Lane.CONTROL, 1_040, 25);
    sender.sendPeriodically(receivers, Lane.CONTROL, 5_200, 250);
  }

  private static void printSample(TestEndpoint node, int transferRate) throws InterruptedException {
    long[] start = readTotals(node);
    Thread.sleep(Duration.ofSeconds(SAMPLE_SECONDS));
    long[] rates = readTotals(node);
    Arrays.setAll(rates, index -> (rates[index] - start[index]) / SAMPLE_SECONDS);
    System.out.printf(
        "%d ns for each transfer; a second: %d datagrams, %d kB, %d retransmissions%n",
        rates[0] / transferRate, rates[1], rates[2] / 1000, rates[3]);
  }

  /** Returns the CPU nanoseconds, and the sent datagrams, bytes and retransmissions. */
  private static long[] readTotals(TestEndpoint node) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return new long[] {
      Thread.getAllStackTraces().keySet().stream()
          .filter(thread -> thread.getName().startsWith(THREAD_NAME))
          .mapToLong(thread -> threads.getThreadCpuTime(thread.threadId()))
          .sum(),
      sumLinks(node, LinkStatistics::sentPackets),
      sumLinks(node, LinkStatistics::sentPacketBytes),
      sumLinks(node, LinkStatistics::retransmittedSegments)
    };
  }

  private static long sumLinks(TestEndpoint node, ToLongFunction<LinkStatistics> value) {
    return node.transport.listConnections().stream()
        .mapToLong(connection -> value.applyAsLong(connection.statistics()))
        .sum();
  }
}
