package org.zinnia.node.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.zinnia.history.audit.CaseAudit;
import org.zinnia.node.TestNetwork;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.document.Attribution;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.document.Verdict;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;

/** The audit does not verify the receipts. */
class CaseAuditTest {
  private static final EntryId ID = EntryId.fromKey("order");

  private final CaseAudit audit =
      new CaseAudit(new EpochHistory(TestNetwork.generate(4).genesis(), LibraryVerifier.INSTANCE));

  @Test
  void findsAForkInTwoResultsFromGatewaysOfOneBank() {
    addReceipt("first", Ids.createGatewayId(0, 1), 100, 5, 0);
    addReceipt("other bank", Ids.createGatewayId(1, 1), 200, 5, 0);
    addReceipt("second", Ids.createGatewayId(0, 2), 200, 6, 4);

    assertThat(audit.getDisagreements())
        .singleElement()
        .asString()
        .startsWith("first and second give different results for payment " + ID + " of bank 0");
  }

  @Test
  void acceptsASecondUseOfAnIdThatTheHorizonHasPassed() {
    addReceipt("later", Ids.createGatewayId(0, 1), 200, 9, 5);
    addReceipt("earlier", Ids.createGatewayId(0, 1), 100, 5, 0);
    assertThat(audit.getDisagreements()).isEmpty();

    addReceipt("forked", Ids.createGatewayId(0, 1), 300, 9, 5);

    assertThat(audit.getDisagreements()).singleElement().asString().startsWith("later and forked");
  }

  @Test
  void findsAForkInOneReferenceThatTwoIdsOfABankPayWithinTheRetention() {
    addPayment("first", 0, 1, 5, 0);
    addPayment("first", 0, 1, 5, 0);
    addPayment("other bank", 1, 1, 5, 0);
    addPayment("no reference", 0, 0, 5, 0);
    addPayment("no reference either", 0, 0, 5, 0);
    addPayment("after the retention", 0, 1, 9, 5);
    assertThat(audit.getDisagreements()).isEmpty();

    addPayment("second", 0, 1, 5, 0);

    assertThat(audit.getDisagreements())
        .singleElement()
        .asString()
        .startsWith("first and second both pay the reference " + new UUID(0, 1) + " of bank 0");
  }

  private void addPayment(String key, int bank, long reference, long height, long horizonHeight) {
    var transfer = new Operation.Transfer(0, 1, 100, new UUID(0, reference));
    var content = new EntryContent(Ids.createGatewayId(bank, 1), EntryId.fromKey(key), transfer);
    addReceipt(key, content, height, horizonHeight);
  }

  private void addReceipt(
      String name, int gatewayId, long amount, long height, long horizonHeight) {
    var transfer = new Operation.Transfer(0, 1, amount, new UUID(0, 0));
    addReceipt(name, new EntryContent(gatewayId, ID, transfer), height, horizonHeight);
  }

  private void addReceipt(String name, EntryContent content, long height, long horizonHeight) {
    Digest zero = Digest.ZERO;
    var header =
        new BlockHeader(
            zero,
            0,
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
            BlockHeader.CURRENT_RULES,
            0,
            new Horizon(horizonHeight, 0));
    var certificate =
        new Certificate(Statement.forBlock(StatementKind.COMMIT, header), BankSet.EMPTY, List.of());
    var receipt =
        new Receipt(
            content, Outcome.APPLIED, 0, List.of(), new BlockProof(header, null, certificate));
    audit.addDocument(
        name,
        new ReceiptDocument(zero, receipt, List.of()),
        new Verdict(List.of(), BlockVerdict.SAVED, null, Attribution.EMPTY));
  }
}
