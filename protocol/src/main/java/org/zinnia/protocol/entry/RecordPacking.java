package org.zinnia.protocol.entry;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * Packs records of 8 to 63 bytes: a byte that is equal in all of them is stored once. The packed
 * form is those bytes, and then the other bytes of each record. An array of packed bytes must have
 * eight more after them, because this class reads and writes whole words.
 *
 * @param mask bit {@code i} is set if byte {@code i} is stored for each record
 */
public record RecordPacking(int recordLength, int recordCount, long mask) {
  private static final VarHandle WORD_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  public RecordPacking {
    InvalidDataException.require(
        mask >>> recordLength == 0, "mask=%x has more than %d bits", mask, recordLength);
  }

  /** Returns the packing whose mask has {@code requiredMask} and the bytes that differ. */
  public static RecordPacking select(byte[] records, int recordLength, long requiredMask) {
    long mask = requiredMask;
    for (int index = 0; index < recordLength; index += Long.BYTES) {
      int wordOffset = Math.min(index, recordLength - Long.BYTES);
      if ((~mask >>> wordOffset & 0xff) != 0) {
        mask |= findDifferingBytes(records, recordLength, wordOffset) << wordOffset;
      }
    }
    return new RecordPacking(recordLength, records.length / recordLength, mask);
  }

  public int getPackedLength() {
    return recordLength + (recordCount - 1) * Long.bitCount(mask);
  }

  public void packRecords(byte[] records, byte[] target, int offset) {
    int position = offset;
    for (int index = 0; index < recordLength; index++) {
      if ((mask >>> index & 1) == 0) {
        target[position++] = records[index];
      }
    }
    Word[] words = listWords();
    int width = Long.bitCount(mask);
    for (int start = 0; start < records.length; start += recordLength, position += width) {
      for (Word word : words) {
        long value = (long) WORD_VIEW.get(records, start + word.recordOffset);
        WORD_VIEW.set(target, position + word.packedOffset, Long.compress(value, word.bitMask));
      }
    }
  }

  /** Throws {@link InvalidDataException} unless {@link #select} gives this packing. */
  public byte[] unpackRecords(byte[] source, int offset, long requiredMask) {
    byte[] template = new byte[recordLength];
    int position = offset;
    for (int index = 0; index < recordLength; index++) {
      if ((mask >>> index & 1) == 0) {
        template[index] = source[position++];
      }
    }
    byte[] records = new byte[recordCount * recordLength];
    int width = Long.bitCount(mask);
    long expectedMask = requiredMask;
    for (Word word : listWords()) {
      long sharedBits = (long) WORD_VIEW.get(template, word.recordOffset);
      int packedOffset = position + word.packedOffset;
      long first = (long) WORD_VIEW.get(source, packedOffset);
      long differences = 0;
      for (int start = word.recordOffset; start < records.length; start += recordLength) {
        long packed = (long) WORD_VIEW.get(source, packedOffset);
        WORD_VIEW.set(records, start, sharedBits | Long.expand(packed, word.bitMask));
        differences |= packed ^ first;
        packedOffset += width;
      }
      expectedMask |= findNonzeroBytes(Long.expand(differences, word.bitMask)) << word.recordOffset;
    }
    InvalidDataException.require(
        mask == expectedMask, "mask=%x is not canonical, expected %x", mask, expectedMask);
    return records;
  }

  /** Eight bytes of a record, of which those in {@code bitMask} are stored for each record. */
  private record Word(int recordOffset, int packedOffset, long bitMask) {}

  /** The last word ends with the record, and can overlap the previous one. */
  private Word[] listWords() {
    Word[] words = new Word[Math.ceilDiv(recordLength, Long.BYTES)];
    for (int index = 0; index < words.length; index++) {
      int recordOffset = Math.min(index * Long.BYTES, recordLength - Long.BYTES);
      words[index] =
          new Word(
              recordOffset,
              Long.bitCount(mask & ((1L << recordOffset) - 1)),
              Long.expand(mask >>> recordOffset, 0x0101_0101_0101_0101L) * 0xff);
    }
    return words;
  }

  /** Returns one bit for each byte of the word. */
  private static long findDifferingBytes(byte[] records, int recordLength, int wordOffset) {
    long first = (long) WORD_VIEW.get(records, wordOffset);
    long differences = 0;
    for (int offset = wordOffset; offset < records.length; offset += recordLength) {
      differences |= (long) WORD_VIEW.get(records, offset) ^ first;
    }
    return findNonzeroBytes(differences);
  }

  private static long findNonzeroBytes(long word) {
    long mask = 0;
    for (int index = 0; index < Long.BYTES; index++) {
      mask |= (word >>> (Byte.SIZE * index) & 0xff) == 0 ? 0 : 1L << index;
    }
    return mask;
  }
}
