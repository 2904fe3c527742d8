package org.zinnia.client.connection;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.Credentials;
import org.zinnia.client.LinkShaper;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.tls.AccessToken;
import org.zinnia.io.ThrottledLog;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.KeyUnavailableException;
import org.zinnia.protocol.entry.Ids;

/** Makes calls as one gateway, or anonymously. Everything runs and completes on one loop. */
public final class Caller {
  /** The timeout of a read. */
  public static final long CALL_TIMEOUT_MILLIS = 5_000;

  private static final ThrottledLog KEY_LOG = new ThrottledLog(Caller.class);

  private volatile @Nullable String keyError;
  private final RuntimeCore runtime;
  private final ClientLoop loop;
  private final @Nullable Credentials credentials;

  public Caller(RuntimeCore runtime, @Nullable Credentials credentials) {
    this.runtime = runtime;
    this.loop = runtime.selectLoop();
    this.credentials = credentials;
  }

  /** Returns the cause of a failed call in one line. */
  public static String describeFailure(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    Throwable detail = cause.getCause();
    return Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName())
        + (detail == null ? "" : " (" + detail.getMessage() + ")");
  }

  public RuntimeCore getRuntime() {
    return runtime;
  }

  public ClientLoop getLoop() {
    return loop;
  }

  /** Returns the bank of the gateway, or -1 without credentials. */
  public int getBank() {
    return credentials == null ? -1 : Ids.getGatewayBank(credentials.gatewayId());
  }

  int getDelayMillis(int bank, boolean isOutbound) {
    return runtime
        .getShaper()
        .getDelayMillis(credentials == null ? -1 : credentials.gatewayId(), bank, isOutbound);
  }

  public boolean isLinkCut(int bank) {
    return getDelayMillis(bank, true) == LinkShaper.CUT
        || getDelayMillis(bank, false) == LinkShaper.CUT;
  }

  /** Returns why the key could not sign the last access token, or null. */
  public @Nullable String getKeyError() {
    return keyError;
  }

  public Metadata createHeaders(ReplicaIdentity replica) {
    if (credentials == null) {
      return new Metadata();
    }
    try {
      Metadata headers =
          credentials.createHeaders(
              runtime.getHistory().getChainId(), replica, runtime.getClock().instant());
      keyError = null;
      return headers;
    } catch (KeyUnavailableException exception) {
      // The replica refuses an invalid token, so the usual retry follows.
      keyError = exception.getMessage();
      KEY_LOG
          .atWarn()
          .addKeyValue("reason", exception.getMessage())
          .log("cannot sign an access token");
      Metadata headers = new Metadata();
      headers.put(AccessToken.HEADER, "unsigned");
      return headers;
    }
  }

  /**
   * Like {@link RuntimeCore#acceptEpochRecords}. If the replica seems to follow another successor
   * of some epoch, this also fetches its records, which prove that. Any thread.
   */
  public void acceptView(int bank, Wire.ReplicaView view) {
    boolean isContradicted = true;
    try {
      runtime.acceptEpochRecords(view);
      isContradicted = runtime.getEpochs().isContradictedBy(view);
    } finally {
      if (isContradicted && runtime.getEpochs().claimComparison(bank, loop.getNowMillis())) {
        loop.execute(() -> fetchRecords(bank, 0));
      }
    }
  }

  /** Makes a unary call on the runtime's shared connection to the replica of {@code bank}. */
  public <RequestT, ResponseT> CompletableFuture<ResponseT> callReplica(
      int bank,
      MethodDescriptor<RequestT, ResponseT> method,
      RequestT request,
      boolean sendsToken,
      long timeoutMillis) {
    ReplicaIdentity replica = runtime.findReplica(bank);
    if (replica == null) {
      return CompletableFuture.failedFuture(
          new UnavailableException("bank " + bank + " has never had a replica"));
    }
    String conflict = runtime.findEpochConflict();
    if (conflict != null) {
      return CompletableFuture.failedFuture(new UnavailableException(conflict));
    }

    CompletableFuture<ResponseT> result = new CompletableFuture<>();
    ShapedCall<RequestT, ResponseT> call =
        new ShapedCall<>(
            runtime.getTransport().createCall(replica, method, timeoutMillis),
            this,
            bank,
            result::complete,
            status -> {
              if (status.getCode() == Status.Code.UNAVAILABLE) {
                runtime.getTransport().resetBackoff(replica);
              }
              if (!result.isDone()) {
                result.completeExceptionally(status.asRuntimeException());
              }
            });
    Metadata headers = sendsToken ? createHeaders(replica) : new Metadata();
    Runnable start =
        () -> {
          call.start(headers);
          call.sendLast(request);
        };
    // The loop cancels a refused call, after which a message from another thread would throw.
    if (loop.isCurrentThread()) {
      start.run();
    } else {
      loop.execute(start);
    }
    return result;
  }

  /** Fetches the records of the known epochs from {@code firstEpoch}, in several responses. */
  private void fetchRecords(int bank, int firstEpoch) {
    callReplica(
            bank,
            GatewayServiceGrpc.getListEpochsMethod(),
            Wire.ListEpochsRequest.newBuilder().setKnownEpoch(firstEpoch).build(),
            false,
            CALL_TIMEOUT_MILLIS)
        .thenAcceptAsync(
            response -> {
              Wire.ReplicaView view = response.getView();
              runtime.getEpochs().acceptRecords(view.getEpochRecordsList());
              int nextEpoch = firstEpoch + view.getEpochRecordsCount();
              if (nextEpoch > firstEpoch
                  && nextEpoch < Math.min(view.getEpoch(), runtime.getHistory().getEpoch())) {
                loop.execute(() -> fetchRecords(bank, nextEpoch));
              }
            },
            runtime.getWorkers());
  }
}
