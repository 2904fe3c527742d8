package org.zinnia.node.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.node.TestCluster;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import tools.jackson.databind.JsonNode;

/** The console's search after a fork. Every account opens with 1,000,000. */
@Timeout(240)
class ChangedPaymentSearchTest {
  private static final EntryContent REVERSED = createPayment("reversed", "0:0", "1:0", 600_000);
  private static final EntryContent REPLAYED = createPayment("replayed", "0:1", "1:1", 5);
  private static final EntryContent UNCANCELLED = createPayment("uncancelled", "0:1", "1:1", 7);
  private static final EntryContent FOREIGN = createPayment("foreign", "2:0", "0:1", 700_000);

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void recoverFromFork() throws IOException {
    var cancel =
        new EntryContent(UNCANCELLED.gatewayId(), UNCANCELLED.id(), new Operation.Cancel());
    List<EntryContent> surviving =
        new ArrayList<>(
            List.of(
                UNCANCELLED,
                createPayment("drain", "0:0", "3:0", 900_000),
                createPayment("drain", "2:0", "3:0", 900_000)));
    IntStream.range(0, 2)
        .forEach(number -> surviving.add(RecoveredCluster.createTransfer(number, "3:0", "3:1", 1)));
    cluster =
        RecoveredCluster.recoverFromFork(
            directory,
            NodeHooks.NONE,
            List.of(REVERSED, REPLAYED, cancel, FOREIGN),
            surviving,
            (_, _) -> {});
    RecoveredCluster.waitForBackfill(cluster);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void findsARevertedPaymentForPayerAndPayeeByKeyIdAndReference() {
    for (var query :
        List.of(
            List.of("reversed", "IDEMPOTENCY_KEY"),
            List.of(REVERSED.id().toHex(), "ID"),
            List.of(getReference(REVERSED), "REFERENCE"))) {
      String change = " APPLIED REJECTED_INSUFFICIENT_FUNDS ";
      assertThat(describeChanges(0, query.get(0)))
          .containsExactly(query.get(1) + " PAYER" + change + "600000");
      assertThat(describeChanges(1, query.get(0)))
          .containsExactly(query.get(1) + " PAYEE" + change + "-600000");
    }
  }

  @Test
  void showsNoChangeOfOtherBanks() {
    assertThat(describeChanges(0, "foreign")).hasSize(1);
    assertThat(describeChanges(1, "foreign")).isEmpty();
    assertThat(describeChanges(1, getReference(FOREIGN))).isEmpty();
  }

  @Test
  void marksOnlyAPaymentWhoseOutcomeHasChanged() {
    for (String query : List.of("reversed", "uncancelled", getReference(UNCANCELLED))) {
      assertThat(searchPayments(0, query).at("/matches/0/changed_by_incident").toString())
          .as(query)
          .isEqualTo("0");
    }
    assertThat(describeChanges(0, getReference(UNCANCELLED)))
        .containsExactly("REFERENCE PAYER CANCELLED APPLIED -7");

    JsonNode replayed = searchPayments(0, "replayed");
    assertThat(replayed.at("/matches/0/changed_by_incident").isNull()).isTrue();
    assertThat(replayed.get("changes")).isEmpty();
    assertThat(replayed.get("incomplete_reason").isNull()).isTrue();
  }

  @Test
  void showsThePayeeItsReversedCreditInABrowser() throws IOException, InterruptedException {
    Path browser = HeadlessBrowser.findExecutable();
    assumeTrue(browser != null, "Chromium is not in PATH or CHROMIUM");
    String address = cluster.getHost(1).getConfig().operatorListenAddress();

    String page =
        HeadlessBrowser.renderPage(
            browser, "http://" + address + "/#search=" + getReference(REVERSED), directory);

    assertThat(page.substring(page.indexOf("id=\"search-result\""), page.indexOf("id=\"plots\"")))
        .contains("Changed by a fork", "−6,000.00 EUR", "A reference finds only")
        .doesNotContain("Nothing found", "undefined", "NaN");
  }

  private static JsonNode searchPayments(int index, String query) {
    return cluster.getJson(index, "/v1/payments?query=" + query);
  }

  private static List<String> describeChanges(int index, String query) {
    return searchPayments(index, query)
        .path("changes")
        .valueStream()
        .map(
            change ->
                String.join(
                    " ",
                    change.get("matched_by").asString(),
                    change.get("role").asString(),
                    change.get("previous_outcome").asString(),
                    change.get("current_outcome").asString(),
                    change.get("net_change").asString()))
        .toList();
  }

  private static String getReference(EntryContent content) {
    return ((Operation.Transfer) content.operation()).reference().toString();
  }

  private static EntryContent createPayment(String key, String debit, String credit, long amount) {
    long debitAccount = IdParser.parseAccountId(debit);
    return new EntryContent(
        Ids.createGatewayId(Ids.getAccountBank(debitAccount), 1),
        EntryId.fromKey(key),
        new Operation.Transfer(
            debitAccount, IdParser.parseAccountId(credit), amount, new UUID(7, amount)));
  }
}
