package org.zinnia.testbed.command;

import java.io.IOException;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.layout.TestKeys;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Order;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "repeat",
    description = {
      "Submit a bank's oldest retained transfer of the generated history again, as a new order.",
      "The exit code is 0 only if its result is the old receipt, and the log has no later use."
    },
    footer = "  zinnia-testbed repeat --dir /tmp/cluster --bank 2")
public final class RepeatCommand extends BaseCommand {
  private static final int TIMEOUT_SECONDS = 60;

  @Mixin private ClusterOption clusterOption;

  @Option(names = "--bank", paramLabel = "NUMBER", description = "The bank, and its replica.")
  private int bank;

  @Override
  public Integer call()
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    ClusterDirectory cluster = clusterOption.getCluster();
    ClusterSpecification specification = cluster.readSpecification();
    ClusterShape shape = specification.shape();
    if (bank < 0 || bank >= Math.min(shape.replicaCount(), shape.gatewayCount())) {
      throw new CommandException(ExitCodes.USAGE, "bank " + bank + " has no gateway");
    }
    try (ClientRuntime runtime = new ClientRuntime(cluster.readGenesis())) {
      Credentials credentials =
          new Credentials(
              shape.toGatewayId(bank),
              new TestKeys(specification.keySeed()).deriveKey(TestKeys.Role.GATEWAY, bank));
      QueryClient queries = new QueryClient(runtime, credentials).atBank(bank);
      long horizonHeight = LookupCommand.readHorizonHeight(queries, shape);
      EntryId id = findOldestOrder(shape, horizonHeight).computeId();
      Receipt original = queries.findPayment(id).receipt();
      if (original == null) {
        throw new CommandException(ExitCodes.INVALID, "id " + id + " has no receipt");
      }
      long startNanos = System.nanoTime();
      try (GatewayClient client = GatewayClient.builder(runtime, credentials).open()) {
        requireSameResult(
            original,
            client
                .submit(id, original.content().operation(), Instant.now())
                .getFinal()
                .get(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .receipt());
      }
      double millis = (double) (System.nanoTime() - startNanos) / 1e6;
      requireSameResult(original, queries.findPayment(id).receipt());
      printRepeat(original, horizonHeight, millis);
    }
    return ExitCodes.SUCCESS;
  }

  private Order findOldestOrder(ClusterShape shape, long horizonHeight) {
    long pair = shape.countHistoryPairs(horizonHeight);
    while (shape.getBank((int) (pair % shape.gatewayCount())) != bank) {
      pair++;
    }
    return new Order((int) (pair % shape.gatewayCount()), 2 * (pair / shape.gatewayCount()));
  }

  private static void requireSameResult(Receipt original, @Nullable Receipt receipt) {
    if (receipt == null || !receipt.blockProof().header().equals(original.blockProof().header())) {
      throw new CommandException(
          ExitCodes.INVALID,
          "id %s was paid at height %d, and its repeat has %s"
              .formatted(
                  original.content().id(),
                  original.blockProof().header().height(),
                  receipt == null
                      ? "no receipt"
                      : receipt.outcome() + " at " + receipt.blockProof().header().height()));
    }
  }

  private void printRepeat(Receipt original, long horizonHeight, double millis) {
    long height = original.blockProof().header().height();
    printResult(
        createObject()
            .put("id", original.content().id().toHex())
            .put("height", height)
            .put("horizon_height", horizonHeight)
            .put("latency_ms", millis),
        String.format(
            Locale.ROOT,
            "The repeat of id %s paid nothing: it got the receipt of height %d in %.0f ms, with its"
                + " connection. The horizon is at height %d.",
            original.content().id(),
            height,
            millis,
            horizonHeight));
  }
}
