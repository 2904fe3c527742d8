package org.zinnia.cli.http;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.payment.AccountCheck;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.ClientStatus;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.QueryClient;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;

/**
 * The clients that all routes share.
 *
 * @param queries honors --replica
 * @param paymentQueries asks all replicas, for the reads that decide whether money moves
 * @param maximumOpenCount bounds the submissions that are not final, which outlive their requests
 */
record LogAccess(
    ClientRuntime runtime,
    int gatewayId,
    GatewayClient client,
    QueryClient queries,
    QueryClient paymentQueries,
    AccountCheck accounts,
    AccessMonitor monitor,
    int maximumOpenCount) {
  int getBank() {
    return Ids.getGatewayBank(gatewayId);
  }

  /**
   * Throws 503 if {@code count} further submissions would exceed the limit, which the client
   * enforces.
   */
  void requireCapacity(long count) {
    ClientStatus status = client.getStatus();
    long openCount = (long) status.pendingCount() + status.nonFinalCount();
    if (count > 0 && openCount + count > maximumOpenCount) {
      throw ProblemException.ofUnavailability(
          "%d payments of this gateway are not final, and its limit is %d"
              .formatted(openCount, maximumOpenCount));
    }
  }

  /**
   * Returns {@code failure}, or without one the replicas' refusal of this gateway. A client keeps
   * sending with a revoked key, so its submissions do not fail.
   */
  @Nullable Throwable findCause(SubmissionResult result, @Nullable Throwable failure) {
    String refusal = failure == null && result.receipt() == null ? monitor.findRefusal() : null;
    return refusal == null ? failure : new GatewayRefusedException(refusal);
  }

  /** Returns why a result is unknown, such as a conflict in the log, or an empty string. */
  String describeCause(@Nullable Throwable failure) {
    if (failure != null) {
      return String.valueOf(failure.getMessage());
    }
    ClientStatus status = client.getStatus();
    return status.lastError().isEmpty() && status.isFinalityDelayed()
        ? "saved blocks do not become final"
        : status.lastError();
  }

  /** Keeps a refusal of the gateway's own key from looking like an error in the request. */
  static <T> T readReplicas(Supplier<T> read) {
    try {
      return read.get();
    } catch (InvalidDataException refusal) {
      throw convertRefusal(refusal);
    }
  }

  static UnavailableException convertRefusal(InvalidDataException refusal) {
    return new GatewayRefusedException(String.valueOf(refusal.getMessage()));
  }
}
