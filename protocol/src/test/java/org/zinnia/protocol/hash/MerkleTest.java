package org.zinnia.protocol.hash;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.protocol.fixture.Rejections.assertRejected;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.protocol.codec.ByteWriter;

class MerkleTest {
  /** The customary Certificate Transparency test leaves. */
  private static final List<Digest> KNOWN_LEAVES =
      Stream.of(
              "",
              "00",
              "10",
              "2021",
              "3031",
              "40414243",
              "5051525354555657",
              "606162636465666768696a6b6c6d6e6f")
          .map(hex -> Merkle.hashLeaf(HexFormat.of().parseHex(hex)))
          .toList();

  @Property(tries = 50)
  void computesTheSameRootsWithACacheForValidAndAlteredPaths(
      @ForAll @IntRange(min = 2, max = 70) int size) {
    List<Digest> leaves =
        IntStream.range(0, size).mapToObj(index -> Merkle.hashLeaf(new byte[index])).toList();
    MerkleTree tree = MerkleTree.fromLeafHashes(leaves);
    PathCache cache = new PathCache();
    for (int index = 0; index < size; index++) {
      List<Digest> path = tree.getPath(index);
      assertThat(Merkle.computeRoot(leaves.get(index), index, size, path, cache))
          .isEqualTo(tree.getRoot());

      List<Digest> altered = new ArrayList<>(path);
      altered.set(index % path.size(), Digest.ZERO);
      assertThat(Merkle.computeRoot(leaves.get(index), index, size, altered, cache))
          .isEqualTo(Merkle.computeRoot(leaves.get(index), index, size, altered))
          .isNotEqualTo(tree.getRoot());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0, e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855",
    "1, 6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d",
    "2, fac54203e7cc696cf0dfcb42c92a1d9dbaf70ad9e621f4bd8d98662f00e3c125",
    "3, aeb6bcfe274b70a14fb067a5e5578264db0fa9b51af5e0ba159158f329e06e77",
    "4, d37ee418976dd95753c1c73862b9398fa2a2cf9b4ff0fdfe8b30cd95209614b7",
    "5, 4e3bbb1f7b478dcfe71fb631631519a3bca12c9aefca1612bfce4c13a86264d4",
    "6, 76e67dadbcdf1e10e1b74ddc608abd2f98dfb16fbce75277b5232a127f2087ef",
    "7, ddb89be403809e325750d3d263cd78929c2942b7942a34b77e122c9594a74c8c",
    "8, 5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328"
  })
  void computesKnownRoots(int size, String expectedRoot) {
    assertThat(MerkleTree.fromLeafHashes(KNOWN_LEAVES.subList(0, size)).getRoot().toHex())
        .isEqualTo(expectedRoot);
  }

  @ParameterizedTest
  @CsvSource({"1", "15", "16", "33", "64", "131"})
  void computesTheSameNodesWithTheVectorKernel(int leafCount) {
    MerkleTree expected = MerkleTree.buildSampleTree(leafCount, false);

    MerkleTree tree = MerkleTree.buildSampleTree(leafCount, true);

    assertThat(tree.getRoot()).isEqualTo(expected.getRoot());
    assertThat(tree.getPath(leafCount - 1)).isEqualTo(expected.getPath(leafCount - 1));
  }

  @Test
  void computesThePathsOfTheRfc9162Example() {
    // Section 2.1.5 names the nodes of a tree of seven leaves.
    List<Digest> leaves = createLeaves(7);
    Digest nodeG = Merkle.hashNode(leaves.get(0), leaves.get(1));
    Digest nodeH = Merkle.hashNode(leaves.get(2), leaves.get(3));
    Digest nodeI = Merkle.hashNode(leaves.get(4), leaves.get(5));
    Digest nodeK = Merkle.hashNode(nodeG, nodeH);
    Digest nodeL = Merkle.hashNode(nodeI, leaves.get(6));
    MerkleTree tree = MerkleTree.fromLeafHashes(leaves);

    assertThat(tree.getPath(0)).containsExactly(leaves.get(1), nodeH, nodeL);
    assertThat(tree.getPath(3)).containsExactly(leaves.get(2), nodeG, nodeL);
    assertThat(tree.getPath(4)).containsExactly(leaves.get(5), leaves.get(6), nodeK);
    assertThat(tree.getPath(6)).containsExactly(nodeI, nodeK);
  }

