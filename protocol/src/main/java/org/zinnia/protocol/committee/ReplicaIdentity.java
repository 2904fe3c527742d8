package org.zinnia.protocol.committee;

import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.crypto.PublicKey;

/**
 * The public identity of one replica machine. {@code replicaKey} signs votes; {@code transportKey}
 * authenticates its connections and names it as a peer. Addresses are "host:port".
 */
public record ReplicaIdentity(
    PublicKey replicaKey, PublicKey transportKey, String peerAddress, String gatewayAddress)
    implements Encodable {
  public static final int MAXIMUM_ADDRESS_LENGTH = 300;

  public static ReplicaIdentity read(ByteReader reader) {
    return new ReplicaIdentity(
        reader.readKey(),
        reader.readKey(),
        reader.readString("peerAddress", MAXIMUM_ADDRESS_LENGTH),
        reader.readString("gatewayAddress", MAXIMUM_ADDRESS_LENGTH));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeKey(replicaKey)
        .writeKey(transportKey)
        .writeString(peerAddress)
        .writeString(gatewayAddress);
  }
}
