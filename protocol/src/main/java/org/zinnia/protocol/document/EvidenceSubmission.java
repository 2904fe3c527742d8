package org.zinnia.protocol.document;

import java.util.List;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.epoch.EpochHistory;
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
      case ReceiptDocument file when areKnown(file, nodeEpoch) ->
          new ReceiptDocument(file.chainId(), file.receipt(), List.of());
      case ReversalDocument file when areKnown(file, nodeEpoch) ->
          new ReversalDocument(file.chainId(), List.of(), file.reversal(), List.of());
      case EvidenceDocument file when areKnown(file, nodeEpoch) ->
          new EvidenceDocument(file.chainId(), List.of(), file.proofs(), List.of());
      default -> document;
    };
  }

  /** Verifies {@code document} by its own records, or by {@code history} if it omits them. */
  public static void verifyDocument(Document document, EpochHistory history) {
    switch (document) {
      case ReceiptDocument file when file.getLastEpoch() == 0 -> {
        Documents.requireChain(file.chainId(), history);
        file.receipt().verify(history);
      }
      case ReversalDocument file when file.getLastEpoch() == 0 && file.culprits().isEmpty() -> {
        Documents.requireChain(file.chainId(), history);
        file.reversal().verify(history);
        requireCulprit(file.reversal().proofs(), history);
      }
      case EvidenceDocument file when file.getLastEpoch() == 0 && file.culprits().isEmpty() -> {
        Documents.requireChain(file.chainId(), history);
        file.proofs().forEach(proof -> proof.verify(history.getVerifier()));
        requireCulprit(file.proofs(), history);
      }
      default ->
          Documents.verify(
              document,
              document.epochStart() == null
                  ? new EpochHistory(history.getGenesis(), LibraryVerifier.INSTANCE)
                  : history);
    }
  }

  private static boolean areKnown(Document document, int nodeEpoch) {
    return document.getLastEpoch() > 0 && document.getLastEpoch() <= nodeEpoch;
  }

  private static void requireCulprit(List<Proof> proofs, EpochHistory history) {
    Culprit.verifyList(Culprit.listAll(proofs, history), proofs, history);
  }
}
