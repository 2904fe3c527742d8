package org.zinnia.client.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * Encodes or decodes the proofs in the batches of one feed call as differences from earlier ones.
 * They repeat certificates, headers and the upper nodes of paths. {@code
 * EventBatch.has_proof_deltas} defines the format. Not thread-safe.
 */
public final class ProofDeltas {
  /** With the next limit, this bounds the memory of a call to 1 MiB. */
  private static final int MAXIMUM_BASE_COUNT = 128;

  private static final int MAXIMUM_BASE_LENGTH = 8_192;

  private static final int COMMITTED_SERIES = 0;
  private static final int DISPLACED_SERIES = 1;
  private static final int CURRENT_SERIES = 2;
  private static final int DISPLACEMENT_SERIES = 3;
  private static final int FIRST_CAUSE_SERIES = 4;

  private record BaseKey(int series, int length) {}

  private final Map<BaseKey, byte[]> bases = new HashMap<>();

  /** The bytes that the proofs of the current batch may still expand to. */
  private int remainingBytes;

  public Wire.EventBatch encodeBatch(Wire.EventBatch batch) {
    return mapProofs(batch, this::encodeProof).setHasProofDeltas(true).build();
  }

  /** Returns a batch without deltas, or throws {@link InvalidDataException}. */
  public Wire.EventBatch decodeBatch(Wire.EventBatch batch) {
    remainingBytes = Limits.MAXIMUM_RESPONSE_BYTES;
    return batch.getHasProofDeltas()
        ? mapProofs(batch, this::decodeProof).clearHasProofDeltas().build()
        : batch;
  }

  private static Wire.EventBatch.Builder mapProofs(
      Wire.EventBatch batch, BiFunction<Integer, ByteString, ByteString> mapper) {
    Wire.EventBatch.Builder result = batch.toBuilder();
    for (Wire.BlockReceipts.Builder block : result.getBlocksBuilderList()) {
      block.setBlockProof(mapper.apply(COMMITTED_SERIES, block.getBlockProof()));
    }
    if (batch.hasCursor()) {
      Wire.EventCursor.Builder cursor = result.getCursorBuilder();
      cursor.setBlockProof(mapper.apply(COMMITTED_SERIES, cursor.getBlockProof()));
    }
    if (batch.hasDisplaced()) {
      Wire.DisplacedBlock.Builder displaced = result.getDisplacedBuilder();
      Wire.BlockReceipts.Builder receipts = displaced.getReceiptsBuilder();
      receipts.setBlockProof(mapper.apply(DISPLACED_SERIES, receipts.getBlockProof()));
      for (Wire.BlockReceipts.Builder block : displaced.getCurrentBuilderList()) {
        block.setBlockProof(mapper.apply(CURRENT_SERIES, block.getBlockProof()));
      }
      displaced.setDisplacement(mapper.apply(DISPLACEMENT_SERIES, displaced.getDisplacement()));
      for (int index = 0; index < displaced.getProofsCount(); index++) {
        displaced.setProofs(
            index, mapper.apply(FIRST_CAUSE_SERIES + index, displaced.getProofs(index)));
      }
    }
    if (batch.hasPassedBlock()) {
      Wire.EventBatch.PassedBlock.Builder passed = result.getPassedBlockBuilder();
      passed.setBlockProof(mapper.apply(DISPLACED_SERIES, passed.getBlockProof()));
      passed.setDisplacement(mapper.apply(DISPLACEMENT_SERIES, passed.getDisplacement()));
    }
    return result;
  }

  private ByteString encodeProof(int series, ByteString proof) {
    if (proof.isEmpty()) {
      return proof;
    }
    byte[] bytes = proof.toByteArray();
    WordDelta delta =
        WordDelta.encodeValue(bytes, bytes.length, getBase(series, bytes.length), bytes.length);
    putBase(series, bytes);
    return UnsafeByteOperations.unsafeWrap(
        new ByteWriter()
            .writeInt(bytes.length)
            .writeBytes(
                Arrays.copyOf(delta.sharedWords().toByteArray(), computeMaskLength(bytes.length)))
            .writeBytes(delta.remainder())
            .toBuffer());
  }

  private ByteString decodeProof(int series, ByteString delta) {
    if (delta.isEmpty()) {
      return delta;
    }
    ByteBuffer input = delta.asReadOnlyByteBuffer();
    ByteReader reader = new ByteReader(input);
    int length = reader.readInt("the length of a proof", remainingBytes);
    remainingBytes -= length;
    BitSet sharedWords = BitSet.valueOf(reader.readBytes(computeMaskLength(length)));
    WordDelta words = new WordDelta(sharedWords, reader.readBytes(input.remaining()));
    InvalidDataException.require(
        words.computeValueLength() == length,
        "a proof delta has %d bytes, expected %d",
        words.computeValueLength(),
        length);
    byte[] bytes = words.decodeValue(getBase(series, length), 0);
    putBase(series, bytes);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  private static int computeMaskLength(int proofLength) {
    return Math.ceilDiv(proofLength, Byte.SIZE * WordDelta.WORD_LENGTH);
  }

  private byte[] getBase(int series, int length) {
    byte[] base = bases.get(new BaseKey(series, length));
    return base == null ? new byte[length] : base;
  }

  private void putBase(int series, byte[] bytes) {
    if (bytes.length <= MAXIMUM_BASE_LENGTH) {
      bases.put(new BaseKey(series, bytes.length), bytes);
    }
    if (bases.size() > MAXIMUM_BASE_COUNT) {
      bases.clear();
    }
  }
}
