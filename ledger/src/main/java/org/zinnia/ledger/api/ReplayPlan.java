package org.zinnia.ledger.api;

import java.util.List;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.epoch.BankChanges;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochRecord;

/** All that a replay takes from its decision. Equal plans give equal replays. */
public record ReplayPlan(
    BlockHeader winner,
    List<DisplacedSegment> displaced,
    long attestedHeight,
    RuleVersion rules,
    BankChanges bankChanges) {
  public ReplayPlan(
      BlockHeader winner,
      List<DisplacedSegment> displaced,
      long attestedHeight,
      RuleVersion rules) {
    this(winner, displaced, attestedHeight, rules, BankChanges.NONE);
  }

  public static ReplayPlan of(Decision decision, RuleVersion rules) {
    return new ReplayPlan(
        decision.winner(),
        decision.displaced(),
        decision.findAttestedHeight(),
        rules,
        decision.getBankChanges());
  }

  public static ReplayPlan of(EpochRecord record) {
    return of(record.decision(), RuleVersion.of(record.blockProof().header()));
  }
}
