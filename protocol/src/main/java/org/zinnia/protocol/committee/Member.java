package org.zinnia.protocol.committee;

import java.util.Locale;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.hash.Digest;

/** A member bank. Its bank id is its index in the genesis. */
public record Member(String name, String bic, PublicKey adminKey, ReplicaIdentity replica)
    implements Encodable {
  public static final int MAXIMUM_NAME_LENGTH = 200;

  /** Returns the form in which BICs are compared. In ISO 9362 the branch code XXX means none. */
  public static String normalizeBic(String bic) {
    return (bic.length() == 8 ? bic + "XXX" : bic).toUpperCase(Locale.ROOT);
  }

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

  /** Returns the bytes that the admin key signs in a member file for a genesis. */
  public byte[] createSignedBytes() {
    return Domain.MEMBER.createWriter().write(this).toBytes();
  }

  /** Returns the bytes that the admin key signs in a member file for a running chain. */
  public byte[] createSignedBytes(Digest chainId) {
    return Domain.CHAIN_MEMBER.createWriter().write(chainId).write(this).toBytes();
  }
}
