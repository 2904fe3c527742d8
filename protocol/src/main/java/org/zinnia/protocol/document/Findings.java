package org.zinnia.protocol.document;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.Receipt;

/** Sentences that tell a reader which key signed what. */
public final class Findings {
  private Findings() {}

  public static String describeEntry(Receipt receipt) {
    EntryContent content = receipt.content();
    return "Entry %d of gateway %s, %s, has the outcome %s at height %d."
        .formatted(
            content.sequence(),
            Ids.formatGatewayId(content.gatewayId()),
            describeOperation(content.operation()),
            receipt.outcome(),
            receipt.blockProof().header().height());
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

  static String describeCertificate(Receipt receipt, EpochHistory history) {
    BankSet signers = receipt.blockProof().certificate().signers();
    return "%d of the %d replicas of epoch %d certified it: banks %s."
        .formatted(
            signers.size(),
            history.getCommittee(receipt.getEpoch()).getSize(),
            receipt.getEpoch(),
            signers);
  }

  /** Throws unless every proof is valid. */
  public static List<String> verifyAndDescribeProofs(List<Proof> proofs, EpochHistory history) {
    List<String> findings = new ArrayList<>();
    findings.add(
        "Replica keys proven to have broken the signing rules: %d."
            .formatted(Culprit.listAll(proofs, history).size()));
    for (Proof proof : proofs) {
      String offense =
          switch (proof.verify(history.getVerifier())) {
            case EQUIVOCATION ->
                "Equivocation (votes in one view for blocks that are not on one chain)";
            case LOCK_VIOLATION ->
                "Lock violation (a commit vote, then a statement that ignores it)";
          };
      findings.add(
          "%s in epoch %d. Each key below signed both %s and %s:"
              .formatted(
                  offense,
                  proof.first().epoch(),
                  describeStatement(proof.first()),
                  describeStatement(proof.second())));
      for (Culprit culprit : Culprit.listAll(List.of(proof), history)) {
        findings.add("  " + describeCulprit(culprit));
      }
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
        ? "a transfer of %d minor units from account %s to account %s with reference %s"
            .formatted(
                transfer.amount(), Ids.formatAccountId(transfer.debitAccount()),
                Ids.formatAccountId(transfer.creditAccount()), transfer.reference())
        : "the operation " + RecordMapper.toJson(operation);
  }
}
