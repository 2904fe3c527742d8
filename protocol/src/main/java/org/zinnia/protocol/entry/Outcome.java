package org.zinnia.protocol.entry;

import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;

/**
 * The result of executing one entry. Ordinals are part of the format. A skipped entry consumes no
 * sequence number and has no receipt; every other outcome consumes its number.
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
  /** Replay only: the payment that this one repeats is applied in the surviving history. */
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
  SKIPPED_DEADLINE_PASSED;

  private static final Outcome[] CONSTANTS = values();

  /** Converts a byte of a decoded or executed block, which is known to be a valid code. */
  public static Outcome fromCode(byte code) {
    return CONSTANTS[code];
  }

  public static boolean isValidCode(byte code) {
    return code >= 0 && code < CONSTANTS.length;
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
    return ordinal() >= SKIPPED_WRONG_EPOCH.ordinal();
  }

  public boolean isRejected() {
    return this != APPLIED && this != CANCELLED && !isSkipped();
  }
}
