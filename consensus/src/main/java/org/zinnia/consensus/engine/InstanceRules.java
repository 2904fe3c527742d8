package org.zinnia.consensus.engine;

import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.SignerRule;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.ClosingRule;

/**
 * The thresholds of one consensus instance.
 *
 * @param activeSeats the seats that lead and count in the pacemaker
 * @param joinCount how many of them must time out for this replica to join
 */
public record InstanceRules(SignerRule signerRule, BankSet activeSeats, int joinCount) {
  public static InstanceRules forMainChain(Committee committee, BankSet provenSeats) {
    return new InstanceRules(
        committee,
        committee.getBanks().subtract(provenSeats),
        Thresholds.getFaultBound(committee.getSize()) + 1);
  }

  public static InstanceRules forEpochChange(ClosingRule rule) {
    Committee committee = rule.committee();
    BankSet waiverSeats = rule.getWaiverSeats();
    // Every seat of a waiver must sign, so one that times out ends the view.
    return !waiverSeats.isEmpty()
        ? new InstanceRules(rule, waiverSeats, 1)
        : new InstanceRules(
            rule,
            committee.getBanks().subtract(rule.provenSeats()),
            committee.getSize() - committee.getSupermajority() + 1);
  }
}
