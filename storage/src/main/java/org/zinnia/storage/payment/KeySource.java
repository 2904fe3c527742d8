package org.zinnia.storage.payment;

import java.io.IOException;

/** The immutable keys of consecutive blocks. */
sealed interface KeySource permits Run, MemoryTable.Snapshot {
  long getKeyCount();

  /** Sets each absent position of {@code query} to the newest one up to {@code maximumHeight}. */
  void findKeys(KeyQuery query, long maximumHeight) throws IOException;
}
