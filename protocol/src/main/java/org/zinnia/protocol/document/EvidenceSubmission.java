package org.zinnia.protocol.document;

import java.util.List;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.evidence.Proof;

/**
 * A receipt, a reversal proof or evidence as it is sent to a node. It can omit the epoch records,
 * whose size grows with each epoch, together with the list of culprits that is derived from them.
 */
public final class EvidenceSubmission {
  private EvidenceSubmission() {}

  /** Returns {@code document} without its records, if a node in {@code nodeEpoch} has them all. */
  public static Document omitKnownRecords(Document document, int nodeEpoch) {
    return switch (document) {
      case ReceiptDocument file when areKnown(file.epochRecords(), nodeEpoch) ->
          new ReceiptDocument(file.chainId(), file.receipt(), List.of());
      case ReversalDocument file when areKnown(file.epochRecords(), nodeEpoch) ->
          new ReversalDocument(file.chainId(), List.of(), file.reversal(), List.of());
      case EvidenceDocument file when areKnown(file.epochRecords(), nodeEpoch) ->
          new EvidenceDocument(file.chainId(), List.of(), file.proofs(), List.of());
      default -> document;
    };
  }

  /** Verifies {@code document} by its own records, or by {@code history} if it omits them. */
  public static void verifyDocument(Document document, EpochHistory history) {
    switch (document) {
      case ReceiptDocument file when file.epochRecords().isEmpty() -> {
        Documents.requireChain(file.chainId(), history);
        file.receipt().verify(history);
      }
      case ReversalDocument file
          when file.epochRecords().isEmpty() && file.culprits().isEmpty() -> {
        Documents.requireChain(file.chainId(), history);
        file.reversal().verify(history);
        requireCulprit(file.reversal().proofs(), history);
      }
      case EvidenceDocument file
          when file.epochRecords().isEmpty() && file.culprits().isEmpty() -> {
        Documents.requireChain(file.chainId(), history);
        file.proofs().forEach(proof -> proof.verify(history.getVerifier()));
        requireCulprit(file.proofs(), history);
      }
      default -> Documents.verify(document, history.getGenesis());
    }
  }

  private static boolean areKnown(List<EpochRecord> records, int nodeEpoch) {
    return !records.isEmpty() && records.size() <= nodeEpoch;
  }

  private static void requireCulprit(List<Proof> proofs, EpochHistory history) {
    Culprit.verifyList(Culprit.listAll(proofs, history), proofs, history);
  }
}
