package org.zinnia.protocol.committee;

import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.crypto.PublicKey;

/** A member bank. Its bank id is its index in the genesis. */
public record Member(String name, String bic, PublicKey adminKey, ReplicaIdentity replica)
    implements Encodable {
  public static final int MAXIMUM_NAME_LENGTH = 200;

  public static Member read(ByteReader reader) {
    return new Member(
        reader.readString("name", MAXIMUM_NAME_LENGTH),
        reader.readString("bic", 11),
        reader.readKey(),
        ReplicaIdentity.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeString(name).writeString(bic).writeKey(adminKey).write(replica);
  }

  /** Returns the bytes that the admin key signs in a member file. */
  public byte[] createSignedBytes() {
    return Domain.MEMBER.createWriter().write(this).toBytes();
  }
}
