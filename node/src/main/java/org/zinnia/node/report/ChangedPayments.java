package org.zinnia.node.report;

import java.io.IOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;
import org.zinnia.history.incident.Reversal;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.entry.AccountOpening;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Collects one bank's reversal proofs, and writes them as CSV and as camt.054. */
public final class ChangedPayments {
  public static final String CSV_FILE_NAME = "changed-payments.csv";
  public static final String NOTIFICATION_FILE_NAME = "changed-payments.camt.054.xml";

  /** Accompanies a list with bookings. At most 500 characters, without markup. */
  public static final String REVERSAL_NOTE =
      "A reversal undoes one booking. A NOT_EXECUTED order can still be paid, or be paid already. Neither refund an order nor pay it again before its own idempotency key has a final rejection or cancel, and never after DUPLICATE_REPAYMENT.";

  /** Accompanies a list with the kind UNCERTAIN. Both notes together have that limit too. */
  public static final String UNCERTAIN_NOTE =
      "The ledger may have forgotten a later result of each UNCERTAIN order, so it has no booking. Look for its id in 'zinnia account statement' before you correct your books.";

  /** The ISO 4217 code for no currency. */
  private static final int UNKNOWN_CURRENCY = Currency.parseCode("XXX");

  private static final List<String> COLUMNS =
      Stream.of(
              List.of("kind", "incident"),
              EntryColumns.NAMES,
              List.of(
                  "previous_outcome", "current_outcome", "currency", "net_change", "proof_file"))
          .flatMap(List::stream)
          .toList();

  /**
   * An entry that several branches displaced needs one correction. Its proofs can differ in kind,
   * because a rejection can become final between them.
   */
  private record Change(EntryContent content, int direction, long useQualifier) {}

  /**
   * The block time of the first reverted receipt of one order, and the qualifier of its reversal's
   * reference.
   */
  private record RevertedUse(long timeMillis, long qualifier) {}

  /** {@code tip} is the certified block, so all blocks under it are of one branch. */
  private record DisplacedAccount(BlockId tip, long accountId) {}

  private record DisplacedOpening(long height, int leafIndex, int currency) {}

  private static final Comparator<DisplacedOpening> LOG_ORDER =
      Comparator.comparingLong(DisplacedOpening::height)
          .thenComparingInt(DisplacedOpening::leafIndex);

  private final int bank;
  private final GenesisAccounts genesisAccounts;
  private final Horizon horizon;
  private final LongToIntFunction findAccountCurrency;
  private final Map<EntryContent, RevertedUse> lastUses = new HashMap<>();
  private final Map<String, DisplacedOpening> openingsByProofFile = new HashMap<>();
  private final Map<Change, ChangedPayment> payments = new LinkedHashMap<>();

  /**
   * {@code findAccountCurrency} returns 0 for an account of {@code bank} that is not open.
   *
   * @param horizon the present one of the committed chain
   */
  public ChangedPayments(
      int bank, Genesis genesis, Horizon horizon, LongToIntFunction findAccountCurrency) {
    this.horizon = horizon;
    this.bank = bank;
    genesisAccounts = new GenesisAccounts(genesis);
    this.findAccountCurrency = findAccountCurrency;
  }

  /** Returns false for another bank's approval, which only tells a currency. */
  public boolean isEntryOfBank(ReversalProof proof) {
    EntryContent content = proof.displacedReceipt().content();
    return content.operation() instanceof Operation.Transfer
        || Ids.getGatewayBank(content.gatewayId()) == bank;
  }

  /**
   * Returns a consumer for all verified proofs of one replica's feed with openings, in its order. A
   * displaced branch can have opened an account alone, or in another currency. A replica can omit
   * an opening, so the last one that any replica proves for a transfer decides.
   */
  public Consumer<ReversalProof> createOpeningTracker() {
    Map<DisplacedAccount, DisplacedOpening> lastOpenings = new HashMap<>();
    return proof -> {
      Receipt displaced = proof.displacedReceipt();
      Operation operation = displaced.content().operation();
      long height = displaced.blockProof().header().height();
      BlockId tip = displaced.blockProof().certificate().getBlockId();
      AccountOpening opening = AccountOpening.fromResult(operation, displaced.outcome());
      if (opening != null) {
        lastOpenings.put(
            new DisplacedAccount(tip, opening.accountId()),
            new DisplacedOpening(height, displaced.leafIndex(), opening.currency()));
      } else if (displaced.outcome() == Outcome.APPLIED
          && operation instanceof Operation.Transfer transfer) {
        DisplacedOpening last =
            lastOpenings.get(new DisplacedAccount(tip, selectAccount(transfer)));
        if (last != null && last.height <= height) {
          openingsByProofFile.merge(
              ChangedPayment.formatProofFileName(displaced), last, BinaryOperator.maxBy(LOG_ORDER));
        }
      }
    };
  }

  /**
   * Takes the verified proofs of reverted entries that satisfy {@link #isEntryOfBank}, in log
   * order.
   */
  public void addProof(ReversalProof proof) {
    ChangedPayment payment =
        ChangedPayment.of(proof, horizon, recordUse(proof), this::findSurvivingCurrency);
    payments.merge(
        new Change(
            Reversal.omitGateway(payment.content()),
            payment.kind().getDirection(),
            payment.useQualifier()),
        payment,
        BinaryOperator.minBy(Comparator.comparing(ChangedPayment::kind)));
  }

