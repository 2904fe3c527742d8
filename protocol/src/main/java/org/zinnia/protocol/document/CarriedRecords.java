package org.zinnia.protocol.document;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.EpochStart;

/** The epoch records that a new document carries, and the name of those that it omits. */
record CarriedRecords(@Nullable EpochStart start, List<EpochRecord> records) {
  /** Up to this epoch a document has all records, so the genesis file alone verifies it. */
  static final int MAXIMUM_COUNT = 8;

  /** For a document that depends on {@code lastEpoch} only. */
  static CarriedRecords select(EpochHistory history, int lastEpoch) {
    return select(history, lastEpoch, lastEpoch);
  }

  /** For a document that depends on the epochs from {@code firstEpoch} to {@code lastEpoch}. */
  static CarriedRecords select(EpochHistory history, int firstEpoch, int lastEpoch) {
    int startEpoch =
        lastEpoch <= MAXIMUM_COUNT
            ? 0
            : lastEpoch - firstEpoch <= MAXIMUM_COUNT ? firstEpoch : lastEpoch;
    return new CarriedRecords(
        startEpoch == 0 ? null : history.getStart(startEpoch),
        List.copyOf(history.getRecords().subList(startEpoch, lastEpoch)));
  }
}
