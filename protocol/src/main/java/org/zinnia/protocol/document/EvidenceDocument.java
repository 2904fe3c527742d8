package org.zinnia.protocol.document;

import java.util.List;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;

/** Proofs of misbehavior, with the list of the replicas that they name. */
public record EvidenceDocument(
    Digest chainId, List<Culprit> culprits, List<Proof> proofs, List<EpochRecord> epochRecords)
    implements Document {
  /** Includes only the epoch records that are needed to attribute the keys to banks. */
  public static EvidenceDocument of(List<Proof> proofs, EpochHistory history) {
    List<Culprit> culprits = Culprit.listAll(proofs, history);
    int recordCount =
        culprits.stream()
            .mapToInt(culprit -> Attribution.findFirstEpoch(culprit.bank(), culprit.key(), history))
            .max()
            .orElse(0);
    return new EvidenceDocument(
        history.getChainId(), culprits, proofs, history.getRecords().subList(0, recordCount));
  }

  @Override
  public List<String> verify(EpochHistory anchor) {
    return createVerdict(anchor, anchor).findings();
  }

  @Override
  public Verdict createVerdict(EpochHistory anchor, EpochHistory known) {
    EpochHistory history = known.mergeRecords(epochRecords);
    proofs.forEach(proof -> proof.verify(history.getVerifier()));
    Culprit.verifyList(culprits, proofs, history.getPrefix(epochRecords.size()));
    Attribution attribution = Attribution.of(Culprit.listAll(proofs, history), history, anchor);
    return new Verdict(Findings.describeProofs(proofs, attribution), null, null, attribution);
  }
}
