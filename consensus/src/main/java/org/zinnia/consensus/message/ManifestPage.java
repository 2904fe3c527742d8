package org.zinnia.consensus.message;

import java.util.List;
import java.util.function.IntFunction;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleTree;

/**
 * The leaves of one subtree of a state root. Every page but the last has {@link #HASH_COUNT}.
 *
 * @param chunkCount the chunks of the whole state, which its root does not bind
 * @param path leads from the subtree's root to the state root
 */
public record ManifestPage(int chunkCount, List<Digest> chunkHashes, List<Digest> path)
    implements Encodable {
  /** A power of two, so that each page is a subtree. */
  public static final int HASH_COUNT = 4_096;

  /** Four times the account pages that the ledger's limits permit. */
  static final int MAXIMUM_CHUNK_COUNT = 1 << 30;

  static final int MAXIMUM_PAGE_COUNT = MAXIMUM_CHUNK_COUNT / HASH_COUNT;

  /** {@code getPath} returns the inclusion path of an index in {@code allHashes}. */
  public static ManifestPage createPage(
      List<Digest> allHashes, IntFunction<List<Digest>> getPath, int pageIndex) {
    int start = pageIndex * HASH_COUNT;
    List<Digest> hashes = allHashes.subList(start, Math.min(allHashes.size(), start + HASH_COUNT));
    List<Digest> leafPath = getPath.apply(start);
    int subtreeHeight = Integer.SIZE - Integer.numberOfLeadingZeros(hashes.size() - 1);
    return new ManifestPage(
        allHashes.size(), hashes, leafPath.subList(subtreeHeight, leafPath.size()));
  }

  public static int countPages(int chunkCount) {
    return Math.ceilDiv(chunkCount, HASH_COUNT);
  }

  static ManifestPage read(ByteReader reader) {
    return new ManifestPage(
        reader.readInt("chunkCount", MAXIMUM_CHUNK_COUNT),
        reader.readList("chunkHashes", HASH_COUNT, Digest::read),
        reader.readList("path", Merkle.MAXIMUM_PATH_LENGTH, Digest::read));
  }

  /** Throws {@link InvalidDataException} unless this is that page under {@code stateRoot}. */
  public void verifyPage(int pageIndex, Digest stateRoot) {
    Digest subtreeRoot = MerkleTree.fromLeafHashes(chunkHashes).getRoot();
    InvalidDataException.require(
        chunkHashes.size() == Math.min(HASH_COUNT, chunkCount - pageIndex * HASH_COUNT)
            && Merkle.computeRoot(subtreeRoot, pageIndex, countPages(chunkCount), path)
                .equals(stateRoot),
        "page %d of a manifest with chunkCount=%d does not match its state root",
        pageIndex,
        chunkCount);
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeInt(chunkCount).writeList(chunkHashes).writeList(path);
  }
}
