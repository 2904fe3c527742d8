package org.zinnia.protocol.chain;

import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.SignerRule;

/** What a replica's signature means. Ordinals are part of the format. */
public enum StatementKind {
  PREPARE,
  COMMIT,
  TIMEOUT,
  ATTEST,
  CONFIRM,
  REPORT;

  public boolean isBlockVote() {
    return this == PREPARE || this == COMMIT;
  }

  public boolean isCheckpoint() {
    return this == ATTEST || this == CONFIRM;
  }

  /** Returns the rule for a main-chain certificate of this kind. */
  public SignerRule selectRule(Committee committee) {
    return isCheckpoint() ? committee.getCheckpointRule() : committee;
  }
}