  @Property
  void allImplementationsAgreeWithTheRecursiveDefinition(
      @ForAll @IntRange(min = 1, max = 70) int size) {
    List<Digest> leaves = createLeaves(size);
    Digest expectedRoot = computeReferenceRoot(leaves);
    MerkleTree tree = MerkleTree.fromLeafHashes(leaves);
    Merkle.NodeSource nodes =
        (level, index) ->
            computeReferenceRoot(leaves.subList((int) index << level, (int) (index + 1) << level));
    MerkleFrontier frontier = MerkleFrontier.EMPTY;

    for (int index = 0; index < size; index++) {
      frontier = frontier.appendLeaf(leaves.get(index));
      List<Digest> path = tree.getPath(index);
      assertThat(Merkle.computePath(nodes, index, size)).isEqualTo(path);
      assertThat(Merkle.computeRoot(leaves.get(index), index, size, path)).isEqualTo(expectedRoot);
    }
    assertThat(tree.getRoot()).isEqualTo(expectedRoot);
    assertThat(frontier.computeRoot()).isEqualTo(expectedRoot);
    assertThat(MerkleFrontier.load(nodes, size)).isEqualTo(frontier);
  }

  @Test
  void rejectsAnIndexOutsideTheTreeAndAPathOfWrongLength() {
    List<Digest> twoNodes = createLeaves(2);

    assertRejected(() -> Merkle.computeRoot(Digest.ZERO, -1, 4, twoNodes), "leafIndex=-1");
    assertRejected(() -> Merkle.computeRoot(Digest.ZERO, 4, 4, twoNodes), "leafIndex=4");
    assertRejected(() -> Merkle.computeRoot(Digest.ZERO, 0, 5, twoNodes), "too short");
    assertRejected(() -> Merkle.computeRoot(Digest.ZERO, 0, 2, twoNodes), "too long");
  }

  @Test
  void acceptsAPathInTheLargestEncodableTree() {
    long size = (1L << 62) - 1;

    assertThat(Merkle.computeRoot(Digest.ZERO, size - 1, size, createLeaves(61)))
        .isNotEqualTo(Digest.ZERO);
    assertRejected(() -> Merkle.computeRoot(Digest.ZERO, 0, size, createLeaves(61)), "too short");
  }

  @Test
  void doesNotAcceptAnInteriorNodeAsALeaf() {
    List<Digest> leaves = createLeaves(4);
    byte[] children = new ByteWriter().write(leaves.get(0)).write(leaves.get(1)).toBytes();
    List<Digest> path = List.of(Merkle.hashNode(leaves.get(2), leaves.get(3)));

    assertThat(Merkle.computeRoot(Merkle.hashLeaf(children), 0, 2, path))
        .isNotEqualTo(computeReferenceRoot(leaves));
  }

  @Test
  void repeatingTheLastLeafChangesTheRoot() {
    List<Digest> leaves = new ArrayList<>(createLeaves(3));
    Digest root = MerkleTree.fromLeafHashes(leaves).getRoot();
    leaves.add(leaves.getLast());

    assertThat(MerkleTree.fromLeafHashes(leaves).getRoot()).isNotEqualTo(root);
  }

  @Test
  void rejectsAFrontierWhosePeaksDoNotFitItsSize() {
    assertRejected(() -> new MerkleFrontier(3, createLeaves(1)), "do not fit size=3");
  }

  private static List<Digest> createLeaves(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> Merkle.hashLeaf(new byte[] {(byte) index}))
        .toList();
  }

  private static Digest computeReferenceRoot(List<Digest> leaves) {
    if (leaves.size() == 1) {
      return leaves.getFirst();
    }
    int splitIndex = Integer.highestOneBit(leaves.size() - 1);
    return Merkle.hashNode(
        computeReferenceRoot(leaves.subList(0, splitIndex)),
        computeReferenceRoot(leaves.subList(splitIndex, leaves.size())));
  }
}
