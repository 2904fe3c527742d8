package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

@Timeout(120)
class GatewayCrashTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  @Test
  void paysEachKeyOnceWhenTheProcessIsKilledWithEachEntryInFlight() throws Exception {
    var killedIds = ConcurrentHashMap.<EntryId>newKeySet();
    int startCount = 0;
    for (int exitCode = 1; exitCode != 0; startCount++) {
      var started = new CompletableFuture<Process>();
      cluster.replicas.forEach(
          replica ->
              replica.onEntry =
                  entry -> {
                    if (killedIds.add(entry.id())) {
                      started.join().destroyForcibly().onExit().join();
                    }
                  });
      started.complete(startProcess(startCount));
      exitCode = started.join().waitFor();
      assertThat(exitCode).isIn(0, 128 + 9);
    }

    assertThat(startCount).isGreaterThan(1);
    assertEachTransferExecutedOnce();
  }

  @Test
  void learnsOfAReversalThatHappenedWhileTheGatewayWasDown() throws Exception {
    Receipt stored;
    try (var client = cluster.openClient()) {
      stored = client.submit("key", createTransfer(1), Instant.EPOCH).getSaved().get().receipt();
    }
    var entry = cluster.chain.listExecutions().getFirst().content();
    cluster.chain.recoverFromFork(0);
    cluster.chain.appendBlock(entry, Outcome.REJECTED_INSUFFICIENT_FUNDS);
    cluster.chain.certifyCheckpoint();

    cluster.openClient().watchReceipt(stored);

    var reversal = cluster.reversals.take();
    assertThat(reversal.getDisposition()).isEqualTo(Disposition.REVERTED);
    assertThat(reversal.displacedReceipt().outcome()).isEqualTo(Outcome.APPLIED);
  }

  private void assertEachTransferExecutedOnce() {
    assertThat(cluster.chain.listOperations())
        .containsExactlyInAnyOrder(createTransfer(1), createTransfer(2), createTransfer(3));
  }

  private Process startProcess(int rotation) throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-Xmx128m",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                GatewayProcess.class.getName(),
                Integer.toString(rotation)));
    cluster.listPorts().forEach(port -> command.add(port.toString()));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }
}
