package org.zinnia.protocol.codec;

/**
 * The first two bytes of everything that is signed or hashed outside a Merkle tree: the format
 * version and this tag. Ordinals are part of the format; append only.
 */
public enum Domain {
  GENESIS,
  MEMBER,
  GENESIS_APPROVAL,
  ENTRY,
  BATCH,
  HEADER,
  PAYLOAD,
  STATEMENT,
  REPORT,
  COMMITTEE_CHANGE,
  SEAT_READINESS,
  WAIVER,
  TLS_IDENTITY,
  LEADER_ORDER,
  SEAT,
  CHAIN_MEMBER,
  ADMIN_KEY_RESET,
  FREEZE_NOTICE,
  ADMIN_KEY_POSSESSION,
  CITATION_NOTICE,
  GROUP,
  GROUP_ITEMS,
  GROUP_BATCH,
  UPGRADE_READINESS,
  EPOCH_RECORDS,
  EPOCH_SUMMARY,
  UPGRADE_APPROVAL;

  public static final int FORMAT_VERSION = 1;

  public ByteWriter createWriter() {
    return new ByteWriter().writeByte(FORMAT_VERSION).writeByte(ordinal());
  }
}
