package org.zinnia.node.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.audit.HeadlessBrowser;
import org.zinnia.node.report.CamtWriter;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

/** Bank 0 pays bank 1 once, and lacks the funds for a second payment. */
@Timeout(120)
class PaymentSearchTest {
  private static final String KEY = "<img src=x> order+1 & 100% é";
  private static final UUID REFERENCE = UUID.fromString("eb6305c9-1f7f-49de-aed0-16487c27b42d");
  private static final EntryContent PAID = createPayment(KEY, 1234, REFERENCE);
  private static final EntryContent REJECTED = createPayment("large", 1L << 40, new UUID(1, 2));

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void commitPayments() throws IOException {
    cluster = new TestCluster(directory, 4);
    cluster.startAllNodes();
    cluster.commitEntry(0, PAID);
    cluster.commitEntry(0, REJECTED);
    for (int index : List.of(1, 2)) {
      TestNetwork.waitUntil(
          "the commit", () -> cluster.findReceipt(index, REJECTED.getKey()) != null);
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void findsAPaymentOnlyForItsPayerAndItsPayee() {
    for (var query :
        List.of(
            List.of(KEY, "IDEMPOTENCY_KEY"),
            List.of("\u00a0" + KEY + " ", "TRIMMED_KEY"),
            List.of(PAID.id().toHex(), "ID"),
            List.of(" " + PAID.getKey() + " ", "ID"),
            List.of(CamtWriter.formatClearingReference(PAID), "ID"),
            List.of(REFERENCE.toString(), "REFERENCE"),
            List.of("EB6305C91F7F49DEAED016487C27B42D", "REFERENCE"))) {
      assertThat(searchPayments(0, query.get(0))).containsExactly(query.get(1) + " PAYER APPLIED");
      assertThat(searchPayments(1, query.get(0))).containsExactly(query.get(1) + " PAYEE APPLIED");
      assertThat(searchPayments(2, query.get(0))).isEmpty();
    }
  }

  @Test
  void showsARejectionOnlyToThePayer() {
    assertThat(searchPayments(0, "large"))
        .containsExactly("IDEMPOTENCY_KEY PAYER REJECTED_INSUFFICIENT_FUNDS");
    assertThat(searchPayments(1, "large")).isEmpty();
  }

  @Test
  void findsNothingForAnotherBanksIdOrAnUnusedValue() {
    for (String query : List.of("3/" + PAID.id(), "lar ge", " ", "0".repeat(32))) {
      assertThat(searchPayments(0, query)).as(query).isEmpty();
    }
  }

  @Test
  void refusesAnEmptyOrOversizedQuery() {
    for (String parameters : List.of("", "?query=", "?query=" + "a".repeat(257))) {
      var response = cluster.sendRequest(0, "/v1/payments" + parameters, null);

      assertThat(response.statusCode()).isEqualTo(400);
      assertThat(response.body()).contains("expected 1 to 256");
    }
  }

  @Test
  void showsTheResultInABrowserWithTheQueryAsText() throws IOException, InterruptedException {
    Path browser = HeadlessBrowser.findExecutable();
    assumeTrue(browser != null, "Chromium is not in PATH or CHROMIUM");
    String address = cluster.getHost(1).getConfig().operatorListenAddress();

    String page =
        HeadlessBrowser.renderPage(
            browser, "http://" + address + "/#search=" + encodeQuery(KEY), directory);

    assertThat(page)
        .contains("&lt;img src=x&gt; order+1 &amp; 100% é", "Payee", "0:0 → 1:1, 12.34 EUR")
        .contains(PAID.id().toHex(), REFERENCE.toString())
        .doesNotContain("<img src=\"x\"", "undefined", "NaN");
  }

  private static List<String> searchPayments(int index, String query) {
    return cluster
        .getJson(index, "/v1/payments?query=" + encodeQuery(query))
        .get("matches")
        .valueStream()
        .map(
            match ->
                String.join(
                    " ",
                    match.get("matched_by").asString(),
                    match.get("role").asString(),
                    match.get("outcome").asString()))
        .toList();
  }

  private static String encodeQuery(String query) {
    return URLEncoder.encode(query, StandardCharsets.UTF_8);
  }

  private static EntryContent createPayment(String key, long amount, UUID reference) {
    return new EntryContent(
        Ids.createGatewayId(0, 1),
        EntryId.fromKey(key),
        new Operation.Transfer(
            Ids.createAccountId(0, 0), Ids.createAccountId(1, 1), amount, reference));
  }
}
