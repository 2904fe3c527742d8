package org.zinnia.protocol.document;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.codec.OmittedIfNull;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.protocol.hash.Digest;

/**
 * A running replica's statement that it is ready to take a seat when {@code epoch} closes.
 *
 * @param signature by the new replica key, over all other fields; null in a file of an earlier
 *     version
 * @param member the bank's statement that the occupant is its own machine; null likewise
 */
public record SeatDocument(
    Digest chainId,
    int epoch,
    int bank,
    SeatChange.Occupant occupant,
    @OmittedIfNull @Nullable Signature signature,
    @OmittedIfNull @Nullable MemberDocument member)
    implements Document {
  public static SeatDocument sign(
      Digest chainId, int epoch, int bank, SeatChange.Occupant occupant, SigningKey replicaKey) {
    return new SeatDocument(
        chainId,
        epoch,
        bank,
        occupant,
        replicaKey.sign(new SeatChange(bank, occupant).createSignedBytes(chainId, epoch)),
        null);
  }

  public SeatDocument withMember(MemberDocument statement) {
    return new SeatDocument(chainId, epoch, bank, occupant, signature, statement);
  }

  public SeatChange toSeatChange() {
    return new SeatChange(bank, occupant);
  }

  @Override
  public List<String> verify(EpochHistory anchor) {
    Documents.requireChain(chainId, anchor);
    InvalidDataException.require(
        bank >= 0 && bank < anchor.getBankCount(), "there is no bank %d", bank);
    occupant.verifyReadiness(anchor.getVerifier(), epoch, bank);
    String readiness =
        "Replica key %s states that it has reached height %d and is ready for the seat of bank %d after epoch %d."
            .formatted(
                occupant.identity().replicaKey(), occupant.checkpoint().height(), bank, epoch);
    if (signature == null) {
      return List.of(
          readiness, "Unconfirmed: the transport key, the addresses and is_fresh are not signed.");
    }
    toSeatChange().verifySignature(anchor.getVerifier(), epoch, signature);
    InvalidDataException.require(
        member == null || member.member().replica().equals(occupant.identity()),
        "the member statement is for another replica than the seat");
    if (member != null) {
      member.verifySignature(anchor.getVerifier().signatureVerifier());
    }
    return List.of(readiness);
  }
}
