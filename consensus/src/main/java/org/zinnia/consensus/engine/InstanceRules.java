package org.zinnia.consensus.engine;

import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.SignerRule;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.ClosingRule;
import org.zinnia.protocol.epoch.Waiver;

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
    Waiver waiver = rule.getEffectiveWaiver();
    // Every seat of a waiver must sign, so one that times out ends the view.
    return waiver != null
        ? new InstanceRules(rule, waiver.seats(), 1)
        : new InstanceRules(
            rule,
            committee.getBanks().subtract(rule.provenSeats()),
            committee.getSize() - committee.getSupermajority() + 1);
  }
}
