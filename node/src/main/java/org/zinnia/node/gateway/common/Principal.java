package org.zinnia.node.gateway.common;

import io.grpc.Status;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;

/** An authenticated caller: a gateway or a bank's admin identity, with the key that it proved. */
public record Principal(int gatewayId, PublicKey key) {
  public static final Status INVALID_KEY =
      Status.UNAUTHENTICATED.withDescription("the caller's key is no longer valid");

  public int getBank() {
    return Ids.getGatewayBank(gatewayId);
  }

  /** Returns false once the gateway is revoked or the admin key is rotated. */
  public boolean isValid(ReplicaHost host) {
    return key.equals(host.getGatewayKeys().getKey(gatewayId));
  }

  public void requireValid(ReplicaHost host) {
    if (!isValid(host)) {
      throw INVALID_KEY.asRuntimeException();
    }
  }

  /**
   * A bank can register gateways at will, so they are one party. Its admin is another, because it
   * must be able to revoke them.
   */
  public FairPool.Owner getOwner() {
    String prefix = Ids.getGatewayIndex(gatewayId) == 0 ? "the admin of bank " : "bank ";
    return new FairPool.Owner(prefix + getBank(), gatewayId);
  }

  public void requireBank(int bank) {
    if (bank != getBank()) {
      throw Status.PERMISSION_DENIED
          .withDescription(
              "a caller of bank "
                  + getBank()
                  + " cannot read data of bank "
                  + Integer.toUnsignedString(bank))
          .asRuntimeException();
    }
  }
}
