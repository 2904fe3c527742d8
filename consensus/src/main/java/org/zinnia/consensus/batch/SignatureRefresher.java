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
  /** A host without worker threads leaves up to this many arrived entries to the execution. */
  private static final int MAXIMUM_UNCHECKED_COUNT = 1_024;

  /** More than one block has. */
  private static final int RESULT_CAPACITY = 512;

  private final Environment environment;
  private final GatewayKeys keys;
  private final Set<Digest> activeDigests = new HashSet<>();

  /** By digest, because each read of a stored block can give new instances of its batches. */
  private final Map<Digest, Batch.SignatureChecks> results = new BoundedMap<>(RESULT_CAPACITY);

  public SignatureRefresher(Environment environment, GatewayKeys keys) {
    this.environment = environment;
    this.keys = keys;
  }

  /** Decides whether the batches of one child of the executor's head can execute now. */
  public final class BlockCheck {
    private int uncheckedCount;

    /** Returns false while the batch is being verified. */
    public boolean pollVerdicts(Batch batch) {
      Digest digest = batch.getDigest();
      if (activeDigests.contains(digest)) {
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
}
