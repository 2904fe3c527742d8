package org.zinnia.protocol.crypto.fixedkey;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.zinnia.protocol.crypto.curve.Point;
import org.zinnia.protocol.crypto.curve.PointDecoder;

/**
 * The tables of the base point and of a bounded number of keys. The <i>address</i> of an entry
 * combines the index of its slab with its word offset in that slab.
 *
 * <p>Tables are packed into slabs of 8 MiB, which are allocated on demand. A garbage collector does
 * not scan primitive arrays, and G1 and ZGC do not copy arrays of this size.
 *
 * <p>Thread-safe, provided that the result of {@link #addKey} is published safely to readers.
 */
public final class TableStore {
  /** The result of {@link #addKey} if no table was built. */
  public static final int NO_TABLE = -1;

  public static final int MAX_KEY_CAPACITY = 1 << 17;

  static final Comb BASE_COMB = new Comb(16, 16);

  /** The limit of {@link #getBlockCount}, which sizes the buffers of batches and kernels. */
  static final int MAX_BLOCK_COUNT = 8;

  private static final int OFFSET_BITS = 20;

  /** G1 gives a slab its own regions, and so aligns it, if they are at most this large. */
  public static final int MAX_ALIGNING_REGION_BYTES = Long.BYTES << OFFSET_BITS;

  /** With its header a slab has 8 MiB, and fills whole regions of G1. */
  static final int MAX_SLAB_LENGTH = (1 << OFFSET_BITS) - 2;

  /**
   * With the 16-byte array header, this aligns a slab that starts a heap region to 64 bytes. An
   * entry is then one cache line.
   */
  static final int PADDING_WORDS = 6;

  private static final int MAX_SLAB_ENTRY_COUNT =
      (MAX_SLAB_LENGTH - PADDING_WORDS) / Point.ENTRY_WORD_COUNT;

  static final int BASE_ADDRESS = PADDING_WORDS;

  /** A builder has 50 KiB of working memory, which is too much garbage for each key. */
  private static final BlockingQueue<TableBuilder> IDLE_BUILDERS = new ArrayBlockingQueue<>(8);

  private static final long[] BASE_SLAB = createBaseSlab();

  private final Comb keyComb;
  private final int keyCapacity;
  private final int keysPerSlab;
  private final long[][] slabs;
  private int keyCount;

  public TableStore(Comb keyComb, int keyCapacity) {
    if (keyCapacity < 0 || keyCapacity > getMaxCapacity(keyComb)) {
      throw new IllegalArgumentException(
          "keyCapacity=%d is outside [0, %d]".formatted(keyCapacity, getMaxCapacity(keyComb)));
    }
    if (keyComb.getBlockCount() + BASE_COMB.getBlockCount() > MAX_BLOCK_COUNT) {
      throw new IllegalArgumentException("keyComb has too many blocks: " + keyComb.getBlockCount());
    }
    this.keyComb = keyComb;
    this.keyCapacity = keyCapacity;
    this.keysPerSlab = MAX_SLAB_ENTRY_COUNT / keyComb.getEntryCount();
    this.slabs = new long[1 + Math.ceilDiv(keyCapacity, keysPerSlab)][];
    slabs[0] = BASE_SLAB;
  }

  /** Returns the largest capacity that keeps every address within a positive int. */
  public static int getMaxCapacity(Comb keyComb) {
    int slabCount = Integer.MAX_VALUE >> OFFSET_BITS;
    return Math.min(MAX_KEY_CAPACITY, slabCount * (MAX_SLAB_ENTRY_COUNT / keyComb.getEntryCount()));
  }

  private static long[] createBaseSlab() {
    long[] slab = new long[getTableOffset(BASE_COMB, 1)];
    buildTable(PointDecoder.createBasePoint(), BASE_COMB, slab, BASE_ADDRESS);
    return slab;
  }

  /**
   * Builds the table of the negated key and returns its address. Returns {@link #NO_TABLE} if the
   * store is full or {@code key} does not encode a point of prime order.
   */
  public int addKey(byte[] key) {
    Point point = isFull() ? null : PointDecoder.decodePrimeOrder(key);
    if (point == null) {
      return NO_TABLE;
    }
    int address = reserveTable();
    if (address != NO_TABLE) {
      point.negate();
      buildTable(point, keyComb, getSlab(address), address);
    }
    return address;
  }

  private synchronized boolean isFull() {
    return keyCount == keyCapacity;
  }

  private synchronized int reserveTable() {
    if (isFull()) {
      return NO_TABLE;
    }
    int slabIndex = 1 + keyCount / keysPerSlab;
    int tableIndex = keyCount % keysPerSlab;
    if (tableIndex == 0) {
      int tableCount = Math.min(keysPerSlab, keyCapacity - keyCount);
      slabs[slabIndex] = new long[getTableOffset(keyComb, tableCount)];
    }
    keyCount++;
    return (slabIndex << OFFSET_BITS) + getTableOffset(keyComb, tableIndex);
  }

  private static int getTableOffset(Comb comb, int tableIndex) {
    return PADDING_WORDS + tableIndex * comb.getEntryCount() * Point.ENTRY_WORD_COUNT;
  }

  private static void buildTable(Point point, Comb comb, long[] slab, int address) {
    TableBuilder idleBuilder = IDLE_BUILDERS.poll();
    TableBuilder builder = idleBuilder == null ? new TableBuilder() : idleBuilder;
    builder.buildTable(point, comb, slab, getWordOffset(address));
    boolean unused = IDLE_BUILDERS.offer(builder);
  }

  public int getKeyCapacity() {
    return keyCapacity;
  }

  Comb getKeyComb() {
    return keyComb;
  }

  /** Returns the number of blocks of a key's comb and the base comb together. */
  int getBlockCount() {
    return keyComb.getBlockCount() + BASE_COMB.getBlockCount();
  }

  long[] getSlab(int address) {
    return slabs[address >>> OFFSET_BITS];
  }

  /**
   * Reads the cache lines of an entry, and returns a sum that the caller must keep. In a short
   * loop, the cache misses overlap. Reading one line twice makes that loop a quarter slower.
   *
   * @param isAligned whether the collector aligns the slab, so that the entry is one line
   */
  static long preloadEntry(long[] slab, int reference, boolean isAligned) {
    int offset = getWordOffset(reference);
    return isAligned ? slab[offset] : slab[offset + Point.ENTRY_WORD_COUNT - 1] + slab[offset];
  }

  /** Also accepts a {@link Comb} reference, whose sign bit it drops. */
  static int getWordOffset(int address) {
    return address & ((1 << OFFSET_BITS) - 2);
  }
}
