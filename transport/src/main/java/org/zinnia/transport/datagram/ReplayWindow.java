package org.zinnia.transport.datagram;

import java.util.Arrays;

/** The received packet numbers, remembered for a fixed distance below the largest. */
final class ReplayWindow {
  static final int LENGTH = 8192;

  /** For each residue modulo {@link #LENGTH} / 64, a block number and the bits of that block. */
  private final long[] blocks = new long[LENGTH / Long.SIZE];

  private final long[] bitmaps = new long[blocks.length];
  private long largestNumber = -1;

  ReplayWindow() {
    Arrays.fill(blocks, -1);
  }

  /** Returns whether {@code packetNumber}, which is not negative, is recent and was not added. */
  boolean isNew(long packetNumber) {
    long block = packetNumber / Long.SIZE;
    int slot = (int) (block % blocks.length);
    return largestNumber / Long.SIZE - block < blocks.length
        && (blocks[slot] != block || (bitmaps[slot] & (1L << packetNumber)) == 0);
  }

  void addNumber(long packetNumber) {
    long block = packetNumber / Long.SIZE;
    int slot = (int) (block % blocks.length);
    bitmaps[slot] = (blocks[slot] == block ? bitmaps[slot] : 0) | (1L << packetNumber);
    blocks[slot] = block;
    largestNumber = Math.max(largestNumber, packetNumber);
  }

  long getLargestNumber() {
    return largestNumber;
  }
}
