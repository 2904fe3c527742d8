package org.zinnia.node.runner;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.node.config.NodeConfig;

/** The free space of the data directory's file system, as of the last check. Thread-safe. */
public final class DiskMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);

  /** More than a backfill writes between two checks. */
  private static final long BACKFILL_MARGIN_BYTES = 512 << 20;

  private final NodeConfig config;
  private volatile long freeBytes = Long.MAX_VALUE;

  DiskMonitor(NodeConfig config) {
    this.config = config;
  }

  public void checkFreeSpace() {
    boolean wasLow = isLow();
    // Zero if the directory cannot be examined, which also refuses writes.
    freeBytes = config.dataDirectory().toFile().getUsableSpace();
    if (isLow() != wasLow) {
      LOG.atWarn()
          .addKeyValue("disk_free_bytes", freeBytes)
          .addKeyValue("minimum_free_bytes", config.minimumFreeBytes())
          .log(
              wasLow
                  ? "free disk space is above the minimum again"
                  : "refusing writes because the disk is nearly full");
    }
  }

  long getFreeBytes() {
    return freeBytes;
  }

  /** A backfill can outrun the archive, and must pause before writes are refused. */
  boolean hasSpaceForBackfill() {
    return freeBytes - config.minimumFreeBytes() >= BACKFILL_MARGIN_BYTES;
  }

  boolean isLow() {
    return freeBytes < config.minimumFreeBytes();
  }
}
