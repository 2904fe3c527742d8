package org.zinnia.node.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.audit.RecoveredCluster.createTransfer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

/**
 * On the displaced branch, the other banks open bank 0's funding account in EUR, and it pays an
 * account that the genesis lacks. On the winner, bank 0 opens the same account id in USD.
 */
@Timeout(240)
class DisplacedCurrencyTest {
  private static final long FUNDING_ACCOUNT = Ids.createAccountId(0, 9000);
  private static final int EUR = Currency.parseCode("EUR");

  @Test
  void listsAPaymentBetweenTwoNewAccountsInItsDisplacedCurrency(@TempDir Path directory)
      throws IOException {
    List<EntryContent> displaced = new ArrayList<>();
    var approval = new Operation.ApproveFundingAccount(FUNDING_ACCOUNT, EUR, 100_000);
    for (int bank : List.of(1, 2, 3)) {
      displaced.add(new EntryContent(Ids.createAdminId(bank), 0, approval));
    }
    var payeeOpening = new Operation.OpenAccount(Ids.createAccountId(3, 9000), EUR);
    displaced.add(new EntryContent(Ids.createAdminId(3), 1, payeeOpening));
    displaced.add(createTransfer(0, "0:9000", "3:9000", 500));
    List<EntryContent> surviving = new ArrayList<>();
    var payerOpening = new Operation.OpenAccount(FUNDING_ACCOUNT, Currency.parseCode("USD"));
    surviving.add(new EntryContent(Ids.createAdminId(0), 0, payerOpening));
    IntStream.range(0, 7)
        .forEach(sequence -> surviving.add(createTransfer(sequence, "1:0", "2:0", 1)));

    try (var cluster =
        RecoveredCluster.recoverFromFork(
            directory, NodeHooks.NONE, displaced, surviving, (_, _) -> {})) {
      RecoveredCluster.waitForBackfill(cluster);
      var payments = cluster.getJson(0, "/v1/incidents/0/reversals").get("payments");

      assertThat(payments).hasSize(1);
      assertThat(payments.at("/0/currency").asString()).isEqualTo("EUR");
    }
  }
}
