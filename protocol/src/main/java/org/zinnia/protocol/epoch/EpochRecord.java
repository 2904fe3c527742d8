package org.zinnia.protocol.epoch;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.evidence.Proof;

/**
 * A certified decision, with the proofs and governance documents that its certificate counts. Two
 * replicas can hold different certificates of the same decision.
 */
public record EpochRecord(
    Decision decision,
    BlockProof blockProof,
    List<Proof> countedProofs,
    List<CommitteeChange> countedChanges,
    @Nullable Waiver waiver)
    implements Encodable {
  public static final int MAXIMUM_CHANGE_COUNT = 16;

  public static EpochRecord read(ByteReader reader) {
    return new EpochRecord(
        Decision.read(reader),
        BlockProof.read(reader),
        Proof.readList(reader),
        reader.readList("countedChanges", MAXIMUM_CHANGE_COUNT, CommitteeChange::read),
        reader.readOptional(Waiver::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .write(decision)
        .write(blockProof)
        .writeList(countedProofs)
        .writeList(countedChanges)
        .writeOptional(waiver);
  }

  public int getClosedEpoch() {
    return blockProof.certificate().statement().epoch();
  }

  /** Compares the decision blocks, because their certificates and counted documents can differ. */
  public boolean hasSameDecision(EpochRecord other) {
    return blockProof.header().equals(other.blockProof.header());
  }

  /** Returns the proofs of the decision and those that the certificate counts. */
  public List<Proof> getAllProofs() {
    return Stream.concat(decision.proofs().stream(), countedProofs.stream()).distinct().toList();
  }
}
