package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.client.MockChain.createTransfer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Outcome;

@Timeout(120)
class GatewayCrashTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path directory;

  /**
   * A crash leaves a prefix of the journal, and a replica has executed any prefix of what was sent
   * by then.
   */
  @Test
  void paysEachKeyOnceAfterACrashAtAnyJournalPosition() throws Exception {
    Path original = directory.resolve("original");
    var lengthsAtSend = new ConcurrentHashMap<Long, Long>();
    cluster.replicas.forEach(
        replica ->
            replica.onEntry =
                entry ->
                    lengthsAtSend.putIfAbsent(
                        entry.content().sequence(), original.resolve("journal").toFile().length()));
    var client = openClient(original);
    int emptyLength = (int) Files.size(original.resolve("journal"));
    var submissions = GatewayProcess.submitAll(client, 0);
    var executions = cluster.chain.listExecutions();
    var claim = cluster.chain.listAppliedClaims().getFirst();
    long savedLength = Files.size(original.resolve("journal"));
    cluster.chain.certifyCheckpoint();
    submissions.forEach(submission -> submission.getFinal().join());
    client.close();
    byte[] journal = Files.readAllBytes(original.resolve("journal"));

    // The step is smaller than every frame, so each frame is torn once and complete once.
    for (int length = emptyLength; length < journal.length + 80; length += 80) {
      int crashLength = Math.min(length, journal.length);
      long sentCount =
          lengthsAtSend.values().stream().filter(sendLength -> sendLength <= crashLength).count();
      boolean mayBeUnsent =
          lengthsAtSend.values().stream()
              .anyMatch(sendLength -> crashLength >= sendLength && crashLength < sendLength + 400);
      for (long executedCount = mayBeUnsent ? sentCount - 1 : sentCount;
          executedCount <= sentCount;
          executedCount++) {
        cluster.resetChain();
        if (sentCount > 0) {
          cluster.chain.executeEntry(cluster.chain.signEntry(claim.sequence(), claim.operation()));
        }
        executions.stream()
            .limit(executedCount)
            .forEach(execution -> cluster.chain.executeEntry(execution.entry()));
        if (crashLength > savedLength) {
          cluster.chain.certifyCheckpoint();
        }
        Path copy = Files.createDirectory(directory.resolve(length + "-" + executedCount));
        Files.write(copy.resolve("journal"), Arrays.copyOf(journal, crashLength));

        try (var restarted = openClient(copy)) {
          assertThat(GatewayProcess.submitAll(restarted, 1))
              .allMatch(
                  submission ->
                      submission.getSaved().join().getOutcome() == SubmissionResult.Kind.APPLIED);
        }
        assertEachTransferExecutedOnce();
      }
    }
  }

  @Test
  void paysEachKeyOnceWhenTheProcessIsKilledWithEachEntryInFlight() throws Exception {
    var killedSequences = ConcurrentHashMap.<Long>newKeySet();
    var lockErrors = new CopyOnWriteArrayList<String>();
    int startCount = 0;
    for (int exitCode = 1; exitCode != 0; startCount++) {
      var started = new CompletableFuture<Process>();
      cluster.replicas.forEach(
          replica ->
              replica.onEntry =
                  entry -> {
                    if (killedSequences.add(entry.content().sequence())) {
                      try {
                        openClient(directory);
                      } catch (UncheckedIOException exception) {
                        lockErrors.add(exception.getMessage());
                      }
                      started.join().destroyForcibly().onExit().join();
                    }
                  });
      started.complete(startProcess(startCount));
      exitCode = started.join().waitFor();
      assertThat(exitCode).isIn(0, 128 + 9);
    }

    assertThat(startCount).isGreaterThan(1);
    assertThat(lockErrors).isNotEmpty().allMatch(message -> message.contains("locked by another"));
    assertEachTransferExecutedOnce();
  }

  @Test
  void learnsOfAReversalThatHappenedWhileTheGatewayWasDown() throws Exception {
    try (var client = openClient(directory)) {
      client.submit("key", createTransfer(1)).getSaved().get();
      assertThatThrownBy(() -> openClient(directory)).hasMessageContaining("locked");
    }
    var entry = cluster.chain.listExecutions().getFirst().entry();
    cluster.chain.recoverFromFork(0);
    cluster.chain.appendBlock(entry, Outcome.REJECTED_INSUFFICIENT_FUNDS);
    cluster.chain.certifyCheckpoint();

    openClient(directory);

    var reversal = cluster.reversals.take();
    assertThat(reversal.getDisposition()).isEqualTo(Disposition.REVERTED);
    assertThat(reversal.displacedReceipt().outcome()).isEqualTo(Outcome.APPLIED);
  }

  private GatewayClient openClient(Path journalDirectory) {
    return cluster.openClient(
        builder ->
            builder
                .setJournalDirectory(journalDirectory)
                .setReceiptTimeout(Duration.ofSeconds(30)));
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
                directory.toString(),
                Integer.toString(rotation)));
    cluster.listPorts().forEach(port -> command.add(port.toString()));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }
}
