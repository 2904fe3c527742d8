package org.zinnia.protocol.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.protocol.fixture.FourEpochs.FIRST;
import static org.zinnia.protocol.fixture.FourEpochs.ROOT;
import static org.zinnia.protocol.fixture.Rejections.assertRejected;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.UnsignedBatchBuilder;
import org.zinnia.protocol.fixture.ChainBlock;
import org.zinnia.protocol.hash.Digest;

class CompactBlockTest {
  private static final int KIND_OFFSET = 16;

  @Test
  void keepsEveryResultOfArbitraryEntries() {
    FullBlock whole = createRandomBlock(2, 6_000);
    FullBlock content = transferContent(whole);

    content.verifyContent();
    assertThat(content.isContentOnly()).isTrue();
    assertThat(content.getOutcomes().length).isBetween(Batch.MAXIMUM_ENTRY_COUNT + 1, 11_999);
    assertThat(listResults(content)).isEqualTo(listResults(whole));
    assertThat(content.batches()).allMatch(Batch::isUnsigned);
    assertRejected(content::verifyStructure, "payload does not match");
  }

  @Test
  void keepsAnEmptyBlockAndALosslessOneWhole() {
    transferContent(ROOT.appendEntries(0, 1).block()).verifyStructure();
    ByteReader.decode(CompactBlock.encodeLossless(FIRST.block()).encode(), CompactBlock::read)
        .decodeBlock()
        .verifyStructure();
  }

  @ParameterizedTest
  @CsvSource({"0, 255, 1", "1, 255, 1", "0, 3, 1", "0, 255, 2"})
  void keepsTheBatchesOfAnyReplayBlock(int batchEpoch, int origin, int batchCount) {
    var builder = new UnsignedBatchBuilder(batchEpoch, origin, 1, /* isLegacy= */ true);
    builder.addContent(FIRST.block().batches().getFirst(), 0);
    List<Batch> batches = Collections.nCopies(batchCount, builder.buildBatches().getFirst());
    var payload =
        new EntryPayload(batches.stream().map(Batch::getDigest).toList(), new byte[batchCount]);
    BlockHeader plain = ROOT.appendBlock(0, 1, payload, batches, false).getHeader();
    var header =
        new BlockHeader(
            plain.chainId(),
            plain.epoch(),
            plain.instance(),
            plain.view(),
            plain.height(),
            plain.parentHash(),
            plain.justifyRank(),
            plain.justifyHash(),
            plain.payloadDigest(),
            plain.resultsRoot(),
            plain.resultCount(),
            plain.historyRoot(),
            plain.entryCount(),
            plain.checkpointHeight(),
            BlockHeader.REPLAY,
            plain.timestampMillis(),
            plain.horizon());

    transferContent(new FullBlock(new Block(header, payload, null), batches)).verifyStructure();
  }

  @Test
  void givesAnUnsignedBatchTheDigestAndEncodingOfZeroSignatures() {
    Batch signed = createRandomBlock(1, 150).batches().getFirst();
    var builder = new UnsignedBatchBuilder(3, 7, 200, /* isLegacy= */ true);
    List<Entry> expectedEntries = new ArrayList<>();
    for (int index = 0; index < signed.getEntryCount(); index++) {
      builder.addContent(signed, index);
      expectedEntries.add(
          new Entry(3, signed.getEntry(index).content(), Signature.of(new byte[Signature.LENGTH])));
    }
    Batch expected = Batch.ofLegacyEntries(3, 7, expectedEntries);

    Batch unsigned = builder.buildBatches().getFirst();

    assertThat(unsigned.getDigest()).isEqualTo(expected.getDigest());
    assertThat(unsigned.encode()).isEqualTo(expected.encode());
    assertThat(unsigned.getEntry(149)).isEqualTo(expectedEntries.getLast());
    assertThat(unsigned.hasSameEntries(expected)).isTrue();
    assertThat(unsigned.hasSameEntries(signed)).isFalse();
  }

  @Test
  void takesLessThanAQuarterOfTheBytesOfATransfer() {
    EntryContent[] transfers = new EntryContent[200];
    Arrays.setAll(transfers, index -> ChainBlock.createTransfer(index, 1_000));
    FullBlock whole = ROOT.appendEntries(0, 1, transfers).block();

    assertThat(CompactBlock.encodeContent(whole).getLength()).isLessThan(whole.encode().length / 4);
  }

  @Test
  void acceptsNoChangedBitThatChangesAResult() {
    FullBlock whole = createRandomBlock(1, 12);
    byte[] bytes = CompactBlock.encodeContent(whole).encode();
    int rejectedCount = 0;
    for (int bit = Byte.SIZE * whole.getHeader().encode().length;
        bit < Byte.SIZE * bytes.length;
        bit++) {
      byte[] changed = bytes.clone();
      changed[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      try {
        FullBlock decoded = ByteReader.decode(changed, CompactBlock::read).decodeBlock();
        decoded.verifyContent();
        assertThat(listResults(decoded)).isEqualTo(listResults(whole));
      } catch (InvalidDataException _) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(1_000);
  }

  @Test
  void rejectsContentWithASkippedEntry() {
    FullBlock whole = createRandomBlock(1, 100);
    var payload = new EntryPayload(List.of(), whole.getOutcomes());
    var content = new FullBlock(new Block(whole.getHeader(), payload, null), whole.batches());

    assertThatThrownBy(content::verifyContent).hasMessageContaining("results root");
  }

  private static FullBlock transferContent(FullBlock block) {
    return ByteReader.decode(CompactBlock.encodeContent(block).encode(), CompactBlock::read)
        .decodeBlock();
  }

  private static FullBlock createRandomBlock(int batchCount, int entriesPerBatch) {
    Random random = new Random(1);
    List<Batch> batches = new ArrayList<>();
    for (int origin = 0; origin < batchCount; origin++) {
      byte[] entries = new byte[entriesPerBatch * Entry.LENGTH];
      random.nextBytes(entries);
      for (int index = 0; index < entriesPerBatch; index += 2) {
        entries[index * Entry.LENGTH + KIND_OFFSET] = Operation.TRANSFER;
      }
      batches.add(Batch.decodeLegacyEntries(0, origin, entries));
    }
    byte[] outcomes = new byte[batchCount * entriesPerBatch];
    for (int index = 0; index < outcomes.length; index++) {
      outcomes[index] = (byte) random.nextInt(Outcome.SKIPPED_SEQUENCE_USED.ordinal());
    }
    var payload = new EntryPayload(batches.stream().map(Batch::getDigest).toList(), outcomes);
    return ROOT.appendBlock(0, 1, payload, batches, false).block();
  }

  private static List<Digest> listResults(FullBlock block) {
    List<Digest> results = new ArrayList<>();
    block.visitResults(
        (batch, index, outcome, _) ->
            results.add(batch.getEntry(index).content().hashResult(outcome)));
    return results;
  }
}
