package org.zinnia.protocol.epoch;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.hash.Digest;

/**
 * A new occupant of one bank's seat, or its retirement if {@code occupant} is null. A bank without
 * a seat is admitted by the same means.
 */
public record SeatChange(int bank, @Nullable Occupant occupant) implements Encodable {

  /**
   * A replica with a new key, and that key's statement that the replica has reached {@code
   * checkpoint}.
   *
   * @param isFresh true for a clean machine, false if it continues the seat's signer state
   */
  public record Occupant(
      ReplicaIdentity identity, boolean isFresh, BlockId checkpoint, Signature readiness)
      implements Encodable {
    static Occupant read(ByteReader reader) {
      return new Occupant(
          ReplicaIdentity.read(reader),
          reader.readBoolean(),
          BlockId.read(reader),
          reader.readSignature());
    }

    /** Throws unless the new replica key signed the statement for this seat and epoch. */
    public void verifyReadiness(CertificateVerifier verifier, int epoch, int bank) {
      PublicKey key = identity.replicaKey();
      byte[] message = createReadinessBytes(verifier.chainId(), epoch, bank, checkpoint);
      InvalidDataException.require(
          verifier.signatureVerifier().isValidKey(key)
              && verifier.signatureVerifier().verify(key, message, readiness),
          "the readiness statement for seat %d is invalid",
          bank);
    }

    /** Returns the bytes that the new replica key signs. */
    public static byte[] createReadinessBytes(
        Digest chainId, int epoch, int bank, BlockId checkpoint) {
      return Domain.SEAT_READINESS
          .createWriter()
          .write(chainId)
          .writeInt(epoch)
          .writeByte(bank)
          .write(checkpoint)
          .toBytes();
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(identity).writeBoolean(isFresh).write(checkpoint).writeSignature(readiness);
    }
  }

  /** Returns the bytes by which the new replica key signs every field of this seat. */
  public byte[] createSignedBytes(Digest chainId, int epoch) {
    return Domain.SEAT.createWriter().write(chainId).writeInt(epoch).write(this).toBytes();
  }

  /**
   * The readiness statement omits the addresses, the transport key and {@code isFresh}. This covers
   * them.
   */
  public void verifySignature(CertificateVerifier verifier, int epoch, Signature signature) {
    InvalidDataException.require(
        occupant != null
            && verifier
                .signatureVerifier()
                .verify(
                    occupant.identity.replicaKey(),
                    createSignedBytes(verifier.chainId(), epoch),
                    signature),
        "the seat of bank %d differs from the one that its new replica signed",
        bank);
  }

  public boolean hasFreshOccupant() {
    return occupant != null && occupant.isFresh;
  }

  public static SeatChange read(ByteReader reader) {
    return new SeatChange(BankSet.readBank(reader), reader.readOptional(Occupant::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeByte(bank).writeOptional(occupant);
  }
}
