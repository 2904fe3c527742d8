package org.zinnia.storage;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.disk.FaultInjector;

/**
 * Settings of a {@link FileChainStore}. Each may change between two runs.
 *
 * @param archive a second location of sealed segments and their index
 * @param segmentBytes the length at which a segment is sealed
 * @param snapshotIntervalBytes the log growth after which an offered snapshot is saved
 * @param snapshotInterval the time after which an offered snapshot is saved
 * @param reserveBytes the length of the reserve file; 0 for none
 */
public record StoreOptions(
    @Nullable ArchiveLocation archive,
    int segmentBytes,
    long snapshotIntervalBytes,
    Duration snapshotInterval,
    long reserveBytes,
    FaultInjector faultInjector) {
  public static final int MAXIMUM_SEGMENT_BYTES = 256 << 20;
  public static final StoreOptions DEFAULTS =
      new StoreOptions(null, 64 << 20, 500_000_000, Duration.ofMinutes(10), 0, FaultInjector.NONE);

  public StoreOptions {
    if (segmentBytes < 1 || segmentBytes > MAXIMUM_SEGMENT_BYTES) {
      throw new IllegalArgumentException(
          "segmentBytes=" + segmentBytes + " is outside 1.." + MAXIMUM_SEGMENT_BYTES);
    }
    if (reserveBytes < 0) {
      throw new IllegalArgumentException("reserveBytes=" + reserveBytes + " is negative");
    }
  }

  public StoreOptions withArchive(@Nullable ArchiveLocation location) {
    return new StoreOptions(
        location,
        segmentBytes,
        snapshotIntervalBytes,
        snapshotInterval,
        reserveBytes,
        faultInjector);
  }

  public StoreOptions withSegmentBytes(int byteCount) {
    return new StoreOptions(
        archive, byteCount, snapshotIntervalBytes, snapshotInterval, reserveBytes, faultInjector);
  }

  public StoreOptions withSnapshotInterval(long byteCount, Duration duration) {
    return new StoreOptions(
        archive, segmentBytes, byteCount, duration, reserveBytes, faultInjector);
  }

  public StoreOptions withReserveBytes(long byteCount) {
    return new StoreOptions(
        archive, segmentBytes, snapshotIntervalBytes, snapshotInterval, byteCount, faultInjector);
  }

  public StoreOptions withFaultInjector(FaultInjector injector) {
    return new StoreOptions(
        archive, segmentBytes, snapshotIntervalBytes, snapshotInterval, reserveBytes, injector);
  }
}
