package org.zinnia.protocol.document;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** A reversal proof with its culprits and the epoch records that it depends on. */
public record ReversalDocument(
    Digest chainId, List<Culprit> culprits, ReversalProof reversal, List<EpochRecord> epochRecords)
    implements Document {
  public static ReversalDocument of(ReversalProof reversal, EpochHistory history) {
    return new ReversalDocument(
        history.getChainId(),
        Culprit.listAll(reversal.proofs(), history),
        reversal,
        history.getRecords());
  }

  @Override
  public List<String> verify(EpochHistory genesisHistory) {
    EpochHistory history = Documents.appendRecords(genesisHistory, epochRecords);
    reversal.verify(history);
    Culprit.verifyList(culprits, reversal.proofs(), history);
    Receipt displaced = reversal.displacedReceipt();
    List<String> findings = new ArrayList<>();
    findings.add(Findings.describeEntry(displaced));
    findings.add(Findings.describeCertificate(displaced, history));
    findings.add(
        "That block is not in the history that the recovery of epoch %d kept."
            .formatted(displaced.getEpoch()));
    Receipt current = reversal.current();
    findings.add(
        current == null
            ? "The file holds no receipt for this sequence number from the surviving history."
            : "The entry is %s. In the surviving history: %s"
                .formatted(reversal.getDisposition(), Findings.describeEntry(current)));
    findings.addAll(Findings.verifyAndDescribeProofs(reversal.proofs(), history));
    return findings;
  }
}
