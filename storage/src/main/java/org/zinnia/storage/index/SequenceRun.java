package org.zinnia.storage.index;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.function.IntConsumer;

/**
 * Encodes which heights consumed the sequence numbers of one gateway, in three bytes for each. A
 * bucket is 256 consecutive numbers, and its index value is a concatenation of runs.
 */
final class SequenceRun {
  private static final int HEADER_BYTES = 13;
  private static final int ENTRY_BYTES = 3;
  private static final int MAXIMUM_ENTRY_COUNT = 255;

  /** Decides whether a commit still belongs to the committed chain. */
  @FunctionalInterface
  interface CommitFilter {
    boolean isCurrent(long height, int generation);
  }

  private final int gatewayId;
  private final Map<byte[], byte[]> output;
  private byte[] entries = new byte[4 * ENTRY_BYTES];
  private int entryCount;
  private long bucket;
  private int generation;
  private long baseHeight;

  SequenceRun(int gatewayId, Map<byte[], byte[]> output) {
    this.gatewayId = gatewayId;
    this.output = output;
  }

  static long getBucket(long sequence) {
    return sequence >>> Byte.SIZE;
  }

  /** Returns -1 if {@code value} has no current commit of {@code sequence}. */
  static long findHeight(byte[] value, long sequence, CommitFilter filter) {
    ByteBuffer runs = ByteBuffer.wrap(value);
    while (runs.hasRemaining()) {
      int generation = runs.getInt();
      long baseHeight = runs.getLong();
      for (int remainingCount = runs.get() & 0xff; remainingCount > 0; remainingCount--) {
        boolean isMatch = runs.get() == (byte) sequence;
        long height = baseHeight + runs.getShort();
        if (isMatch && filter.isCurrent(height, generation)) {
          return height;
        }
      }
    }
    return -1;
  }

  /** Visits the low byte of each number in {@code value}. */
  static void visitLowBytes(byte[] value, IntConsumer visitor) {
    for (int offset = 0; offset < value.length; ) {
      offset += HEADER_BYTES;
      for (int count = value[offset - 1] & 0xff; count > 0; count--, offset += ENTRY_BYTES) {
        visitor.accept(value[offset] & 0xff);
      }
    }
  }

  void addEntry(long sequence, long height, int commitGeneration) {
    if (entryCount == 0
        || entryCount == MAXIMUM_ENTRY_COUNT
        || getBucket(sequence) != bucket
        || commitGeneration != generation
        || Math.abs(height - baseHeight) > Short.MAX_VALUE) {
      finishRun();
      bucket = getBucket(sequence);
      generation = commitGeneration;
      baseHeight = height;
    }
    int offset = ENTRY_BYTES * entryCount++;
    if (offset == entries.length) {
      entries = Arrays.copyOf(entries, 4 * offset);
    }
    entries[offset] = (byte) sequence;
    entries[offset + 1] = (byte) ((height - baseHeight) >> Byte.SIZE);
    entries[offset + 2] = (byte) (height - baseHeight);
  }

  void finishRun() {
    if (entryCount > 0) {
      byte[] key = IndexKeys.createSequenceKey(gatewayId, bucket);
      ByteBuffer run = ByteBuffer.allocate(HEADER_BYTES + ENTRY_BYTES * entryCount);
      run.putInt(generation)
          .putLong(baseHeight)
          .put((byte) entryCount)
          .put(entries, 0, ENTRY_BYTES * entryCount);
      output.merge(key, run.array(), (older, newer) -> IndexKeys.mergeValues(key, older, newer));
      entryCount = 0;
    }
  }
}
