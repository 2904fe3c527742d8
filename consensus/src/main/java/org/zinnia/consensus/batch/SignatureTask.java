package org.zinnia.consensus.batch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.ledger.signature.PartialCheck;
import org.zinnia.protocol.entry.Batch;

/** The signature checks and lookups that one worker does in a row, for whole batches and parts. */
final class SignatureTask {
  private final Ledger ledger;
  private final GatewayKeys keys;
  private final List<PooledBatch> selected = new ArrayList<>();
  private final List<Batch> wholeBatches = new ArrayList<>();
  private final List<Runnable> steps = new ArrayList<>();
  private final Map<PooledBatch, BatchLookup> lookups = new HashMap<>();
  private int entryCount;

  SignatureTask(Ledger ledger) {
    this.ledger = ledger;
    keys = ledger.getGatewayKeys();
  }

  /** Adds the batch or its next part, and returns whether no part is left to start. */
  boolean addBatch(PooledBatch pooled) {
    selected.add(pooled);
    entryCount += Math.ceilDiv(pooled.batch.getEntryCount(), pooled.partCount);
    if (pooled.partCount == 1) {
      wholeBatches.add(pooled.batch);
    } else {
      if (pooled.partialCheck == null) {
        pooled.partialCheck = keys.createPartialCheck(pooled.batch, pooled.partCount);
      }
      PartialCheck check = pooled.partialCheck;
      steps.add(check.startPart());
      if (check.hasUnstartedPart()) {
        return false;
      }
    }
    if (ledger.canDecideIds() && !ledger.isLookupUsable(null)) {
      Supplier<StoreRead<BatchLookup>> read = ledger.prepareLookup(pooled.batch);
      steps.add(
          () -> {
            if (read.get() instanceof StoreRead.Present<BatchLookup>(BatchLookup lookup)) {
              lookups.put(pooled, lookup);
            }
          });
    }
    pooled.isInCheck = true;
    return true;
  }

  int getEntryCount() {
    return entryCount;
  }

  /** Any thread. */
  void runChecks() {
    keys.checkSignatures(wholeBatches);
    steps.forEach(Runnable::run);
  }

  /**
   * Call this after {@link #runChecks}. {@code onChecked} sees each batch that has no part left.
   */
  void finishChecks(Consumer<PooledBatch> onChecked) {
    for (PooledBatch pooled : selected) {
      pooled.lookup = lookups.getOrDefault(pooled, pooled.lookup);
      if (pooled.partialCheck == null || pooled.partialCheck.finishPart()) {
        pooled.isInCheck = false;
        onChecked.accept(pooled);
      }
    }
  }
}
