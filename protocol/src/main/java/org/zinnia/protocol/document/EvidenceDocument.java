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
    int recordCount = 0;
    for (Culprit culprit : culprits) {
      int firstEpoch = 0;
      while (!history.getCommittee(firstEpoch).getKeys(culprit.bank()).contains(culprit.key())) {
        firstEpoch++;
      }
      recordCount = Math.max(recordCount, firstEpoch);
    }
    return new EvidenceDocument(
        history.getChainId(), culprits, proofs, history.getRecords().subList(0, recordCount));
  }

  @Override
  public List<String> verify(EpochHistory genesisHistory) {
    EpochHistory history = Documents.appendRecords(genesisHistory, epochRecords);
    List<String> findings = Findings.verifyAndDescribeProofs(proofs, history);
    Culprit.verifyList(culprits, proofs, history);
    return findings;
  }
}
