package org.zinnia.cli.operations;

import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;

/** Decides by the epoch records alone whether a block survived the end of its epoch. */
final class ClosedEpochBlocks {
  private ClosedEpochBlocks() {}

  /** Returns whether {@code record} shows that block {@code id} is not in the history. */
  static boolean isDisplaced(EpochRecord record, BlockId id) {
    BlockId winner = record.decision().winner().computeId();
    return !id.equals(winner)
        && (id.height() >= winner.height()
            || record.decision().displaced().stream()
                .anyMatch(segment -> segment.tip().equals(id)));
  }

  /** Returns whether the winner descends from {@code id}, which an honest replica committed. */
  static boolean isKept(EpochRecord record, BlockId id) {
    Decision decision = record.decision();
    if (id.equals(decision.winner().computeId())) {
      return true;
    }
    // After proven faults, a branch above the attested block can be missing from the reports.
    return !isDisplaced(record, id)
        && (record.getAllProofs().isEmpty() || id.height() <= decision.findAttestedHeight())
        && decision.displaced().stream()
            .noneMatch(
                segment ->
                    segment.parentHeight() < id.height()
                        && (segment.isCommitted() || id.height() < segment.tip().height()));
  }

  /** The same for a verified {@code proof} of a closed epoch. */
  static boolean isKept(EpochHistory history, BlockProof proof) {
    EpochRecord record = history.getRecords().get(proof.certificate().statement().epoch());
    BlockId id = proof.header().computeId();
    boolean isAttested = proof.isFinal() && id.height() <= record.decision().findAttestedHeight();
    return history.hasHonestSigner(proof.certificate())
        && (isAttested ? !isDisplaced(record, id) : isKept(record, id));
  }
}
