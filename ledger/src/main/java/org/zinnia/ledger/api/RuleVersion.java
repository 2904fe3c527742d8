package org.zinnia.ledger.api;

import org.zinnia.protocol.chain.BlockHeader;

/** The execution and replay rules of a block. Stored blocks keep the rules that produced them. */
public enum RuleVersion {
  /** Blocks without {@link BlockHeader#RULES_V2}. No replica proposes one. */
  ORIGINAL,
  CURRENT;

  public static RuleVersion of(BlockHeader header) {
    return header.hasFlag(BlockHeader.RULES_V2) ? CURRENT : ORIGINAL;
  }
}
