package org.zinnia.protocol.document;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Offense;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.Receipt;

/** Sentences that tell a reader which key signed what. */
public final class Findings {
  private Findings() {}

  public static String describeEntry(Receipt receipt) {
    EntryContent content = receipt.content();
    return "Entry %s of gateway %s, %s, has the outcome %s at height %d."
        .formatted(
            content.id(),
            Ids.formatGatewayId(content.gatewayId()),
            describeOperation(content.operation()),
            receipt.outcome(),
            receipt.blockProof().header().height());
  }

  /** Says when the entry executed, and in which currency if the genesis shows that. */
  static String describeCircumstances(Receipt receipt, Genesis genesis) {
    String time =
        "Its block is dated %s."
            .formatted(Instant.ofEpochMilli(receipt.blockProof().header().timestampMillis()));
    if (!(receipt.content().operation() instanceof Operation.Transfer transfer)) {
      return time;
    }
    // An applied transfer is between accounts of one currency.
    boolean isApplied = receipt.outcome() == Outcome.APPLIED;
    return time
        + genesis.accounts().stream()
            .filter(
                range ->
                    containsAccount(range, transfer.debitAccount())
                        || (isApplied && containsAccount(range, transfer.creditAccount())))
            .findFirst()
            .map(
                range ->
                    " The amount is %s."
                        .formatted(
                            describeAmount(
                                BigInteger.valueOf(transfer.amount()), range.currency())))
            .orElse(
                " The file does not show the currency, because the account was opened after the genesis or does not exist.");
  }

  private static boolean containsAccount(Genesis.AccountRange range, long accountId) {
    return Long.compareUnsigned(accountId - range.firstAccountId(), range.count()) < 0;
  }

  /** Returns, for example, "1250 minor units of EUR (12.50 EUR)". */
  public static String describeAmount(BigInteger minorUnits, int currency) {
    String code = Currency.formatCode(currency);
    return minorUnits
        + " minor units of "
        + code
        + java.util.Currency.getAvailableCurrencies().stream()
            .filter(
                known ->
                    known.getCurrencyCode().equals(code) && known.getDefaultFractionDigits() >= 0)
            .map(
                known ->
                    String.format(
                        Locale.ROOT,
                        " (%,." + known.getDefaultFractionDigits() + "f %s)",
                        new BigDecimal(minorUnits, known.getDefaultFractionDigits()),
                        code))
            .findFirst()
            .orElse("");
  }

  public static String describeCulprit(Culprit culprit) {
    return "bank %d (%s), key %s".formatted(culprit.bank(), culprit.name(), culprit.key());
  }

  public static String describeUnconfirmedCulprit(Culprit culprit) {
    return "Unconfirmed: key %s. An epoch record gives it to bank %d under an admin key that the trusted file lacks; verify with a newer trust anchor."
        .formatted(culprit.key(), culprit.bank());
  }

  /** Says what the verdict rests on beyond {@code anchor}, which {@code history} extends. */
  public static String describeTrust(EpochHistory history, EpochHistory anchor) {
    String assumption =
        history.getEpoch() == anchor.getEpoch()
            ? ""
            : " The trusted file ends at epoch %d, so the later epochs rest on the replica keys of every committee since."
                .formatted(anchor.getEpoch());
    String fingerprint = describeFingerprint(anchor).map(sentence -> " " + sentence).orElse("");
    return "This verdict takes epoch %d as the newest; if it has closed, verify again with a newer trust anchor.%s%s"
        .formatted(history.getEpoch(), assumption, fingerprint);
  }

  /**
   * Returns a sentence if {@code anchor} is compact, so that its chain id does not authenticate it.
   */
  public static Optional<String> describeFingerprint(EpochHistory anchor) {
    return anchor.getFirstEpoch() == 0
        ? Optional.empty()
        : Optional.of(
            "Check that you trust the anchor's fingerprint: "
                + TrustAnchorDocument.computeFingerprint(
                        anchor.getChainId(), anchor.getSummary(anchor.getFirstEpoch()))
                    .toHex());
  }

  static String describeCertificate(Receipt receipt, EpochHistory history, EpochHistory anchor) {
    return describeCertificate(receipt.blockProof().certificate(), history, anchor);
  }

