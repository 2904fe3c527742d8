package org.zinnia.node.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.audit.RecoveredCluster.createTransfer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;

/**
 * The displaced branch cancels a transfer that the winner applies, pays under an id that the winner
 * cancels, and pays from a funding account that the winner opens in another currency.
 */
@Timeout(240)
class NetChangeTest {
  private static final long FUNDING_ACCOUNT = Ids.createAccountId(0, 9000);

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void recoverFromFork() throws IOException {
    List<EntryContent> displaced = new ArrayList<>();
    for (int bank : List.of(1, 2, 3)) {
      displaced.add(
          new EntryContent(
              Ids.createAdminId(bank),
              0,
              new Operation.ApproveFundingAccount(
                  FUNDING_ACCOUNT, Currency.parseCode("EUR"), 100_000)));
    }
    displaced.add(createTransfer(0, "0:9000", "3:0", 500));
    displaced.add(createCancel(1, 0));
    displaced.add(createTransfer(0, "2:0", "1:0", 40));
    List<EntryContent> surviving = new ArrayList<>();
    surviving.add(
        new EntryContent(
            Ids.createAdminId(0),
            0,
            new Operation.OpenAccount(FUNDING_ACCOUNT, Currency.parseCode("USD"))));
    surviving.add(createTransfer(0, "1:0", "2:0", 700));
    IntStream.range(0, 6).forEach(number -> surviving.add(createCancel(2, number)));
    cluster =
        RecoveredCluster.recoverFromFork(
            directory, NodeHooks.NONE, displaced, surviving, (_, _) -> {});
    RecoveredCluster.waitForBackfill(cluster);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void countsEachTransferInItsOwnCurrency() throws IOException {
    var result =
        RecoveredCluster.verifyBundle(
            cluster, RecoveredCluster.exportBundle(cluster, 0), directory, _ -> {});

    assertThat(result.manifest().summary().netChanges())
        .map(
            change ->
                change.bank()
                    + " "
                    + change.amount()
                    + " "
                    + Currency.formatCode(change.currency()))
        .containsExactly("0 500 EUR", "1 -740 EUR", "2 740 EUR", "3 -500 EUR");
  }

  @Test
  void correctsTheNetChangesOfAVersionTwoBundle() throws IOException {
    var bundle = new EditableBundle(RecoveredCluster.exportBundle(cluster, 0));
    bundle.getObject("/summary/net_changes/1").put("amount", "-40");
    bundle.getObject("/summary/net_changes/2").put("amount", "40");
    byte[] content = bundle.encode();
    content["zinnia-incident-bundle ".length()] = '2';
    int checksumOffset = content.length - Digest.LENGTH;
    byte[] checksum = Digest.createHasher().digest(Arrays.copyOf(content, checksumOffset));
    System.arraycopy(checksum, 0, content, checksumOffset, Digest.LENGTH);

    var result = RecoveredCluster.verifyBundle(cluster, content, directory, _ -> {});

    assertThat(result.manifest().summary().netChanges().get(1).amount()).isEqualTo("-740");
    assertThat(result.findings()).anyMatch(line -> line.contains("recomputed"));
  }

  @Test
  void listsThePaymentFromTheFundingAccountInItsDisplacedCurrency() {
    assertThat(
            cluster.getJson(0, "/v1/incidents/0/reversals").at("/payments/0/currency").asString())
        .isEqualTo("EUR");
  }

  @Test
  void tellsThePayeeThatItsCreditIsCancelled() {
    assertThat(cluster.getJson(1, "/v1/incidents/0/reversals").get("payments"))
        .map(payment -> payment.get("kind").asString() + " " + payment.get("net_change").asString())
        .containsExactly("NOW_APPLIED -700", "REVERSED -40", "ADMINISTRATIVE 0");
    assertThat(
            cluster
                .getJson(1, "/v1/incidents/0/reversals")
                .at("/payments/1/current_outcome")
                .asString())
        .isEqualTo("CANCELLED");
  }

  private static EntryContent createCancel(int bank, long number) {
    return TestNetwork.createPayment(Ids.createGatewayId(bank, 1), number, new Operation.Cancel());
  }
}
