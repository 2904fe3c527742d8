package org.zinnia.node.gateway.common;

import org.zinnia.client.grpc.Wire;

/** What each reason for a refusal tells the caller. */
public final class Refusals {
  private static final int RETRY_AFTER_MILLIS = 200;
  private static final int NOT_WRITABLE_RETRY_AFTER_MILLIS = 1_000;

  private Refusals() {}

  /** Returns a refusal without its ids, round and state. */
  public static Wire.Refusal.Builder createRefusal(Wire.Refusal.Reason reason) {
    Wire.Refusal.Builder refusal = Wire.Refusal.newBuilder().setReason(reason);
    return switch (reason) {
      case REASON_UNKNOWN_KEY, REASON_INVALID_SIGNATURE -> refusal;
      case REASON_NOT_AUTHORIZED ->
          refusal.setDetail(
              "the gateway is READ_ONLY, or the id is of the wrong kind: a gateway needs a payment id, and an admin identity a sequence number");
      case REASON_WRONG_IMPORT_PHASE ->
          refusal.setDetail(
              "a bank can only import until its admin has sent CompleteImport, and cannot import afterwards; see 'zinnia journal import'");
      case REASON_MIXED_GROUP -> refusal.setRetryable(true);
      case REASON_NOT_WRITABLE, REASON_BANK_SUSPENDED ->
          refusal.setRetryable(true).setRetryAfterMillis(NOT_WRITABLE_RETRY_AFTER_MILLIS);
      default -> refusal.setRetryable(true).setRetryAfterMillis(RETRY_AFTER_MILLIS);
    };
  }

  /** A caller gives up an entry for some reasons, so those must not reach the rest of its round. */
  public static Wire.Refusal.Reason getReasonOfLaterGroups(Wire.Refusal.Reason reason) {
    return switch (reason) {
      case REASON_NOT_AUTHORIZED, REASON_WRONG_IMPORT_PHASE ->
          Wire.Refusal.Reason.REASON_MIXED_GROUP;
      default -> reason;
    };
  }
}
