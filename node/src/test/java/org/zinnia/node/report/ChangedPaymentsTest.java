package org.zinnia.node.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringWriter;
import java.time.Instant;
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
import org.zinnia.protocol.entry.Abort;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.testing.ExpectedFailure;

/** Bank 0's list, where every surviving account is in USD. */
class ChangedPaymentsTest {
  private static final long ACCOUNT = Ids.createAccountId(0, 9000);
  private static final int VERSION_5 =
      BlockHeader.RULES_V2 | BlockHeader.RULES_V3 | BlockHeader.RULES_V4 | BlockHeader.RULES_V5;

  private final ChangedPayments payments = createPayments();

  @Test
  void givesDistinctReferencesToTwoRevertedTransfersWithOneNumber() throws IOException {
    payments.addProof(
        createProof(0, 5, BlockHeader.RULES_V2 | BlockHeader.RULES_V3, createTransfer(100)));
    ReversalProof second =
        createProof(1, 9, BlockHeader.RULES_V2 | BlockHeader.RULES_V3, createTransfer(200));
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
  void countsNoReservationAsATransfer() {
    var reservation = new Operation.Reservation(new UUID(1, 1), new UUID(2, 2), 0);
    payments.addProof(
        createProof(0, 4, 0, new EntryContent(Ids.createGatewayId(0, 1), 6, reservation)));
    payments.addProof(createProof(0, 5, 0, createTransfer(100)));

    assertThat(payments.getCount()).isEqualTo(2);
    assertThat(payments.countTransfers()).isEqualTo(1);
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

  @Test
  void ignoresAnOpeningOfAnotherBranch() {
    ReversalProof opening =
        createProof(createHeader(0, 3, 0), createHeader(0, 4, 0), createApproval(1, "EUR"));
    ReversalProof transfer = createProof(0, 5, 0, createTransfer(100));
    payments.addProof(transfer);

    List.of(opening, transfer).forEach(payments.createOpeningTracker());

    assertThat(payments.listPayments())
        .extracting(ChangedPayment::currency)
        .containsExactly(Currency.parseCode("USD"));
  }

  @Test
  void listsOnlyAFinalRejectionOfTheSameTransferAsReversed() {
    assertThat(
            classifyChange(
                createTransfer(100), Outcome.REJECTED_INSUFFICIENT_FUNDS, StatementKind.CONFIRM))
        .isEqualTo(ChangedPayment.Kind.REVERSED);
    assertThat(
            classifyChange(
                createTransfer(100), Outcome.REJECTED_INSUFFICIENT_FUNDS, StatementKind.COMMIT))
        .isEqualTo(ChangedPayment.Kind.NOT_EXECUTED);
  }

  @Test
  void doesNotListATransferAsReversedIfItsOrderCanGetAnotherNumber() {
    assertThat(
            List.of(
                classifyChange(createTransfer(50), Outcome.APPLIED, StatementKind.CONFIRM),
                classifyChange(
                    createTransfer(50), Outcome.REJECTED_INSUFFICIENT_FUNDS, StatementKind.CONFIRM),
                classifyChange(
                    new EntryContent(Ids.createGatewayId(0, 1), 7, new Operation.Cancel()),
                    Outcome.CANCELLED,
                    StatementKind.CONFIRM)))
        .containsOnly(ChangedPayment.Kind.NOT_EXECUTED);
  }

  @Test
  void doesNotListADuplicateOfAnAppliedPaymentAsReversed() {
    assertThat(
            classifyChange(
                createTransfer(100), Outcome.REJECTED_DUPLICATE_REPAYMENT, StatementKind.CONFIRM))
        .isEqualTo(ChangedPayment.Kind.NOT_EXECUTED);
  }

  @Test
  void listsATransferOnceIfItsRejectionBecomesFinalBetweenTwoProofs() {
    for (var kind : List.of(StatementKind.COMMIT, StatementKind.CONFIRM, StatementKind.COMMIT)) {
      payments.addProof(
          createReplacementProof(createTransfer(100), Outcome.REJECTED_INSUFFICIENT_FUNDS, kind));
    }

    assertThat(payments.listPayments())
        .extracting(ChangedPayment::kind)
        .containsExactly(ChangedPayment.Kind.REVERSED);
  }

  @Test
  void listsAFinalCancelOfThePaymentIdAsReversed() {
    var cancel = createPayment(2, new Operation.Cancel());
    var other = createPayment(2, createTransfer(50).operation());

    assertThat(describePayment(cancel, Outcome.CANCELLED, StatementKind.CONFIRM))
        .isEqualTo("REVERSED CANCELLED");
    assertThat(describePayment(cancel, Outcome.CANCELLED, StatementKind.COMMIT))
        .isEqualTo("NOT_EXECUTED CANCELLED");
    assertThat(describePayment(other, Outcome.APPLIED, StatementKind.CONFIRM))
        .isEqualTo("NOT_EXECUTED ID_USED_BY_OTHER_CONTENT");
  }

  @Test
  void takesTheRejectionOfAnotherGatewayAsThatOfThePayment() {
    var repeat = createPayment(2, createTransfer(100).operation());

    assertThat(describePayment(repeat, Outcome.REJECTED_INSUFFICIENT_FUNDS, StatementKind.CONFIRM))
        .isEqualTo("REVERSED REJECTED_INSUFFICIENT_FUNDS");
  }

  @Test
  void booksAPaymentOnceThatTwoGatewaysSentOnDifferentBranches() throws IOException {
    ChangedPayments second = createPayments();
    Operation transfer = createTransfer(100).operation();
    payments.addProof(createProof(0, 5, 0, createPayment(1, transfer)));
    payments.addProof(createProof(0, 6, 0, createPayment(2, transfer)));
    second.addProof(createProof(0, 6, 0, createPayment(2, transfer)));

    assertThat(listEntryReferences(payments)).hasSize(1).isEqualTo(listEntryReferences(second));
  }

  @Test
  void countsAnAbortOfVersionThreeLikeACancel() {
    var gap = new EntryContent(Ids.createGatewayId(0, 1), 7, Abort.forGap(7).toOperation());
    Receipt aborted = createProof(0, 5, 0, gap).displacedReceipt();
    Receipt applied =
        createReplacementProof(createTransfer(100), Outcome.APPLIED, StatementKind.CONFIRM)
            .current();
    payments.addProof(
        new ReversalProof(
            new Receipt(gap, Outcome.REJECTED_MALFORMED, 0, List.of(), aborted.blockProof()),
            null,
            List.of(),
            applied));

    assertThat(payments.listPayments())
        .extracting(ChangedPayment::kind)
        .containsExactly(ChangedPayment.Kind.NOW_APPLIED);
    assertThat(classifyChange(gap, Outcome.REJECTED_MALFORMED, StatementKind.CONFIRM))
        .isEqualTo(ChangedPayment.Kind.NOT_EXECUTED);
  }

  @Test
  void booksNoReversalIfTheLedgerMayHaveForgottenALaterResult() {
    ReversalProof proof = createPaymentProof(createHeader(0, 5, VERSION_5, 1000, Horizon.ZERO));
    ChangedPayments retained = createPayments(new Horizon(3, 999));
    ChangedPayments forgotten = createPayments(new Horizon(30, 1000));

    retained.addProof(proof);
    forgotten.addProof(proof);

    assertThat(retained.listPayments().getFirst().kind())
        .isEqualTo(ChangedPayment.Kind.NOT_EXECUTED);
    ChangedPayment payment = forgotten.listPayments().getFirst();
    assertThat(payment.kind() + " " + payment.currentOutcome()).isEqualTo("UNCERTAIN FORGOTTEN");
    assertThat(payment.computeNetChange(0)).isZero();
    assertThat(forgotten.hasBookings()).isFalse();
  }

  @Test
  void notesInTheNotificationThatItOmitsUncertainOrders() throws Exception {
    ChangedPayments list = createPayments(new Horizon(30, 1000));
    list.addProof(createPaymentProof(createHeader(0, 5, VERSION_5, 1000, Horizon.ZERO)));
    list.addProof(createProof(0, 6, 0, createTransfer(7)));
    StringWriter output = new StringWriter();

    list.writeNotification(output);

    assertThat(CamtMessages.listValues(output.toString(), "AddtlInf").getFirst())
        .contains("UNCERTAIN")
        .hasSizeLessThanOrEqualTo(500);
  }

  @Test
  void takesNoResultOfALaterUseOfTheIdForThatOfTheOrder() {
    Receipt displaced =
        createReceipt(
            createHeader(0, 5, VERSION_5, 1000, Horizon.ZERO), Outcome.REJECTED_INSUFFICIENT_FUNDS);
    Receipt later =
        createReceipt(createHeader(1, 90, VERSION_5, 9000, new Horizon(30, 2000)), Outcome.APPLIED);

    payments.addProof(new ReversalProof(displaced, null, List.of(), later));

    assertThat(payments.listPayments())
        .extracting(ChangedPayment::kind)
        .containsExactly(ChangedPayment.Kind.UNCERTAIN);
  }

  @Test
  void reversesEachOfTwoOrdersWithOneIdUnderItsOwnReference() throws IOException {
    ReversalProof first = createPaymentProof(createHeader(0, 5, VERSION_5, 1000, Horizon.ZERO));
    ReversalProof second =
        createPaymentProof(createHeader(1, 90, VERSION_5, 9000, new Horizon(30, 2000)));
    ReversalProof secondCopy =
        createPaymentProof(createHeader(1, 95, VERSION_5, 9500, new Horizon(40, 3000)));
    List.of(first, second, secondCopy).forEach(payments::addProof);
    ChangedPayments secondIncident = createPayments();
    secondIncident.recordUse(first);
    secondIncident.addProof(second);

    assertThat(listEntryReferences(payments))
        .hasSize(2)
        .doesNotHaveDuplicates()
        .endsWith(listEntryReferences(secondIncident).getFirst());
  }

  @Test
  void givesANowAppliedTransferWithADeadlineTheReferenceOfItsStatementLine() throws IOException {
    BlockHeader replay =
        createHeader(1, 90, VERSION_5 | BlockHeader.REPLAY, 9000, new Horizon(30, 2000));
    Receipt displaced =
        createReceipt(
            createHeader(0, 80, VERSION_5, 8000, new Horizon(20, 1000)),
            Outcome.REJECTED_INSUFFICIENT_FUNDS);

    payments.addProof(
        new ReversalProof(displaced, null, List.of(), createReceipt(replay, Outcome.APPLIED)));

    assertThat(listEntryReferences(payments)).containsExactly(formatStatementReference(replay));
  }

  @Test
  void givesASecondUseOfAnIdAnotherStatementReferenceAndKeepsThoseOfVersionFour()
      throws IOException {
    int version4 = VERSION_5 & ~BlockHeader.RULES_V5;
    String exported = formatOldReference();

    assertThat(formatStatementReference(createHeader(0, 50, version4, 0, new Horizon(20, 0))))
        .isEqualTo(exported);
    assertThat(
            List.of(
                exported,
                formatStatementReference(createHeader(1, 70, VERSION_5, 0, new Horizon(50, 0))),
                formatStatementReference(createHeader(1, 90, VERSION_5, 0, new Horizon(70, 0)))))
        .doesNotHaveDuplicates();
  }

  /** Release 0.4.0 has exported these references, and another one would be booked again. */
  @Test
  @ExpectedFailure("the reference of the second use")
  void givesTwoUsesOfAnIdInBlocksOfVersionFourDistinctReferences() throws IOException {
    int version4 = VERSION_5 & ~BlockHeader.RULES_V5;

    assertThat(formatStatementReference(createHeader(0, 90, version4, 0, new Horizon(60, 0))))
        .as("the reference of the second use")
        .isNotEqualTo(formatStatementReference(createHeader(0, 50, version4, 0, Horizon.ZERO)));
  }

  /**
   * A bank that exports one entry with the commands of 0.4.0 and of this release books it twice.
   */
  @Test
  @ExpectedFailure("the reference of a first use in version 5")
  void givesAFirstUseOfAnIdInVersionFiveTheReferenceThatTheOldCommandExports() throws IOException {
    assertThat(formatStatementReference(createHeader(1, 90, VERSION_5, 0, new Horizon(60, 0))))
        .as("the reference of a first use in version 5")
        .isEqualTo(formatOldReference());
  }

  /** The command of 0.4.0 hashes only the entry's content. */
  private static String formatOldReference() {
    EntryContent content = createPayment(0, createTransfer(100).operation());
    return Digest.compute(content.encode()).toHex().substring(0, 30) + "/D";
  }

  private static String formatStatementReference(BlockHeader header) throws IOException {
    StringWriter output = new StringWriter();
    new CamtWriter(output, CamtWriter.MessageType.STATEMENT)
        .writeBooking(
            new CamtWriter.Booking(
                createPayment(1, createTransfer(100).operation()),
                true,
                false,
                null,
                "TRANSFER",
                false,
                CamtWriter.getUseQualifier(header)));
    return CamtMessages.listValues(output.toString(), "AcctSvcrRef").getFirst();
  }

  private static ReversalProof createPaymentProof(BlockHeader header) {
    return new ReversalProof(createReceipt(header, Outcome.APPLIED), null, List.of(), null);
  }

  /** The receipt is of a payment of 100 with a deadline. */
  private static Receipt createReceipt(BlockHeader header, Outcome outcome) {
    EntryContent content =
        createPayment(
            1,
            ((Operation.Transfer) createTransfer(100).operation())
                .withDeadline(Instant.ofEpochSecond(99)));
    return new Receipt(
        content,
        outcome,
        0,
        List.of(),
        createProof(header, header, content).displacedReceipt().blockProof());
  }

  /** Describes gateway 1's applied payment of 100, whose id has the given result now. */
  private static String describePayment(
      EntryContent content, Outcome outcome, StatementKind certificateKind) {
    Receipt displaced =
        createProof(0, 5, 0, createPayment(1, createTransfer(100).operation())).displacedReceipt();
    Receipt current = createReplacementProof(content, outcome, certificateKind).current();
    ChangedPayments list = createPayments();
    list.addProof(new ReversalProof(displaced, null, List.of(), current));
    ChangedPayment payment = list.listPayments().getFirst();
    return payment.kind() + " " + payment.currentOutcome();
  }

  private static EntryContent createPayment(int gatewayIndex, Operation operation) {
    return new EntryContent(
        Ids.createGatewayId(0, gatewayIndex), EntryId.fromKey("order"), operation);
  }

  /** Returns the kind of an applied transfer of 100 whose number has the given result now. */
  private static ChangedPayment.Kind classifyChange(
      EntryContent content, Outcome outcome, StatementKind certificateKind) {
    ChangedPayments list = createPayments();
    list.addProof(createReplacementProof(content, outcome, certificateKind));
    assertThat(list.listPayments().getFirst().computeNetChange(0)).isEqualTo(100);
    return list.listPayments().getFirst().kind();
  }

  private static ReversalProof createReplacementProof(
      EntryContent content, Outcome outcome, StatementKind certificateKind) {
    BlockHeader header = createHeader(1, 9, 0);
    Statement statement =
        certificateKind == StatementKind.COMMIT
            ? Statement.forBlock(certificateKind, header)
            : Statement.forAttestation(1, header.computeId(), Digest.ZERO)
                .withKind(certificateKind);
    var blockProof =
        new BlockProof(header, null, new Certificate(statement, BankSet.EMPTY, List.of()));
    return new ReversalProof(
        createProof(0, 5, 0, createTransfer(100)).displacedReceipt(),
        null,
        List.of(),
        new Receipt(content, outcome, 0, List.of(), blockProof));
  }

  private static ChangedPayments createPayments() {
    return createPayments(Horizon.ZERO);
  }

  private static ChangedPayments createPayments(Horizon horizon) {
    Genesis genesis = new Genesis("test", List.of(), List.of(), List.of());
    return new ChangedPayments(0, genesis, horizon, _ -> Currency.parseCode("USD"));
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
    return createProof(createHeader(epoch, height, flags), createHeader(epoch, 20, flags), content);
  }

  private static ReversalProof createProof(
      BlockHeader header, BlockHeader tip, EntryContent content) {
    var certificate =
        new Certificate(Statement.forBlock(StatementKind.COMMIT, tip), BankSet.EMPTY, List.of());
    var blockProof = new BlockProof(header, new BlockProof.Descendant(tip, List.of()), certificate);
    return new ReversalProof(
        new Receipt(content, Outcome.APPLIED, 0, List.of(), blockProof), null, List.of(), null);
  }

  private static BlockHeader createHeader(int epoch, long height, int flags) {
    return createHeader(epoch, height, flags, 0, null);
  }

  private static BlockHeader createHeader(
      int epoch, long height, int flags, long timeMillis, Horizon horizon) {
    Digest zero = Digest.ZERO;
    return new BlockHeader(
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
        timeMillis,
        horizon);
  }
}
