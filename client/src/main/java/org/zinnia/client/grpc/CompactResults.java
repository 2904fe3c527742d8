package org.zinnia.client.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.RecordPacking;
import org.zinnia.protocol.hash.MerkleMultiproof;
import org.zinnia.protocol.hash.MerkleNodes;

/** Encodes and decodes {@code BlockReceipts.compact_results}, which only feeds have. */
public final class CompactResults {
  /** The content of an entry with a payment id, and its outcome. */
  public static final int RECORD_LENGTH = EntryContent.PAYMENT_LENGTH + 1;

  /** Each record keeps its id, so a message cannot expand to over four times its length. */
  private static final long ID_MASK = 0xffffL << Integer.BYTES;

  /** {@link RecordPacking} reads and writes whole words. */
  private static final int PADDING_LENGTH = Long.BYTES;

  private CompactResults() {}

  /** {@code records} has {@link #RECORD_LENGTH} bytes for each of {@code leafIndexes}. */
  public static void writeRecords(
      MerkleNodes tree, int[] leafIndexes, byte[] records, Wire.BlockReceipts.Builder block) {
    RecordPacking packing = RecordPacking.select(records, RECORD_LENGTH, ID_MASK);
    byte[] packed = new byte[packing.getPackedLength() + PADDING_LENGTH];
    packing.packRecords(records, packed, 0);
    writeLeaves(tree, leafIndexes, block)
        .setRecordMask(packing.mask())
        .setRecords(UnsafeByteOperations.unsafeWrap(packed, 0, packing.getPackedLength()));
  }

  /** Each of {@code leafIndexes} has the displaced result at the same position of the other. */
  public static void writeReferences(
      MerkleNodes tree,
      int[] leafIndexes,
      int[] displacedIndexes,
      Wire.BlockReceipts.Builder block) {
    Wire.CompactResults.Builder results = writeLeaves(tree, leafIndexes, block);
    int previous = 0;
    for (int index : displacedIndexes) {
      results.addDisplacedIndexDeltas(index - previous);
      previous = index;
    }
  }

  /** Throws {@link InvalidDataException} unless {@code results} has one record for each leaf. */
  public static BlockLeaves readRecords(Wire.CompactResults results) {
    int count = results.getLeafIndexDeltasCount();
    RecordPacking packing = new RecordPacking(RECORD_LENGTH, count, results.getRecordMask());
    ByteString packed = results.getRecords();
    InvalidDataException.require(
        count > 0
            && (packing.mask() & ID_MASK) == ID_MASK
            && packed.size() == packing.getPackedLength(),
        "records of %d bytes do not have %d ids",
        packed.size(),
        count);
    byte[] padded = new byte[packed.size() + PADDING_LENGTH];
    packed.copyTo(padded, 0);
    ByteBuffer records = ByteBuffer.wrap(packing.unpackRecords(padded, 0, ID_MASK));
    BlockLeaves leaves = new BlockLeaves(count);
    for (int index = 0, leafIndex = 0; index < count; index++) {
      leafIndex += results.getLeafIndexDeltas(index);
      leaves.readLeaf(leafIndex, records);
    }
    InvalidDataException.require(!records.hasRemaining(), "a record has no payment id");
    return leaves;
  }

  /** Returns the indexes in {@code displaced} of the results to which {@code results} refers. */
  public static int[] readDisplacedIndexes(Wire.CompactResults results, BlockLeaves displaced) {
    int[] indexes = new int[results.getDisplacedIndexDeltasCount()];
    InvalidDataException.require(
        indexes.length == results.getLeafIndexDeltasCount(),
        "displaced_index_deltas has %d elements, expected one for each leaf",
        indexes.length);
    for (int position = 0, index = 0; position < indexes.length; position++) {
      index += results.getDisplacedIndexDeltas(position);
      if (index < 0 || index >= displaced.getLeafCount()) {
        throw new InvalidDataException("no displaced result has index=" + index);
      }
      indexes[position] = index;
    }
    return indexes;
  }

  /** {@code displacedIndexes} is the result of {@link #readDisplacedIndexes}. */
  public static BlockLeaves readReferences(
      Wire.CompactResults results, BlockLeaves displaced, int[] displacedIndexes) {
    BlockLeaves leaves = new BlockLeaves(displacedIndexes.length);
    for (int position = 0, leafIndex = 0; position < displacedIndexes.length; position++) {
      leafIndex += results.getLeafIndexDeltas(position);
      leaves.copyLeaf(leafIndex, displaced, displacedIndexes[position]);
    }
    return leaves;
  }

  private static Wire.CompactResults.Builder writeLeaves(
      MerkleNodes tree, int[] leafIndexes, Wire.BlockReceipts.Builder block) {
    block.setMultiproof(
        UnsafeByteOperations.unsafeWrap(MerkleMultiproof.encodeProof(tree, leafIndexes)));
    Wire.CompactResults.Builder results = block.getCompactResultsBuilder();
    int previous = 0;
    for (int leafIndex : leafIndexes) {
      results.addLeafIndexDeltas(leafIndex - previous);
      previous = leafIndex;
    }
    return results;
  }
}
