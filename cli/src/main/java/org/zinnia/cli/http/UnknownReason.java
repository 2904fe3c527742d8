package org.zinnia.cli.http;

import org.jspecify.annotations.Nullable;
import org.zinnia.client.OrderTooOldException;
import org.zinnia.client.SubmissionRefusedException;
import org.zinnia.client.SubmissionResult;

/** Why a response has the outcome UNKNOWN. None of them shows that the order is unpaid. */
enum UnknownReason {
  PENDING("The order has no receipt yet and may still execute. Repeat the same request."),
  NOT_FINAL(
      "The order has a saved receipt, which a recovery could change. Repeat the same request."),
  UNAVAILABLE("The log cannot be reached now, and the order may be paid. Repeat the same request."),
  REFUSED("The replicas refuse this gateway. Remove the cause, and repeat the same request."),
  NOT_FOUND(
      "The log has no such payment, but one may still execute. Repeat the payment, or cancel it."),
  TOO_OLD(
      "The ledger may have forgotten the order, which may be paid. Look in an account statement.");

  final String advice;

  UnknownReason(String advice) {
    this.advice = advice;
  }

  /** {@code failure} is that of the submission, and {@code result} its current result. */
  static UnknownReason classifyResult(SubmissionResult result, @Nullable Throwable failure) {
    return switch (failure) {
      case null -> result.receipt() == null ? PENDING : NOT_FINAL;
      case OrderTooOldException _ -> TOO_OLD;
      case SubmissionRefusedException _, GatewayRefusedException _ -> REFUSED;
      default -> UNAVAILABLE;
    };
  }
}
