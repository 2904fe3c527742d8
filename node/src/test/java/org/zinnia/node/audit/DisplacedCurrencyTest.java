package org.zinnia.node.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.audit.RecoveredCluster.createTransfer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.history.branch.BranchListing;
import org.zinnia.history.branch.BranchReader;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.history.branch.DisplacedBranch;
import org.zinnia.history.feed.ReversalScan;
import org.zinnia.node.TestCluster;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.node.report.ChangedPayment;
import org.zinnia.node.report.ChangedPayments;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Horizon;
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
    IntStream.range(0, 7).forEach(number -> surviving.add(createTransfer(number, "1:0", "2:0", 1)));

    try (var cluster =
        RecoveredCluster.recoverFromFork(
            directory, NodeHooks.NONE, displaced, surviving, (_, _) -> {})) {
      RecoveredCluster.waitForBackfill(cluster);
      var payments = cluster.getJson(0, "/v1/incidents/0/reversals").get("payments");

      assertThat(payments).hasSize(1);
      assertThat(payments.at("/0/currency").asString()).isEqualTo("EUR");
      assertThat(listCurrenciesOfSplitBranch(cluster)).containsExactly(EUR);
    }
  }

  /** Bank 0's list if the transfer's branch shares all earlier blocks with another branch. */
  private static List<Integer> listCurrenciesOfSplitBranch(TestCluster cluster) {
    var chain = new ChainAccess(cluster.getHost(0));
    ChainHead head = cluster.getHost(0).getHead();
    BranchReader view = new BranchRegistry(chain).listBranches(head).views().getFirst();
    List<BlockId> blocks = view.getBranch().chain();
    long transferHeight =
        view.findResult(createTransfer(0, "0:9000", "3:9000", 500).getKey()).getHeader().height();
    int sharedCount = (int) (transferHeight - blocks.getFirst().height());
    BlockHeader sharedTip = chain.getStore().requireHeader(blocks.get(sharedCount - 1));
    // The scan verifies no certificate.
    var certificate =
        new Certificate(
            Statement.forBlock(StatementKind.COMMIT, sharedTip), BankSet.EMPTY, List.of());
    List<BranchReader> views =
        Stream.of(
                new DisplacedBranch(certificate, blocks.subList(0, sharedCount), 0),
                new DisplacedBranch(view.getBranch().certificate(), blocks, sharedCount))
            .map(branch -> new BranchReader(branch, chain))
            .toList();
    var scan = new ReversalScan(chain, head, new BranchListing(views, List.of(), List.of()), 0);
    var list =
        new ChangedPayments(
            0, cluster.network.genesis(), Horizon.ZERO, _ -> Currency.parseCode("USD"));
    var openingTracker = list.createOpeningTracker();
    for (var proofs = scan.readProofs(); proofs != null; proofs = scan.readProofs()) {
      proofs.forEach(openingTracker);
      proofs.stream().filter(list::isEntryOfBank).forEach(list::addProof);
    }
    return list.listPayments().stream().map(ChangedPayment::currency).toList();
  }
}
