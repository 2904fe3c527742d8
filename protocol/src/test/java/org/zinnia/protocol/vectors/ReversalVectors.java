package org.zinnia.protocol.vectors;

import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.DISPLACED;
import static org.zinnia.protocol.fixture.FourEpochs.DISPLACED_TIP;
import static org.zinnia.protocol.fixture.FourEpochs.EQUIVOCATION;
import static org.zinnia.protocol.fixture.FourEpochs.OTHER_QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.REPLAY;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVING;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVORS;
import static org.zinnia.protocol.fixture.FourEpochs.WINNER;
import static org.zinnia.protocol.fixture.FourEpochs.createHistory;
import static org.zinnia.protocol.fixture.FourEpochs.createReversal;
import static org.zinnia.protocol.fixture.FourEpochs.createSavedReceipt;
import static org.zinnia.protocol.fixture.FourEpochs.createSurvivingReceipt;
import static org.zinnia.protocol.vectors.DocumentVector.createInvalid;
import static org.zinnia.protocol.vectors.DocumentVector.createValid;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReversalDocument;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.fixture.Keys;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

final class ReversalVectors {
  private static final EpochHistory HISTORY = createHistory(1);

  private ReversalVectors() {}

  static Stream<DocumentVector> createVectors() {
    DocumentVector pending =
        createValid("reversal-without-current-receipt", createDocument(2, null));
    Receipt displaced = createSavedReceipt(DISPLACED, 0, OTHER_QUORUM);
    Proof twoCulprits =
        CONSORTIUM.createProof(EQUIVOCATION.first(), EQUIVOCATION.second(), null, BankSet.of(0, 1));
    return Stream.of(
        pending,
        createValid("reversal-with-decided-later-proof", createLaterProofDocument(7)),
        createInvalid(
            "reversal-with-undecided-later-proof",
            createLaterProofDocument(8),
            "0 replicas, 3 required"),
        createValid("reversal-kept", createDocument(0, createSurvivingReceipt(0))),
        createValid("reversal-reverted", createDocument(1, createSurvivingReceipt(1))),
        createValid(
            "reversal-replayed", createDocument(2, createSavedReceipt(REPLAY, 0, SURVIVORS))),
        createValid(
            "reversal-at-winner-height",
            createDocument(createSavedReceipt(DISPLACED_TIP, 0, OTHER_QUORUM), null, EQUIVOCATION)),
        createInvalid(
            "reversal-of-winner",
            createDocument(createSavedReceipt(WINNER, 0, QUORUM), null, EQUIVOCATION),
            "is in the history"),
        createInvalid(
            "reversal-of-surviving-block",
            createDocument(
                createSavedReceipt(SURVIVING, 0, QUORUM),
                WINNER.createDisplacement(3),
                EQUIVOCATION),
            "is in the history"),
        createInvalid(
            "reversal-too-few-culprits",
            createDocument(displaced, WINNER.createDisplacement(3), twoCulprits),
            "2 replicas, 3 required"),
        createInvalid(
            "reversal-current-of-another-number",
            createDocument(0, createSurvivingReceipt(1)),
            "another sequence number"),
        createInvalid(
            "reversal-current-on-displaced-branch",
            createDocument(0, displaced),
            "not certified after epoch 0"),
        pending.replaceValue(
            "reversal-missing-displacement", "/reversal/displacement", "null", "is not shown"),
        pending.replaceValue(
            "reversal-missing-epoch-record", "/epoch_records", "[]", "no epoch record closes"),
        pending.corruptHex(
            "reversal-changed-surviving-hash",
            "/reversal/displacement/surviving_hash",
            "does not match the history root"));
  }

  /** The decision that closes epoch 0 has only a proof of epoch 7. */
  private static Document createLaterProofDocument(int proofEpoch) {
    var decision = CONSORTIUM.createDecision(List.of(createLaterProof(7)), null, WINNER);
    var record =
        CONSORTIUM.createRecord(0, decision, BankSet.of(3, 4, 5), Keys::getReplicaKey, null);
    ReversalProof reversal = createReversal(2, null);
    return ReversalDocument.of(
        new ReversalProof(
            reversal.displacedReceipt(),
            reversal.displacement(),
            List.of(createLaterProof(proofEpoch)),
            null),
        Documents.appendRecords(CONSORTIUM.getHistory(), List.of(record)));
  }

  private static Proof createLaterProof(int epoch) {
    return CONSORTIUM.createProof(
        WINNER.appendEntries(epoch, 1).getCommit(),
        DISPLACED_TIP.appendEntries(epoch, 1).getCommit(),
        null,
        BankSet.of(0, 1, 2));
  }

  private static Document createDocument(int index, @Nullable Receipt current) {
    return ReversalDocument.of(createReversal(index, current), HISTORY);
  }

  private static Document createDocument(
      Receipt receipt, ReversalProof.@Nullable Displacement displacement, Proof proof) {
    return ReversalDocument.of(
        new ReversalProof(receipt, displacement, List.of(proof), null), HISTORY);
  }
}
