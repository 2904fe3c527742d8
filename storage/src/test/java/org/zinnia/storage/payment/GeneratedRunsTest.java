package org.zinnia.storage.payment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.index.PaymentRunStore.Descriptor;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;

class GeneratedRunsTest {
  private static final RunLayout LAYOUT = new RunLayout(List.of(8, 10, 12));
  private static final int TRANSFERS_PER_BLOCK = 25;

  @TempDir Path directory;
  private final TestChain chain = new TestChain();
  private final Disk disk = new Disk(FaultInjector.NONE);

  /** The second count ends exactly at a cell of the highest level. */
  @ParameterizedTest
  @ValueSource(ints = {3, 144, 207})
  void writesTheBytesThatAReplicaBuildsFromBlocks(int blockCount) throws IOException {
    List<Descriptor> expectedRuns;
    try (var indexer = chain.openIndexer(disk, directory.resolve("built"), LAYOUT)) {
      for (long height = 0; height < blockCount; height++) {
        var batch =
            PaymentBlocks.createBatch(height * TRANSFERS_PER_BLOCK, TRANSFERS_PER_BLOCK, false);
        var block = PaymentBlocks.createBlock(chain.getTipHeader(), List.of(batch));
        indexer.commitBlock(chain.commitBlock(block), block);
      }
      indexer.saveOpenTable();
      indexer.awaitIdle();
      expectedRuns = indexer.getRunStore().listRuns();
    }

    var runs =
        new GeneratedRuns(
            directory.resolve("generated"), chain, GeneratedRunsTest::visitKeys, LAYOUT);
    for (var heights : runs.planRuns(0, chain.getTipHeight())) {
      runs.writeRun(heights);
    }

    try (var indexer = chain.openIndexer(disk, directory.resolve("generated"), LAYOUT)) {
      indexer.awaitIdle();
      assertThat(indexer.getRunStore().listRuns()).isNotEmpty().isEqualTo(expectedRuns);
    }
    assertThat(chain.readCount).hasValue(0);
  }

  private static void visitKeys(
      int bank,
      PaymentKey.Kind kind,
      long firstHeight,
      long lastHeight,
      GeneratedRuns.KeyVisitor visitor) {
    long endNumber = (lastHeight + 1) * TRANSFERS_PER_BLOCK;
    for (long number = firstHeight * TRANSFERS_PER_BLOCK; number < endNumber; number++) {
      if (PaymentBlocks.getBank(number) == bank) {
        visitor.visitKey(
            PaymentBlocks.getWord(number, 2 * kind.ordinal()),
            PaymentBlocks.getWord(number, 2 * kind.ordinal() + 1),
            number / TRANSFERS_PER_BLOCK,
            (int) (number % TRANSFERS_PER_BLOCK));
      }
    }
  }
}
