package org.zinnia.protocol.document;

import java.util.List;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;

/** A receipt with the epoch records that lead to the committee that certified it. */
public record ReceiptDocument(Digest chainId, Receipt receipt, List<EpochRecord> epochRecords)
    implements Document {
  public static ReceiptDocument of(Receipt receipt, EpochHistory history) {
    return new ReceiptDocument(
        history.getChainId(), receipt, history.getRecords().subList(0, receipt.getEpoch()));
  }

  @Override
  public List<String> verify(EpochHistory genesisHistory) {
    EpochHistory history = Documents.appendRecords(genesisHistory, epochRecords);
    receipt.verify(history);
    return List.of(
        Findings.describeEntry(receipt),
        Findings.describeCertificate(receipt, history),
        receipt.blockProof().isFinal()
            ? "The receipt is final: a certified checkpoint covers its block."
            : "The receipt is saved. It becomes final when a certified checkpoint covers its block.");
  }
}
