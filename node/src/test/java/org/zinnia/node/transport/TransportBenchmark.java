package org.zinnia.node.transport;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.node.TestNetwork;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.hash.Digest;

/**
 * Measures the CPU time of the transport alone: 31 endpoints in one process exchange the frames of
 * 60,000 transfers a second. The arguments are the worker count and the maximum link delay in ms.
 */
final class TransportBenchmark {
  private static final int NODE_COUNT = 31;
  private static final Duration WARM_UP = Duration.ofSeconds(25);
  private static final Duration WINDOW = Duration.ofSeconds(5);

  private TransportBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    var network = TestNetwork.generate(NODE_COUNT);
    List<TestEndpoint> endpoints = new ArrayList<>();
    for (TestNetwork.Bank bank : network.banks()) {
      endpoints.add(
          new TestEndpoint(
              network.genesis(),
              bank.transportKey(),
              null,
              bank.peerAddress(),
              Integer.parseInt(arguments[0])));
    }
    TestNetwork.waitUntil(
        "all connections",
        () ->
            sumValues(endpoints, endpoint -> endpoint.connectedPeers.size())
                == NODE_COUNT * (NODE_COUNT - 1));
    var key = network.banks().getFirst().replicaKey();
    var vote =
        new OrderingMessage.VoteMessage(
            Vote.sign(Digest.ZERO, Statement.forTimeout(0, Instance.MAIN, 1), 0, key));
    var batch = new DisseminationMessage.BatchMessage(new Batch(0, 0, new byte[20 * Entry.LENGTH]));
    long maximumDelayMicros = Long.parseLong(arguments[1]) * 1000;
    for (TestEndpoint endpoint : endpoints) {
      // Consecutive calls are for consecutive peers, so each link has its own constant delay.
      var callCount = new long[1];
      endpoint.delayMicros =
          () -> maximumDelayMicros * (1 + callCount[0]++ % (NODE_COUNT - 1)) / (NODE_COUNT - 1);
      endpoint.broadcastPeriodically(vote, 12_500);
      endpoint.broadcastPeriodically(batch, 10_000);
    }
    Thread.sleep(WARM_UP);
    long[] before = readTotals(endpoints);
    Thread.sleep(WINDOW);
    long[] after = readTotals(endpoints);
    double frameCount = (double) (after[1] - before[1]);
    System.out.printf(
        Locale.ROOT,
        "frames/s per node %.0f, CPU us per frame %.1f, frames per write %.2f, frames per round %.2f%n",
        frameCount / NODE_COUNT / WINDOW.toSeconds(),
        (after[0] - before[0]) / 1000.0 / frameCount,
        frameCount / (after[2] - before[2]),
        frameCount / (after[3] - before[3]));
  }

  private static long[] readTotals(List<TestEndpoint> endpoints) {
    return new long[] {
      ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos(),
      sumValues(endpoints, endpoint -> endpoint.counters.receivedFrames.sum()),
      sumValues(endpoints, endpoint -> endpoint.counters.socketWrites.sum()),
      sumValues(endpoints, endpoint -> endpoint.counters.receiveRounds.sum())
    };
  }

  private static long sumValues(List<TestEndpoint> endpoints, ToLongFunction<TestEndpoint> value) {
    return endpoints.stream().mapToLong(value).sum();
  }
}
