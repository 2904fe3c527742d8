package org.zinnia.client;

import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.MethodDescriptor;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.committee.ReplicaIdentity;

/** Carries the gateway API's calls to the replicas. Thread-safe. */
public interface ClientTransport {
  /**
   * Returns a unary call that fails after {@code timeoutMillis}. It may call back on any thread.
   */
  <RequestT, ResponseT> ClientCall<RequestT, ResponseT> createCall(
      ReplicaIdentity replica, MethodDescriptor<RequestT, ResponseT> method, long timeoutMillis);

  /** Returns the channel for blocking calls. A {@link GatewayClient} makes none. */
  Channel getSharedChannel(ReplicaIdentity replica);

  /** Makes the next call connect at once. Callers pace their own retries. */
  void resetBackoff(ReplicaIdentity replica);

  /** Returns a SubmitTransfers call that is used only on {@code loop}. */
  ClientCall<Wire.SubmitRequest, Wire.SubmitResponse> createSubmitCall(
      ReplicaIdentity replica, ClientLoop loop);
}
