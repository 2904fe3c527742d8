package org.zinnia.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.storage.TestData.CHAIN_ID;
import static org.zinnia.storage.TestData.computeId;
import static org.zinnia.storage.TestData.createBlock;
import static org.zinnia.storage.TestData.listFiles;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.storage.TestData.EntryId;

/** Compares the store with plain collections under random operations, reopens and index loss. */
class ChainStoreModelTest {
  @TempDir Path directory;

  private final Map<BlockId, FullBlock> blocks = new HashMap<>();

  /** The whole chain, including the heights below {@link #lowestHeight}. */
  private final List<FullBlock> chain = new ArrayList<>();

  private final Set<EntryId> knownEntries = new HashSet<>();
  private final Map<String, byte[]> documents = new HashMap<>();
  private int lowestHeight;
  private int resetHeight;
  private boolean isJoining;
  private int joinCount;
  private List<FullBlock> replacedChain = List.of();
  private int replacedLowestHeight;
  private Random random;
  private FileChainStore store;

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void matchesModel(int seed) throws IOException {
    runOperations(seed);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void matchesModelWhenABackfillJoinsTheReplacedChain(int seed) throws IOException {
    isJoining = true;
    runOperations(seed);
    assertThat(joinCount).isGreaterThan(1);
  }

  private void runOperations(int seed) throws IOException {
    random = new Random(seed);
    var options = StoreOptions.DEFAULTS.withSegmentBytes(2000 << seed);
    store = FileChainStore.open(directory, CHAIN_ID, options);
    commitNewBlock();
    for (int step = 1; step <= 1000; step++) {
      applyRandomOperation();
      if (step % 100 == 0) {
        assertStoreMatches(store);
        store.sync();
        try (var reader = FileChainStore.openReadOnly(directory)) {
          assertStoreMatches(reader);
        }
        store.close();
        for (Path table : listFiles(directory.resolve("index"))) {
          if (random.nextInt(10) == 0) {
            Files.delete(table);
          }
        }
        store = FileChainStore.open(directory, CHAIN_ID, options);
        assertThat(store.getRecoveryReport()).isEqualTo(new RecoveryReport(0, null));
        assertStoreMatches(store);
      }
    }
    store.close();
  }

  private void applyRandomOperation() {
    int choice = random.nextInt(200);
    if (choice < 110) {
      commitNewBlock();
    } else if (choice < 120) {
      storeBlock(createNextBlock());
    } else if (choice < 126) {
      rollBackAndRecommit();
    } else if (choice < (isJoining ? 130 : 127)) {
      resetToCheckpoint();
    } else if (choice < 170) {
      for (int count = 0; count < 3 && lowestHeight > 0; count++) {
        if (!isJoining || !joinReplacedChain()) {
          FullBlock block = chain.get(--lowestHeight);
          store.backfillBlock(storeBlock(block), block);
        }
      }
    } else {
      String name = "document" + random.nextInt(3);
      byte[] content = new byte[random.nextInt(6000)];
      random.nextBytes(content);
      store.putDocument(name, content);
      documents.put(name, content);
    }
  }

  private void commitNewBlock() {
    FullBlock block = createNextBlock();
    store.commitBlock(storeBlock(block), block);
    chain.add(block);
  }

  private void rollBackAndRecommit() {
    int floorHeight = lowestHeight == 0 ? 0 : resetHeight;
    int height = Math.max(floorHeight, chain.size() - 1 - random.nextInt(20));
    store.rollBack(height);
    int retainedCount = Math.min(chain.size(), height + 1 + random.nextInt(3));
    chain.subList(retainedCount, chain.size()).clear();
    chain
        .subList(height + 1, retainedCount)
        .forEach(block -> store.commitBlock(computeId(block), block));
  }

  private boolean joinReplacedChain() {
    int height = lowestHeight - 1;
    BlockId parentId = computeId(chain.get(height));
    boolean canJoin =
        height >= replacedLowestHeight
            && height < replacedChain.size()
            && parentId.equals(computeId(replacedChain.get(height)));
    assertThat(store.joinReplacedChain(parentId)).isEqualTo(canJoin);
    if (canJoin) {
      joinCount++;
      lowestHeight = replacedLowestHeight;
      replacedChain = List.of();
    }
    return canJoin;
  }

  private void resetToCheckpoint() {
    replacedChain = List.copyOf(chain);
    replacedLowestHeight = lowestHeight;
    chain.subList(Math.max(0, chain.size() - random.nextInt(30)), chain.size()).clear();
    for (int count = random.nextInt(30); count > 0; count--) {
      chain.add(createNextBlock());
    }
    MerkleFrontier history = MerkleFrontier.load(this::computeNode, chain.size());
    FullBlock block = createNextBlock();
    store.resetToCheckpoint(storeBlock(block), block, history);
    lowestHeight = chain.size();
    resetHeight = chain.size();
    chain.add(block);
  }

  private BlockId storeBlock(FullBlock block) {
    BlockId id = computeId(block);
    store.putBlock(id, block);
    blocks.put(id, block);
    return id;
  }

  /** Reuses the numbers of displaced blocks, and repeats consumed numbers as skipped entries. */
  private FullBlock createNextBlock() {
    Set<EntryId> consumed = new HashSet<>(computeEntryHeights(0).keySet());
    List<EntryId> entries = new ArrayList<>();
    byte[] outcomes = new byte[random.nextInt(12)];
    for (int index = 0; index < outcomes.length; index++) {
      int gatewayId = random.nextInt(4);
      var entry =
          new EntryId(
              gatewayId,
              gatewayId == 0 ? random.nextLong() : 3L * chain.size() + random.nextInt(40));
      outcomes[index] =
          (consumed.add(entry) ? Outcome.APPLIED : Outcome.SKIPPED_SEQUENCE_USED).getCode();
      entries.add(entry);
    }
    knownEntries.addAll(entries);
    return createBlock(chain.size(), random.nextLong(1L << 60), entries, outcomes);
  }

  private Map<EntryId, Long> computeEntryHeights(int firstHeight) {
    Map<EntryId, Long> heights = new HashMap<>();
    for (FullBlock block : chain.subList(firstHeight, chain.size())) {
      block.visitResults(
          (batch, index, _, _) ->
              heights.put(
                  new EntryId(batch.getGatewayId(index), batch.getSequence(index)),
                  block.getHeader().height()));
    }
    return heights;
  }

  private Digest computeNode(int level, long index) {
    return level == 0
        ? computeId(chain.get((int) index)).hashHistoryLeaf()
        : Merkle.hashNode(computeNode(level - 1, 2 * index), computeNode(level - 1, 2 * index + 1));
  }

  private void assertStoreMatches(FileChainStore actual) {
    assertThat(actual.getCommittedTip()).isEqualTo(computeId(chain.getLast()));
    assertThat(actual.getLowestHeight()).isEqualTo(lowestHeight);
    for (int height = -1; height < chain.size() + 30; height++) {
      boolean isCommitted = height >= lowestHeight && height < chain.size();
      assertThat(actual.getCommittedId(height))
          .isEqualTo(isCommitted ? computeId(chain.get(height)) : null);
      assertThat(actual.hasBlock(new BlockId(height, Digest.ZERO))).isFalse();
    }
    blocks.forEach(
        (id, block) -> {
          assertThat(actual.getHeader(id)).isEqualTo(block.getHeader());
          assertThat(actual.getBlock(id).encode()).isEqualTo(block.encode());
        });
    Map<EntryId, Long> heights = computeEntryHeights(lowestHeight);
    for (EntryId entry : knownEntries) {
      assertThat(actual.findEntryHeight(entry.gatewayId(), entry.sequence()))
          .isEqualTo(heights.getOrDefault(entry, -1L));
    }
    documents.forEach((name, content) -> assertThat(actual.getDocument(name)).isEqualTo(content));
    assertThat(actual.getDocument("absent")).isNull();
    assertHistoryMatches(actual);
  }

  private void assertHistoryMatches(FileChainStore actual) {
    for (int level = 0; level < 11; level++) {
      for (long index = 0; index <= (chain.size() + 30) >> level; index++) {
        long endHeight = (index + 1) << level;
        boolean isPeak = (resetHeight >> level & 1) == 1 && index == (resetHeight >> level) - 1;
        boolean isKnown =
            endHeight <= chain.size()
                && (index << level >= lowestHeight || endHeight > resetHeight || isPeak);
        Digest node = actual.getHistoryNode(level, index);
        // A joined chain brings the nodes that it knew below its own lowest height.
        boolean isInherited = joinCount > 0 && node != null && endHeight <= chain.size();
        assertThat(node).isEqualTo(isKnown || isInherited ? computeNode(level, index) : null);
      }
    }
  }
}
