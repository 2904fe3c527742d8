package org.zinnia.protocol.crypto;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.zinnia.protocol.crypto.fixedkey.Comb;
import org.zinnia.protocol.crypto.fixedkey.SignatureBatch;
import org.zinnia.protocol.crypto.fixedkey.TableStore;

/**
 * A verifier that precomputes a table for each registered key. It returns the same results as
 * {@link LibraryVerifier}, to which it passes every signature whose key has no table.
 *
 * <p>{@link #verifyAll} with 16 or more signatures is the fastest way to use it, and allocates
 * nothing. Each calling thread keeps its own working memory, so call it from long-lived threads.
 */
public final class FixedKeyVerifier implements SignatureVerifier {
  /** Twice a consortium of 4,000 gateways, so that every key can be rotated once. */
  public static final int DEFAULT_KEY_CAPACITY = 8192;

  /** Longer messages go to the library. This bounds the hash input buffer of each thread. */
  static final int MAX_MESSAGE_LENGTH = 16 * 1024;

  private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(10);

  /** The heap memory for each registered key. A smaller table is built sooner but is slower. */
  public enum TableSize {
    /** 8 KiB and 64 point additions for each signature. */
    SMALL,
    /** 32 KiB and 48 point additions for each signature. */
    LARGE;

    Comb createComb() {
      return switch (this) {
        case SMALL -> new Comb(6, 6, 5, 5, 5, 5);
        case LARGE -> new Comb(8, 8, 8, 8);
      };
    }
  }

  /** 160 KiB and 40 point additions for each signature. */
  private static final Comb ENLARGED_COMB = new Comb(11, 11, 10);

  /** Added to an address in {@link #enlargedTables}. Addresses are even. */
  private static final int ENLARGED_FLAG = 1;

  private static final AtomicInteger CACHE_ID_COUNT = new AtomicInteger();

  private final TableStore tables;
  private final TableStore enlargedTables =
      new TableStore(ENLARGED_COMB, TableStore.getMaxCapacity(ENLARGED_COMB));
  private final Supplier<SignatureBatch> batchSource;
  private final ConcurrentMap<PublicKey, Integer> tableAddresses = new ConcurrentHashMap<>();
  private final int tableBytes;
  private boolean isEnlargementTested;
  private final AtomicInteger enlargedKeyCount = new AtomicInteger();

  /** Marks the addresses that keys have cached. A new one makes them read the map again. */
  private volatile int cacheId = CACHE_ID_COUNT.incrementAndGet();

  /** {@code batchSource} must return a batch that no other thread is using. */
  FixedKeyVerifier(TableSize tableSize, int keyCapacity, Supplier<SignatureBatch> batchSource) {
    this.tables = new TableStore(tableSize.createComb(), keyCapacity);
    this.batchSource = batchSource;
    tableBytes = tableSize.createComb().getTableBytes();
  }

  public static FixedKeyVerifier create() {
    return create(TableSize.LARGE);
  }

  public static FixedKeyVerifier create(TableSize tableSize) {
    return create(tableSize, DEFAULT_KEY_CAPACITY);
  }

  /**
   * Creates a verifier that builds tables for the first {@code keyCapacity} valid keys registered.
   * Memory is allocated as keys are registered, and tables are never evicted.
   *
   * @throws IllegalStateException if the self-test disagrees with the library
   */
  public static FixedKeyVerifier create(TableSize tableSize, int keyCapacity) {
    new SelfTest(tableSize, KernelSelector::getScalarBatch).run();
    return new FixedKeyVerifier(tableSize, keyCapacity, KernelSelector::selectBatch);
  }

  /** Calls {@link #warmUp(Duration)} with a timeout of 10 seconds. */
  public boolean warmUp() {
    return warmUp(WARM_UP_TIMEOUT);
  }

  /**
   * Starts the compilation of the vector kernel, once for the JVM, and waits for it. After a
   * timeout it continues in the background. Until it succeeds, verification uses the scalar kernel.
   *
   * @return whether the vector kernel is in use
   */
  public boolean warmUp(Duration timeout) {
    return KernelSelector.awaitWarmUp(timeout);
  }

  public boolean isVectorKernelActive() {
    return KernelSelector.isVectorKernelActive();
  }

  /** Returns the number of keys that have a table. */
  public int getRegisteredKeyCount() {
    return tableAddresses.size();
  }

