package org.zinnia.ledger.replay;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.Batch;

/**
 * Copies of deferred entries by their {@link ReplayBlock} address. They are spread over all
 * displaced blocks, which each retry pass would otherwise read again. The content changes no
 * result.
 */
final class DeferredEntryCache {
  /** About 45 MB. Further entries are read from their blocks. */
  private static final int MAXIMUM_ENTRY_COUNT = 262_144;

  private final Long2ObjectOpenHashMap<Batch> entries = new Long2ObjectOpenHashMap<>();

  /** Returns a batch of that one entry, or null. */
  @Nullable Batch findEntry(long address) {
    return entries.get(address);
  }

  void addEntry(long address, Batch batch, int index) {
    if (entries.size() < MAXIMUM_ENTRY_COUNT && !entries.containsKey(address)) {
      entries.put(address, batch.copyEntry(index));
    }
  }

  void removeEntry(long address) {
    entries.remove(address);
  }

  void clear() {
    entries.clear();
    entries.trim();
  }
}
