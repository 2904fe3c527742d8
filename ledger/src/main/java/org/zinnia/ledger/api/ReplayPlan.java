package org.zinnia.ledger.api;

import java.util.List;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.BankChanges;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.evidence.Proof;

/**
 * All that a replay takes from its decision. Equal plans give equal replays.
 *
 * @param presumesCommits whether every segment counts as commit-certified, because the decision
 *     proves enough culprits to have withheld such a certificate
 */
public record ReplayPlan(
    BlockHeader winner,
    List<DisplacedSegment> displaced,
    long attestedHeight,
    RuleVersion rules,
    BankChanges bankChanges,
    boolean presumesCommits) {
  public ReplayPlan(
      BlockHeader winner,
      List<DisplacedSegment> displaced,
      long attestedHeight,
      RuleVersion rules) {
    this(winner, displaced, attestedHeight, rules, BankChanges.NONE, false);
  }

  public static ReplayPlan of(Decision decision, RuleVersion rules, Committee closing) {
    boolean presumesCommits =
        rules.isAtLeast(RuleVersion.VERSION_3)
            && !decision.displaced().stream().allMatch(DisplacedSegment::isCommitted)
            && closing.findBanks(Proof.collectKeys(decision.proofs())).size()
                > Thresholds.getFaultBound(closing.getSize());
    return new ReplayPlan(
        decision.winner(),
        decision.displaced(),
        decision.findAttestedHeight(),
        rules,
        decision.getBankChanges(),
        presumesCommits);
  }

  public static ReplayPlan of(EpochRecord record, EpochHistory history) {
    return of(
        record.decision(),
        RuleVersion.of(record.blockProof().header()),
        history.getCommittee(record.getClosedEpoch()));
  }

  /**
   * Returns the plan without the segments that fork below the winner's {@code forgottenHeight}. The
   * winner may have executed their ids and forgotten them.
   */
  public ReplayPlan retainSegments(long forgottenHeight) {
    return new ReplayPlan(
        winner,
        displaced.stream().filter(segment -> segment.forkHeight() >= forgottenHeight).toList(),
        attestedHeight,
        rules,
        bankChanges,
        presumesCommits);
  }
}
