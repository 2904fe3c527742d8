package org.zinnia.protocol.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.fixture.LongChain;

/** 1,000 epochs of 31 seats, each with a committee change. */
class ManyEpochsTest {
  private static final LongChain CHAIN = new LongChain(31, 1_000);
  private static final EpochHistory HISTORY = CHAIN.getHistory();

  @TempDir private Path directory;

  @Test
  void keepsATrustAnchorWithinTheDocumentLimit() {
    long length = computeAnchorLength(1_000);
    long growthPerEpoch = Math.ceilDiv(length - computeAnchorLength(0), 1_000);

    assertThat(length + 100_000 * growthPerEpoch)
        .as("bytes after 100,000 epochs")
        .isLessThan(Documents.MAXIMUM_LENGTH);
    assertThat(length - computeAnchorLength(100)).as("growth after epoch 100").isLessThan(16);
  }

  @Test
  void keepsAReceiptUnderTenKilobytes() {
    for (int epoch : List.of(9, 500, 1_000)) {
      assertThat(Documents.format(createReceipt(epoch))).hasSizeLessThan(10_000);
    }
  }

  @Test
  void verifiesACurrentReceiptWithoutAnyRecord() throws IOException {
    Path anchorFile = directory.resolve("anchor.json");
    TrustAnchorDocument document = TrustAnchorDocument.of(HISTORY, List.of());
    Documents.write(anchorFile, document);
    EpochHistory anchor = Documents.readAnchor(anchorFile, document.computeFingerprint());

    assertThat(Documents.createVerdict(createReceipt(1_000), anchor, anchor).finality())
        .isEqualTo(BlockVerdict.SAVED);
    assertThat(anchor.hasAllRecords()).isFalse();
  }

  @Test
  void verifiesEveryEpochFromTheGenesisWithOneReadOfTheRecordsFile() throws IOException {
    RecordFile file = new RecordFile(directory.resolve("epochs.records"));
    file.writeRecords(HISTORY);
    AtomicInteger readCount = new AtomicInteger();
    EpochHistory genesis =
        HISTORY
            .getPrefix(0)
            .withRecordSource(
                (anchor, recordCount) -> {
                  readCount.incrementAndGet();
                  return file.loadHistory(anchor, recordCount);
                });

    assertThat(List.of(500, 999, 1_000))
        .map(epoch -> Documents.createVerdict(createReceipt(epoch), genesis, genesis).finality())
        .containsExactly(BlockVerdict.FINAL, BlockVerdict.FINAL, BlockVerdict.SAVED);
    assertThat(readCount).hasValue(1);
  }

  private static ReceiptDocument createReceipt(int epoch) {
    return ReceiptDocument.of(CHAIN.createReceipt(epoch), HISTORY);
  }

  private static long computeAnchorLength(int epoch) {
    return Documents.format(TrustAnchorDocument.of(HISTORY.getPrefix(epoch), List.of())).length;
  }
}
