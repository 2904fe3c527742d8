package org.zinnia.ledger.api;

import org.zinnia.protocol.chain.BlockHeader;

/** The execution and replay rules of a block. Stored blocks keep the rules that produced them. */
public enum RuleVersion {
  /** Blocks without {@link BlockHeader#RULES_V2}. No replica proposes one. */
  ORIGINAL,

  /** Blocks of version 0.2.0, without {@link BlockHeader#RULES_V3}. No replica proposes one. */
  VERSION_2,
  CURRENT;

  public static RuleVersion of(BlockHeader header) {
    if (!header.hasFlag(BlockHeader.RULES_V2)) {
      return ORIGINAL;
    }
    return header.hasFlag(BlockHeader.RULES_V3) ? CURRENT : VERSION_2;
  }
}
