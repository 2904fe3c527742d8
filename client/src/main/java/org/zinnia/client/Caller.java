package org.zinnia.client;

import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.committee.ReplicaIdentity;

/** Makes calls as one gateway, or anonymously. Everything runs and completes on one loop. */
final class Caller {
  private final ClientRuntime runtime;
  private final ClientLoop loop;
  private final @Nullable Credentials credentials;

  Caller(ClientRuntime runtime, @Nullable Credentials credentials) {
    this.runtime = runtime;
    this.loop = runtime.selectLoop();
    this.credentials = credentials;
  }

  /** Returns the cause of a failed call in one line. */
  static String describeFailure(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    Throwable detail = cause.getCause();
    return Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName())
        + (detail == null ? "" : " (" + detail.getMessage() + ")");
  }

  ClientRuntime getRuntime() {
    return runtime;
  }

  ClientLoop getLoop() {
    return loop;
  }

  int getDelayMillis(int bank, boolean isOutbound) {
    return runtime
        .getShaper()
        .getDelayMillis(credentials == null ? -1 : credentials.gatewayId(), bank, isOutbound);
  }

  boolean isLinkCut(int bank) {
    return getDelayMillis(bank, true) == LinkShaper.CUT
        || getDelayMillis(bank, false) == LinkShaper.CUT;
  }

  Metadata createHeaders(ReplicaIdentity replica) {
    return credentials == null
        ? new Metadata()
        : credentials.createHeaders(runtime.getHistory().getChainId(), replica);
  }

  /** Makes a unary call on the runtime's shared connection to the replica of {@code bank}. */
  <RequestT, ResponseT> CompletableFuture<ResponseT> callReplica(
      int bank,
      MethodDescriptor<RequestT, ResponseT> method,
      RequestT request,
      boolean sendsToken,
      long timeoutMillis) {
    ReplicaIdentity replica = runtime.findReplica(bank);
    ManagedChannel channel = runtime.getChannels().getSharedChannel(replica);
    CompletableFuture<ResponseT> result = new CompletableFuture<>();
    ShapedCall<RequestT, ResponseT> call =
        new ShapedCall<>(
            channel.newCall(
                method,
                CallOptions.DEFAULT.withDeadlineAfter(timeoutMillis, TimeUnit.MILLISECONDS)),
            this,
            bank,
            result::complete,
            status -> {
              if (status.getCode() == Status.Code.UNAVAILABLE) {
                // Callers pace their own retries. gRPC's backoff would hide a restart for 2
                // minutes.
                channel.resetConnectBackoff();
              }
              if (!result.isDone()) {
                result.completeExceptionally(status.asRuntimeException());
              }
            });
    call.start(sendsToken ? createHeaders(replica) : new Metadata());
    call.sendLast(request);
    return result;
  }
}
