package org.zinnia.cli.http;

import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;

/** One replica's claim about whether a gateway can pay. {@code cause} is why it cannot. */
record ReplicaAccess(Kind kind, String cause) {
  enum Kind {
    GRANTED,
    REFUSED,
    /** The replica answers, but is stale or has no checkpoint, as during a recovery. */
    UNDECIDED,
    UNREACHABLE
  }

  /** {@code replica} asks one bank. Blocks, and throws if that replica does not answer. */
  static ReplicaAccess fetchAccess(QueryClient replica, int gatewayId) {
    Wire.GetGatewayResponse response;
    try {
      response = replica.listGateways();
    } catch (InvalidDataException refusal) {
      return new ReplicaAccess(Kind.REFUSED, String.valueOf(refusal.getMessage()));
    } catch (UnavailableException _) {
      return classifyStaleView(replica.getStatus().getView());
    }
    if (response.getView().getStale()) {
      return classifyStaleView(response.getView());
    }
    if (response.getBankSuspended()) {
      return new ReplicaAccess(
          Kind.REFUSED, "bank " + Ids.getGatewayBank(gatewayId) + " is suspended");
    }
    boolean isReadOnly =
        response.getGatewaysList().stream()
            .filter(gateway -> gateway.getGatewayId() == gatewayId)
            .map(gateway -> WireCodec.decodeValue(gateway.getLimits(), GatewayLimits::read))
            .anyMatch(limits -> limits.role() == GatewayLimits.Role.READ_ONLY);
    return isReadOnly
        ? new ReplicaAccess(
            Kind.REFUSED, "gateway " + Ids.formatGatewayId(gatewayId) + " has the role READ_ONLY")
        : new ReplicaAccess(Kind.GRANTED, "");
  }

  private static ReplicaAccess classifyStaleView(Wire.ReplicaView view) {
    return view.getState() == Wire.ReplicaState.REPLICA_STATE_EXCLUDED
        ? new ReplicaAccess(Kind.UNREACHABLE, "the replica is EXCLUDED")
        : new ReplicaAccess(Kind.UNDECIDED, "");
  }
}
