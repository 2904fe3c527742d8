package org.zinnia.storage.index;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.chain.BlockId;

/** The blocks whose last read failed, until they are stored again. Any thread may call it. */
final class DamagedBlocks {
  /**
   * An unavailable archive may have lost nothing, so reads, which any peer can request, must not
   * copy all of it to the data directory.
   */
  private static final long MAXIMUM_ARCHIVE_REPAIR_BYTES = 256 << 20;

  /** The position of a block that the index lacks. */
  static final long NO_POSITION = -1;

  /** {@code position} and {@code length} are those of the unreadable record. */
  record Damage(long position, int length, StoreRead.Cause cause) {}

  private final Map<BlockId, Damage> damages = new LinkedHashMap<>();
  private long archiveRepairBytes;
  private volatile boolean isEmpty = true;

  @Nullable Damage findDamage(BlockId id) {
    if (isEmpty) {
      return null;
    }
    synchronized (this) {
      return damages.get(id);
    }
  }

  /** Returns whether the damage is new. */
  synchronized boolean addBlock(BlockId id, long position, int length, StoreRead.Cause cause) {
    Damage known = damages.get(id);
    if (known != null && known.position == position && known.cause == cause) {
      return false;
    }
    archiveRepairBytes += cause == StoreRead.Cause.ARCHIVE_MISSING ? length : 0;
    boolean isFetched =
        cause != StoreRead.Cause.ARCHIVE_MISSING
            || archiveRepairBytes <= MAXIMUM_ARCHIVE_REPAIR_BYTES;
    if (isFetched) {
      damages.put(id, new Damage(position, length, cause));
      isEmpty = false;
    }
    return isFetched;
  }

  synchronized boolean isArchiveRepairBudgetExhausted() {
    return archiveRepairBytes > MAXIMUM_ARCHIVE_REPAIR_BYTES;
  }

  /** The blocks that are not fetched yet count against the new budget. */
  synchronized void renewArchiveRepairBudget() {
    archiveRepairBytes =
        damages.values().stream()
            .filter(damage -> damage.cause == StoreRead.Cause.ARCHIVE_MISSING)
            .mapToLong(Damage::length)
            .sum();
  }

  synchronized void removeBlock(BlockId id) {
    damages.remove(id);
    isEmpty = damages.isEmpty();
  }

  /** Successive calls take turns, so that blocks which no peer holds do not hide the others. */
  synchronized List<BlockId> listBlocks(int limit) {
    List<BlockId> ids = damages.keySet().stream().limit(limit).toList();
    if (damages.size() > limit) {
      ids.forEach(id -> damages.put(id, Objects.requireNonNull(damages.remove(id))));
    }
    return ids;
  }
}
