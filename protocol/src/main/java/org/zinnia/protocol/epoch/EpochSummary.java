package org.zinnia.protocol.epoch;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;

/**
 * What the epoch records determine about one epoch. A compact trust anchor has it instead of them.
 *
 * @param decisionHash the hash of the decision block that began the epoch
 * @param startHeader the block that the epoch extends
 * @param seats in ascending order of bank id
 * @param addedMembers the banks that have joined after the genesis
 */
public record EpochSummary(
    EpochStart start,
    Digest decisionHash,
    BlockHeader startHeader,
    List<Seat> seats,
    List<PublicKey> adminKeys,
    List<Member> addedMembers)
    implements Encodable {
  public record Seat(int bank, ReplicaIdentity identity) implements Encodable {
    static Seat read(ByteReader reader) {
      return new Seat(BankSet.readBank(reader), ReplicaIdentity.read(reader));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(bank).write(identity);
    }
  }

  static EpochSummary of(EpochTable.Row row, Genesis genesis) {
    return new EpochSummary(
        new EpochStart(row.committee().getEpoch(), row.recordsHash()),
        row.decisionHash(),
        row.startHeader(),
        row.committee().getSeats().entrySet().stream()
            .map(seat -> new Seat(seat.getKey(), seat.getValue()))
            .toList(),
        row.committee().getAdminKeys(),
        row.members().subList(genesis.members().size(), row.members().size()));
  }

  public static EpochSummary read(ByteReader reader) {
    return new EpochSummary(
        EpochStart.read(reader),
        Digest.read(reader),
        BlockHeader.read(reader),
        reader.readList("seats", Ids.MAXIMUM_BANK_COUNT, Seat::read),
        reader.readList("adminKeys", Ids.MAXIMUM_BANK_COUNT, ByteReader::readKey),
        reader.readList("addedMembers", Ids.MAXIMUM_BANK_COUNT, Member::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .write(start)
        .write(decisionHash)
        .write(startHeader)
        .writeList(seats)
        .writeList(adminKeys, ByteWriter::writeKey)
        .writeList(addedMembers);
  }

  /** Throws unless the seats and the admin keys are those of the banks of {@code genesis}. */
  EpochTable.Row createRow(Genesis genesis) {
    List<Member> members =
        Stream.concat(genesis.members().stream(), addedMembers.stream()).toList();
    InvalidDataException.require(
        adminKeys.size() == members.size(),
        "the summary has %d admin keys, expected %d",
        adminKeys.size(),
        members.size());
    // The quorum of an empty committee is 0, so it would accept a certificate without signatures.
    InvalidDataException.require(!seats.isEmpty(), "the summary has no seat");
    Map<Integer, ReplicaIdentity> identities = new TreeMap<>();
    int previousBank = -1;
    for (Seat seat : seats) {
      InvalidDataException.require(
          seat.bank > previousBank && seat.bank < members.size(),
          "the seats of the summary must have ascending bank ids below %d",
          members.size());
      previousBank = seat.bank;
      identities.put(seat.bank, seat.identity);
    }
    Committee committee = new Committee(start.epoch(), identities, adminKeys);
    return new EpochTable.Row(
        committee, members, startHeader, decisionHash, start.recordsHash(), null);
  }
}
