package org.zinnia.simulator.adversary;

/** How a fork begins. In a scenario file a mode is written like {@code same-view}. */
public enum ForkMode {
  /** A malicious leader sends the two sides different blocks in one view. */
  SAME_VIEW,
  /** Each view gets malicious votes on one side and malicious timeouts on the other. */
  CROSS_VIEW,
  /** The second side prepares a block whose commit certificate only the adversary holds. */
  HIDDEN_CERTIFICATE;

  public static ForkMode parseName(String name) {
    return ModeNames.parseName(values(), name);
  }

  public String getName() {
    return ModeNames.formatName(this);
  }
}
