package org.zinnia.client.grpc;

import java.util.Arrays;
import java.util.BitSet;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * A value without the words of 8 bytes that a base has at the same offset.
 *
 * @param sharedWords the indexes of the omitted words
 * @param remainder the other bytes, in order
 */
@SuppressWarnings("ArrayRecordComponent") // No caller compares or changes an instance.
record WordDelta(BitSet sharedWords, byte[] remainder) {
  static final int WORD_LENGTH = Long.BYTES;

  /**
   * Encodes {@code length} bytes of {@code value}, and compares the first {@code comparedLength}.
   */
  static WordDelta encodeValue(byte[] value, int length, byte[] base, int comparedLength) {
    BitSet sharedWords = new BitSet();
    byte[] remainder = new byte[length];
    int remainderLength = 0;
    int offset = 0;
    for (; offset + WORD_LENGTH <= comparedLength; offset += WORD_LENGTH) {
      int end = offset + WORD_LENGTH;
      if (Arrays.equals(value, offset, end, base, offset, end)) {
        sharedWords.set(offset / WORD_LENGTH);
      } else {
        System.arraycopy(value, offset, remainder, remainderLength, WORD_LENGTH);
        remainderLength += WORD_LENGTH;
      }
    }
    System.arraycopy(value, offset, remainder, remainderLength, length - offset);
    return new WordDelta(sharedWords, Arrays.copyOf(remainder, remainderLength + length - offset));
  }

  int computeValueLength() {
    return remainder.length + WORD_LENGTH * sharedWords.cardinality();
  }

  /**
   * Returns the value, followed by {@code spareLength} zero bytes. Throws {@link
   * InvalidDataException} for a shared word beyond the value or {@code base}.
   */
  byte[] decodeValue(byte[] base, int spareLength) {
    int length = computeValueLength();
    int maximumWordCount = Math.min(length, base.length) / WORD_LENGTH;
    InvalidDataException.require(
        sharedWords.length() <= maximumWordCount,
        "the mask of a proof covers %d words, expected at most %d",
        sharedWords.length(),
        maximumWordCount);
    byte[] value = new byte[length + spareLength];
    int remainderOffset = 0;
    int offset = 0;
    for (; offset < WORD_LENGTH * sharedWords.length(); offset += WORD_LENGTH) {
      if (sharedWords.get(offset / WORD_LENGTH)) {
        System.arraycopy(base, offset, value, offset, WORD_LENGTH);
      } else {
        System.arraycopy(remainder, remainderOffset, value, offset, WORD_LENGTH);
        remainderOffset += WORD_LENGTH;
      }
    }
    System.arraycopy(remainder, remainderOffset, value, offset, length - offset);
    return value;
  }
}
