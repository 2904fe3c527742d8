package org.zinnia.ledger.api;

import org.zinnia.protocol.chain.BlockHeader;

/** The execution and replay rules of a block. Stored blocks keep the rules that produced them. */
public enum RuleVersion {
  /** Of release 0.1.0. */
  ORIGINAL(0),

  /** Of release 0.2.0. */
  VERSION_2(BlockHeader.RULES_V2),

  /** Of release 0.3.0. */
  VERSION_3(BlockHeader.RULES_V2 | BlockHeader.RULES_V3),

  /** Of release 0.4.0, which introduced payment ids. */
  VERSION_4(BlockHeader.RULES_V2 | BlockHeader.RULES_V3 | BlockHeader.RULES_V4),

  /** Of release 0.5.0. */
  VERSION_5(VERSION_4.headerFlags | BlockHeader.RULES_V5);

  /** The rules of every new block outside a replay. */
  public static final RuleVersion CURRENT = fromFlags(BlockHeader.CURRENT_RULES);

  private final int headerFlags;

  RuleVersion(int headerFlags) {
    this.headerFlags = headerFlags;
  }

  public static RuleVersion of(BlockHeader header) {
    return fromFlags(header.flags());
  }

  public int getHeaderFlags() {
    return headerFlags;
  }

  public boolean isAtLeast(RuleVersion other) {
    return compareTo(other) >= 0;
  }

  /** Returns whether gateways have sequence numbers instead of payment ids. */
  public boolean isLegacy() {
    return !isAtLeast(VERSION_4);
  }

  private static RuleVersion fromFlags(int flags) {
    if ((flags & BlockHeader.RULES_V4) != 0) {
      return (flags & BlockHeader.RULES_V5) != 0 ? VERSION_5 : VERSION_4;
    }
    if ((flags & BlockHeader.RULES_V2) == 0) {
      return ORIGINAL;
    }
    return (flags & BlockHeader.RULES_V3) != 0 ? VERSION_3 : VERSION_2;
  }
}
