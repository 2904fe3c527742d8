package org.zinnia.ledger.replay;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;

/**
 * Copies of deferred entries by their pass and {@link ReplayBlock} address. They are spread over
 * all displaced blocks, which each retry pass would otherwise read again. The content changes no
 * result.
 */
final class DeferredEntryCache {
  /**
   * An entry takes 69 bytes, so this is 45 MB. It shrinks with the key segments. Further entries
   * are read from their blocks.
   */
  private static final long STANDARD_CAPACITY = 650_000;

  /** A node with a large heap then uses up to 1% of it. */
  private static final int RESERVABLE_KEYS_PER_ENTRY = 32;

  private record Key(int pass, long lastAddress) {}

  /** The addresses ascend. */
  private record Chunk(long[] addresses, Batch entries) {}

  private final NavigableMap<Key, Chunk> chunks =
      new TreeMap<>(Comparator.comparingInt(Key::pass).thenComparingLong(Key::lastAddress));
  private final int capacity;
  private int entryCount;

  DeferredEntryCache(KeyTableLimits limits) {
    capacity =
        Math.max(
            (int)
                (STANDARD_CAPACITY
                    * limits.segmentCapacity()
                    / KeyTableLimits.MAXIMUM_SEGMENT_CAPACITY),
            limits.reservableKeyCount() / RESERVABLE_KEYS_PER_ENTRY);
  }

  /** Passes the entry that {@code pass} has deferred to {@code consumer}, or returns false. */
  boolean tryReadEntry(int pass, long address, ObjIntConsumer<Batch> consumer) {
    Map.Entry<Key, Chunk> next = chunks.ceilingEntry(new Key(pass, address));
    int index = next == null ? -1 : Arrays.binarySearch(next.getValue().addresses, address);
    if (next != null && index >= 0) {
      consumer.accept(next.getValue().entries, index);
    }
    return index >= 0;
  }

  /** Replaces the copies that an executed block of {@code pass} has read by those it deferred. */
  void addBlock(
      int pass, ReplayBlock block, byte[] outcomes, Supplier<ReplayBatchBuilder> builders) {
    if (outcomes.length == 0) {
      return;
    }
    Map<Key, Chunk> consumed =
        chunks.headMap(new Key(pass - 1, block.getAddress(outcomes.length - 1)), true);
    consumed.values().forEach(chunk -> entryCount -= chunk.addresses.length);
    consumed.clear();

    ReplayBatchBuilder builder = builders.get();
    LongArrayList addresses = new LongArrayList();
    int position = 0;
    for (Batch batch : block.getBatches()) {
      for (int index = 0; index < batch.getEntryCount(); index++, position++) {
        if (outcomes[position] == Outcome.SKIPPED_DEFERRED.getCode()
            && entryCount + addresses.size() < capacity) {
          addresses.add(block.getAddress(position));
          builder.addEntry(batch, index);
        }
      }
    }
    addChunks(pass, addresses.toLongArray(), builder.buildBatches());
  }

  void clear() {
    chunks.clear();
    entryCount = 0;
  }

  private void addChunks(int pass, long[] addresses, List<Batch> batches) {
    int start = 0;
    for (Batch batch : batches) {
      int end = start + batch.getEntryCount();
      Chunk chunk = new Chunk(Arrays.copyOfRange(addresses, start, end), batch);
      // A block that was undone gives the same entries again.
      if (chunks.putIfAbsent(new Key(pass, addresses[end - 1]), chunk) == null) {
        entryCount += batch.getEntryCount();
      }
      start = end;
    }
  }
}
