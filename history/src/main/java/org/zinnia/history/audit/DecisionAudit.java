package org.zinnia.history.audit;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.recovery.BranchSelection;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.ClosingRule;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.evidence.Proof;

/** Recomputes a decision's choice of history from its reports, as each of its voters did. */
final class DecisionAudit {
  private DecisionAudit() {}

  static List<BlockId> listCitedBlocks(Decision decision) {
    return decision.reports().stream()
        .flatMap(report -> report.body().getCertificates().stream())
        .map(Certificate::getBlockId)
        .distinct()
        .toList();
  }

  /** Throws unless the reports are valid and sufficient, and the result follows from them. */
  static void verifyDecision(EpochHistory history, int epoch, BlockSource blocks) {
    EpochRecord record = history.getRecords().get(epoch);
    Decision decision = record.decision();
    Committee committee = history.getCommittee(epoch);
    BankSet provenSeats = committee.findBanks(Proof.collectKeys(decision.proofs()));
    verifyReports(history, record, provenSeats);
    BranchSelection selection =
        new BranchSelection(
            epoch,
            history.getStartHeader(epoch),
            decision.reports(),
            id -> requireBranch(blocks, id));
    InvalidDataException.require(
        selection.findConflicts().isEmpty()
            || provenSeats.size() > Thresholds.getFaultBound(committee.getSize()),
        "the reports conflict, but the decision proves only %d keys",
        provenSeats.size());
    InvalidDataException.require(
        selection.getWinner().equals(decision.winner()),
        "the decision chose the block at height %d, but its reports give another at height %d",
        decision.winner().height(),
        selection.getWinner().height());
    InvalidDataException.require(
        selection.findDisplacedSegments().equals(decision.displaced()),
        "the decision's displaced blocks do not follow from its reports");
    // The converse depends on the chain's first block, which a bundle need not have.
    InvalidDataException.require(
        selection.getAttestedHeader().isLegacy() || !record.blockProof().header().isLegacy(),
        "the decision replays by version 3, although its attested block is of version 4");
  }

  private static void verifyReports(EpochHistory history, EpochRecord record, BankSet provenSeats) {
    Decision decision = record.decision();
    // A report verifies the change that it cites.
    List<CommitteeChange> changes =
        Stream.concat(
                record.countedChanges().stream(),
                decision.reports().stream().map(report -> report.body().change()))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    ClosingRule rule =
        ClosingRule.forRecord(
            history.getCommittee(record.getClosedEpoch()), provenSeats, changes, record.waiver());
    BankSet reporters = BankSet.EMPTY;
    for (Report report : decision.reports()) {
      report.verify(history, rule);
      InvalidDataException.require(
          provenSeats.containsAll(report.body().culprits()),
          "the decision lacks a proof that the report of bank %d lists",
          report.bank());
      reporters = reporters.add(report.bank());
    }
    // The reports can rely on another waiver than the certificate, and a record holds only one.
    boolean isWaived =
        record.waiver() != null && rule.committee().isSufficient(reporters.union(provenSeats));
    InvalidDataException.require(
        isWaived || rule.isSufficient(reporters),
        "the decision has only %d reports and %d proven keys",
        reporters.size(),
        provenSeats.size());
  }

  /** The surviving block above the fork must be known, or the branch could be a surviving one. */
  static Branch requireBranch(BlockSource blocks, BlockId tip) {
    Branch branch = Branch.find(blocks, tip);
    if (branch == null
        || (!branch.suffix().isEmpty() && blocks.getCommittedId(branch.forkHeight() + 1) == null)) {
      throw new InvalidDataException(
          "the bundle lacks the reported block at height " + tip.height() + " or an ancestor");
    }
    return branch;
  }
}