  static String describeCertificate(
      Certificate certificate, EpochHistory history, EpochHistory anchor) {
    int epoch = certificate.statement().epoch();
    return "%d of the %d replicas of epoch %d certified it: banks %s.%s"
        .formatted(
            certificate.signers().size(),
            history.getCommittee(epoch).getSize(),
            epoch,
            certificate.signers(),
            describeUnconfirmedSigners(certificate, history, anchor));
  }

  /**
   * Returns nothing, or a space and a sentence if {@code anchor} does not tie a signer's key to its
   * bank.
   */
  public static String describeUnconfirmedSigners(
      Certificate certificate, EpochHistory history, EpochHistory anchor) {
    Committee committee = history.getCommittee(certificate.statement().epoch());
    BankSet unconfirmed =
        certificate
            .signers()
            .filter(
                bank ->
                    !Attribution.isConfirmedKey(
                        bank, committee.getKeys(bank).getFirst(), history, anchor));
    return unconfirmed.isEmpty()
        ? ""
        : " Unconfirmed: the trusted file does not tie the keys of banks %s to them."
            .formatted(unconfirmed);
  }

  static String describeFinality(Receipt receipt, EpochHistory history) {
    int epoch = receipt.getEpoch();
    return switch (history.classifyBlockProof(receipt.blockProof())) {
      case FINAL ->
          epoch == history.getEpoch()
              ? "The receipt is final: a supermajority has confirmed its block."
              : "The receipt is final: its block is in the history that the change of epoch %d kept."
                  .formatted(epoch);
      case SAVED ->
          "The receipt is saved. It becomes final when a supermajority confirms its block.";
      case CERTIFIED_IN_CLOSED_EPOCH ->
          "The receipt is only certified in epoch %d, which is closed. It does not show that its block is in the history; 'zinnia receipt finalize' adds that proof if there is one."
              .formatted(epoch);
    };
  }

  /** {@code proofs} are verified. Only the keys of {@code culprits} are named. */
  public static List<String> describeProofs(List<Proof> proofs, Attribution culprits) {
    List<String> findings = new ArrayList<>();
    findings.add(
        "Replica keys proven to have broken the signing rules: %d."
            .formatted(culprits.confirmed().size() + culprits.unconfirmed().size()));
    for (Proof proof : proofs) {
      String offense =
          Offense.isSameView(proof.first(), proof.second())
              ? "Equivocation (votes in one view for blocks that are not on one chain)"
              : "Lock violation (a commit vote, then a statement that ignores it)";
      findings.add(
          "%s in epoch %d. Each key below signed both %s and %s:"
              .formatted(
                  offense,
                  proof.first().epoch(),
                  describeStatement(proof.first()),
                  describeStatement(proof.second())));
      Set<PublicKey> keys = Proof.collectKeys(List.of(proof));
      culprits.confirmed().stream()
          .filter(culprit -> keys.contains(culprit.key()))
          .forEach(culprit -> findings.add("  " + describeCulprit(culprit)));
      culprits.unconfirmed().stream()
          .filter(culprit -> keys.contains(culprit.key()))
          .forEach(culprit -> findings.add("  " + describeUnconfirmedCulprit(culprit)));
    }
    return findings;
  }

  private static String describeStatement(Statement statement) {
    return statement.kind() == StatementKind.REPORT
        ? "a recovery report whose highest commit vote is at " + statement.justifyRank()
        : "a %s vote for block %s at %s with justify rank %s"
            .formatted(
                statement.kind(), statement.blockHash(), statement.rank(), statement.justifyRank());
  }

  private static String describeOperation(Operation operation) {
    return operation instanceof Operation.Transfer transfer
        ? "a transfer of %d minor units from account %s to account %s with reference %s%s"
            .formatted(
                transfer.amount(),
                Ids.formatAccountId(transfer.debitAccount()),
                Ids.formatAccountId(transfer.creditAccount()),
                transfer.reference(),
                transfer.notAfterMillis() == null
                    ? ""
                    : " and the deadline " + Instant.ofEpochMilli(transfer.notAfterMillis()))
        : "the operation " + RecordMapper.toJson(operation);
  }
}
