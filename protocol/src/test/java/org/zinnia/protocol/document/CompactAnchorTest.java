package org.zinnia.protocol.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.protocol.fixture.Rejections.assertRejected;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.MissingRecordsException;
import org.zinnia.protocol.epoch.RecordSource;
import org.zinnia.protocol.epoch.TrustState;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.fixture.FourEpochs;
import org.zinnia.protocol.fixture.Keys;
import org.zinnia.protocol.fixture.LongChain;
import org.zinnia.protocol.receipt.Receipt;

/** The anchor is of epoch 12, in a chain that has reached epoch 14. */
class CompactAnchorTest {
  private static final LongChain CHAIN = new LongChain(4, 14);
  private static final EpochHistory HISTORY = CHAIN.getHistory();
  private static final TrustAnchorDocument ANCHOR =
      TrustAnchorDocument.of(HISTORY.getPrefix(12), List.of());

  @TempDir private Path directory;
  private Path anchorFile;
  private RecordFile records;

  @BeforeEach
  void writeAnchor() throws IOException {
    anchorFile = directory.resolve("anchor.json");
    records = RecordFile.ofAnchor(anchorFile);
    Documents.write(anchorFile, ANCHOR);
  }

  @Test
  void writesSelfContainedDocumentsUpToEpochEight() {
    EpochHistory young = HISTORY.getPrefix(8);
    ReceiptDocument receipt = ReceiptDocument.of(CHAIN.createReceipt(8), young);

    assertThat(Documents.verify(receipt, HISTORY.getGenesis())).isNotEmpty();
    assertThat(TrustAnchorDocument.of(young, List.of()).epochRecords()).hasSize(8);
    assertThat(TrustAnchorDocument.of(HISTORY.getPrefix(9), List.of()).epochRecords()).isEmpty();
  }

  @Test
  void answersLikeTheWholeHistoryWithARecordsFile() throws IOException {
    records.writeRecords(HISTORY);
    EpochHistory anchor = Documents.readAnchor(anchorFile);

    assertThat(anchor.getEpoch()).isEqualTo(12);
    assertThat(anchor.getRecords()).isEqualTo(HISTORY.getRecords().subList(0, 12));
    for (int epoch = 1; epoch <= 12; epoch++) {
      assertThat(anchor.getSummary(epoch)).isEqualTo(HISTORY.getSummary(epoch));
      assertThat(anchor.findBank(CHAIN.getKey(1, epoch).getPublicKey())).isEqualTo(1);
    }
    assertThat(anchor.findBank(CHAIN.getKey(1, 14).getPublicKey())).isNull();
    assertThat(anchor.loadAllRecords().getFirstEpoch()).isZero();
  }

  @Test
  void acceptsANewKeyOnlyWithTheEarlierRecords() throws IOException {
    EpochHistory anchor = readTrustedAnchor();
    EpochRecord genuine = HISTORY.getRecords().get(12);
    EpochRecord reuse = CHAIN.createRecord(12, CHAIN.getKey(0, 5));
    assertMissing(() -> anchor.appendRecord(genuine), "'zinnia trust records");
    assertMissing(() -> anchor.appendRecord(reuse), "does not exist");

    records.writeRecords(HISTORY);

    assertThat(anchor.appendRecord(genuine).getSummary(13)).isEqualTo(HISTORY.getSummary(13));
    assertRejected(() -> anchor.appendRecord(reuse), "was used before");
  }

  @Test
  void keepsTheKeysOfTwoSuccessorsApart() {
    EpochHistory prefix = HISTORY.getPrefix(12);
    EpochHistory other = prefix.appendRecord(CHAIN.createRecord(12, Keys.getKey("other")));

    assertThat(other.findBank(Keys.getKey("other").getPublicKey())).isZero();
    assertThat(other.findBank(CHAIN.getKey(0, 13).getPublicKey())).isNull();
    assertThat(prefix.findBank(CHAIN.getKey(0, 13).getPublicKey())).isNull();
    assertThat(HISTORY.findBank(Keys.getKey("other").getPublicKey())).isNull();
  }

  @Test
  void givesNoVerdictWithAnUnusableRecordsFile() throws IOException {
    EpochHistory anchor = Documents.readAnchor(anchorFile);
    ThrowingCallable verification =
        () -> Documents.verify(ReceiptDocument.of(CHAIN.createReceipt(10), HISTORY), anchor);
    byte[] content = RecordFile.formatRecords(HISTORY);

    Files.write(records.path(), Arrays.copyOf(content, content.length - 1));
    assertMissing(verification, "truncated");
    Files.write(records.path(), Arrays.copyOf(content, content.length + 1));
    assertMissing(verification, "trailing bytes");
    records.writeRecords(HISTORY.getPrefix(11));
    assertMissing(verification, "ends at epoch 11");
    records.writeRecords(FourEpochs.createHistory(3));
    assertMissing(verification, "is of chain");
    records.writeRecords(createOtherSuccessor());
    assertMissing(verification, "two successors");
  }

