package org.zinnia.testbed.layout;

import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.hash.Digest;

/** Every private key of a test cluster, derived from one seed. */
public record TestKeys(long seed) {
  public enum Role {
    ADMIN,
    REPLICA,
    TRANSPORT,
    GATEWAY
  }

  /** {@code number} is a bank or a gateway number. */
  public SoftwareSigningKey deriveKey(Role role, int number) {
    return SoftwareSigningKey.fromSeed(deriveSeed(role, number));
  }

  public byte[] deriveSeed(Role role, int number) {
    ByteWriter input =
        new ByteWriter()
            .writeString("zinnia test key")
            .writeLong(seed)
            .writeString(role.name())
            .writeInt(number);
    return Digest.compute(input).encode();
  }
}
