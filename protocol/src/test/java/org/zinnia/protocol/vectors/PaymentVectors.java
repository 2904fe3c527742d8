package org.zinnia.protocol.vectors;

import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.OTHER_QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVORS;
import static org.zinnia.protocol.fixture.FourEpochs.createSavedReceipt;
import static org.zinnia.protocol.fixture.PaymentFork.DISPLACED;
import static org.zinnia.protocol.fixture.PaymentFork.EQUIVOCATION;
import static org.zinnia.protocol.fixture.PaymentFork.HISTORY;
import static org.zinnia.protocol.fixture.PaymentFork.REPLAY;
import static org.zinnia.protocol.fixture.PaymentFork.WINNER;
import static org.zinnia.protocol.vectors.DocumentVector.createInvalid;
import static org.zinnia.protocol.vectors.DocumentVector.createValid;

import java.util.List;
import java.util.stream.Stream;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.document.ReversalDocument;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** Documents of version 4 blocks. */
final class PaymentVectors {
  private static final String ID_POINTER = "/receipt/content/id";
  private static final String HEADER_POINTER = "/receipt/block_proof/header";

  private PaymentVectors() {}

  static Stream<DocumentVector> createVectors() {
    DocumentVector transfer = createValid("payment-receipt", createReceiptDocument(0));
    return Stream.of(
        transfer,
        createValid("payment-cancel", createReceiptDocument(1)),
        createValid("payment-import", createReceiptDocument(2)),
        createValid("payment-admin-entry", createReceiptDocument(3)),
        createValid("payment-kept-through-another-gateway", createReversal(0, createCurrent(0))),
        createValid("payment-reverted-by-cancel", createReversal(1, createCurrent(1))),
        createValid(
            "payment-replayed", createReversal(2, createSavedReceipt(REPLAY, 0, SURVIVORS))),
        createInvalid(
            "payment-current-of-another-id", createReversal(0, createCurrent(1)), "another"),
        createInvalid(
            "payment-current-of-another-bank", createReversal(2, createCurrent(4)), "another"),
        transfer.corruptHex("payment-changed-id", ID_POINTER, "are not in the block"),
        transfer.replaceValue(
            "payment-id-of-a-sequence-number",
            ID_POINTER,
            '"' + "0".repeat(31) + "1\"",
            "8 zero bytes"),
        transfer.replaceValue(
            "payment-id-and-sequence", "/receipt/content/sequence", "\"1\"", "expected either"),
        transfer.replaceValue(
            "payment-gateway-with-the-mark",
            "/receipt/content/gateway_id",
            "\"2048:2\"",
            "cannot hold"),
        transfer.replaceValue(
            "payment-changed-horizon", HEADER_POINTER + "/horizon/height", "\"0\"", "certificate"),
        transfer.replaceValue(
            "payment-horizon-without-flag", HEADER_POINTER + "/flags", "24", "contradicts"));
  }

  private static Document createReceiptDocument(int index) {
    return ReceiptDocument.of(createSavedReceipt(WINNER, index, QUORUM), CONSORTIUM.getHistory());
  }

  private static Receipt createCurrent(int index) {
    return WINNER.createReceipt(
        index, REPLAY, CONSORTIUM.createCertificate(REPLAY.getCommit(), SURVIVORS));
  }

  private static Document createReversal(int index, Receipt current) {
    Receipt displaced = createSavedReceipt(DISPLACED, index, OTHER_QUORUM);
    return ReversalDocument.of(
        new ReversalProof(displaced, null, List.of(EQUIVOCATION), current), HISTORY);
  }
}
