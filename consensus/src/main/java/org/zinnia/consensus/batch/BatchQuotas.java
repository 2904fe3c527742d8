package org.zinnia.consensus.batch;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Batch;

/**
 * Bounds the memory of held batches. Each is charged to a seat that provably caused it, so no seat
 * can use up another's quota.
 */
final class BatchQuotas {
  /** A batch is charged at least this fraction of a peer's quota, which bounds their number. */
  private static final int BATCHES_PER_QUOTA = 1_024;

  /** Why a batch is held, and the quota for that reason in quarters of the configured size. */
  enum Reason {
    /** Peers commit a little later than the origin, which therefore leaves them a margin. */
    SUBMITTED(2),
    SENT_BY_ORIGIN(4),
    /** More seats than the fault bound hold it, which proves its origin. */
    ACKNOWLEDGED(4),

    /**
     * A quorum has acknowledged it. Every leader empties this account, so decoys cannot fill it.
     */
    DUE(4),
    /** A proposal names it. It is charged to the leader until it executes. */
    PROPOSED(8);

    private final int quarterCount;

    Reason(int quarterCount) {
      this.quarterCount = quarterCount;
    }
  }

  record Account(Reason reason, int bank) {}

  /** A quota that holds a few of the largest batches, and a block for a proposal. */
  private static final long MINIMUM_REDUCED_QUOTA_BYTES = 4 << 20;

  private final LongSupplier shareSource;
  private final IntSupplier seatCountSource;
  private final long quotaBytes;
  private long totalUsedBytes;
  private final Map<Account, Long> usedBytes = new HashMap<>();

  /** {@code shareSource} returns the heap for all batches. */
  BatchQuotas(long quotaBytes, LongSupplier shareSource, IntSupplier seatCountSource) {
    this.quotaBytes = quotaBytes;
    this.shareSource = shareSource;
    this.seatCountSource = seatCountSource;
  }

  static long computeFaultyBytes(long shareBytes, int seatCount) {
    int quarterCount =
        Reason.ACKNOWLEDGED.quarterCount + Reason.DUE.quarterCount + Reason.PROPOSED.quarterCount;
    return Thresholds.getFaultBound(seatCount)
        * (computeEqualBytes(shareBytes, seatCount)
            + MINIMUM_REDUCED_QUOTA_BYTES / 4 * quarterCount);
  }

  boolean tryCharge(Account account, Batch batch) {
    long totalBytes = usedBytes.getOrDefault(account, 0L) + getSize(batch);
    if (totalBytes > getCurrentQuotaBytes(account.reason) / 4 * account.reason.quarterCount) {
      return false;
    }
    usedBytes.put(account, totalBytes);
    totalUsedBytes += getSize(batch);
    return true;
  }

  void releaseCharge(PooledBatch pooled) {
    if (pooled.account != null) {
      usedBytes.merge(pooled.account, -getSize(pooled.batch), Long::sum);
      totalUsedBytes -= getSize(pooled.batch);
      pooled.account = null;
    }
  }

  void clear() {
    usedBytes.clear();
    totalUsedBytes = 0;
  }

  /**
   * While the pool exceeds its share of the heap, each seat keeps an equal part of that share. An
   * origin is limited sooner than its peers, which would otherwise drop its batches. The other
   * reasons get only the minimum, because a faulty seat can fill all its accounts.
   */
  private long getCurrentQuotaBytes(Reason reason) {
    long shareBytes = shareSource.getAsLong();
    if (totalUsedBytes < (reason == Reason.SUBMITTED ? shareBytes / 2 : shareBytes)) {
      return quotaBytes;
    }
    boolean isFromOrigin = reason == Reason.SUBMITTED || reason == Reason.SENT_BY_ORIGIN;
    return Math.min(
        quotaBytes,
        isFromOrigin
            ? computeEqualBytes(shareBytes, seatCountSource.getAsInt())
            : MINIMUM_REDUCED_QUOTA_BYTES);
  }

  /** A correct seat uses half of a quota. */
  private static long computeEqualBytes(long shareBytes, int seatCount) {
    return Math.max(MINIMUM_REDUCED_QUOTA_BYTES, 2 * shareBytes / seatCount);
  }

  private long getSize(Batch batch) {
    return Math.max(batch.getUnpackedLength(), quotaBytes / BATCHES_PER_QUOTA);
  }
}
