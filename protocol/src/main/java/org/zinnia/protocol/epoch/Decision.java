package org.zinnia.protocol.epoch;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Payload;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.evidence.Proof;

/**
 * The block at height 1 of an epoch change. The last three components are a function of the first
 * three and of the reported blocks. Every voter recomputes them, so that a client can follow the
 * epochs without holding any block.
 *
 * @param reports in ascending order of bank id
 * @param displaced in replay order
 * @param adminKeys each bank's admin key after the winner and the change
 */
public record Decision(
    List<Report> reports,
    List<Proof> proofs,
    @Nullable CommitteeChange change,
    BlockHeader winner,
    List<DisplacedSegment> displaced,
    List<PublicKey> adminKeys)
    implements Payload {
  private static final int MAXIMUM_SEGMENT_COUNT =
      Ids.MAXIMUM_BANK_COUNT * (Report.Body.MAXIMUM_BRANCH_COUNT + 2);

  public static Decision read(ByteReader reader) {
    return new Decision(
        reader.readList("reports", Ids.MAXIMUM_BANK_COUNT, Report::read),
        Proof.readList(reader),
        reader.readOptional(CommitteeChange::read),
        BlockHeader.read(reader),
        reader.readList("displaced", MAXIMUM_SEGMENT_COUNT, DisplacedSegment::read),
        reader.readList("adminKeys", Ids.MAXIMUM_BANK_COUNT, ByteReader::readKey));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeList(reports)
        .writeList(proofs)
        .writeOptional(change)
        .write(winner)
        .writeList(displaced)
        .writeList(adminKeys, ByteWriter::writeKey);
  }

  @Override
  public int getType() {
    return DECISION;
  }

  public BankChanges getBankChanges() {
    return CommitteeChange.getBankChanges(change);
  }

  /** Returns the height of the highest block with a reported ATTEST certificate, or 0. */
  public long findAttestedHeight() {
    Certificate attested = findHighestAttestation();
    return attested == null ? 0 : attested.getRank().height();
  }

  /** Returns the reported ATTEST certificate of the highest rank, or null. */
  public @Nullable Certificate findHighestAttestation() {
    return reports.stream()
        .map(report -> report.body().attested())
        .filter(Objects::nonNull)
        .max(Comparator.comparing(Certificate::getRank))
        .orElse(null);
  }

  /** Returns the seats that signed a reported certificate of {@code id}, and so hold its branch. */
  public BankSet findSigners(BlockId id) {
    return reports.stream()
        .flatMap(report -> report.body().getCertificates().stream())
        .filter(cited -> cited.getBlockId().equals(id))
        .map(Certificate::signers)
        .reduce(BankSet.EMPTY, BankSet::union);
  }

  /** Returns {@code closing} with the committee change applied and the proven keys removed. */
  public Committee createNextCommittee(Committee closing) {
    Map<Integer, ReplicaIdentity> seats =
        change == null ? new TreeMap<>(closing.getSeats()) : change.applyTo(closing);
    Set<PublicKey> provenKeys = Proof.collectKeys(proofs);
    seats.values().removeIf(seat -> provenKeys.contains(seat.replicaKey()));
    return new Committee(closing.getEpoch() + 1, seats, adminKeys);
  }
}
