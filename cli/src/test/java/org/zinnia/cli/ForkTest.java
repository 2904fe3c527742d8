package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.TestConsortium.GENESIS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Banks 2 and 3 of four commit with bank 0, and then from copies of their disks with bank 1. */
class ForkTest {
  @TempDir Path directory;

  @Test
  void givesPayerAndPayeeTheProofOfADoubleSpend() throws IOException {
    try (var banks = new TestConsortium(directory)) {
      banks.startChain();
      assertThat(listReversals(banks, 0)).isEmpty();
      spendTwice(banks);

      List<String> files = listReversals(banks, 2);

      assertThat(files).hasSize(1);
      JsonNode verdict = banks.runJson(0, "verify " + files.getFirst() + GENESIS);
      assertThat(verdict.get("type").asString()).isEqualTo("reversal");
      assertThat(verdict.get("culprits").findValuesAsString("name"))
          .containsExactly("Bank2", "Bank3");
      // Either branch can win, and only the payee of the other one loses a credit.
      int payee = listReversals(banks, 0).isEmpty() ? 1 : 0;
      assertThat(listReversals(banks, payee)).hasSize(1);
      assertThat(listReversals(banks, 1 - payee)).isEmpty();
      assertThat(directory.resolve("reversals" + payee + "/changed-payments.csv"))
          .content()
          .contains("INSUFFICIENT_FUNDS", ",EUR,-1000,");
      assertThat(directory.resolve("reversals" + payee + "/changed-payments.camt.054.xml"))
          .content()
          .contains("10.00</Amt><CdtDbtInd>DBIT</CdtDbtInd><RvslInd>true");
      assertThat(directory.resolve("reversals" + (1 - payee) + "/changed-payments.camt.054.xml"))
          .doesNotExist();

      banks.runJson(0, "incident export 0 @incident.bundle --config @bank0/node.toml");
      JsonNode incident =
          banks.runJson(0, "verify @incident.bundle --reversals-dir @tables" + GENESIS);
      assertThat(incident.at("/summary/reverted_count").asString()).isEqualTo("1");
      assertThat(Files.readAllLines(directory.resolve("tables/bank-" + payee + ".csv")))
          .hasSize(2)
          .last()
          .asString()
          .contains("Bank2,APPLIED,", ",EUR,-1000,");
      checkStoredReceipts(banks, payee);
      checkExcludedNode(banks);
    }
  }

  private static void checkStoredReceipts(TestConsortium banks, int displacedPayee) {
    JsonNode fromNode = banks.runJson(0, "trust export @anchor.json --config @bank0/node.toml");
    JsonNode fromMembers = banks.runJson(0, "trust export @other-anchor.json" + GENESIS);
    assertThat(fromNode.get("epoch").asInt()).isOne();
    assertThat(fromMembers.get("fingerprint")).isEqualTo(fromNode.get("fingerprint"));
    banks.assertError(
        2, "trust export @anchor.json --genesis @anchor.json", "is the trusted input");
    assertThat(banks.runJson(0, "evidence list --genesis @anchor.json").get("culprits")).hasSize(2);
    String surviving = "@receipt" + (1 - displacedPayee) + ".json --genesis @anchor.json";

    banks.assertError(
        1,
        "receipt finalize @receipt" + displacedPayee + ".json --genesis @anchor.json",
        "displaced");
    assertThat(banks.runJson(0, "receipt finalize " + surviving).get("permanent").asBoolean())
        .isTrue();

    assertThat(banks.runJson(0, "verify " + surviving).get("finality").asString())
        .isEqualTo("FINAL");
  }

  private static void checkExcludedNode(TestConsortium banks) throws IOException {
    banks.startNode("bank2");
    TestConsortium.waitUntil(
        () ->
            banks
                .runJson(0, "status --config @bank2/node.toml")
                .get("state")
                .asString()
                .equals("EXCLUDED"));

    banks.assertError(
        3,
        "incident export 0 @own.bundle --config @bank2/node.toml",
        "has stopped following the log: ask any other bank");
    JsonNode incident = banks.runJson(0, "incident show 0 --config @bank2/node.toml");
    assertThat(incident.get("state").asString()).isEqualTo("UNKNOWN");
    assertThat(incident.get("summary_status").asString()).contains("ask another bank");
  }

  private void spendTwice(TestConsortium banks) throws IOException {
    var fork = new ForkedConsortium(banks, directory);
    for (int payee = 0; payee < 2; payee++) {
      String payment =
          "transfer submit --from 2:0 --amount 1000 --wait saved --timeout 120"
              + TestConsortium.formatEach("--to %d:0 --receipt @receipt%d.json", payee);
      fork.runBranch(payee, () -> banks.runJson(0, payment + formatCaller(2)));
    }
    fork.recoverFromFork();
  }

  private static List<String> listReversals(TestConsortium banks, int bank) {
    return banks
        .runJson(0, "transfer reversals @reversals" + bank + formatCaller(bank))
        .get("files")
        .valueStream()
        .map(JsonNode::asString)
        .toList();
  }

  private static String formatCaller(int bank) {
    return GENESIS + TestConsortium.formatEach("--gateway %d:1 --key @bank%d/gateway.key", bank);
  }
}
