package org.zinnia.consensus;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.StatementKind;

/**
 * What the parts of a replica have reported. The replica acts on it between events, so no part is
 * re-entered, and repeated reports cause one update.
 */
final class PendingChanges {
  private boolean isHeadChanged = true;
  private boolean areRulesChanged = true;
  private @Nullable Certificate conflict;

  /** The certificates, proofs or state that reads are served from have changed. */
  void reportHeadChange() {
    isHeadChanged = true;
  }

  /** The epoch, the proven seats or the governance documents have changed. */
  void reportRuleChange() {
    areRulesChanged = true;
  }

  /**
   * {@code certificate} commits or confirms a block that conflicts with the committed chain. A
   * commit certificate takes precedence, because only that yields proofs.
   */
  void reportConflict(Certificate certificate) {
    if (conflict == null || certificate.statement().kind() == StatementKind.COMMIT) {
      conflict = certificate;
    }
  }

  /** Returns whether a change was reported since the last call. */
  boolean takeHeadChange() {
    boolean result = isHeadChanged;
    isHeadChanged = false;
    return result;
  }

  /** Returns whether a change was reported since the last call. */
  boolean takeRuleChange() {
    boolean result = areRulesChanged;
    areRulesChanged = false;
    return result;
  }

  /** Returns the last reported conflict of this epoch, or null. */
  @Nullable Certificate getConflict() {
    return conflict;
  }

  void beginEpoch() {
    conflict = null;
    areRulesChanged = true;
  }
}
