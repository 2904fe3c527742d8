package org.zinnia.consensus.recovery;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.chain.Executor;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.evidence.ProofExtractor;
import org.zinnia.consensus.evidence.ProofPool;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.evidence.Proof;

/** Composes a decision as a leader and checks one as a voter. */
final class DecisionRules {
  /** The header of the decision's block records {@code rules}, which its replay follows. */
  record VersionedDecision(Decision decision, RuleVersion rules) {}

  private final ReplicaContext context;
  private final Executor executor;
  private final ProofPool proofs;
  private final ProofExtractor extractor;
  private final Governance governance;
  private final ReportPool reports;
  private long sufficientSinceMillis = Long.MAX_VALUE;
  private List<Report> predictingReports = List.of();
  private @Nullable VersionedDecision expectedDecision;
  private boolean hasValidDecision;

  DecisionRules(
      ReplicaContext context,
      Executor executor,
      BlockFetcher fetcher,
      ProofPool proofs,
      Governance governance,
      ReportPool reports) {
    this.context = context;
    this.executor = executor;
    this.proofs = proofs;
    this.governance = governance;
    this.reports = reports;
    extractor = new ProofExtractor(context, fetcher, proofs);
  }

  /** Fetches the reported blocks. Returns whether a sufficient set of reports is usable. */
  boolean pollReports() {
    BankSet provenSeats = proofs.getProvenSeats();
    boolean isSufficient =
        governance
            .createClosingRule(provenSeats)
            .isSufficient(ReportPool.collectBanks(reports.pollUsableReports(provenSeats)));
    if (isSufficient) {
      sufficientSinceMillis = Math.min(sufficientSinceMillis, context.getTimeMillis());
    }
    return isSufficient;
  }

  /**
   * Returns the plan of the last valid decision, or else of one over all reports that are expected
   * to become usable. It is only a hint.
   */
  @Nullable ReplayPlan predictPlan() {
    List<Report> linked =
        hasValidDecision ? predictingReports : reports.pollLinkedReports(proofs.getProvenSeats());
    if (!linked.equals(predictingReports)) {
      predictingReports = linked;
      BranchSelection selection = reports.selectBranch(linked);
      expectedDecision =
          selectVersion(
              selection,
              new Decision(
                  linked,
                  proofs.selectCurrentProofs(),
                  null,
                  selection.getWinner(),
                  selection.findDisplacedSegments(),
                  List.of()));
    }
    return expectedDecision == null
        ? null
        : ReplayPlan.of(expectedDecision.decision, expectedDecision.rules, context.getCommittee());
  }

  boolean hasHadSufficientReports() {
    return sufficientSinceMillis != Long.MAX_VALUE;
  }

  /** Returns null while reports, blocks or proofs are missing. */
  @Nullable VersionedDecision composeDecision() {
    if (!pollReports()) {
      return null;
    }
    BankSet provenSeats = proofs.getProvenSeats();
    List<Report> usable = reports.pollUsableReports(provenSeats);
    BankSet awaited =
        context
            .getCommittee()
            .getBanks()
            .subtract(provenSeats)
            .subtract(ReportPool.collectBanks(usable));
    boolean isGraceOver =
        context.getTimeMillis() - sufficientSinceMillis >= context.getTimeouts().getGraceMillis();
    if (!isGraceOver && !awaited.filter(context.getPeers()::isReachable).isEmpty()) {
      return null;
    }
    // The selection needs every header, and a read can have found one damaged since the last poll.
    if (!usable.stream().allMatch(reports::pollBlocks)) {
      return null;
    }
    BranchSelection selection = reports.selectBranch(usable);
    for (BranchSelection.Conflict conflict : selection.findConflicts()) {
      if (!exceedsFaultBound(proofs.getProvenSeats())
          && !(extractor.extractProofs(
                  conflict.committed(), conflict.conflicting(), conflict.branch())
              && exceedsFaultBound(proofs.getProvenSeats()))) {
        return null;
      }
    }
    List<Proof> selectedProofs = proofs.selectCurrentProofs();
    VersionedDecision decision =
        deriveDecision(usable, selectedProofs, selectChange(usable, selectedProofs), selection);
    expectDecision(decision);
    return decision;
  }

  /**
   * Throws unless the reports, proofs and change are valid and sufficient. Adopts the proofs and
   * the change.
   */
  void verifyInputs(Decision decision) {
    BankSet provenSeats = findProvenSeats(decision);
    // Every replica and client stores and verifies the decision, so its size must be bounded.
    InvalidDataException.require(
        decision.proofs().size() <= provenSeats.size(),
        "the decision has %d proofs against %d seats",
        decision.proofs().size(),
        provenSeats.size());
    for (Proof proof : decision.proofs()) {
      if (!proofs.getProofs().contains(proof)) {
        proof.verify(context.getVerifier());
        proofs.addProof(proof);
      }
    }
    CommitteeChange change = decision.change();
    if (change != null) {
      InvalidDataException.require(
          change.isCompatibleWith(decision.proofs()),
          "the decision has a proof, and a committee change with a seat that is not fresh");
      governance.addChange(change);
    }
    int previousBank = -1;
    for (Report report : decision.reports()) {
      InvalidDataException.require(
          report.bank() > previousBank, "the decision's reports are not in ascending order");
      previousBank = report.bank();
      reports.verifyReport(report);
      InvalidDataException.require(
          provenSeats.containsAll(report.body().culprits()),
          "the decision lacks a proof that bank %d lists",
          report.bank());
    }
    reports.verifyFreshSeatLimit(decision.reports());
    CommitteeChange cited = findHighestCitedChange(decision.reports());
    InvalidDataException.require(
        cited == null
            || (change == null
                ? !cited.isCompatibleWith(decision.proofs())
                : change.number() >= cited.number()),
        "the decision lacks the highest committee change that its reports cite");
    InvalidDataException.require(
        governance
            .createClosingRule(provenSeats)
            .isSufficient(ReportPool.collectBanks(decision.reports())),
        "%d reports and %d proven culprits are not sufficient",
        decision.reports().size(),
        provenSeats.size());
  }

