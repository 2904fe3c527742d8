package org.zinnia.client.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.client.grpc.CompactResults;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleTree;
import org.zinnia.protocol.receipt.Receipt;

/** The surviving block has the 20 entries of the displaced one in reverse order. */
class DecodedBatchTest {
  private static final List<EntryContent> CONTENTS =
      IntStream.range(0, 20).mapToObj(DecodedBatchTest::createContent).toList();

  private final Wire.EventBatch.Builder batch = Wire.EventBatch.newBuilder();

  /**
   * Entries 3 and 12 are references, entry 7 has a record of its own, and entry 8 has no successor.
   */
  DecodedBatchTest() {
    Wire.DisplacedBlock.Builder displaced = batch.getDisplacedBuilder();
    displaced.setReceipts(encodeRecords(CONTENTS, 3, 7, 8, 12));
    Wire.BlockReceipts.Builder references = createBlock(CONTENTS.reversed());
    CompactResults.writeReferences(
        buildTree(CONTENTS.reversed()), new int[] {7, 16}, new int[] {3, 0}, references);
    displaced.addCurrent(references).addCurrent(encodeRecords(CONTENTS.reversed(), 12));
  }

  @Test
  void pairsEachDisplacedReceiptWithItsSuccessor() {
    DecodedBatch decoded = DecodedBatch.decodeBatch(batch.build());

    assertThat(decoded.displaced().receipts())
        .map(Receipt::content)
        .containsExactly(CONTENTS.get(3), CONTENTS.get(7), CONTENTS.get(8), CONTENTS.get(12));
    assertThat(decoded.currentReceipts())
        .map(receipt -> receipt == null ? null : receipt.leafIndex())
        .containsExactly(16, 12, null, 7);
    decoded.displaced().receipts().forEach(Receipt::verifyInclusion);
    decoded.currentReceipts().getFirst().verifyInclusion();
  }

  @Test
  void rejectsAReferenceToAnotherResult() {
    for (int delta : List.of(-4, -2, 1, Integer.MAX_VALUE)) {
      getReferences().setDisplacedIndexDeltas(1, delta);

      assertInvalid();
    }
  }

  @Test
  void rejectsReferencesWithoutALeafEach() {
    getReferences().addDisplacedIndexDeltas(0);

    assertInvalid();
  }

  @Test
  void rejectsMoreReferencesThanDisplacedResults() {
    Wire.BlockReceipts references = batch.getDisplaced().getCurrent(0);
    batch.getDisplacedBuilder().addCurrent(references).addCurrent(references);

    assertInvalid();
  }

  @Test
  void rejectsReferencesAmongTheEvents() {
    batch.addBlocks(batch.getDisplaced().getCurrent(0));

    assertInvalid();
  }

  @Test
  void rejectsEveryChangedByteOfTheRecords() throws Exception {
    byte[] original = batch.getDisplaced().getReceipts().getCompactResults().toByteArray();
    int parsedCount = 0;
    for (int index = 0; index < original.length; index++) {
      byte[] changed = original.clone();
      changed[index] ^= 2;
      try {
        batch
            .getDisplacedBuilder()
            .getReceiptsBuilder()
            .setCompactResults(Wire.CompactResults.parseFrom(changed));
      } catch (InvalidProtocolBufferException exception) {
        continue;
      }
      parsedCount++;
      assertInvalid();
    }
    assertThat(parsedCount).isGreaterThan(4 * EntryId.LENGTH);
  }

  @Test
  void decodesTheFollowingBatchesOnTheExecutorAndKeepsTheirOrder() {
    List<Wire.EventBatch> messages = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      batch.addBlocks(encodeRecords(CONTENTS, 1, 5, 9));
    }
    messages.add(batch.build());
    messages.add(batch.removeBlocks(0).build());
    batch.getBlocksBuilder(0).clearMultiproof();
    messages.add(batch.build());
    List<Runnable> tasks = new ArrayList<>();
    var pipeline = new BatchPipeline(new ListCall(messages), tasks::add);

    assertThat(pipeline.pollBatch().decoded().get().blocks()).hasSize(100);
    assertThat(tasks).hasSize(2);
    tasks.getLast().run();
    assertThat(pipeline.pollBatch().decoded().get().blocks()).hasSize(99);
    assertThatThrownBy(pipeline.pollBatch().decoded()::get)
        .isInstanceOf(InvalidDataException.class);
    assertThat(pipeline.hasQueuedBatch()).isFalse();
  }

  private record ListCall(List<Wire.EventBatch> messages) implements FeedTransport.Call {
    @Override
    public void awaitBatch(long timeoutMillis) {}

    @Override
    public Wire.EventBatch pollBatch() {
      return messages.isEmpty() ? null : messages.removeFirst();
    }

    @Override
    public boolean hasQueuedBatch() {
      return !messages.isEmpty();
    }

    @Override
    public void cancel() {}
  }

  private Wire.CompactResults.Builder getReferences() {
    return batch.getDisplacedBuilder().getCurrentBuilder(0).getCompactResultsBuilder();
  }

  private void assertInvalid() {
    assertThatThrownBy(() -> DecodedBatch.decodeBatch(batch.build()))
        .isInstanceOf(InvalidDataException.class);
  }

  private static EntryContent createContent(int number) {
    var random = new Random(number);
    return new EntryContent(
        1,
        new EntryId(random.nextLong(), random.nextLong()),
        new Operation.Transfer(1, 2, 1 + number, new UUID(0, 0)));
  }

  private static Wire.BlockReceipts encodeRecords(List<EntryContent> contents, int... leafIndexes) {
    ByteWriter records = new ByteWriter();
    for (int leafIndex : leafIndexes) {
      records.write(contents.get(leafIndex)).write(Outcome.APPLIED);
    }
    Wire.BlockReceipts.Builder block = createBlock(contents);
    CompactResults.writeRecords(buildTree(contents), leafIndexes, records.toBytes(), block);
    return block.build();
  }

  private static MerkleTree buildTree(List<EntryContent> contents) {
    return MerkleTree.fromLeafHashes(
        contents.stream().map(content -> content.hashResult(Outcome.APPLIED)).toList());
  }

  private static Wire.BlockReceipts.Builder createBlock(List<EntryContent> contents) {
    var header =
        new BlockHeader(
            Digest.ZERO,
            0,
            Instance.MAIN,
            1,
            1,
            Digest.ZERO,
            Rank.ZERO,
            Digest.ZERO,
            Digest.ZERO,
            buildTree(contents).getRoot(),
            contents.size(),
            Digest.ZERO,
            contents.size(),
            0,
            BlockHeader.CURRENT_RULES,
            0,
            Horizon.ZERO);
    Certificate certificate =
        Certificate.of(
            Statement.forBlock(StatementKind.COMMIT, header),
            BankSet.of(0),
            _ -> Signature.of(new byte[Signature.LENGTH]));
    return WireCodec.encodeBlockProof(new BlockProof(header, null, certificate)).toBuilder();
  }
}
