package org.zinnia.protocol.epoch;

import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.codec.OmittedIfNull;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;

/**
 * A governance document that closes {@code epoch} and changes seats or banks. The highest number
 * wins.
 */
public record CommitteeChange(
    int epoch,
    int number,
    List<SeatChange> seats,
    @OmittedIfNull @Nullable BankChanges banks,
    List<AdminSignature> signatures)
    implements Encodable {
  /** Added to the count of seats if {@code banks} follows them. */
  private static final int HAS_BANKS = 256;

  public CommitteeChange(
      int epoch, int number, List<SeatChange> seats, List<AdminSignature> signatures) {
    this(epoch, number, seats, null, signatures);
  }

  public static CommitteeChange read(ByteReader reader) {
    int epoch = reader.readEpoch();
    int number = reader.readInt("number", Integer.MAX_VALUE);
    int count = reader.readInt("seats", HAS_BANKS + Ids.MAXIMUM_BANK_COUNT);
    InvalidDataException.require(
        count % HAS_BANKS <= Ids.MAXIMUM_BANK_COUNT,
        "seats=%d is outside 0..%d",
        count,
        Ids.MAXIMUM_BANK_COUNT);
    return new CommitteeChange(
        epoch,
        number,
        reader.readElements(count % HAS_BANKS, SeatChange::read),
        count < HAS_BANKS ? null : BankChanges.read(reader),
        AdminSignature.readList(reader));
  }

  /** Returns {@link BankChanges#NONE} if {@code change} is null or changes only seats. */
  public static BankChanges getBankChanges(@Nullable CommitteeChange change) {
    return change == null || change.banks == null ? BankChanges.NONE : change.banks;
  }

  @Override
  public void write(ByteWriter writer) {
    writeTerms(writer).writeList(signatures);
  }

  public byte[] createSignedBytes(Digest chainId) {
    return writeTerms(Domain.COMMITTEE_CHANGE.createWriter().write(chainId)).toBytes();
  }

  /** Returns the seats of {@code committee} after this change. */
  public NavigableMap<Integer, ReplicaIdentity> applyTo(Committee committee) {
    NavigableMap<Integer, ReplicaIdentity> result = new TreeMap<>(committee.getSeats());
    for (SeatChange seat : seats) {
      if (seat.occupant() == null) {
        result.remove(seat.bank());
      } else {
        result.put(seat.bank(), seat.occupant().identity());
      }
    }
    return result;
  }

  /**
   * Returns the seats of {@code committee} that get a clean machine. A readmitted bank has none.
   */
  public BankSet findFreshSeats(Committee committee) {
    return BankSet.of(
            seats.stream()
                .filter(SeatChange::hasFreshOccupant)
                .mapToInt(SeatChange::bank)
                .toArray())
        .intersect(committee.getBanks());
  }

  /**
   * Returns whether a decision with {@code proofs} may carry this change. A culprit must not
   * continue under a new key.
   */
  public boolean isCompatibleWith(List<Proof> proofs) {
    return proofs.isEmpty() || seats.stream().allMatch(SeatChange::hasFreshOccupant);
  }

  /**
   * Throws if this change and {@code earlierSeats}, of other changes of its epoch, have too many
   * fresh seats.
   */
  public void verifyFreshSeatLimit(Committee committee, BankSet earlierSeats) {
    int freshCount = findFreshSeats(committee).union(earlierSeats).size();
    int freshLimit = Thresholds.getMaximumFreshSeats(committee.getSize());
    InvalidDataException.require(
        freshCount <= freshLimit,
        "%d fresh seats, at most %d allowed%s",
        freshCount,
        freshLimit,
        earlierSeats.isEmpty()
            ? ""
            : " in an epoch; other changes have the fresh seats " + earlierSeats);
  }

  /** Throws if anyone could sign under a new transport key. */
  public void verifyTransportKeys(EpochHistory history) {
    for (SeatChange seat : seats) {
      if (seat.occupant() != null) {
        PublicKey key = seat.occupant().identity().transportKey();
        InvalidDataException.require(
            history.getVerifier().signatureVerifier().isValidKey(key),
            "the transport key for seat %d is invalid",
            seat.bank());
      }
    }
  }

  /** Throws unless this new change is valid for its epoch, which {@code history} must contain. */
  public void verify(EpochHistory history) {
    verifyDecided(history);
    verifyTransportKeys(history);
  }

  /**
   * Like {@link #verify}, but for a change in an epoch record. Older ones can have any transport
   * key.
   */
  public void verifyDecided(EpochHistory history) {
    Committee committee = history.getCommittee(epoch);
    CertificateVerifier verifier = history.getVerifier();
    BankSet signers =
        AdminSignature.verifyQuorum(
            signatures,
            createSignedBytes(verifier.chainId()),
            committee,
            verifier.signatureVerifier());
    for (SeatChange seat : seats) {
      InvalidDataException.require(
          signers.contains(seat.bank()),
          "bank %d has not signed the change of its seat",
          seat.bank());
    }
    verifySeats(history);
  }

  /** Checks everything but the admin signatures. */
  public void verifySeats(EpochHistory history) {
    Committee committee = history.getCommittee(epoch);
    BankSet changedBanks = BankSet.EMPTY;

    for (SeatChange seat : seats) {
      int bank = seat.bank();
      InvalidDataException.require(
          bank < committee.getAdminKeys().size(), "there is no bank %d", bank);
      InvalidDataException.require(!changedBanks.contains(bank), "seat %d is changed twice", bank);
      changedBanks = changedBanks.add(bank);
      if (seat.occupant() != null) {
        verifyOccupant(history, bank, seat.occupant());
      }
    }
    verifyFreshSeatLimit(committee, BankSet.EMPTY);
    if (banks != null) {
      banks.verify(history, epoch);
    }
    Collection<ReplicaIdentity> result = applyTo(committee).values();
    InvalidDataException.require(!result.isEmpty(), "the change leaves no seat");
    InvalidDataException.require(
        result.stream().map(ReplicaIdentity::replicaKey).distinct().count() == result.size()
            && result.stream().map(ReplicaIdentity::transportKey).distinct().count()
                == result.size(),
        "two seats would share a key");
  }

  private ByteWriter writeTerms(ByteWriter writer) {
    writer
        .writeInt(epoch)
        .writeInt(number)
        .writeInt(seats.size() + (banks == null ? 0 : HAS_BANKS));
    seats.forEach(writer::write);
    return banks == null ? writer : writer.write(banks);
  }

  private void verifyOccupant(EpochHistory history, int bank, SeatChange.Occupant occupant) {
    InvalidDataException.require(
        !history.wasKeyUsed(occupant.identity().replicaKey(), epoch),
        "the key for seat %d was used before",
        bank);
    occupant.verifyReadiness(history.getVerifier(), epoch, bank);
  }
}