  /**
   * Returns false while reported blocks are being fetched. Throws unless the result follows from
   * the inputs.
   */
  boolean verifyResult(Decision decision, RuleVersion rules) {
    if (decision.reports().stream().filter(reports::pollBlocks).toList().size()
        < decision.reports().size()) {
      return false;
    }
    BranchSelection selection = reports.selectBranch(decision.reports());
    InvalidDataException.require(
        exceedsFaultBound(findProvenSeats(decision)) || selection.findConflicts().isEmpty(),
        "the reports conflict, but the decision proves too few culprits");
    VersionedDecision derived =
        deriveDecision(decision.reports(), decision.proofs(), decision.change(), selection);
    InvalidDataException.require(
        derived == null || derived.decision.equals(decision),
        "the decision's result does not follow from its reports");
    InvalidDataException.require(
        derived == null || derived.rules == rules,
        "the decision has rules=%s, which do not follow from its attested block",
        rules);
    expectDecision(derived);
    return derived != null;
  }

  private void expectDecision(@Nullable VersionedDecision valid) {
    if (valid != null) {
      expectedDecision = valid;
      hasValidDecision = true;
    }
  }

  /** Voters require the reports' highest change, unless a higher one or a proof excludes it. */
  private @Nullable CommitteeChange selectChange(
      List<Report> selected, List<Proof> selectedProofs) {
    return Stream.of(governance.getHighestChange(), findHighestCitedChange(selected))
        .filter(change -> change != null && change.isCompatibleWith(selectedProofs))
        .findFirst()
        .orElse(null);
  }

  private static @Nullable CommitteeChange findHighestCitedChange(List<Report> selected) {
    return selected.stream()
        .map(report -> report.body().change())
        .filter(Objects::nonNull)
        .max(Comparator.comparingInt(CommitteeChange::number))
        .orElse(null);
  }

  /** Returns null if a block of the winner is unreadable. */
  private @Nullable VersionedDecision deriveDecision(
      List<Report> selected,
      List<Proof> selectedProofs,
      @Nullable CommitteeChange change,
      BranchSelection selection) {
    Branch winner = selection.getWinningBranch();
    List<PublicKey> adminKeys =
        new ArrayList<>(executor.getLedger().getAdminKeys(winner.forkHeight()));
    for (BlockId id : winner.suffix()) {
      BlockHeader header = context.getStore().getHeader(id);
      if (header == null || header.hasFlag(BlockHeader.ROTATES_ADMIN_KEY)) {
        FullBlock block = context.getStore().getBlock(id);
        if (block == null) {
          return null;
        }
        applyKeyRotations(block, adminKeys);
      }
    }
    return selectVersion(
        selection,
        new Decision(
            selected,
            selectedProofs,
            change,
            selection.getWinner(),
            selection.findDisplacedSegments(),
            CommitteeChange.getBankChanges(change).applyTo(adminKeys)));
  }

  /**
   * A decision replays by the current rules if its attested block, or else the epoch's start, is or
   * extends the upgrade block, or if the chain started at version 4 or later. Only then can a
   * branch have payment ids. Returns null if the winner's first header is unreadable.
   */
  private @Nullable VersionedDecision selectVersion(BranchSelection selection, Decision decision) {
    long upgradeHeight = executor.getLedger().getUpgradeHeight();
    long startHeight = context.getHistory().getStartHeader(context.getEpoch()).height();
    Branch winner = selection.getWinningBranch();
    boolean startsAtVersion4 = winner.getHeight() == 0 || upgradeHeight == 1;
    if (winner.forkHeight() == 0 && winner.getHeight() > 0) {
      BlockHeader first = winner.getHeader(1);
      if (first == null) {
        return null;
      }
      startsAtVersion4 = !first.isLegacy();
    }
    // A replay block of version 3 can extend an upgrade block in the epoch's start.
    boolean isUpgraded =
        !selection.getAttestedHeader().isLegacy()
            || (upgradeHeight > 0 && upgradeHeight <= startHeight);
    return new VersionedDecision(
        decision, startsAtVersion4 || isUpgraded ? RuleVersion.CURRENT : RuleVersion.VERSION_3);
  }

  private static void applyKeyRotations(FullBlock block, List<PublicKey> adminKeys) {
    block.visitResults(
        (batch, index, outcome, _) -> {
          if (outcome == Outcome.APPLIED
              && batch.getOperation(index) instanceof Operation.RotateAdminKey rotation) {
            adminKeys.set(Ids.getGatewayBank(batch.getGatewayId(index)), rotation.key());
          }
        });
  }

  private BankSet findProvenSeats(Decision decision) {
    return context.getCommittee().findBanks(Proof.collectKeys(decision.proofs()));
  }

  private boolean exceedsFaultBound(BankSet provenSeats) {
    return provenSeats.size() > Thresholds.getFaultBound(context.getCommittee().getSize());
  }
}
