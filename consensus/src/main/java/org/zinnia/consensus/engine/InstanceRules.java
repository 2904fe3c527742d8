package org.zinnia.consensus.engine;

import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.SignerRule;
import org.zinnia.protocol.epoch.ClosingRule;

/**
 * The thresholds of one consensus instance.
 *
 * @param activeSeats the seats that lead and count in the pacemaker
 * @param joinsTimeouts whether this replica times out once more seats than the fault bound have
 */
public record InstanceRules(SignerRule signerRule, BankSet activeSeats, boolean joinsTimeouts) {
  public static InstanceRules forMainChain(Committee committee, BankSet provenSeats) {
    return new InstanceRules(committee, committee.getBanks().subtract(provenSeats), true);
  }

  /**
   * Any number of the unproven seats can be faulty here, so only a seat's own timer makes it time
   * out.
   */
  public static InstanceRules forEpochChange(ClosingRule rule) {
    BankSet waiverSeats = rule.getWaiverSeats();
    BankSet unprovenSeats = rule.committee().getBanks().subtract(rule.provenSeats());
    return new InstanceRules(rule, waiverSeats.isEmpty() ? unprovenSeats : waiverSeats, false);
  }
}
