package org.zinnia.protocol.entry;

import java.util.List;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.hash.Digest;

/**
 * The signature by which a new admin key accepts its bank. An operation is too short for it, so two
 * {@link Operation.ProveAdminKey} precede the rotation.
 */
public final class KeyPossession {
  public static final int PART_COUNT = 2;

  private KeyPossession() {}

  public static byte[] createSignedBytes(Digest chainId, int bank) {
    return Domain.ADMIN_KEY_POSSESSION.createWriter().write(chainId).writeByte(bank).toBytes();
  }

  /** Returns the operations that install {@code newKey}. Send them under consecutive numbers. */
  public static List<Operation> createRotation(Digest chainId, int bank, SigningKey newKey) {
    return createRotation(newKey.getPublicKey(), newKey.sign(createSignedBytes(chainId, bank)));
  }

  /** The same with the {@code signature} of {@link #createSignedBytes} under {@code newKey}. */
  public static List<Operation> createRotation(PublicKey newKey, Signature signature) {
    return ByteReader.decode(
        new ByteWriter().writeSignature(signature).toBytes(),
        reader ->
            List.of(
                new Operation.ProveAdminKey(false, Digest.read(reader)),
                new Operation.ProveAdminKey(true, Digest.read(reader)),
                new Operation.RotateAdminKey(newKey)));
  }

  public static Signature joinParts(Operation.ProveAdminKey first, Operation.ProveAdminKey second) {
    return Signature.of(new ByteWriter().write(first.part()).write(second.part()).toBytes());
  }
}
