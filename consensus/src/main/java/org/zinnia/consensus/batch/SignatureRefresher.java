package org.zinnia.consensus.batch;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.zinnia.consensus.api.Environment;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;

/**
 * Verifies in the background the entries of a block that have no verdict under their sender's
 * present key. One bank can cause that for a whole block, by a key change or by a batch that is not
 * checked on arrival, so the core thread must not do it.
 */
public final class SignatureRefresher {
  /**
   * Up to this many entries of stored blocks, which have no verdicts, are left to the execution.
   */
  private static final int MAXIMUM_UNCHECKED_COUNT = 1_024;

  /** More than one block has. */
  private static final int RESULT_CAPACITY = 512;

  private final Environment environment;
  private final GatewayKeys keys;
  private final BatchPool pool;
  private final Set<Digest> activeDigests = new HashSet<>();

  /** By digest, because each read of a stored block can give new instances of its batches. */
  private final Map<Digest, Batch.SignatureChecks> results = new BoundedMap<>(RESULT_CAPACITY);

  public SignatureRefresher(Environment environment, GatewayKeys keys, BatchPool pool) {
    this.pool = pool;
    this.environment = environment;
    this.keys = keys;
  }

  /** Decides whether the batches of one child of the executor's head can execute now. */
  public final class BlockCheck {
    private int uncheckedCount;

    /** Returns false while the batch is being verified. */
    public boolean pollVerdicts(Batch batch) {
      Digest digest = batch.getDigest();
      if (expediteCheck(batch) || activeDigests.contains(digest)) {
        return false;
      }
      if (batch.getSignatureChecks() == null && results.containsKey(digest)) {
        batch.setSignatureChecks(results.get(digest));
      }
      if (batch.getSignatureChecks() == null) {
        uncheckedCount += batch.getEntryCount();
      }
      if (batch.getSignatureChecks() == null
          ? uncheckedCount <= MAXIMUM_UNCHECKED_COUNT
          : !keys.hasStaleVerdicts(batch)) {
        return true;
      }
      activeDigests.add(digest);
      environment.runInBackground(
          keys.prepareRefresh(batch),
          checks -> {
            batch.setSignatureChecks(checks);
            results.put(digest, checks);
            activeDigests.remove(digest);
          });
      return false;
    }
  }

  public BlockCheck startCheck() {
    return new BlockCheck();
  }

  /** Returns false while any of a block's batches is being verified. */
  public boolean pollVerdicts(List<Batch> batches) {
    // This is polled after every event, and the search for stale verdicts reads every entry.
    boolean isWaiting = false;
    for (Batch batch : batches) {
      isWaiting |= expediteCheck(batch);
    }
    if (isWaiting) {
      return false;
    }
    BlockCheck check = startCheck();
    boolean isComplete = true;
    for (Batch batch : batches) {
      isComplete &= check.pollVerdicts(batch);
    }
    if (isComplete) {
      results.clear();
    }
    return isComplete;
  }

  /**
   * Returns whether the batch is in the pool's queue, where it now has precedence. A check there
   * would not reach another instance of it.
   */
  @SuppressWarnings("ReferenceEquality")
  private boolean expediteCheck(Batch batch) {
    PooledBatch pooled = pool.findUncommittedBatch(batch.getDigest());
    boolean isUnchecked = pooled != null && !pooled.isChecked && pooled.batch == batch;
    if (pooled != null && isUnchecked) {
      pool.getSignatureQueue().addProposedBatch(pooled);
    }
    return isUnchecked;
  }
}
