package org.zinnia.cli.http;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.payment.AccountCheck;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.ClientStatus;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.QueryClient;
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
    long maximumOpenCount) {
  int getBank() {
    return Ids.getGatewayBank(gatewayId);
  }

  /** Throws 503 if {@code count} further submissions would exceed the limit. */
  void requireCapacity(int count) {
    ClientStatus status = client.getStatus();
    long openCount = (long) status.pendingCount() + status.nonFinalCount();
    if (openCount + count > maximumOpenCount) {
      throw ProblemException.ofUnavailability(
          "%d payments of this gateway are not final, and its limit is %d"
              .formatted(openCount, maximumOpenCount));
    }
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
    return new UnavailableException("the replicas refuse the gateway: " + refusal.getMessage());
  }
}