  /**
   * Takes a proof like {@link #addProof}, without listing it. Returns 0 unless an earlier order
   * with the same id and values was reverted too, because its reversal needs another reference.
   */
  public long recordUse(ReversalProof proof) {
    Receipt displaced = proof.displacedReceipt();
    EntryContent content = Reversal.omitGateway(displaced.content());
    RevertedUse use = lastUses.get(content);
    if (use == null || ChangedPayment.isLaterUse(use.timeMillis, displaced)) {
      BlockHeader header = displaced.blockProof().header();
      use =
          new RevertedUse(header.timestampMillis(), use == null ? 0 : header.getHorizon().height());
      lastUses.put(content, use);
    }
    return use.qualifier;
  }

  public int getCount() {
    return payments.size();
  }

  /** Unlike {@link #getCount}, it omits reservations, cancels and administrative entries. */
  public long countTransfers() {
    return payments.keySet().stream()
        .filter(change -> change.content.operation() instanceof Operation.Transfer)
        .count();
  }

  /** Returns the most urgent kind first, and each kind in log order. */
  public List<ChangedPayment> listPayments() {
    return payments.values().stream()
        .map(this::applyOpening)
        .sorted(Comparator.comparing(ChangedPayment::kind))
        .toList();
  }

  /** Returns the number of payments of every kind. */
  public ObjectNode describeCounts() {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    for (ChangedPayment.Kind kind : ChangedPayment.Kind.values()) {
      json.put(
          kind.name(),
          payments.values().stream().filter(payment -> payment.kind() == kind).count());
    }
    return json;
  }

  /** The schema admits no notification without an account. */
  public boolean hasBookings() {
    return payments.values().stream().anyMatch(payment -> payment.kind().hasBooking());
  }

  public void writeCsv(Writer output) {
    CsvWriter writer = new CsvWriter(output, COLUMNS);
    for (ChangedPayment payment : listPayments()) {
      List<Object> cells = new ArrayList<>(List.of(payment.kind().name(), payment.incident()));
      cells.addAll(EntryColumns.listCells(payment.content()));
      Collections.addAll(
          cells,
          payment.previousOutcome().name(),
          payment.currentOutcome(),
          payment.currency() == 0 ? "" : Currency.formatCode(payment.currency()),
          payment.computeNetChange(bank),
          payment.proofFileName());
      writer.writeRow(cells);
    }
    writer.finishTable();
  }

  /** Writes one notification for each account and change. Requires {@link #hasBookings}. */
  public void writeNotification(Writer output) throws IOException {
    boolean hasUncertainty =
        payments.values().stream()
            .anyMatch(payment -> payment.kind() == ChangedPayment.Kind.UNCERTAIN);
    CamtWriter writer =
        new CamtWriter(
            output,
            CamtWriter.MessageType.NOTIFICATION,
            hasUncertainty ? REVERSAL_NOTE + " " + UNCERTAIN_NOTE : REVERSAL_NOTE);
    for (ChangedPayment payment : listPayments()) {
      if (payment.kind().hasBooking()) {
        Operation.Transfer transfer = (Operation.Transfer) payment.content().operation();
        writeBooking(writer, payment, transfer.debitAccount(), true);
        writeBooking(writer, payment, transfer.creditAccount(), false);
      }
    }
    writer.finishMessage();
  }

  private void writeBooking(
      CamtWriter writer, ChangedPayment payment, long accountId, boolean isDebitSide)
      throws IOException {
    if (Ids.getAccountBank(accountId) == bank) {
      writer.startAccount(
          accountId, payment.currency() == 0 ? UNKNOWN_CURRENCY : payment.currency(), null);
      writer.writeBooking(
          new CamtWriter.Booking(
              payment.content(),
              isDebitSide,
              payment.kind() != ChangedPayment.Kind.NOW_APPLIED,
              payment.currentTime(),
              payment.kind().name(),
              payment.hasHashedReference(),
              payment.useQualifier()));
      writer.finishAccount();
    }
  }

  private ChangedPayment applyOpening(ChangedPayment payment) {
    DisplacedOpening opening = openingsByProofFile.get(payment.proofFileName());
    return opening == null ? payment : payment.withCurrency(opening.currency);
  }

  private int findSurvivingCurrency(Operation.Transfer transfer) {
    // An applied transfer has one currency, and an account of the genesis has its own on every
    // branch.
    for (long accountId : List.of(transfer.debitAccount(), transfer.creditAccount())) {
      Genesis.AccountRange range = genesisAccounts.findRange(accountId);
      if (range != null) {
        return range.currency();
      }
    }
    return findAccountCurrency.applyAsInt(selectAccount(transfer));
  }

  private long selectAccount(Operation.Transfer transfer) {
    return Ids.getAccountBank(transfer.debitAccount()) == bank
        ? transfer.debitAccount()
        : transfer.creditAccount();
  }
}
