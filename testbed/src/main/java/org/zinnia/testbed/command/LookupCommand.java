package org.zinnia.testbed.command;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.layout.TestKeys;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Order;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "lookup",
    description = {
      "Time lookups of random retained payments of the generated history, by id, one at a time.",
      "Each goes to the gateway's own replica without emulated delay, and is verified."
    },
    footer = "  zinnia-testbed lookup --dir /tmp/cluster --count 5000")
public final class LookupCommand extends BaseCommand {
  private static final int MAXIMUM_GATEWAY_COUNT = 128;

  /** A key above the horizon stays for at least a minute. */
  private static final int LOOKUPS_PER_HORIZON_READ = 100;

  private static final int MAXIMUM_ATTEMPT_COUNT = 10;
  private static final long RETRY_DELAY_NANOS = 500_000_000;

  @Mixin private ClusterOption clusterOption;

  @Option(names = "--count", paramLabel = "COUNT", description = "The measured lookups.")
  private int lookupCount = 2000;

  @Option(
      names = "--warmup-count",
      paramLabel = "COUNT",
      description = "The lookups before them, which open the connections.")
  private int warmupCount = 1000;

  @Option(
      names = "--bank",
      paramLabel = "NUMBER",
      description = "Only this bank's gateways and replica. Default: all.")
  private @Nullable Integer bank;

  @Option(
      names = "--recent-count",
      paramLabel = "COUNT",
      description = "Only this many of each gateway's last transfers. Default: all.")
  private @Nullable Long recentCount;

  private int retryCount;

  private record Reader(int gateway, QueryClient client) {}

  @Override
  public Integer call() throws IOException {
    ClusterDirectory cluster = clusterOption.getCluster();
    ClusterSpecification specification = cluster.readSpecification();
    if (specification.shape().historyBytes() == 0) {
      throw new CommandException(
          ExitCodes.USAGE, cluster.directory() + " was created without --history-bytes");
    }
    if (lookupCount < 1 || warmupCount < 0 || (recentCount != null && recentCount < 1)) {
      throw new CommandException(
          ExitCodes.USAGE,
          "--count and --recent-count must be at least 1, and --warmup-count at least 0");
    }
    try (ClientRuntime runtime = new ClientRuntime(cluster.readGenesis())) {
      List<Reader> readers = createReaders(specification, runtime);
      if (readers.isEmpty()) {
        throw new CommandException(ExitCodes.USAGE, "bank " + bank + " has no gateway");
      }
      measureLookups(readers, specification.shape(), warmupCount);
      printLatencies(measureLookups(readers, specification.shape(), lookupCount));
    }
    return ExitCodes.SUCCESS;
  }

  private List<Reader> createReaders(ClusterSpecification specification, ClientRuntime runtime) {
    ClusterShape shape = specification.shape();
    TestKeys keys = new TestKeys(specification.keySeed());
    return IntStream.range(0, shape.gatewayCount())
        .filter(gateway -> bank == null || shape.getBank(gateway) == bank)
        .limit(MAXIMUM_GATEWAY_COUNT)
        .mapToObj(
            gateway -> {
              int id = shape.toGatewayId(gateway);
              Credentials credentials =
                  new Credentials(id, keys.deriveKey(TestKeys.Role.GATEWAY, gateway));
              return new Reader(
                  gateway, new QueryClient(runtime, credentials).atBank(shape.getBank(gateway)));
            })
        .toList();
  }

  /** Throws unless each gateway has a transfer of the generated history above the horizon. */
  static long readHorizonHeight(QueryClient client, ClusterShape shape) {
    long height = WireCodec.decodeValue(client.getStatus().getHorizon(), Horizon::read).height();
    if (shape.countHistoryPairs(height) + shape.gatewayCount() > shape.getHistoryPairCount()) {
      throw new CommandException(
          ExitCodes.USAGE, "no generated history is above the horizon at height " + height);
    }
    return height;
  }

  /** Returns the latencies in microseconds. */
  private Histogram measureLookups(List<Reader> readers, ClusterShape shape, int count) {
    long orderCount = shape.getHistoryOrderCount();
    long firstNumber = 0;
    RandomGenerator random = ThreadLocalRandom.current();
    Histogram latencies = new Histogram(3);
    for (int index = 0; index < count; index++) {
      Reader reader = readers.get(index % readers.size());
      if (index % LOOKUPS_PER_HORIZON_READ == 0) {
        long expiredPairCount =
            shape.countHistoryPairs(callWithRetries(() -> readHorizonHeight(reader.client, shape)));
        firstNumber = 2 * Math.ceilDiv(expiredPairCount, shape.gatewayCount());
      }
      long number =
          random.nextLong(
              recentCount == null ? firstNumber : Math.max(firstNumber, orderCount - recentCount),
              orderCount);
      EntryId id = new Order(reader.gateway, number).computeId();
      long startNanos = System.nanoTime();
      if (callWithRetries(() -> reader.client.findPayment(id)).receipt() == null) {
        throw new CommandException(
            ExitCodes.INVALID,
            "transfer %d of gateway %d has no receipt at its bank's replica"
                .formatted(number, reader.gateway));
      }
      latencies.recordValue((System.nanoTime() - startNanos) / 1000);
    }
    return latencies;
  }

  /** The latency of a lookup includes its failed attempts. */
  <T> T callWithRetries(Supplier<T> request) {
    for (int attempt = 1; ; attempt++) {
      try {
        return request.get();
      } catch (UnavailableException exception) {
        if (attempt == MAXIMUM_ATTEMPT_COUNT) {
          throw exception;
        }
        retryCount++;
        printProgress("Retrying: " + exception.getMessage());
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
    }
  }

  private void printLatencies(Histogram latencies) {
    double p50Millis = (double) latencies.getValueAtPercentile(50) / 1e3;
    double p99Millis = (double) latencies.getValueAtPercentile(99) / 1e3;
    double maximumMillis = (double) latencies.getMaxValue() / 1e3;
    printResult(
        createObject()
            .put("lookup_count", lookupCount)
            .put("retry_count", retryCount)
            .set(
                "latency_ms",
                createObject()
                    .put("p50", p50Millis)
                    .put("p99", p99Millis)
                    .put("max", maximumMillis)),
        String.format(
            Locale.ROOT,
            "%,d verified receipts; p50 %.1f ms, p99 %.1f ms, max %.1f ms; %,d retries",
            lookupCount,
            p50Millis,
            p99Millis,
            maximumMillis,
            retryCount));
  }
}
