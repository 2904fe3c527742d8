package org.zinnia.consensus.sync;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.Priority;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.hash.Digest;

/**
 * Keeps the states that peers are downloading beyond the next checkpoints. Each peer holds one, and
 * no request evicts another peer's. While no further state fits, new downloads share the newest
 * held one.
 */
final class RetainedSnapshots {
  /** Each can take as much memory as the ledger. */
  private static final int MAXIMUM_STATE_COUNT = 4;

  private static final long IDLE_TIMEOUT_MILLIS = 15_000;

  /** Bounds how old a shared state can be, if peers hold states that they do not need. */
  private static final long MAXIMUM_AGE_MILLIS = 300_000;

  /** A larger state stays longer, so that a download at 33 Mbit/s ends. */
  private static final long AGE_MILLIS_PER_PAGE = 1;

  private record Hold(CertifiedSnapshot state, long retainedMillis, long usedMillis) {}

  private final ReplicaContext context;
  private final Map<Peer, Hold> holds = new LinkedHashMap<>();

  RetainedSnapshots(ReplicaContext context) {
    this.context = context;
  }

  /** Call this periodically. */
  void runTimers() {
    long nowMillis = context.getTimeMillis();
    // A peer on a slow link sends its next request only when it has received the last answer.
    holds.replaceAll(
        (peer, hold) ->
            context.getEnvironment().getQueuedBytes(peer.getKey(), Priority.BULK) > 0
                ? new Hold(hold.state, hold.retainedMillis, nowMillis)
                : hold);
    holds
        .values()
        .removeIf(
            hold ->
                nowMillis - hold.usedMillis > IDLE_TIMEOUT_MILLIS
                    || nowMillis - hold.retainedMillis
                        > MAXIMUM_AGE_MILLIS
                            + AGE_MILLIS_PER_PAGE * hold.state.snapshot().getPageCount());
  }

  /** Returns the state for a new download, and holds it for {@code peer}. */
  CertifiedSnapshot offerState(Peer peer, CertifiedSnapshot newest) {
    if (tryHoldState(peer, newest)) {
      return newest;
    }
    CertifiedSnapshot shared =
        holds.values().stream()
            .map(Hold::state)
            .max(Comparator.comparingLong(state -> state.snapshot().getHeight()))
            .orElseThrow();
    tryHoldState(peer, shared);
    return shared;
  }

  /**
   * Returns null unless the state is {@code newest} or is held. Holds it for {@code peer} if it
   * fits.
   */
  @Nullable LedgerSnapshot findState(
      Peer peer, Digest stateRoot, @Nullable CertifiedSnapshot newest) {
    Hold hold = findHold(stateRoot);
    CertifiedSnapshot state = hold != null ? hold.state : newest;
    if (state == null || !getStateRoot(state).equals(stateRoot)) {
      return null;
    }
    tryHoldState(peer, state);
    return state.snapshot();
  }

  private boolean tryHoldState(Peer peer, CertifiedSnapshot state) {
    Hold existing = findHold(getStateRoot(state));
    holds.remove(peer);
    if (existing == null
        && holds.values().stream().map(hold -> getStateRoot(hold.state)).distinct().count()
            >= MAXIMUM_STATE_COUNT) {
      return false;
    }
    long nowMillis = context.getTimeMillis();
    holds.put(
        peer, new Hold(state, existing == null ? nowMillis : existing.retainedMillis, nowMillis));
    return true;
  }

  private @Nullable Hold findHold(Digest stateRoot) {
    return holds.values().stream()
        .filter(hold -> getStateRoot(hold.state).equals(stateRoot))
        .findFirst()
        .orElse(null);
  }

  private static Digest getStateRoot(CertifiedSnapshot state) {
    return state.checkpoint().statement().dataDigest();
  }
}
