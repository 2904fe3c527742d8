package org.zinnia.protocol.epoch;

import org.jspecify.annotations.Nullable;

/** The result of a {@link RecordSource}, which all histories of one anchor share. Thread-safe. */
final class RecordCache {
  private final EpochHistory anchor;
  private final RecordSource source;
  private final boolean isSummaryTrusted;
  private volatile @Nullable EpochHistory loaded;

  RecordCache(EpochHistory anchor, RecordSource source, boolean isSummaryTrusted) {
    this.anchor = anchor;
    this.source = source;
    this.isSummaryTrusted = isSummaryTrusted;
  }

  RecordSource getSource() {
    return source;
  }

  boolean isSummaryConfirmed() {
    return isSummaryTrusted || isLoaded();
  }

  boolean isLoaded() {
    return loaded != null;
  }

  /** Returns a history with at least {@code recordCount} records from epoch 0. */
  synchronized EpochHistory loadHistory(int recordCount) {
    EpochHistory history = loaded;
    if (history == null || history.getEpoch() < recordCount) {
      // The merge compares the summary with the records, whatever the source has checked.
      history = anchor.mergeHistory(source.loadHistory(anchor, recordCount));
      loaded = history;
    }
    return history;
  }
}