  @Test
  void revealsNothingOfASummaryWithoutItsRecordsOrItsFingerprint() throws IOException {
    EpochHistory anchor = Documents.readAnchor(anchorFile);
    Receipt receipt = CHAIN.createReceipt(12);

    for (EpochHistory history :
        List.of(
            anchor,
            anchor.withVerifier(LibraryVerifier.INSTANCE),
            anchor.withRecordSource(RecordSource.NONE),
            anchor.mergeRecords(List.of()))) {
      Stream.<ThrowingCallable>of(
              history::getCommittee,
              history::getMembers,
              history::getBankCount,
              () -> history.getCommittee(12),
              () -> history.getSummary(12),
              () -> history.getStart(12),
              () -> history.getStartHeader(12),
              () -> history.getDecisionHash(12),
              () -> history.getPrefix(12),
              () -> history.findBank(CHAIN.getKey(1, 12).getPublicKey()),
              () -> history.appendRecord(HISTORY.getRecords().get(12)),
              () -> HISTORY.getPrefix(0).mergeHistory(history),
              () -> receipt.verify(history),
              () -> Documents.verify(ReceiptDocument.of(receipt, HISTORY.getPrefix(12)), history))
          .forEach(call -> assertMissing(call, "before epoch 12"));
    }
  }

  @Test
  void refusesASummaryThatItsRecordsOrItsFingerprintContradict() throws IOException {
    Documents.write(anchorFile, TrustAnchorDocument.of(createOtherSuccessor(), List.of()));
    records.writeRecords(HISTORY);
    EpochHistory anchor = Documents.readAnchor(anchorFile);

    assertMissing(anchor::getCommittee, "the trust anchor contradicts the valid epoch records");
    assertRejected(
        anchor.withRecordSource(RecordSource.ofHistory(HISTORY))::getCommittee, "two successors");
    assertRejected(this::readTrustedAnchor, "its fingerprint is not the expected");
  }

  @Test
  void replacesNoOtherFileWithRecords() {
    assertThatThrownBy(() -> new RecordFile(anchorFile).writeRecords(HISTORY))
        .isInstanceOf(FileAlreadyExistsException.class);
  }

  @Test
  void confirmsASummaryByTheRecords() {
    assertThat(Documents.verify(ANCHOR, HISTORY)).anyMatch(line -> line.contains("of epoch 12"));
    assertRejected(() -> Documents.verify(ANCHOR, createOtherSuccessor()), "two successors");
    assertMissing(() -> Documents.verify(ANCHOR, HISTORY.getGenesis()), "before epoch 12");
  }

  @Test
  void namesTheFingerprintInAVerdict() throws IOException {
    ReceiptDocument receipt = ReceiptDocument.of(CHAIN.createReceipt(12), HISTORY.getPrefix(12));

    assertThat(Documents.verify(receipt, readTrustedAnchor()).getLast())
        .endsWith(ANCHOR.computeFingerprint().toHex());
  }

  @Test
  void attributesASeatedKeyWithTheAnchorOfTheOffense() throws IOException {
    Statement first = CHAIN.getBlock(12).getCommit();
    Statement second = CHAIN.getBlock(11).appendEntries(12, 1).getCommit();
    var culprit = CHAIN.getConsortium().createCulprit(first, second, CHAIN.getKey(1, 12));
    var evidence =
        EvidenceDocument.of(List.of(new Proof(first, second, null, List.of(culprit))), HISTORY);
    EpochHistory anchor = readTrustedAnchor();

    assertThat(Documents.createVerdict(evidence, anchor, anchor).culprits().confirmed())
        .extracting(Culprit::bank)
        .containsExactly(1);
    assertThat(Documents.verify(evidence, anchor).getLast())
        .endsWith(ANCHOR.computeFingerprint().toHex());
  }

  @Test
  void continuesFromStoredEpochsWithoutARecordsFile() throws IOException {
    Path file = storeEpochs(HISTORY);

    TrustState state = TrustFile.open(Documents.readAnchor(anchorFile), file).getState();

    assertThat(state.getHistory().getRecords()).isEqualTo(HISTORY.getRecords());
    assertThat(state.getAnchorEpoch()).isEqualTo(12);
  }

  @Test
  void leavesOlderStoredEpochsUnreadAndUnchanged() throws IOException {
    Path file = storeEpochs(HISTORY.getPrefix(10));
    byte[] stored = Files.readAllBytes(file);

    EpochHistory history =
        TrustFile.open(Documents.readAnchor(anchorFile), file).getState().getHistory();

    assertThat(history.getEpoch()).isEqualTo(12);
    assertThat(history.hasAllRecords()).isFalse();
    assertThat(file).hasBinaryContent(stored);
  }

  @Test
  void detectsASecondSuccessorBeforeAndAfterTheAnchor() throws IOException {
    records.writeRecords(HISTORY);
    Path file = directory.resolve("epochs");
    TrustFile trust = TrustFile.open(Documents.readAnchor(anchorFile), file);

    assertThat(trust.acceptRecord(createOtherSuccessor().getRecords().getLast()).findAlarm())
        .contains("Epoch 11 has two successors");
    trust.acceptRecords(
        List.of(HISTORY.getRecords().get(12), CHAIN.createRecord(12, Keys.getKey("other"))));

    Files.delete(records.path());
    assertThat(TrustFile.open(Documents.readAnchor(anchorFile), file).getState().findStopReason())
        .contains("Epoch 12 has two successors");
  }

  private EpochHistory readTrustedAnchor() throws IOException {
    return Documents.readAnchor(anchorFile, ANCHOR.computeFingerprint());
  }

  private static EpochHistory createOtherSuccessor() {
    return HISTORY.getPrefix(11).appendRecord(CHAIN.createRecord(11, Keys.getKey("other")));
  }

  private Path storeEpochs(EpochHistory history) throws IOException {
    return Files.write(directory.resolve("epochs"), TrustState.of(history).encode());
  }

  private static void assertMissing(ThrowingCallable call, String message) {
    assertThatThrownBy(call)
        .isInstanceOf(MissingRecordsException.class)
        .hasMessageContaining(message);
  }
}
