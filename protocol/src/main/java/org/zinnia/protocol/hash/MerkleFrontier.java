package org.zinnia.protocol.hash;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * The roots of the complete subtrees of an append-only tree, largest first: one for each set bit of
 * {@code size}. This is enough to append a leaf and to compute the root.
 */
public record MerkleFrontier(long size, List<Digest> peaks) implements Encodable {
  public static final MerkleFrontier EMPTY = new MerkleFrontier(0, List.of());

  public MerkleFrontier {
    InvalidDataException.require(
        peaks.size() == Long.bitCount(size), "%d peaks do not fit size=%d", peaks.size(), size);
  }

  public static MerkleFrontier load(Merkle.NodeSource nodes, long size) {
    List<Digest> peaks = new ArrayList<>();
    for (int level = 62; level >= 0; level--) {
      if ((size >> level & 1) == 1) {
        peaks.add(nodes.getNode(level, (size >> level) - 1));
      }
    }
    return new MerkleFrontier(size, peaks);
  }

  public static MerkleFrontier read(ByteReader reader) {
    return new MerkleFrontier(
        reader.readCounter("size"),
        reader.readList("peaks", Merkle.MAXIMUM_PATH_LENGTH, Digest::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(size).writeList(peaks);
  }

  public MerkleFrontier appendLeaf(Digest leafHash) {
    List<Digest> nextPeaks = new ArrayList<>(peaks);
    Digest node = leafHash;
    for (long bits = size; (bits & 1) == 1; bits >>= 1) {
      node = Merkle.hashNode(nextPeaks.removeLast(), node);
    }
    nextPeaks.add(node);
    return new MerkleFrontier(size + 1, nextPeaks);
  }

  public Digest computeRoot() {
    return peaks.reversed().stream()
        .reduce((right, left) -> Merkle.hashNode(left, right))
        .orElse(Merkle.EMPTY_ROOT);
  }
}
