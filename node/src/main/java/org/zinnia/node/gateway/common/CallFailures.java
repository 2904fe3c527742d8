package org.zinnia.node.gateway.common;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.node.host.ReplicaUnavailableException;
import org.zinnia.protocol.codec.InvalidDataException;

/** Maps the exception of a gateway call to its gRPC status. */
public final class CallFailures {
  private static final Logger LOGGER = LoggerFactory.getLogger(CallFailures.class);

  private CallFailures() {}

  public static StatusRuntimeException convertFailure(RuntimeException exception) {
    Throwable cause =
        exception instanceof CompletionException && exception.getCause() != null
            ? exception.getCause()
            : exception;
    Status status =
        switch (cause) {
          case StatusRuntimeException failure -> failure.getStatus();
          case InvalidDataException _ ->
              Status.INVALID_ARGUMENT.withDescription(cause.getMessage());
          case DataUnavailableException _ ->
              Status.FAILED_PRECONDITION.withDescription(cause.getMessage());
          case ReplicaUnavailableException _, UncheckedIOException _ ->
              Status.UNAVAILABLE.withDescription("the replica's storage is not available");
          default -> {
            LOGGER.error("a gateway call failed", cause);
            yield Status.INTERNAL.withDescription("internal error; see the replica's log");
          }
        };
    return status.asRuntimeException();
  }
}
