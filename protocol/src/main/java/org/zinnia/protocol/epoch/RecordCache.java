package org.zinnia.protocol.epoch;

import org.jspecify.annotations.Nullable;

/** The result of a {@link RecordSource}, which all histories of one anchor share. Thread-safe. */
final class RecordCache {
  private final EpochHistory anchor;
  private final RecordSource source;
  private volatile @Nullable EpochHistory loaded;

  RecordCache(EpochHistory anchor, RecordSource source) {
    this.anchor = anchor;
    this.source = source;
  }

  boolean isLoaded() {
    return loaded != null;
  }

  /** Returns a history with at least {@code recordCount} records from epoch 0. */
  synchronized EpochHistory loadHistory(int recordCount) {
    EpochHistory history = loaded;
    if (history == null || history.getEpoch() < recordCount) {
      history = source.loadHistory(anchor, recordCount);
      loaded = history;
    }
    return history;
  }
}
