package org.zinnia.protocol.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.fixture.FourEpochs;

class EvidenceSubmissionTest {
  private static final EpochHistory HISTORY = FourEpochs.createHistory(3);

  static Stream<Document> createDocuments() {
    var proofs = List.of(FourEpochs.EQUIVOCATION);
    return Stream.of(
        createReceipt(FourEpochs.SURVIVORS),
        ReversalDocument.of(FourEpochs.createReversal(0, null), HISTORY),
        new EvidenceDocument(
            HISTORY.getChainId(), Culprit.listAll(proofs, HISTORY), proofs, HISTORY.getRecords()));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("createDocuments")
  void omitsTheRecordsOnlyForANodeThatHasThem(Document document) {
    byte[] body = Documents.format(EvidenceSubmission.omitKnownRecords(document, 3));

    assertThat(Documents.parseJson(body).path("epoch_records")).isEmpty();
    EvidenceSubmission.verifyDocument(Documents.parse(body, Document.class), HISTORY);
    assertThat(EvidenceSubmission.omitKnownRecords(document, 1)).isSameAs(document);
    EvidenceSubmission.verifyDocument(document, FourEpochs.createHistory(1));
  }

  @Test
  void refusesAForgedReceiptWithoutRecords() {
    Document forged = EvidenceSubmission.omitKnownRecords(createReceipt(BankSet.of(3)), 3);

    assertThatThrownBy(() -> EvidenceSubmission.verifyDocument(forged, HISTORY))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining("signers");
  }

  private static Document createReceipt(BankSet signers) {
    return ReceiptDocument.of(
        FourEpochs.createSavedReceipt(FourEpochs.REPLAY, 0, signers), HISTORY);
  }
}
