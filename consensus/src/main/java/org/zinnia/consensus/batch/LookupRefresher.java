package org.zinnia.consensus.batch;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Environment;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;

/**
 * Looks up in the background the batches of a block that lack a usable lookup, so that the core
 * never reads the payment index. The lookup of a batch's arrival is void after a rollback, and once
 * the ledger's table has dropped a block that it does not cover.
 */
public final class LookupRefresher {
  /** More than one block has. */
  private static final int RESULT_CAPACITY = 512;

  private final Environment environment;
  private final BatchPool pool;
  private final LookupBackoff backoff;
  private final Set<Digest> activeDigests = new HashSet<>();

  /** The batches of a stored block are not in the pool. */
  private final Map<Digest, BatchLookup> results = new BoundedMap<>(RESULT_CAPACITY);

  public LookupRefresher(Environment environment, BatchPool pool) {
    this.environment = environment;
    this.pool = pool;
    backoff = new LookupBackoff(environment);
  }

  /** Returns false while any of a block's batches is being looked up. */
  public boolean pollLookups(List<Batch> batches) {
    boolean isComplete = true;
    for (Batch batch : batches) {
      isComplete &= pollLookup(batch);
    }
    return isComplete;
  }

  /** Call this directly after a successful poll. Null means that the ledger's table suffices. */
  public List<@Nullable BatchLookup> listLookups(List<Batch> batches) {
    List<@Nullable BatchLookup> lookups = new ArrayList<>(batches.size());
    batches.forEach(batch -> lookups.add(findLookup(batch.getDigest())));
    results.clear();
    return lookups;
  }

  /** Returns whether {@code batch} can execute on the executor's head now. */
  boolean pollLookup(Batch batch) {
    Digest digest = batch.getDigest();
    if (pool.getLedger().isLookupUsable(findLookup(digest))) {
      return true;
    }
    if (!backoff.isWaiting() && activeDigests.add(digest)) {
      environment.runInBackground(
          pool.getLedger().prepareLookup(batch), read -> recordLookup(digest, read));
    }
    return false;
  }

  private void recordLookup(Digest digest, StoreRead<BatchLookup> read) {
    activeDigests.remove(digest);
    BatchLookup lookup = backoff.recordRead(read);
    if (lookup != null) {
      PooledBatch pooled = pool.findUncommittedBatch(digest);
      if (pooled == null) {
        results.put(digest, lookup);
      } else {
        pooled.lookup = lookup;
      }
    }
  }

  private @Nullable BatchLookup findLookup(Digest digest) {
    PooledBatch pooled = pool.findUncommittedBatch(digest);
    return pooled == null ? results.get(digest) : pooled.lookup;
  }
}
