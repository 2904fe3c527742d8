package org.zinnia.ledger.execution;

import org.zinnia.ledger.api.RuleVersion;

/** What the rules use of the block that is executed. A replay block has the time of the winner. */
public record BlockContext(long height, long timeMillis, RuleVersion rules, boolean isReplay) {
  static final BlockContext GENESIS = new BlockContext(0, 0, RuleVersion.CURRENT, false);

  public boolean hasRulesOf(RuleVersion version) {
    return rules.isAtLeast(version);
  }
}
