package org.zinnia.history.receipt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.archive.ArchiveWaits;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReadAheadTest {
  private final FullBlock genesis = FullBlock.createGenesis(Digest.ZERO);
  private final List<Runnable> tasks = new ArrayList<>();
  private final List<Long> readHeights = new ArrayList<>();
  private final List<BlockResults> preparedBlocks = new ArrayList<>();
  private final ReadAhead readAhead =
      new ReadAhead(tasks::add, id -> readHeights.contains(id.height()), this::readBlock);
  private long failingHeight = -1;

  @Test
  void readsEachBlockOnceInAscendingOrderForSeveralScans() {
    queueBlocks(3);
    queueBlocks(4);
    runTasks();
    queueBlocks(5);
    runTasks();

    assertThat(readHeights).containsExactly(1L, 2L, 3L, 4L, 5L);
    assertThat(preparedBlocks).hasSize(5);
  }

  @Test
  void releasesTheScanAfterAFailedRead() {
    failingHeight = 2;
    queueBlocks(3);
    runTasks();

    readAhead.awaitRead(new BlockId(2, Digest.ZERO));

    assertThat(readHeights).containsExactly(1L, 3L);
  }

  private BlockResults readBlock(BlockId id) {
    if (id.height() == failingHeight) {
      throw new DataUnavailableException("the block is in the archive");
    }
    readHeights.add(id.height());
    return new BlockResults(genesis);
  }

  private void queueBlocks(long tipHeight) {
    readAhead.queueBlocks(
        genesis.getHeader(),
        height -> height <= tipHeight ? new BlockId(height, Digest.ZERO) : null,
        preparedBlocks::add);
  }

  private void runTasks() {
    tasks.forEach(Runnable::run);
    tasks.clear();
    ArchiveWaits.allowWaits();
  }
}
