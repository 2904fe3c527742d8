package org.zinnia.node.gateway.common;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.tls.AccessToken;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;

/**
 * Verifies the access token of each call and sets {@link CallerIdentity#CURRENT}. It refuses no
 * call.
 */
public final class Authenticator implements ServerInterceptor {
  private final ReplicaHost host;

  public Authenticator(ReplicaHost host) {
    this.host = host;
  }

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    CallerIdentity caller =
        identifyCaller(
            headers.get(AccessToken.HEADER),
            call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)
                    instanceof InetSocketAddress remote
                ? remote.getAddress()
                : null);
    return Contexts.interceptCall(
        Context.current().withValue(CallerIdentity.CURRENT, caller), call, headers, next);
  }

  public CallerIdentity identifyCaller(
      @Nullable String authorization, @Nullable InetAddress address) {
    if (authorization == null) {
      return new CallerIdentity(
          null, describeFailure("the call has no authorization header"), address);
    }
    try {
      AccessToken token = AccessToken.parseHeader(authorization);
      PublicKey key = host.getGatewayKeys().getKey(token.gatewayId());
      if (key == null) {
        return new CallerIdentity(null, describeMissingKey(token.gatewayId()), address);
      }
      token.verify(
          host.getHead().history().getVerifier(),
          host.getTransportKey().getPublicKey(),
          key,
          Instant.now());
      return new CallerIdentity(new Principal(token.gatewayId(), key), Status.OK, address);
    } catch (InvalidDataException exception) {
      return new CallerIdentity(null, describeFailure(exception.getMessage()), address);
    }
  }

  /** A stale replica can have missed the registration, or have yet to replay it. */
  private Status describeMissingKey(int gatewayId) {
    String reason = "gateway " + Ids.formatGatewayId(gatewayId) + " is unknown or revoked";
    ReplicaState state = host.getStatus().state();
    return ReplicaViews.isStale(host.getHead(), state)
        ? Status.FAILED_PRECONDITION.withDescription(
            reason + " in the stale state of a replica that is " + state)
        : describeFailure(reason);
  }

  private Status describeFailure(@Nullable String reason) {
    return host.getStatus().state() == ReplicaState.SYNCING
        ? Status.FAILED_PRECONDITION.withDescription(reason + "; the replica is SYNCING")
        : Status.UNAUTHENTICATED.withDescription(reason);
  }
}
