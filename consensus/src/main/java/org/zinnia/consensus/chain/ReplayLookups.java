package org.zinnia.consensus.chain;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Environment;
import org.zinnia.consensus.batch.LookupBackoff;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.protocol.entry.Batch;

/** Looks up the batches of the next replay block on workers, so that the core reads no index. */
final class ReplayLookups {
  private record Request(
      List<Batch> batches, List<@Nullable BatchLookup> lookups, BitSet activeIndexes) {
    static final Request NONE = new Request(List.of(), List.of(), new BitSet());
  }

  private final Environment environment;
  private final LookupBackoff backoff;
  private Request request = Request.NONE;
  private int lastLookupEpoch = -1;

  ReplayLookups(Environment environment) {
    this.environment = environment;
    backoff = new LookupBackoff(environment);
  }

  /**
   * Returns a usable lookup for each of {@link Ledger#getReplayBatches}, or null while one is
   * missing.
   */
  @Nullable List<@Nullable BatchLookup> pollLookups(Ledger ledger) {
    List<Batch> batches = ledger.getReplayBatches();
    if (!batches.equals(request.batches)) {
      request = new Request(batches, ledger.createReplayLookups(), new BitSet());
    }
    boolean isComplete = true;
    for (int index = 0; index < batches.size(); index++) {
      if (!batches.get(index).isLegacy() && !ledger.isLookupUsable(request.lookups.get(index))) {
        isComplete = false;
        startLookup(ledger, request, index);
      }
    }
    if (!isComplete) {
      return null;
    }
    List<@Nullable BatchLookup> lookups = request.lookups;
    request = Request.NONE;
    return lookups;
  }

  /** Returns the epoch of the last replay that needed a lookup, or -1. */
  int getLastLookupEpoch() {
    return lastLookupEpoch;
  }

  private void startLookup(Ledger ledger, Request target, int index) {
    if (target.activeIndexes.get(index) || backoff.isWaiting() || !ledger.canDecideIds()) {
      return;
    }
    lastLookupEpoch = ledger.getEpoch();
    target.activeIndexes.set(index);
    environment.runWithPriority(
        ledger.prepareLookup(target.batches.get(index)),
        read -> {
          target.activeIndexes.clear(index);
          target.lookups.set(index, backoff.recordRead(read));
        });
  }
}
