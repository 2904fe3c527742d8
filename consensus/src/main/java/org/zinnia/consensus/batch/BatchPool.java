package org.zinnia.consensus.batch;

import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;

/**
 * The batches of the current epoch that the executed chain does not contain, in order of arrival.
 */
public final class BatchPool {
  /** About ten seconds of batches at full load. A later duplicate only costs skipped entries. */
  private static final int ORDERED_DIGEST_COUNT = 32_768;

  /**
   * Ordered batches that are still served. A quorum can commit a block before the request of a
   * distant voter arrives, and that voter would then have to fetch whole blocks.
   */
  private static final int RECENT_BYTES = 8 << 20;

  /** Memory for a batch beyond its entries. */
  private static final int OVERHEAD_BYTES = 256;

  private static final int NO_SENDER = -1;

  /**
   * {@code sender} is the seat whose quota the batch uses; {@link #NO_SENDER} for one of an undone
   * block.
   */
  record PooledBatch(Batch batch, int sender, long arrivalMillis) {
    /** Returns whether it came from a peer other than its origin, so that few may hold it. */
    boolean isRelayed() {
      return sender != NO_SENDER && sender != batch.getOrigin();
    }
  }

  private final ReplicaContext context;
  private final Map<Digest, PooledBatch> batches = new LinkedHashMap<>();
  private final Set<Digest> orderedDigests = BoundedMap.createSet(ORDERED_DIGEST_COUNT);
  private final LinkedHashMap<Digest, Batch> recentBatches = new LinkedHashMap<>();
  private long recentBytes;
  private Consumer<Digest> onObtained = _ -> {};

  /** Relayed batches have their own quota, so that they cannot displace their sender's own. */
  private final long[] quotaBytes = new long[2 * Ids.MAXIMUM_BANK_COUNT];

  public BatchPool(ReplicaContext context) {
    this.context = context;
  }

  public @Nullable Batch getBatch(Digest digest) {
    PooledBatch pooled = batches.get(digest);
    return pooled == null ? null : pooled.batch;
  }

  /** Returns the age of the oldest batch of {@code origin}, or 0 if there is none. */
  public long getWaitMillis(int origin) {
    for (PooledBatch pooled : batches.values()) {
      if (pooled.batch.getOrigin() == origin) {
        return context.getTimeMillis() - pooled.arrivalMillis;
      }
    }
    return 0;
  }

  /** Removes the batches of an executed block. */
  public void markOrdered(List<Digest> digests) {
    for (Digest digest : digests) {
      Batch batch = getBatch(digest);
      if (batch != null) {
        retainBatch(batch);
      }
      removeBatch(digest);
      orderedDigests.add(digest);
      onObtained.accept(digest);
    }
  }

  /** Takes back the batches of an undone block, so that they are proposed again. */
  public void restoreBatches(List<Batch> undone) {
    for (Batch batch : undone) {
      orderedDigests.remove(batch.getDigest());
      if (batch.getEpoch() == context.getEpoch() && batch.getOrigin() != Batch.REPLAY_ORIGIN) {
        batches.putIfAbsent(
            batch.getDigest(), new PooledBatch(batch, NO_SENDER, context.getTimeMillis()));
        onObtained.accept(batch.getDigest());
      }
    }
  }

  public void clear() {
    batches.clear();
    Arrays.fill(quotaBytes, 0);
  }

  /** {@code listener} sees the batches that come from an executed or undone block. */
  void setBlockBatchListener(Consumer<Digest> listener) {
    onObtained = listener;
  }

  /** Returns false if {@code sender} would exceed {@code limitBytes}. */
  boolean addBatch(Batch batch, int sender, long limitBytes) {
    if (quotaBytes[getQuotaIndex(batch, sender)] + getSize(batch) > limitBytes) {
      return false;
    }
    if (batches.putIfAbsent(
            batch.getDigest(), new PooledBatch(batch, sender, context.getTimeMillis()))
        == null) {
      quotaBytes[getQuotaIndex(batch, sender)] += getSize(batch);
    }
    return true;
  }

  void removeBatch(Digest digest) {
    PooledBatch pooled = batches.remove(digest);
    if (pooled != null && pooled.sender != NO_SENDER) {
      quotaBytes[getQuotaIndex(pooled.batch, pooled.sender)] -= getSize(pooled.batch);
    }
  }

  /** Returns a batch that is unordered or was ordered recently. */
  @Nullable Batch getServedBatch(Digest digest) {
    Batch unordered = getBatch(digest);
    return unordered == null ? recentBatches.get(digest) : unordered;
  }

  boolean isOrdered(Digest digest) {
    return orderedDigests.contains(digest);
  }

  Collection<PooledBatch> getBatches() {
    return batches.values();
  }

  private void retainBatch(Batch batch) {
    if (recentBatches.putIfAbsent(batch.getDigest(), batch) == null) {
      recentBytes += getSize(batch);
    }
    while (recentBytes > RECENT_BYTES) {
      recentBytes -= getSize(recentBatches.pollFirstEntry().getValue());
    }
  }

  private static int getQuotaIndex(Batch batch, int sender) {
    return 2 * sender + (sender == batch.getOrigin() ? 0 : 1);
  }

  private static int getSize(Batch batch) {
    return batch.getEntryBytes().length + OVERHEAD_BYTES;
  }
}
