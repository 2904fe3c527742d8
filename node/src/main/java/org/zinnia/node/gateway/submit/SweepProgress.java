package org.zinnia.node.gateway.submit;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the progress of {@link BulkLookups} while it has many ids. Intake thread only. */
final class SweepProgress {
  private static final Logger LOGGER = LoggerFactory.getLogger(SweepProgress.class);
  private static final long INTERVAL_MILLIS = 5_000;

  /** Fewer ids in an interval are not worth a line. */
  private static final int MINIMUM_ID_COUNT = 1_000;

  // Since the last interval.
  long requestedIdCount;
  long answeredIdCount;
  long droppedIdCount;
  long readBlockCount;

  private long nextMillis = Long.MIN_VALUE;

  void logIfDue(
      int waitingIdCount,
      int streamCount,
      int postponedStreamCount,
      long bytesPerMillisecond,
      boolean isPaused) {
    long nowMillis = Intake.getTimeMillis();
    if (nowMillis < nextMillis) {
      return;
    }
    nextMillis = nowMillis + INTERVAL_MILLIS;
    if (waitingIdCount + answeredIdCount + droppedIdCount >= MINIMUM_ID_COUNT) {
      LOGGER
          .atInfo()
          .addKeyValue("waiting_ids", waitingIdCount)
          .addKeyValue("requested_ids", requestedIdCount)
          .addKeyValue("answered_ids", answeredIdCount)
          .addKeyValue("dropped_ids", droppedIdCount)
          .addKeyValue("read_blocks", readBlockCount)
          .addKeyValue("streams", streamCount)
          .addKeyValue("postponed_streams", postponedStreamCount)
          .addKeyValue("limit_mbit_s", bytesPerMillisecond * Byte.SIZE / 1_000)
          .addKeyValue("is_paused", isPaused)
          .log("replacing displaced receipts");
    }
    requestedIdCount = 0;
    answeredIdCount = 0;
    droppedIdCount = 0;
    readBlockCount = 0;
  }
}
