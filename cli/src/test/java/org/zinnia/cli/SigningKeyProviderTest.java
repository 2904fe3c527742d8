package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

class SigningKeyProviderTest {
  @TempDir Path directory;

  @Test
  void runsAChainWithoutAnyPrivateKeyOnDisk() throws IOException {
    try (var banks = new TestConsortium(directory, "test-token")) {
      banks.startChain();

      banks.runJson(
          0,
          "account create 0:5 --currency EUR --admin-key @bank0/admin.key"
              + TestConsortium.GENESIS);
      banks.runJson(
          0,
          "transfer submit --from 0:0 --to 0:5 --amount 1 --gateway 0:1 --key @bank0/gateway.key"
              + TestConsortium.GENESIS);
    }
    assertThat(TestTokenProvider.REPLICA_THREAD_NAMES)
        .isNotEmpty()
        .allMatch(name -> name.startsWith("zinnia-sync"));
    try (Stream<Path> files = Files.walk(directory)) {
      assertThat(files.filter(file -> file.toString().endsWith(".key")))
          .hasSize(4 * TestConsortium.BANK_COUNT)
          .allSatisfy(file -> assertThat(file).content().startsWith("test-token:"));
    }
  }

  @Test
  void resumesAReplicaAndAGatewayAfterAnOutageOfTheirDevices() throws Exception {
    try (var banks = new TestConsortium(directory, "test-token")) {
      banks.startChain();
      TestTokenProvider.FAILING_KEYS.add("bank1/replica.key");
      TestConsortium.waitUntil(
          () -> banks.getHost("bank1").getStatus().reason().contains("signing failed"));
      // The node tries the key again after each delay, and must report the outage throughout.
      int failureCount = TestTokenProvider.FAILURE_COUNT.get();
      while (TestTokenProvider.FAILURE_COUNT.get() < failureCount + 2) {
        assertThat(banks.getHost("bank1").getStatus().reason()).contains("signing failed");
        Thread.sleep(1);
      }
      TestTokenProvider.FAILING_KEYS.clear();
      banks.waitUntilSigning(0, TestConsortium.BANK_COUNT);

      var credentials =
          new Credentials(
              Ids.createGatewayId(0, 1), KeyFiles.read(directory.resolve("bank0/gateway.key")));
      var transfer =
          new Operation.Transfer(
              Ids.createAccountId(0, 0), Ids.createAccountId(1, 0), 1, new UUID(0, 0));
      TestTokenProvider.FAILING_KEYS.add("bank0/gateway.key");
      try (var runtime =
              new ClientRuntime(Documents.readAnchor(directory.resolve("genesis.json")));
          var client = GatewayClient.builder(runtime, credentials).open()) {
        // First the access token cannot be signed, and then an entry on an open stream.
        for (int round = 0; round < 2; round++) {
          TestTokenProvider.FAILING_KEYS.add("bank0/gateway.key");
          var submission = client.submit(UUID.randomUUID().toString(), transfer, Instant.EPOCH);
          TestConsortium.waitUntil(
              () -> client.getStatus().lastError().contains("token is offline"));
          TestTokenProvider.FAILING_KEYS.clear();

          assertThat(submission.awaitFinal(Duration.ofMinutes(2)).getOutcome())
              .isEqualTo(SubmissionResult.Kind.APPLIED);
          TestConsortium.waitUntil(() -> client.getStatus().lastError().isEmpty());
        }
      }
    } finally {
      TestTokenProvider.FAILING_KEYS.clear();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "vault:object=admin?pin-value=secret, has the scheme \"vault\"",
    "pkcs11:object=admin?pin-value=secret, needs module-path",
    "test-token:secret^, the key URI is invalid"
  })
  void reportsAnUnusableReferenceWithoutRepeatingIt(String reference, String expectedMessage)
      throws IOException {
    Files.writeString(directory.resolve("admin.key"), reference + "\r\n");

    var run = CommandRun.execute(directory, "key show @admin.key");

    assertThat(run.exitCode()).isOne();
    assertThat(run.errorOutput()).contains(expectedMessage).doesNotContain("secret");
  }
}
