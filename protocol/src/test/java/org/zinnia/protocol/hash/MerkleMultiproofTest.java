package org.zinnia.protocol.hash;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.codec.InvalidDataException;

class MerkleMultiproofTest {
  @Test
  void givesTheRootAndThePathsForEverySubsetOfSmallTrees() {
    for (int size = 1; size <= 11; size++) {
      MerkleTree tree = buildTree(size);
      for (int subset = 1; subset < 1 << size; subset++) {
        int mask = subset;
        int[] indexes = IntStream.range(0, size).filter(bit -> (mask >> bit & 1) == 1).toArray();

        var proof = decodeProof(size, indexes, MerkleMultiproof.encodeProof(tree, indexes));

        assertThat(proof.getRoot()).isEqualTo(tree.getRoot());
        for (int position = 0; position < indexes.length; position++) {
          assertThat(proof.getPath(position)).isEqualTo(tree.getPath(indexes[position]));
        }
      }
    }
  }

  @Test
  void givesAnotherRootForEachAlteredByte() {
    int[] indexes = IntStream.range(1_001, 1_257).toArray();
    MerkleTree tree = buildTree(15_000);
    byte[] proof = MerkleMultiproof.encodeProof(tree, indexes);

    assertThat(proof.length).isLessThan(2 * 14 * Digest.LENGTH);
    for (int offset = 0; offset < proof.length; offset++) {
      byte[] altered = proof.clone();
      altered[offset]++;
      assertThat(decodeProof(15_000, indexes, altered).getRoot()).isNotEqualTo(tree.getRoot());
    }
  }

  @Test
  void rejectsAProofOfAnotherLength() {
    int[] indexes = {3, 4, 20};
    byte[] proof = MerkleMultiproof.encodeProof(buildTree(21), indexes);

    for (int length = 0; length < 30 * Digest.LENGTH; length++) {
      byte[] resized = Arrays.copyOf(proof, length);
      if (length != proof.length) {
        assertThatThrownBy(() -> decodeProof(21, indexes, resized))
            .isInstanceOf(InvalidDataException.class);
      }
    }
  }

  /** Such a leaf would be in no hash, so any content would pass. */
  @Test
  void rejectsLeavesThatDoNotAscendWithinTheTree() {
    int[][] cases = {{}, {3, 3}, {4, 3}, {3, 21}, {3, 31}, {3, 32}, {-1, 3}, {3, -1}, {21}};

    for (int[] indexes : cases) {
      for (int hashCount = 0; hashCount < 21; hashCount++) {
        byte[] proof = new byte[hashCount * Digest.LENGTH];
        assertThatThrownBy(() -> decodeProof(21, indexes, proof))
            .isInstanceOf(InvalidDataException.class);
      }
    }
  }

  private static MerkleMultiproof decodeProof(int size, int[] indexes, byte[] proof) {
    byte[] leafHashes = new byte[indexes.length * Digest.LENGTH];
    for (int position = 0; position < indexes.length; position++) {
      byte[] leaf = createLeaf(indexes[position]);
      MerkleMultiproof.hashLeaf(leaf, 0, leaf.length, leafHashes, position);
    }
    return new MerkleMultiproof(size, indexes, leafHashes, proof);
  }

  private static MerkleTree buildTree(int size) {
    return MerkleTree.fromLeafHashes(
        IntStream.range(0, size).mapToObj(index -> Merkle.hashLeaf(createLeaf(index))).toList());
  }

  private static byte[] createLeaf(int index) {
    return new byte[] {(byte) index, (byte) (index >> 8)};
  }
}
