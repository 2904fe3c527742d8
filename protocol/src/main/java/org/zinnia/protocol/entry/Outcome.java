package org.zinnia.protocol.entry;

import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;

/**
 * The result of executing one entry. Ordinals are part of the format. A skipped entry consumes no
 * id and has no receipt; every other outcome consumes its id.
 */
public enum Outcome implements Encodable {
  APPLIED,
  CANCELLED,
  REJECTED_INSUFFICIENT_FUNDS,
  REJECTED_UNKNOWN_ACCOUNT,
  REJECTED_NOT_AUTHORIZED,
  REJECTED_CURRENCY_MISMATCH,
  REJECTED_INVALID_AMOUNT,
  REJECTED_BALANCE_OVERFLOW,
  REJECTED_MALFORMED,
  REJECTED_ALREADY_EXISTS,
  REJECTED_UNKNOWN_GATEWAY,
  REJECTED_LIMIT_EXCEEDED,
  /** The bank has already paid this reference. */
  REJECTED_DUPLICATE_REPAYMENT,
  /** Replay only: a revocation in the surviving history takes precedence over the entry. */
  REJECTED_GATEWAY_REVOKED,
  SKIPPED_WRONG_EPOCH,
  SKIPPED_SEQUENCE_GAP,
  SKIPPED_SEQUENCE_USED,
  SKIPPED_UNKNOWN_KEY,
  SKIPPED_INVALID_SIGNATURE,
  /**
   * In a replay the entry lacks funds for now. Otherwise it exceeds a limit of its block, or a
   * gateway limit that is not final.
   */
  SKIPPED_DEFERRED,
  SKIPPED_BANK_SUSPENDED,
  SKIPPED_DEADLINE_PASSED,
  /** The bank has used the payment id. The sender gets that entry's receipt. */
  SKIPPED_ID_USED,
  /** The group's horizon is above the current one, or below the previous one. */
  SKIPPED_WRONG_HORIZON,
  /** The gateway is read-only, or the kind of the id is not that of the sender. */
  SKIPPED_NOT_AUTHORIZED,
  /** A transfer or cancel before the bank has completed its import, or an import after that. */
  SKIPPED_WRONG_IMPORT_PHASE,
  /** Replay only: the entry was a duplicate, and its reference is no longer paid. */
  SKIPPED_REFERENCE_UNPAID,
  /**
   * This and the following codes are for the rejections of later releases, whose receipts a gateway
   * of this release must accept. No block of this release has them.
   */
  REJECTED_RESERVED_27,
  REJECTED_RESERVED_28,
  REJECTED_RESERVED_29,
  REJECTED_RESERVED_30,
  REJECTED_RESERVED_31;

  private static final Outcome[] CONSTANTS = values();

  /** Converts a byte of a decoded or executed block, which is known to be a valid code. */
  public static Outcome fromCode(byte code) {
    return CONSTANTS[code];
  }

  /** Returns whether a block of this release can have {@code code}. */
  public static boolean isValidCode(byte code) {
    return code >= 0 && code < REJECTED_RESERVED_27.ordinal();
  }

  /** Returns whether {@code code} is that of a rejection, of this release or a later one. */
  public static boolean isRejectionCode(int code) {
    return code >= 0 && code < CONSTANTS.length && CONSTANTS[code].isRejected();
  }

  public static Outcome read(ByteReader reader) {
    return reader.readEnum(CONSTANTS);
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeByte(ordinal());
  }

  public byte getCode() {
    return (byte) ordinal();
  }

  public boolean isSkipped() {
    return ordinal() >= SKIPPED_WRONG_EPOCH.ordinal() && ordinal() < REJECTED_RESERVED_27.ordinal();
  }

  public boolean isRejected() {
    return this != APPLIED && this != CANCELLED && !isSkipped();
  }
}
