package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.PayingBank.ADMIN;
import static org.zinnia.cli.PayingBank.CALLER;
import static org.zinnia.cli.PayingBank.CSV;
import static org.zinnia.cli.PayingBank.HEADER;
import static org.zinnia.cli.PayingBank.REFERENCE;
import static org.zinnia.cli.TestConsortium.GENESIS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Submits, looks up and cancels single transfers from account 0:0 through two gateways. */
@Timeout(300)
class IdempotencyKeyTest {
  private static final String SUBMIT =
      "transfer submit --from 0:0 --to 1:0 --amount 8 --idempotency-key ";
  private static final String GET = "transfer get --idempotency-key ";
  private static final String CANCEL = "transfer cancel --idempotency-key ";

  @TempDir Path directory;
  private TestConsortium banks;
  private PayingBank bank;

  @BeforeEach
  void startChain() throws IOException {
    banks = new TestConsortium(directory);
    bank = new PayingBank(banks, directory);
    banks.startChain();
  }

  @AfterEach
  void stopChain() throws IOException {
    banks.close();
  }

  @Test
  void givesEachGatewayOfTheBankTheFirstReceiptAndStoresNothing() throws IOException {
    String secondCaller = bank.addSecondGateway();
    String[] files = directory.resolve("bank0").toFile().list();
    JsonNode first = banks.runJson(0, SUBMIT + "order" + CALLER);

    assertThat(first.at("/operation/reference").asString()).isEqualTo(new UUID(0, 0).toString());
    assertThat(banks.runJson(0, SUBMIT + "order" + secondCaller)).isEqualTo(first);
    assertThat(banks.runJson(1, CANCEL + "order" + secondCaller)).isEqualTo(first);
    for (String get : List.of(GET + "order", "transfer get " + first.get("id").asString())) {
      JsonNode result = banks.runJson(0, get + secondCaller);
      assertThat(result.get("gateway").asString()).isEqualTo("0:1");
      assertThat(result.get("height")).isEqualTo(first.get("height"));
    }
    banks.assertError(
        1, SUBMIT.replace("8", "9") + "order" + secondCaller, "gateway 0:1 sent 8 minor units");
    bank.assertBalance(992);
    assertThat(directory.resolve("bank0").toFile().list()).containsExactlyInAnyOrder(files);
  }

  @Test
  void keepsTheKeysOfTwoBanksApart() {
    String otherBank = GENESIS + " --gateway 2:1 --key @bank2/gateway.key";
    banks.runJson(0, SUBMIT + "order" + CALLER);

    assertThat(banks.runJson(3, GET + "order" + otherBank).get("outcome").asString())
        .isEqualTo("UNKNOWN");
    banks.runJson(0, SUBMIT.replace("0:0", "2:0") + "order" + otherBank);
  }

  @Test
  void paysNoKeyAfterItsCancelAndWritesTheProof() throws IOException {
    String secondCaller = bank.addSecondGateway();
    banks.runJson(3, GET + "order" + CALLER);

    banks.runJson(0, CANCEL + "order --receipt @cancel.json" + secondCaller);

    banks.runJson(0, CANCEL + "order" + CALLER);
    for (String command : List.of(SUBMIT, GET)) {
      assertThat(banks.runJson(1, command + "order" + CALLER).get("outcome").asString())
          .isEqualTo("CANCELLED");
    }
    assertThat(banks.runJson(0, "verify @cancel.json" + GENESIS).get("finality").asString())
        .isEqualTo("FINAL");
    bank.assertBalance(1000);
  }

  @Test
  void reportsThePaidKeyAmongSeveralCancelledOnes() throws IOException {
    banks.runJson(0, SUBMIT + "b" + bank.addSecondGateway());
    banks.runJson(0, SUBMIT + "other" + CALLER);

    for (int runIndex = 0; runIndex < 2; runIndex++) {
      assertThat(
              banks
                  .runJson(1, CANCEL + "a --idempotency-key b --idempotency-key c" + CALLER)
                  .findValuesAsString("outcome"))
          .containsExactly("CANCELLED", "APPLIED", "CANCELLED");
    }
  }

  @Test
  void decidesAKeyThatAnOutageLeftUnknown() throws IOException {
    banks.stopNode("bank2");
    banks.stopNode("bank3");
    TestConsortium.waitUntil(() -> banks.streamSigningNodes(0).findAny().isEmpty());
    for (String key : List.of("cancelled", "repeated")) {
      assertThat(banks.runJson(3, SUBMIT + key + " --timeout 1" + CALLER).get("outcome").asString())
          .isEqualTo("UNKNOWN");
    }
    banks.startNode("bank2");
    banks.startNode("bank3");
    banks.waitUntilSigning(0, 4);

    banks.runJson(0, CANCEL + "cancelled" + CALLER);
    banks.runJson(3, GET + "repeated" + CALLER);
    banks.runJson(0, SUBMIT + "repeated" + CALLER);
    bank.assertBalance(992);
  }

