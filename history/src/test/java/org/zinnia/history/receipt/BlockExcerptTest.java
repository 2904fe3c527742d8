package org.zinnia.history.receipt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.history.TestChain;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleTree;

class BlockExcerptTest {
  private static final List<Outcome> OUTCOMES =
      List.of(Outcome.APPLIED, Outcome.APPLIED, Outcome.CANCELLED, Outcome.SKIPPED_ID_USED);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void givesEachLeafAndPathFromAFewBatches(int seed) {
    FullBlock block = createBlock(new Random(seed));
    BlockResults expected = new BlockResults(block);
    var outline = new BlockOutline(block, expected.getTree());

    for (int leafIndex = 0; leafIndex < block.getHeader().resultCount(); leafIndex++) {
      List<Integer> readIndexes = new ArrayList<>();
      var excerpt =
          new BlockExcerpt(
              outline,
              batchIndex -> {
                readIndexes.add(batchIndex);
                return block.batches().get(batchIndex);
              });

      assertThat(excerpt.findLeaf(leafIndex)).isEqualTo(expected.getLeaf(leafIndex));
      assertThat(excerpt.getPath(leafIndex)).isEqualTo(expected.getPath(leafIndex));
      assertThat(readIndexes).doesNotHaveDuplicates().hasSizeLessThan(8);
    }
  }

  @Test
  void givesNoLeafFromAMissingOrDifferentBatch() {
    FullBlock block = createBlock(new Random(1));
    var outline = new BlockOutline(block, new BlockResults(block).getTree());
    List<Batch> otherBatches = createBlock(new Random(2)).batches();

    assertThat(new BlockExcerpt(outline, _ -> null).findLeaf(0)).isNull();
    assertThat(new BlockExcerpt(outline, otherBatches::get).findLeaf(0)).isNull();
    assertThat(new BlockExcerpt(outline, block.batches()::get).findLeaf(1 << 20)).isNull();
  }

  private static FullBlock createBlock(Random random) {
    List<Batch> batches = IntStream.range(0, 12).mapToObj(_ -> createBatch(random)).toList();
    byte[] outcomes = new byte[batches.stream().mapToInt(Batch::getEntryCount).sum()];
    for (int position = 0; position < outcomes.length; position++) {
      outcomes[position] = OUTCOMES.get(random.nextInt(OUTCOMES.size())).getCode();
    }
    MerkleTree results = ResultsTree.build(batches, outcomes);
    Digest zero = Digest.ZERO;
    var header =
        new BlockHeader(
            zero,
            0,
            Instance.MAIN,
            1,
            1,
            zero,
            Rank.ZERO,
            zero,
            zero,
            results.getRoot(),
            results.getLeafCount(),
            zero,
            0,
            0,
            BlockHeader.CURRENT_RULES,
            0,
            Horizon.ZERO);
    var payload = new EntryPayload(batches.stream().map(Batch::getDigest).toList(), outcomes);
    return new FullBlock(new Block(header, payload, null), batches);
  }

  private static Batch createBatch(Random random) {
    List<Group.Item> items =
        IntStream.range(0, random.nextInt(30, 200))
            .mapToObj(_ -> new Group.Item(EntryId.createRandom(random), new Operation.Cancel()))
            .toList();
    return Batch.of(0, 0, List.of(new Group(0, 1, Horizon.ZERO, items, TestChain.SIGNATURE)));
  }
}
