package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.PayingBank.ADMIN;
import static org.zinnia.cli.PayingBank.CALLER;
import static org.zinnia.cli.PayingBank.REFERENCE;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Exit code 1 says that the range has only failed attempts, and nothing else may give it. */
@Timeout(300)
class TransferFindTest {
  private static final String FIND = "transfer find " + REFERENCE;
  private static final String RANGE = " --from 2020-01-01";

  @TempDir Path directory;
  private TestConsortium banks;

  @BeforeEach
  void startChain() throws IOException {
    banks = new TestConsortium(directory);
    banks.startChain();
  }

  @AfterEach
  void stopChain() throws IOException {
    banks.close();
  }

  @Test
  void listsAPaymentThatIsOnlySaved() {
    banks.runJson(1, createSubmitCommand("first", 9_900));
    banks.stopNode("bank3");
    banks.runJson(0, createSubmitCommand("second", 8) + " --wait saved");

    assertThat(banks.runJson(3, FIND + RANGE + CALLER).findValuesAsString("outcome"))
        .containsExactly("REJECTED", "APPLIED");
  }

  @Test
  void reportsRefusedCredentialsAsUnavailable() {
    banks.runJson(0, createSubmitCommand("first", 8));
    banks.runJson(0, "gateway revoke 0:1" + ADMIN);

    for (String options : List.of(CALLER, RANGE + CALLER)) {
      banks.assertError(3, FIND + options, "is unknown or revoked");
    }
  }

  @Test
  void saysThatAReferencePaysOnceOnlyWithinTheRetention() {
    long height = banks.runJson(1, createSubmitCommand("first", 9_900)).get("height").asLong();
    TestConsortium.waitUntil(
        () -> banks.streamSigningNodes(0).allMatch(status -> status.checkpointHeight() >= height));

    CommandRun run = CommandRun.execute(directory, FIND + RANGE + CALLER);

    assertThat(run.exitCode()).as("%s", run).isOne();
    assertThat(run.errorOutput()).contains("only within the retention");
  }

  /** The list of all banks' payments would need current replicas. */
  @Test
  void findsThePaymentOfAFinalDuplicateWithoutAQuorum() {
    JsonNode payment = banks.runJson(0, createSubmitCommand("first", 8));
    banks.runJson(1, createSubmitCommand("second", 8));
    String get = "transfer get --idempotency-key second --timeout 120" + CALLER;
    banks.runJson(1, get + " --replica 0");
    banks.stopNode("bank2");
    banks.stopNode("bank3");

    assertThat(banks.runJson(1, get).at("/paid_by/id")).isEqualTo(payment.get("id"));
  }

  private static String createSubmitCommand(String key, int amount) {
    return "transfer submit --from 0:0 --to 1:0 --timeout 120 --amount %d --idempotency-key %s --reference %s --created-at %s%s"
        .formatted(amount, key, REFERENCE, Instant.now(), CALLER);
  }
}
