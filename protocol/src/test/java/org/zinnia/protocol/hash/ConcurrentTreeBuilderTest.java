package org.zinnia.protocol.hash;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.codec.ByteWriter;

class ConcurrentTreeBuilderTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 31, 33, 511, 512, 513, 1_025, 1_567, 4_096, 16_383})
  void buildsTheTreeOfTheSequentialBuilder(int leafCount) {
    ConcurrentTreeBuilder builder =
        new ConcurrentTreeBuilder(leafCount, ConcurrentTreeBuilderTest::addLeaves);
    CompletableFuture<Void> helper = CompletableFuture.runAsync(builder::hashFreeParts);

    assertValidTree(builder.finishTree(), leafCount);
    helper.join();
  }

  @Test
  void finishesThePartOfAStoppedThread() {
    Thread caller = Thread.currentThread();
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    ConcurrentTreeBuilder builder =
        new ConcurrentTreeBuilder(
            2_000,
            (part, leafCount, target) -> {
              if (!Thread.currentThread().equals(caller)) {
                started.complete(true);
                resumed.join();
              }
              addLeaves(part, leafCount, target);
            });
    CompletableFuture<Void> helper =
        CompletableFuture.runAsync(builder::hashFreeParts, task -> new Thread(task).start());
    started.join();

    MerkleTree tree = builder.finishTree();
    assertValidTree(tree, 2_000);
    resumed.complete(true);
    helper.join();
    assertValidTree(tree, 2_000);
  }

  private static void addLeaves(int part, int leafCount, MerkleTree.Builder target) {
    for (int index = 0; index < leafCount; index++) {
      target.addLeafHash(hashLeaf(part * ConcurrentTreeBuilder.PART_LEAF_COUNT + index));
    }
  }

  private static void assertValidTree(MerkleTree tree, int leafCount) {
    List<Digest> leaves =
        IntStream.range(0, leafCount).mapToObj(ConcurrentTreeBuilderTest::hashLeaf).toList();
    assertThat(tree.getRoot()).isEqualTo(MerkleTree.fromLeafHashes(leaves).getRoot());
    for (int index = 0; index < leafCount; index++) {
      assertThat(Merkle.computeRoot(leaves.get(index), index, leafCount, tree.getPath(index)))
          .isEqualTo(tree.getRoot());
    }
  }

  private static Digest hashLeaf(int index) {
    return Merkle.hashLeaf(new ByteWriter().writeInt(index).toBytes());
  }
}
