package org.zinnia.protocol.crypto.fixedkey;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.zinnia.protocol.crypto.curve.Point;
import org.zinnia.protocol.crypto.curve.PointDecoder;

/**
 * The tables of the base point and of a bounded number of keys, addressed by entry index.
 *
 * <p>Tables are packed into slabs of 6 MiB, which are allocated on demand. A garbage collector does
 * not scan primitive arrays, and G1 and ZGC do not copy arrays of this size.
 *
 * <p>Thread-safe, provided that the result of {@link #addKey} is published safely to readers.
 */
public final class TableStore {
  /** The result of {@link #addKey} if no table was built. */
  public static final int NO_TABLE = -1;

  /** Keeps every reference of {@link Comb} within an int. */
  public static final int MAX_KEY_CAPACITY = 1 << 20;

  static final Comb BASE_COMB = new Comb(16, 16);
  static final int BASE_FIRST_ENTRY = 0;

  private static final int SLAB_ENTRY_BITS = 16;
  private static final int SLAB_ENTRY_MASK = (1 << SLAB_ENTRY_BITS) - 1;

  /**
   * With the 16-byte array header, this aligns a slab that starts a heap region to 64 bytes. An
   * entry then spans two cache lines, never three.
   */
  private static final int PADDING_WORDS = 6;

  private static final BlockingQueue<TableBuilder> IDLE_BUILDERS = new ArrayBlockingQueue<>(8);
  private static final long[] BASE_SLAB = createBaseSlab();

  private final Comb keyComb;
  private final int keyCapacity;
  private final int keysPerSlab;
  private final long[][] slabs;
  private int keyCount;

  public TableStore(Comb keyComb, int keyCapacity) {
    if (keyCapacity < 0 || keyCapacity > MAX_KEY_CAPACITY) {
      throw new IllegalArgumentException(
          "keyCapacity=%d is outside [0, %d]".formatted(keyCapacity, MAX_KEY_CAPACITY));
    }
    this.keyComb = keyComb;
    this.keyCapacity = keyCapacity;
    // One table fewer than the index range allows, so that the header needs no extra heap region.
    this.keysPerSlab = SLAB_ENTRY_MASK / keyComb.getEntryCount();
    this.slabs = new long[1 + Math.ceilDiv(keyCapacity, keysPerSlab)][];
    slabs[0] = BASE_SLAB;
  }

  private static long[] createBaseSlab() {
    long[] slab = new long[getWordOffset(0) + BASE_COMB.getEntryCount() * Point.ENTRY_WORD_COUNT];
    buildTable(PointDecoder.createBasePoint(), BASE_COMB, slab, BASE_FIRST_ENTRY);
    return slab;
  }

  /**
   * Builds the table of the negated key and returns the index of its first entry. Returns {@link
   * #NO_TABLE} if the store is full or {@code key} does not encode a point of prime order.
   */
  public int addKey(byte[] key) {
    Point point = isFull() ? null : PointDecoder.decodePrimeOrder(key);
    if (point == null) {
      return NO_TABLE;
    }
    int firstEntry = reserveTable();
    if (firstEntry != NO_TABLE) {
      point.negate();
      buildTable(point, keyComb, getSlab(firstEntry), firstEntry);
    }
    return firstEntry;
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
      slabs[slabIndex] = new long[getWordOffset(tableCount * keyComb.getEntryCount())];
    }
    keyCount++;
    return (slabIndex << SLAB_ENTRY_BITS) + tableIndex * keyComb.getEntryCount();
  }

  private static void buildTable(Point point, Comb comb, long[] slab, int firstEntry) {
    TableBuilder idleBuilder = IDLE_BUILDERS.poll();
    TableBuilder builder = idleBuilder == null ? new TableBuilder() : idleBuilder;
    builder.buildTable(point, comb, slab, getWordOffset(firstEntry));
    boolean unused = IDLE_BUILDERS.offer(builder);
  }

  Comb getKeyComb() {
    return keyComb;
  }

  /** Returns the number of blocks of a key's comb and the base comb together. */
  int getBlockCount() {
    return keyComb.getBlockCount() + BASE_COMB.getBlockCount();
  }

  long[] getSlab(int entry) {
    return slabs[entry >>> SLAB_ENTRY_BITS];
  }

  static int getWordOffset(int entry) {
    return PADDING_WORDS + (entry & SLAB_ENTRY_MASK) * Point.ENTRY_WORD_COUNT;
  }
}