  /** Returns the heap of all tables. */
  public long getTableBytes() {
    return (long) tableBytes * tableAddresses.size()
        + (long) ENLARGED_COMB.getTableBytes() * enlargedKeyCount.get();
  }

  @Override
  public int getKeyCapacity() {
    return tables.getKeyCapacity();
  }

  /** Builds the table for {@code key}, unless it exists, the key is invalid or capacity is full. */
  @Override
  public void registerKey(PublicKey key) {
    tableAddresses.computeIfAbsent(
        key,
        absentKey -> {
          int tableAddress = tables.addKey(absentKey.bytes);
          return tableAddress == TableStore.NO_TABLE ? null : tableAddress;
        });
  }

  /**
   * Gives up to {@code maximumCount} more keys a second table of 160 KiB, which takes 2 ms to build
   * and saves an eighth of a verification. It does nothing unless both tables of all registered
   * keys fit in {@code maximumBytes}.
   *
   * @return the number of new tables
   * @throws IllegalStateException if the self-test of such a table disagrees with the library
   */
  public synchronized int enlargeTables(int maximumCount, long maximumBytes) {
    // Not at the creation, where it would delay the start of every command.
    if (!isEnlargementTested) {
      new SelfTest(TableSize.SMALL, batchSource).enlargeTable().run();
      isEnlargementTested = true;
    }
    return enlargeTablesUntested(maximumCount, maximumBytes);
  }

  synchronized int enlargeTablesUntested(int maximumCount, long maximumBytes) {
    long maximumKeyCount =
        Math.min(
            maximumBytes / (tableBytes + ENLARGED_COMB.getTableBytes()),
            enlargedTables.getKeyCapacity());
    int count = 0;
    for (Map.Entry<PublicKey, Integer> entry : tableAddresses.entrySet()) {
      if (count == maximumCount || tableAddresses.size() > maximumKeyCount) {
        break;
      }
      if ((entry.getValue() & ENLARGED_FLAG) == 0) {
        entry.setValue(enlargedTables.addKey(entry.getKey().bytes) | ENLARGED_FLAG);
        count++;
      }
    }
    if (count > 0) {
      enlargedKeyCount.addAndGet(count);
      cacheId = CACHE_ID_COUNT.incrementAndGet();
    }
    return count;
  }

  @Override
  public boolean isValidKey(PublicKey key) {
    return tableAddresses.containsKey(key) || LibraryVerifier.INSTANCE.isValidKey(key);
  }

  @Override
  public boolean verify(PublicKey key, byte[] message, Signature signature) {
    boolean[] results = new boolean[1];
    verifyAll(1, new PublicKey[] {key}, message, message.length, signature.bytes, results);
    return results[0];
  }

  @Override
  public void verifyAll(
      int count,
      PublicKey[] keys,
      byte[] messages,
      int messageLength,
      byte[] signatures,
      boolean[] results) {
    BatchArguments.checkLengths(count, keys, messages, messageLength, signatures, results);
    SignatureBatch batch = batchSource.get();
    for (int start = 0; start < count; start += SignatureBatch.CAPACITY) {
      batch.clear();
      for (int i = start; i < Math.min(count, start + SignatureBatch.CAPACITY); i++) {
        int address = findTableAddress(keys[i]);
        if (address == TableStore.NO_TABLE || messageLength > MAX_MESSAGE_LENGTH) {
          results[i] =
              BatchArguments.verifyElement(
                  LibraryVerifier.INSTANCE, i, keys, messages, messageLength, signatures);
        } else {
          TableStore store = (address & ENLARGED_FLAG) == 0 ? tables : enlargedTables;
          batch.addSignature(i, keys[i].bytes, store, address & ~ENLARGED_FLAG);
        }
      }
      batch.verifySignatures(messages, messageLength, signatures, results);
    }
  }

  private int findTableAddress(PublicKey key) {
    int id = cacheId;
    long cachedTable = key.cachedTable;
    if ((int) (cachedTable >>> Integer.SIZE) == id) {
      return (int) cachedTable;
    }
    Integer address = tableAddresses.get(key);
    if (address == null) {
      return TableStore.NO_TABLE;
    }
    key.cachedTable = ((long) id << Integer.SIZE) | address;
    return address;
  }
}