  @ParameterizedTest
  @ValueSource(strings = {"8", "9"})
  void namesThePaymentThatHasUsedAReference(String amount) throws IOException {
    String reference = " --reference " + REFERENCE;
    String secondCaller = bank.addSecondGateway();
    JsonNode first = banks.runJson(0, SUBMIT + "first" + reference + CALLER);

    JsonNode second =
        banks.runJson(1, SUBMIT.replace("8", amount) + "second" + reference + secondCaller);

    assertThat(second.get("reason").asString()).isEqualTo("DUPLICATE_REPAYMENT");
    assertThat(second.at("/paid_by/id")).isEqualTo(first.get("id"));
    bank.assertBalance(992);
  }

  @Test
  void findsRejectedAttemptsOnlyWithARangeAndOnlyForThePayer() {
    String reference = " --reference " + REFERENCE;
    String find = "transfer find " + REFERENCE.replace("-", "");
    String range = " --from 2020-01-01";
    String payee = GENESIS + " --gateway 1:1 --key @bank1/gateway.key";
    banks.runJson(1, SUBMIT.replace("8", "9900") + "first" + reference + CALLER);

    banks.assertError(3, find + CALLER, "proves nothing");
    assertThat(banks.runJson(1, find + range + CALLER).findValuesAsString("reason"))
        .containsExactly("INSUFFICIENT_FUNDS");
    banks.runJson(0, SUBMIT + "second" + reference + CALLER);

    assertThat(banks.runJson(0, find + range + CALLER).findValuesAsString("outcome"))
        .containsExactly("REJECTED", "APPLIED");
    for (String options : List.of(CALLER, payee, range + payee)) {
      assertThat(banks.runJson(0, find + options).findValuesAsString("amount"))
          .containsExactly("8");
    }
  }

  @Test
  void callsNoOrderRejectedWhenTheCredentialsAreRefused() throws IOException {
    String secondCaller = bank.addSecondGateway();
    bank.writeCsv(HEADER + "a,0,BANKDEF1,0,0.01,EUR\n");
    banks.runJson(0, SUBMIT + "paid" + CALLER);
    banks.runJson(0, "gateway revoke 0:1" + ADMIN);

    for (String command :
        List.of(
            SUBMIT + "paid",
            "transfer submit" + CSV,
            "transfer cancel" + CSV,
            GET + "paid",
            CANCEL + "unsent")) {
      banks.assertError(3, command + CALLER, "another gateway of the bank");
    }

    banks.runJson(0, GET + "paid --gateway 0:0 --key @bank0/admin.key" + GENESIS);
    banks.runJson(0, CANCEL + "unsent" + secondCaller);
    banks.assertError(1, "gateway revoke 0:7" + ADMIN, "no replica knows gateway 0:7");
  }

  @Test
  void reportsAChainOfVersion4AsAlreadyImported() {
    // The command reads the bank's registry at a checkpoint.
    TestConsortium.waitUntil(() -> banks.getHost("bank0").getStatus().checkpointHeight() > 0);

    assertThat(
            banks
                .runJson(1, "journal complete-import 0" + ADMIN)
                .at("/entries/0/outcome")
                .asString())
        .isEqualTo("REJECTED_ALREADY_EXISTS");
  }

  @Test
  void sendsNoOrderThatARepeatWouldNameOrDateAnew() throws IOException {
    String late = " --not-after 2020-01-01T00:00Z --created-at 2020-01-01T00:01Z";
    bank.writeCsv("not_after," + HEADER + "2020-01-01T00:00Z,a,0,BANKDEF1,0,0.01,EUR\n");

    assertRefusal(
        2,
        SUBMIT.replace(" --idempotency-key ", TestConsortium.CREATED_AT),
        "--idempotency-key is missing");
    for (String command :
        List.of(SUBMIT + "a", CANCEL + "a", "transfer submit" + CSV, "transfer cancel" + CSV)) {
      assertRefusal(2, command, "--created-at is missing");
    }
    assertRefusal(1, SUBMIT + "a" + late, "after its deadline");
    assertRefusal(
        1, "transfer submit" + CSV + " --created-at 2020-01-01T00:01Z", "after its deadline");

    banks.assertError(
        2, SUBMIT + "a --gateway 0:0 --key @bank0/admin.key" + GENESIS, "admin identity");
    banks.runJson(3, GET + "a" + CALLER);
    bank.assertBalance(1000);
  }

  private void assertRefusal(int expectedExitCode, String command, String expectedMessage) {
    CommandRun run = CommandRun.executeVerbatim(directory, command + CALLER);
    assertThat(run.exitCode()).as("%s: %s", command, run).isEqualTo(expectedExitCode);
    assertThat(run.errorOutput()).contains(expectedMessage);
  }
}
