package org.zinnia.node.gateway;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Instant;
import org.zinnia.client.tls.AccessToken;
import org.zinnia.consensus.ReplicaState;
import org.zinnia.node.ReplicaHost;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;

/** Verifies the access token of the current call, for the methods that ask for it. */
final class Authenticator implements ServerInterceptor {
  private static final Context.Key<String> AUTHORIZATION =
      Context.keyWithDefault("authorization", "");

  private final ReplicaHost host;

  Authenticator(ReplicaHost host) {
    this.host = host;
  }

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    String header = headers.get(AccessToken.HEADER);
    return header == null
        ? next.startCall(call, headers)
        : Contexts.interceptCall(
            Context.current().withValue(AUTHORIZATION, header), call, headers, next);
  }

  /** Returns the unverified header. Call it on the thread that gRPC called. */
  static String getAuthorization() {
    return AUTHORIZATION.get();
  }

  /** Throws {@link StatusRuntimeException} unless {@code authorization} is a valid token. */
  Principal authenticate(String authorization) {
    try {
      AccessToken token = AccessToken.parseHeader(authorization);
      PublicKey key = host.getGatewayKeys().getKey(token.gatewayId());
      if (key == null) {
        throw new InvalidDataException(
            "gateway " + Ids.formatGatewayId(token.gatewayId()) + " is unknown or revoked");
      }
      token.verify(
          host.getHead().history().getVerifier(),
          host.getTransportKey().getPublicKey(),
          key,
          Instant.now());
      return new Principal(token.gatewayId(), key);
    } catch (InvalidDataException exception) {
      boolean isSyncing = host.getStatus().state() == ReplicaState.SYNCING;
      throw (isSyncing ? Status.FAILED_PRECONDITION : Status.UNAUTHENTICATED)
          .withDescription(exception.getMessage() + (isSyncing ? "; the replica is SYNCING" : ""))
          .asRuntimeException();
    }
  }

  /** Returns whether {@code authorization} is a valid token of a caller of {@code bank}. */
  boolean isCallerOfBank(String authorization, int bank) {
    try {
      return authenticate(authorization).getBank() == bank;
    } catch (StatusRuntimeException exception) {
      return false;
    }
  }
}
