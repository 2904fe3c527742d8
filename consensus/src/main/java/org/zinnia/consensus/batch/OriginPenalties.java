package org.zinnia.consensus.batch;

import java.util.HashMap;
import java.util.Map;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;

/**
 * The origins whose batches a leader includes only once a quorum has acknowledged them, because
 * voters had to fetch them. A lost packet or a pause at an honest origin looks the same as
 * withholding, so a penalty starts short and doubles each time within a view.
 */
final class OriginPenalties {
  private static final int TRACKED_BATCH_COUNT = 4_096;
  private static final int MAXIMUM_DOUBLING_COUNT = 8;

  private record Penalty(int count, long endMillis) {}

  private final ReplicaContext context;
  private final Map<Digest, BankSet> requesters = new BoundedMap<>(TRACKED_BATCH_COUNT);
  private final Map<Integer, Penalty> penalties = new HashMap<>();

  OriginPenalties(ReplicaContext context) {
    this.context = context;
  }

  /**
   * Only more requesters of one batch than the fault bound count, so liars cannot frame an origin.
   */
  void recordFetch(Batch batch, int requester) {
    BankSet banks = requesters.merge(batch.getDigest(), BankSet.of(requester), BankSet::union);
    int origin = batch.getOrigin();
    if (banks.size() == Thresholds.getFaultBound(context.getCommittee().getSize()) + 1
        && !isPenalized(origin)) {
      int count = penalties.getOrDefault(origin, new Penalty(0, 0)).count;
      long durationMillis =
          context.getConfig().gossipIntervalMillis() << Math.min(count, MAXIMUM_DOUBLING_COUNT);
      penalties.put(origin, new Penalty(count + 1, context.getTimeMillis() + durationMillis));
    }
  }

  boolean isPenalized(int origin) {
    Penalty penalty = penalties.get(origin);
    return penalty != null && context.getTimeMillis() < penalty.endMillis;
  }

  void clear() {
    penalties.clear();
  }
}
