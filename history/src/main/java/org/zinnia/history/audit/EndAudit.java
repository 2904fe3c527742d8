package org.zinnia.history.audit;

import java.util.List;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;

/** Decides whether the surviving blocks of a bundle are in the history. */
final class EndAudit {
  private EndAudit() {}

  /** Returns the verdict of the last surviving block, or throws if the epoch records refute it. */
  static BlockVerdict verifyEnd(BundleManifest manifest, EpochHistory history) {
    BlockProof proof = manifest.endProof();
    BlockVerdict verdict = history.verifyBlockProof(proof);
    BlockHeader end = proof.header();
    List<Digest> path = manifest.endPath();
    if (end.epoch() == history.getEpoch()) {
      InvalidDataException.require(
          path == null,
          "the bundle has an end_path, but no epoch record closes epoch %d",
          end.epoch());
      return verdict;
    }
    BlockHeader winner = history.getStartHeader(end.epoch() + 1);
    if (path != null) {
      winner.verifyAncestor(end.computeId(), path);
    }
    if (path != null || winner.equals(end)) {
      return BlockVerdict.FINAL;
    }
    if (verdict == BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH) {
      InvalidDataException.require(
          end.height() < winner.height(),
          "the last block, at height %d, is not in the history that the change of epoch %d kept",
          end.height(),
          end.epoch());
      // Version 0.1 wrote no path, and used a closed epoch's checkpoint until the next had one.
      int epoch = proof.certificate().statement().epoch();
      InvalidDataException.require(
          proof.isFinal() || epoch >= manifest.epochRecords().size(),
          "the last block has only a commit certificate of epoch %d, which the bundle's own records close; export the bundle again",
          epoch);
    }
    return verdict;
  }
}
