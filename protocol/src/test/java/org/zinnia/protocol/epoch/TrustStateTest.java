package org.zinnia.protocol.epoch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.RECORDS;
import static org.zinnia.protocol.fixture.FourEpochs.REPLAY;
import static org.zinnia.protocol.fixture.FourEpochs.SUPERMAJORITY;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVORS;
import static org.zinnia.protocol.fixture.FourEpochs.WINNER;
import static org.zinnia.protocol.fixture.FourEpochs.createHistory;
import static org.zinnia.protocol.fixture.FourEpochs.createSavedReceipt;
import static org.zinnia.protocol.fixture.Rejections.assertRejected;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.document.TrustAnchorDocument;
import org.zinnia.protocol.document.TrustFile;
import org.zinnia.protocol.fixture.Consortium;
import org.zinnia.protocol.fixture.FourEpochs;
import org.zinnia.protocol.fixture.Keys;

class TrustStateTest {
  private static final EpochHistory GENESIS = createHistory(0);

  /** The four seats of epoch 1 sign a second decision after the readmission. */
  private static final EpochRecord CONFLICTING_RECORD =
      CONSORTIUM.createRecord(
          1,
          CONSORTIUM.createDecision(List.of(), null, WINNER),
          SURVIVORS,
          Keys::getReplicaKey,
          null);

  @TempDir Path directory;

  @Test
  void acceptsAnotherCertificateOfTheSameDecision() {
    EpochRecord copy =
        CONSORTIUM.createRecord(
            0, RECORDS.getFirst().decision(), SURVIVORS, Keys::getReplicaKey, null);
    TrustState state = acceptRecords(GENESIS, RECORDS);

    assertThat(copy).isNotEqualTo(RECORDS.getFirst());
    assertThat(state.acceptRecord(copy)).isSameAs(state);
  }

  @Test
  void neverGoesBackToAnOlderAnchor() {
    TrustState restored =
        TrustState.restore(createHistory(1), acceptRecords(GENESIS, RECORDS).encode());

    assertThat(restored.getHistory().getRecords()).isEqualTo(RECORDS);
    assertThat(restored.getAnchorEpoch()).isOne();
    assertThat(restored.findStopReason()).isNull();
    assertThat(restored.findAlarm()).isNull();
  }

  @Test
  void stopsAtASecondSuccessorUntilAnAnchorClosesItsEpoch() {
    byte[] stored = acceptRecords(GENESIS, RECORDS).acceptRecord(CONFLICTING_RECORD).encode();

    assertThat(TrustState.restore(createHistory(1), stored).findStopReason())
        .contains("Epoch 1 has two successors");
    assertThat(TrustState.restore(createHistory(1), stored).findAlarm()).isNull();
    TrustState resolved = TrustState.restore(createHistory(2), stored);
    assertThat(resolved.findStopReason()).isNull();
    assertThat(resolved.findAlarm()).contains("Epoch 1 has two successors");
    assertThat(resolved.getHistory().getRecords()).isEqualTo(RECORDS);
  }

  @Test
  void goesBackIfTheAnchorContradictsTheStoredRecords() {
    EpochRecord successorOfConflictingRecord =
        CONSORTIUM.createRecord(
            2,
            CONSORTIUM.createDecision(List.of(), null, WINNER),
            SURVIVORS,
            Keys::getReplicaKey,
            null);
    EpochRecord conflictingOfSuccessor =
        CONSORTIUM.createRecord(
            2,
            CONSORTIUM.createDecision(List.of(), null, REPLAY),
            SURVIVORS,
            Keys::getReplicaKey,
            null);
    TrustState forgedState =
        acceptRecords(
            GENESIS,
            List.of(
                RECORDS.getFirst(),
                CONFLICTING_RECORD,
                successorOfConflictingRecord,
                conflictingOfSuccessor));

    TrustState restored = TrustState.restore(createHistory(2), forgedState.encode());

    assertThat(restored.getHistory().getRecords()).isEqualTo(RECORDS.subList(0, 2));
    assertThat(restored.findStopReason()).isNull();
    assertThat(restored.findAlarm()).isNotNull();
  }

  @Test
  void anAlarmDoesNotHideALaterSecondSuccessor() {
    EpochRecord laterConflictingRecord =
        CONSORTIUM.createRecord(
            2,
            CONSORTIUM.createDecision(List.of(), null, REPLAY),
            SUPERMAJORITY,
            FourEpochs::getLatestKey,
            null);

    TrustState state =
        acceptRecords(
            createHistory(2),
            List.of(
                RECORDS.get(2), CONFLICTING_RECORD, laterConflictingRecord, CONFLICTING_RECORD));

    assertThat(state.findStopReason()).contains("Epoch 2 has two successors");
    assertThat(state.acceptRecord(laterConflictingRecord)).isSameAs(state);
  }

  @Test
  void anInvalidRecordStopsNothing() {
    EpochRecord forged =
        CONSORTIUM.createRecord(
            1, CONFLICTING_RECORD.decision(), BankSet.of(3, 4, 5), Keys::getReplicaKey, null);

    assertRejected(() -> acceptRecords(GENESIS, RECORDS).acceptRecord(forged), "only 3 signers");
    assertRejected(() -> TrustState.of(GENESIS).acceptRecord(CONFLICTING_RECORD), "expected 0");
  }

  @Test
  void processesThatShareAFileSeeEachOthersRecords() throws IOException {
    Path file = directory.resolve("state/epochs");
    TrustFile first = TrustFile.open(createHistory(1), file);
    TrustFile second = TrustFile.open(GENESIS, file);

    first.acceptRecord(RECORDS.get(1));

    assertThat(second.acceptRecord(CONFLICTING_RECORD).findStopReason()).isNotNull();
    assertThat(TrustFile.open(GENESIS, file).getState().findStopReason()).isNotNull();
  }

  @Test
  void refusesAFileOfAnotherChain() throws IOException {
    Path file = directory.resolve("epochs");
    TrustFile.open(createHistory(1), file);

    assertThatThrownBy(() -> TrustFile.open(new Consortium("Other", 4).getHistory(), file))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("are of chain");
  }

  @Test
  void anAnchorFileRejectsADocumentWithTheSecondSuccessor() throws IOException {
    Path file = directory.resolve("anchor.json");
    Documents.write(file, TrustAnchorDocument.of(createHistory(2), List.of()));
    var document =
        new ReceiptDocument(
            CONSORTIUM.getChainId(),
            createSavedReceipt(REPLAY, 0, SURVIVORS),
            List.of(RECORDS.getFirst(), CONFLICTING_RECORD));

    assertThat(Documents.verify(document, GENESIS)).isNotEmpty();
    assertThat(
            Documents.readAnchor(file)
                .mergeRecords(RECORDS.subList(0, 1))
                .getCommittee()
                .getEpoch())
        .isEqualTo(2);
    assertRejected(() -> Documents.verify(document, Documents.readAnchor(file)), "two successors");
  }

  private static TrustState acceptRecords(EpochHistory anchor, List<EpochRecord> records) {
    TrustState state = TrustState.of(anchor);
    for (EpochRecord record : records) {
      state = state.acceptRecord(record);
    }
    return state;
  }
}
