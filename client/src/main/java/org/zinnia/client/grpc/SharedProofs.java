package org.zinnia.client.grpc;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * The encoding of {@code shared_proof_length}. The proofs of nearby blocks end with the same upper
 * history path and certificate, which are more than half of a sparse gateway's receipt.
 */
public final class SharedProofs {
  private static final int MAXIMUM_SHARED_LENGTH = 16_384;

  private SharedProofs() {}

  public static List<Wire.BlockReceipts> shortenProofs(List<Wire.BlockReceipts> blocks) {
    List<Wire.BlockReceipts> shortened = new ArrayList<>(blocks.size());
    ByteString previous = ByteString.EMPTY;
    for (Wire.BlockReceipts block : blocks) {
      ByteString proof = block.getBlockProof();
      int sharedLength = computeSharedLength(previous, proof);
      shortened.add(
          block.toBuilder()
              .setBlockProof(proof.substring(0, proof.size() - sharedLength))
              .setSharedProofLength(sharedLength)
              .build());
      previous = proof;
    }
    return shortened;
  }

  /** Verifies no proof. Throws {@link InvalidDataException} for a length that is out of range. */
  public static List<Wire.BlockReceipts> restoreProofs(List<Wire.BlockReceipts> blocks) {
    List<Wire.BlockReceipts> restored = new ArrayList<>(blocks.size());
    ByteString previous = ByteString.EMPTY;
    for (Wire.BlockReceipts block : blocks) {
      int sharedLength = block.getSharedProofLength();
      int maximumLength = Math.min(previous.size(), MAXIMUM_SHARED_LENGTH);
      InvalidDataException.require(
          sharedLength >= 0 && sharedLength <= maximumLength,
          "shared_proof_length is %d, expected at most %d",
          Integer.toUnsignedLong(sharedLength),
          maximumLength);
      previous = block.getBlockProof().concat(previous.substring(previous.size() - sharedLength));
      restored.add(
          sharedLength == 0
              ? block
              : block.toBuilder().setBlockProof(previous).clearSharedProofLength().build());
    }
    return restored;
  }

  /** Returns the length of the common suffix, rounded down to whole words. */
  private static int computeSharedLength(ByteString first, ByteString second) {
    ByteBuffer firstBytes = first.asReadOnlyByteBuffer();
    ByteBuffer secondBytes = second.asReadOnlyByteBuffer();
    int maximumLength = Math.min(Math.min(first.size(), second.size()), MAXIMUM_SHARED_LENGTH);
    int length = Long.BYTES;
    while (length <= maximumLength
        && firstBytes.getLong(firstBytes.limit() - length)
            == secondBytes.getLong(secondBytes.limit() - length)) {
      length += Long.BYTES;
    }
    return length - Long.BYTES;
  }
}
