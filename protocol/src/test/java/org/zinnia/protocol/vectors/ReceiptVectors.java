package org.zinnia.protocol.vectors;

import static org.zinnia.protocol.fixture.FourEpochs.CHECKPOINT;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.FIRST;
import static org.zinnia.protocol.fixture.FourEpochs.QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.SUPERMAJORITY;
import static org.zinnia.protocol.fixture.FourEpochs.WINNER;
import static org.zinnia.protocol.vectors.DocumentVector.createInvalid;
import static org.zinnia.protocol.vectors.DocumentVector.createValid;

import java.util.List;
import java.util.stream.Stream;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.fixture.ChainBlock;
import org.zinnia.protocol.fixture.Consortium;
import org.zinnia.protocol.receipt.Receipt;

/** Receipts of epoch 0. */
final class ReceiptVectors {
  private static final String NOT_INCLUDED = "are not in the block";
  private static final String BAD_SIGNATURE = "has an invalid signature";
  private static final String CERTIFICATE = "/receipt/block_proof/certificate";

  private static final DocumentVector SAVED =
      createValid("receipt-saved", createDocument(2, FIRST, FIRST.getCommit(), QUORUM));
  private static final DocumentVector FINAL =
      createValid(
          "receipt-final",
          createDocument(2, CHECKPOINT, CHECKPOINT.getConfirmation(), SUPERMAJORITY));

  private ReceiptVectors() {}

  static Stream<DocumentVector> createVectors() {
    return Stream.of(createSignedVectors(), createEditedVectors(), createMalformedVectors())
        .flatMap(List::stream);
  }

  private static List<DocumentVector> createSignedVectors() {
    Certificate otherChainCertificate =
        new Consortium("Another chain", 7).createCertificate(FIRST.getCommit(), QUORUM);
    return List.of(
        SAVED,
        FINAL,
        createValid("receipt-rejected", createDocument(3, FIRST, FIRST.getCommit(), QUORUM)),
        createValid("receipt-by-descendant", createDocument(4, WINNER, WINNER.getCommit(), QUORUM)),
        createInvalid(
            "receipt-below-quorum",
            createDocument(2, FIRST, FIRST.getCommit(), BankSet.of(0, 1, 2, 3)),
            "only 4 signers"),
        createInvalid(
            "receipt-final-below-supermajority",
            createDocument(2, CHECKPOINT, CHECKPOINT.getConfirmation(), QUORUM),
            "only 5 signers"),
        createInvalid(
            "receipt-signer-without-seat",
            createDocument(2, FIRST, FIRST.getCommit(), QUORUM.add(7)),
            BAD_SIGNATURE),
        createInvalid(
            "receipt-prepare-certificate",
            createDocument(2, FIRST, FIRST.getPrepare(), QUORUM),
            "does not commit"),
        createInvalid(
            "receipt-attest-certificate",
            createDocument(2, CHECKPOINT, CHECKPOINT.getAttestation(), SUPERMAJORITY),
            "does not commit"),
        createInvalid(
            "receipt-signed-for-another-chain",
            createDocument(FIRST.createReceipt(2, FIRST, otherChainCertificate)),
            BAD_SIGNATURE));
  }

  private static List<DocumentVector> createEditedVectors() {
    String firstSignature = SAVED.json().at(CERTIFICATE + "/signatures/0").toString();
    return List.of(
        SAVED.replaceValue(
            "receipt-changed-amount", "/receipt/content/operation/amount", "\"103\"", NOT_INCLUDED),
        SAVED.replaceValue(
            "receipt-changed-outcome", "/receipt/outcome", "\"CANCELLED\"", NOT_INCLUDED),
        SAVED.replaceValue("receipt-changed-leaf-index", "/receipt/leaf_index", "3", NOT_INCLUDED),
        SAVED.replaceValue(
            "receipt-changed-result-count",
            "/receipt/block_proof/header/result_count",
            "6",
            "not for the header"),
        SAVED.replaceValue(
            "receipt-changed-certificate-view",
            CERTIFICATE + "/statement/rank/view",
            "\"100\"",
            BAD_SIGNATURE),
        SAVED.replaceValue(
            "receipt-copied-signature",
            CERTIFICATE + "/signatures/1",
            firstSignature,
            BAD_SIGNATURE),
        SAVED.replaceValue(
            "receipt-unknown-epoch", CERTIFICATE + "/statement/epoch", "1", "epoch 1 is unknown"),
        SAVED.corruptHex("receipt-changed-chain-id", "/chain_id", "but the genesis is chain"),
        FINAL.corruptHex(
            "receipt-changed-history-path",
            "/receipt/block_proof/descendant/history_path/0",
            "does not match the history root"),
        FINAL.corruptHex(
            "receipt-changed-state-root", CERTIFICATE + "/statement/data_digest", BAD_SIGNATURE));
  }

  private static List<DocumentVector> createMalformedVectors() {
    return List.of(
        SAVED.replaceValue(
            "receipt-repeated-signer", CERTIFICATE + "/signers/1", "0", "ascending bank ids"),
        SAVED.replaceValue(
            "receipt-unknown-field", "/receipt/comment", "\"paid\"", "unknown fields"),
        SAVED.replaceValue("receipt-unknown-version", "/version", "2", "version field"),
        SAVED.replaceValue(
            "receipt-flags-above-one-byte",
            "/receipt/block_proof/header/flags",
            "256",
            "cannot hold"),
        SAVED.corruptHex(
            "receipt-unsigned-data-digest", CERTIFICATE + "/statement/data_digest", "cannot hold"));
  }

  private static Document createDocument(
      int index, ChainBlock certified, Statement statement, BankSet signers) {
    return createDocument(
        FIRST.createReceipt(index, certified, CONSORTIUM.createCertificate(statement, signers)));
  }

  private static Document createDocument(Receipt receipt) {
    return ReceiptDocument.of(receipt, CONSORTIUM.getHistory());
  }
}
