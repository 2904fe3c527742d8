package org.zinnia.node.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** Bank 0's list, where every surviving account is in USD. */
class ChangedPaymentsTest {
  private static final long ACCOUNT = Ids.createAccountId(0, 9000);

  private final ChangedPayments payments = createPayments();

  @Test
  void givesDistinctReferencesToTwoRevertedTransfersWithOneNumber() throws IOException {
    payments.addProof(createProof(0, 5, BlockHeader.CURRENT_RULES, createTransfer(100)));
    ReversalProof second = createProof(1, 9, BlockHeader.CURRENT_RULES, createTransfer(200));
    payments.addProof(second);
    ChangedPayments secondIncident = createPayments();
    secondIncident.addProof(second);

    assertThat(listEntryReferences(payments))
        .hasSize(2)
        .doesNotHaveDuplicates()
        .allSatisfy(reference -> assertThat(reference).hasSizeLessThan(35))
        .endsWith(listEntryReferences(secondIncident).getFirst());
  }

  @Test
  void keepsTheReferenceThatThePreviousReleaseExported() throws IOException {
    payments.addProof(createProof(0, 5, BlockHeader.RULES_V2, createTransfer(100)));

    assertThat(listEntryReferences(payments)).containsExactly("0:1/7/DR");
  }

  @Test
  void takesTheCurrencyFromTheLastOpeningThatAnyReplicaProves() {
    ReversalProof earlier = createProof(0, 3, 0, createApproval(1, "GBP"));
    ReversalProof later = createProof(0, 4, 0, createApproval(2, "EUR"));
    ReversalProof transfer = createProof(0, 5, 0, createTransfer(100));
    payments.addProof(transfer);

    List.of(earlier, transfer).forEach(payments.createOpeningTracker());
    List.of(earlier, later, transfer).forEach(payments.createOpeningTracker());
    List.of(earlier, transfer).forEach(payments.createOpeningTracker());
    List.of(transfer).forEach(payments.createOpeningTracker());

    assertThat(payments.listPayments())
        .extracting(ChangedPayment::currency)
        .containsExactly(Currency.parseCode("EUR"));
  }

  private static ChangedPayments createPayments() {
    Genesis genesis = new Genesis("test", List.of(), List.of(), List.of());
    return new ChangedPayments(0, genesis, _ -> Currency.parseCode("USD"));
  }

  private static List<String> listEntryReferences(ChangedPayments list) throws IOException {
    StringWriter output = new StringWriter();
    list.writeNotification(output);
    return CamtMessages.listValues(output.toString(), "AcctSvcrRef");
  }

  private static EntryContent createTransfer(long amount) {
    return new EntryContent(
        Ids.createGatewayId(0, 1),
        7,
        new Operation.Transfer(ACCOUNT, Ids.createAccountId(1, 9000), amount, new UUID(0, 0)));
  }

  private static EntryContent createApproval(int bank, String currency) {
    return new EntryContent(
        Ids.createAdminId(bank),
        0,
        new Operation.ApproveFundingAccount(ACCOUNT, Currency.parseCode(currency), 1000));
  }

  /** The list does not verify its proofs. */
  private static ReversalProof createProof(
      int epoch, long height, int flags, EntryContent content) {
    Digest zero = Digest.ZERO;
    var header =
        new BlockHeader(
            zero,
            epoch,
            Instance.MAIN,
            1,
            height,
            zero,
            Rank.ZERO,
            zero,
            zero,
            zero,
            1,
            zero,
            1,
            0,
            flags,
            0);
    var certificate =
        new Certificate(Statement.forBlock(StatementKind.COMMIT, header), BankSet.EMPTY, List.of());
    var receipt =
        new Receipt(
            content, Outcome.APPLIED, 0, List.of(), new BlockProof(header, null, certificate));
    return new ReversalProof(receipt, null, List.of(), null);
  }
}
