package org.zinnia.protocol.chain;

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
}
