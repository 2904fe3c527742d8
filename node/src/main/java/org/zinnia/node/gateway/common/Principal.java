package org.zinnia.node.gateway.common;

import io.grpc.Status;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;

/** An authenticated caller: a gateway or a bank's admin identity, with the key that it proved. */
public record Principal(int gatewayId, PublicKey key) {
  public int getBank() {
    return Ids.getGatewayBank(gatewayId);
  }

  /** Returns false once the gateway is revoked or the admin key is rotated. */
  public boolean isValid(ReplicaHost host) {
    return key.equals(host.getGatewayKeys().getKey(gatewayId));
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
