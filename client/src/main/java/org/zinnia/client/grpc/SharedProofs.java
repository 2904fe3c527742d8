package org.zinnia.client.grpc;

import static org.zinnia.client.grpc.WordDelta.WORD_LENGTH;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * The encoding of {@code shared_proof_length} and {@code shared_word_mask}. The proofs of nearby
 * blocks have the same certified header, upper history path and certificate, which are two thirds
 * of a sparse gateway's receipt. An instance follows the blocks of one response.
 */
public final class SharedProofs {
  private static final int MAXIMUM_SHARED_LENGTH = 16_384;
  private static final int MAXIMUM_MASK_LENGTH = 256;

  /** The whole proof of the previous block. */
  private byte[] previous = {};

  private SharedProofs() {}

  /** Sets {@code shared_word_mask} only if {@code withWordMasks}. */
  public static List<Wire.BlockReceipts> shortenProofs(
      List<Wire.BlockReceipts> blocks, boolean withWordMasks) {
    SharedProofs encoder = new SharedProofs();
    List<Wire.BlockReceipts> shortened = new ArrayList<>(blocks.size());
    blocks.forEach(block -> shortened.add(encoder.shortenProof(block, withWordMasks)));
    return shortened;
  }

  /**
   * Verifies no proof. Each is restored only when the iteration reaches it, because all of them can
   * be far larger than the response. That throws {@link InvalidDataException} for a length or a
   * mask that is out of range.
   */
  public static Iterable<Wire.BlockReceipts> restoreProofs(List<Wire.BlockReceipts> blocks) {
    return blocks.stream().allMatch(SharedProofs::hasWholeProof)
        ? blocks
        : () -> Iterators.transform(blocks.iterator(), new SharedProofs()::restoreProof);
  }

  private static boolean hasWholeProof(Wire.BlockReceipts block) {
    return block.getSharedProofLength() == 0 && block.getSharedWordMask().isEmpty();
  }

  private Wire.BlockReceipts shortenProof(Wire.BlockReceipts block, boolean withWordMask) {
    byte[] proof = block.getBlockProof().toByteArray();
    int sharedLength = computeSharedLength(proof);
    int prefixLength = proof.length - sharedLength;
    int maskedLength =
        withWordMask ? Math.min(Math.min(prefixLength, previous.length), MAXIMUM_SHARED_LENGTH) : 0;
    WordDelta delta = WordDelta.encodeValue(proof, prefixLength, previous, maskedLength);
    previous = proof;
    return block.toBuilder()
        .setBlockProof(UnsafeByteOperations.unsafeWrap(delta.remainder()))
        .setSharedProofLength(sharedLength)
        .setSharedWordMask(UnsafeByteOperations.unsafeWrap(delta.sharedWords().toByteArray()))
        .build();
  }

  private Wire.BlockReceipts restoreProof(Wire.BlockReceipts block) {
    int sharedLength = block.getSharedProofLength();
    int maximumLength = Math.min(previous.length, MAXIMUM_SHARED_LENGTH);
    InvalidDataException.require(
        sharedLength >= 0 && sharedLength <= maximumLength,
        "shared_proof_length is %d, expected at most %d",
        Integer.toUnsignedLong(sharedLength),
        maximumLength);
    byte[] proof =
        new WordDelta(decodeMask(block.getSharedWordMask()), block.getBlockProof().toByteArray())
            .decodeValue(previous, sharedLength);
    System.arraycopy(
        previous, previous.length - sharedLength, proof, proof.length - sharedLength, sharedLength);
    previous = proof;
    return block.toBuilder()
        .setBlockProof(UnsafeByteOperations.unsafeWrap(proof))
        .clearSharedProofLength()
        .clearSharedWordMask()
        .build();
  }

  private static BitSet decodeMask(ByteString mask) {
    InvalidDataException.require(
        mask.size() <= MAXIMUM_MASK_LENGTH,
        "shared_word_mask has %d bytes, expected at most %d",
        mask.size(),
        MAXIMUM_MASK_LENGTH);
    return BitSet.valueOf(mask.toByteArray());
  }

  /** Returns the length of the suffix that the previous proof has too, in whole words. */
  private int computeSharedLength(byte[] proof) {
    int maximumLength = Math.min(Math.min(previous.length, proof.length), MAXIMUM_SHARED_LENGTH);
    int length = WORD_LENGTH;
    while (length <= maximumLength
        && isSameWord(proof, proof.length - length, previous.length - length)) {
      length += WORD_LENGTH;
    }
    return length - WORD_LENGTH;
  }

  private boolean isSameWord(byte[] proof, int offset, int previousOffset) {
    return Arrays.equals(
        proof,
        offset,
        offset + WORD_LENGTH,
        previous,
        previousOffset,
        previousOffset + WORD_LENGTH);
  }
}
