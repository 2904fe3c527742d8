package org.zinnia.ledger.payments;

import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.protocol.memory.StateMemory;

/**
 * One segment for the keys of a fork's winner or replay. A search reads every segment, which is too
 * slow for ordinary ones. Only one table may take a reservation.
 */
public final class KeyReservation {
  private final int capacity;
  private @Nullable KeySegment segment;

  private KeyReservation(int capacity) {
    this.capacity = capacity;
  }

  /** Returns null if one ordinary segment is enough, or the limits allow no such segment. */
  public static @Nullable KeyReservation forEntries(long entryCount, KeyTableLimits limits) {
    long keyCount = 2 * entryCount;
    return keyCount > limits.segmentCapacity() && keyCount <= limits.reservableKeyCount()
        ? new KeyReservation((int) keyCount)
        : null;
  }

  static KeyReservation forOrdinarySegment(KeyTableLimits limits) {
    return new KeyReservation(limits.segmentCapacity());
  }

  /** The first use of new memory can take seconds, so a caller that has time does this early. */
  public void allocateMemory() {
    getSegment();
  }

  KeySegment getSegment() {
    if (segment == null) {
      segment =
          StateMemory.getInstance()
              .trackObject(new KeySegment(capacity), (long) KeyTableLimits.KEY_BYTES * capacity);
    }
    return segment;
  }
}
