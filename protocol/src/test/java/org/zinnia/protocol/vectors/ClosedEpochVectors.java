package org.zinnia.protocol.vectors;

import static org.zinnia.protocol.fixture.ChainBlock.createTransfer;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.DISPLACED;
import static org.zinnia.protocol.fixture.FourEpochs.EQUIVOCATION;
import static org.zinnia.protocol.fixture.FourEpochs.FIRST;
import static org.zinnia.protocol.fixture.FourEpochs.OTHER_QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.REPLAY;
import static org.zinnia.protocol.fixture.FourEpochs.SUPERMAJORITY;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVING;
import static org.zinnia.protocol.fixture.FourEpochs.WINNER;
import static org.zinnia.protocol.fixture.FourEpochs.createHistory;
import static org.zinnia.protocol.fixture.FourEpochs.createReversal;
import static org.zinnia.protocol.fixture.FourEpochs.createSavedReceipt;
import static org.zinnia.protocol.vectors.DocumentVector.createInvalid;
import static org.zinnia.protocol.vectors.DocumentVector.createValid;

import java.util.List;
import java.util.stream.Stream;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.document.ReversalDocument;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.fixture.ChainBlock;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** Documents whose verdict depends on a record that closes the epoch of their certificate. */
final class ClosedEpochVectors {
  private ClosedEpochVectors() {}

  static Stream<DocumentVector> createVectors() {
    return Stream.concat(createReceiptVectors(), createReversalVectors());
  }

  private static Stream<DocumentVector> createReceiptVectors() {
    Receipt saved = createSavedReceipt(SURVIVING, 0, QUORUM);
    DocumentVector withPath =
        createValid("closed-with-winner-path", createDocument(addPath(saved)));
    ChainBlock invented = WINNER.appendEntries(0, 1, createTransfer(20, 1_000));
    Certificate ofClosedEpoch =
        CONSORTIUM.createCertificate(
            Statement.forAttestation(0, REPLAY.getId(), Digest.ZERO)
                .withKind(StatementKind.CONFIRM),
            SUPERMAJORITY);
    ChainBlock childOfLaterEpoch = REPLAY.appendEntries(0, 1);
    Certificate withoutStateRoot =
        CONSORTIUM.createCertificate(
            Statement.forAttestation(0, FIRST.getId(), Digest.ZERO).withKind(StatementKind.CONFIRM),
            SUPERMAJORITY);
    return Stream.of(
        createValid(
            "receipt-final-without-state-root",
            ReceiptDocument.of(FIRST.createReceipt(0, FIRST, withoutStateRoot), createHistory(0))),
        withPath,
        createValid("closed-without-winner-path", createDocument(saved)),
        createValid("closed-winner", createDocument(createSavedReceipt(WINNER, 0, QUORUM))),
        createValid("closed-invented-block", createDocument(createConfirmedReceipt(invented))),
        createInvalid(
            "closed-path-of-displaced-block",
            createDocument(addPath(createSavedReceipt(DISPLACED, 0, OTHER_QUORUM))),
            "does not match the history root"),
        withPath.replaceValue(
            "closed-path-without-record", "/epoch_records", "[]", "no epoch record closes"),
        withPath.replaceValue(
            "closed-null-path", "/receipt/block_proof/winner_path", "null", "must be an array"),
        withPath.replaceValue(
            "closed-path-in-epoch-record",
            "/epoch_records/0/block_proof/winner_path",
            "[]",
            "cannot have a winner path"),
        createInvalid(
            "closed-certificate-of-later-block",
            createDocument(REPLAY.createReceipt(0, REPLAY, ofClosedEpoch)),
            "cannot commit a block of epoch 1"),
        createInvalid(
            "closed-descendant-of-later-block",
            createDocument(
                REPLAY.createReceipt(
                    0,
                    childOfLaterEpoch,
                    CONSORTIUM.createCertificate(childOfLaterEpoch.getCommit(), QUORUM))),
            "cannot commit a block of epoch 1"));
  }

  private static Stream<DocumentVector> createReversalVectors() {
    ReversalProof reversal = createReversal(0, null);
    Proof laterFork =
        CONSORTIUM.createProof(
            REPLAY.getCommit(), WINNER.appendEntries(1, 1).getCommit(), null, BankSet.of(3, 4, 5));
    return Stream.of(
        createValid(
            "closed-current-with-winner-path",
            createDocument(createReversal(1, addPath(createSavedReceipt(SURVIVING, 1, QUORUM))))),
        createValid(
            "closed-current-without-winner-path",
            createDocument(createReversal(0, createConfirmedReceipt(DISPLACED)))),
        createValid(
            "reversal-with-later-proof",
            createDocument(replaceProofs(reversal, EQUIVOCATION, laterFork))),
        createInvalid(
            "reversal-with-only-later-proof",
            createDocument(replaceProofs(reversal, laterFork)),
            "0 replicas, 3 required"));
  }

  private static Receipt createConfirmedReceipt(ChainBlock block) {
    return block.createReceipt(
        0, block, CONSORTIUM.createCertificate(block.getConfirmation(), SUPERMAJORITY));
  }

  private static Receipt addPath(Receipt receipt) {
    BlockProof proof = receipt.blockProof();
    return receipt.withBlockProof(
        proof.withWinnerPath(WINNER.getHistoryPath(proof.header().height())));
  }

  private static ReversalProof replaceProofs(ReversalProof reversal, Proof... proofs) {
    return new ReversalProof(
        reversal.displacedReceipt(), reversal.displacement(), List.of(proofs), null);
  }

  private static Document createDocument(Receipt receipt) {
    return ReceiptDocument.of(receipt, createHistory(1));
  }

  private static Document createDocument(ReversalProof reversal) {
    return ReversalDocument.of(reversal, createHistory(1));
  }
}
