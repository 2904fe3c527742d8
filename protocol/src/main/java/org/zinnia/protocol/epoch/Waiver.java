package org.zinnia.protocol.epoch;

import java.util.List;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.hash.Digest;

/**
 * A governance document that lets {@code seats}, if all of them sign, finish a stalled epoch
 * change.
 */
public record Waiver(int epoch, BankSet seats, List<AdminSignature> signatures)
    implements Encodable {
  public static Waiver read(ByteReader reader) {
    return new Waiver(reader.readEpoch(), BankSet.read(reader), AdminSignature.readList(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeInt(epoch).write(seats).writeList(signatures);
  }

  public byte[] createSignedBytes(Digest chainId) {
    return Domain.WAIVER.createWriter().write(chainId).writeInt(epoch).write(seats).toBytes();
  }

  public void verifySeats(Committee committee) {
    InvalidDataException.require(
        !seats.isEmpty() && committee.getBanks().containsAll(seats),
        "waiver seats %s are not a non-empty part of the committee",
        seats);
  }

  /**
   * Throws unless this waiver and an earlier one of its epoch share so many seats, named or proven,
   * that the epoch has one successor with as many faulty seats as after a single waiver.
   */
  public void verifyOverlap(Committee committee, BankSet earlierSeats, BankSet provenSeats) {
    int sharedCount = seats.intersect(earlierSeats).union(provenSeats).size();
    int requiredCount = Thresholds.getMaximumFreshSeats(committee.getSize()) + 1;
    InvalidDataException.require(
        seats.equals(earlierSeats) || sharedCount >= requiredCount,
        "the waiver shares %d named or proven seats with the earlier waiver for seats %s, expected at least %d",
        sharedCount,
        earlierSeats,
        requiredCount);
  }

  /** Throws unless this waiver is valid for its epoch, which {@code history} must contain. */
  public void verify(EpochHistory history) {
    Committee committee = history.getCommittee(epoch);
    verifySeats(committee);
    AdminSignature.verifyQuorum(
        signatures,
        createSignedBytes(history.getChainId()),
        committee,
        history.getVerifier().signatureVerifier());
  }
}
