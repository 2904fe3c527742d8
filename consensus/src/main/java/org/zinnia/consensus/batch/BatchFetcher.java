package org.zinnia.consensus.batch;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;

/**
 * Requests missing batches from the peers that have announced them. Each retry asks three times as
 * many, so the third reaches a correct peer even if the first ten withhold the batch.
 *
 * <p>Before that, the nearest peers are asked. A block needs a batch from almost every origin, so
 * one lost packet on any link would otherwise hold back the vote for that link's round trip;
 * journal/packet-loss.md has the figures.
 */
final class BatchFetcher {
  private static final int MISSING_DIGEST_COUNT = 16 * EntryPayload.MAXIMUM_BATCH_COUNT;
  private static final int ATTEMPT_COUNT = 4;
  private static final int FAN_OUT_FACTOR = 3;
  private static final int NEIGHBOR_COUNT = 3;

  /** In any committee, one stalled link can delay this many batches. */
  private static final int MINIMUM_BACKLOG_COUNT = 16;

  /** The time for a batch that has arrived to pass its signature checks on another thread. */
  private static final long NEIGHBOR_DELAY_MILLIS = 2;

  private static final class MissingBatch {
    /** The least recently asked peer is first. */
    final LinkedHashSet<Peer> sources = new LinkedHashSet<>();

    long requestMillis;
    int remainingAttempts = ATTEMPT_COUNT;
    int fanOut = 1;

    MissingBatch(long requestMillis) {
      this.requestMillis = requestMillis;
    }
  }

  private final ReplicaContext context;
  private final Map<Digest, MissingBatch> missingBatches = new BoundedMap<>(MISSING_DIGEST_COUNT);

  /** When to ask the nearest peers for each missing batch, the earliest first. */
  private final LinkedHashMap<Digest, Long> neighborRequestMillis =
      new BoundedMap<>(MISSING_DIGEST_COUNT);

  BatchFetcher(ReplicaContext context) {
    this.context = context;
  }

  /** The first request waits briefly, because the batch usually arrives from its origin. */
  void addSource(Digest digest, Peer source) {
    MissingBatch missing = missingBatches.get(digest);
    if (missing == null) {
      missing = new MissingBatch(context.getTimeMillis() + getSourceDelayMillis());
      missingBatches.put(digest, missing);
      neighborRequestMillis.put(digest, context.getTimeMillis() + NEIGHBOR_DELAY_MILLIS);
    }
    if (missing.sources.add(source)) {
      missing.remainingAttempts = ATTEMPT_COUNT;
    }
  }

  /** Returns whether the batch was missing. */
  boolean completeBatch(Digest digest) {
    neighborRequestMillis.remove(digest);
    return missingBatches.remove(digest) != null;
  }

  /** Asks the nearest peers for the batches that are due. Returns when the next one is due. */
  long askNeighbors() {
    // Packet loss delays few origins at once. Copies would only add to a replica's backlog.
    if (missingBatches.size()
        > Math.max(MINIMUM_BACKLOG_COUNT, context.getCommittee().getQuorum())) {
      return Long.MAX_VALUE;
    }
    List<Digest> digests = new ArrayList<>();
    Map.Entry<Digest, Long> next;
    while ((next = neighborRequestMillis.firstEntry()) != null
        && next.getValue() <= context.getTimeMillis()) {
      if (missingBatches.containsKey(next.getKey())) {
        digests.add(next.getKey());
      }
      neighborRequestMillis.remove(next.getKey());
    }
    if (!digests.isEmpty()) {
      Message request = new DisseminationMessage.BatchRequest(digests);
      context
          .getRoundTrips()
          .findNearestPeers(NEIGHBOR_COUNT, getSourceDelayMillis())
          .forEach(peer -> context.getPeers().send(peer, request));
    }
    return next == null ? Long.MAX_VALUE : next.getValue();
  }

  /** Call this periodically. */
  void sendRequests() {
    long nowMillis = context.getTimeMillis();
    missingBatches
        .values()
        .removeIf(missing -> missing.requestMillis <= nowMillis && missing.remainingAttempts == 0);
    // Many missing batches mean that this replica is behind in reading its links. Asking then would
    // make the leader send everything a second time, to every replica that is short of CPU.
    boolean isBacklogged = missingBatches.size() > 2 * context.getCommittee().getSize();
    long dueMillis =
        nowMillis - (isBacklogged ? context.getConfig().progressTimeoutMillis() / 5 : 0);
    Map<Peer, List<Digest>> requests = new LinkedHashMap<>();
    missingBatches.forEach(
        (digest, missing) -> {
          if (missing.requestMillis <= (missing.sources.size() > 1 ? nowMillis : dueMillis)) {
            for (Peer source : beginAttempt(missing)) {
              List<Digest> digests = requests.computeIfAbsent(source, _ -> new ArrayList<>());
              if (digests.size() < Message.MAXIMUM_DIGEST_COUNT) {
                digests.add(digest);
              }
            }
          }
        });
    requests.forEach(
        (peer, digests) ->
            context.getPeers().send(peer, new DisseminationMessage.BatchRequest(digests)));
  }

  /**
   * Returns the peers to ask. A leader must have the batch before voters suspect it of censorship.
   */
  private List<Peer> beginAttempt(MissingBatch missing) {
    List<Peer> selected = missing.sources.stream().limit(missing.fanOut).toList();
    selected.forEach(missing.sources::addLast);
    boolean hasOtherSources = missing.sources.size() > selected.size();
    missing.requestMillis =
        context.getTimeMillis()
            + context.getConfig().progressTimeoutMillis() / (hasOtherSources ? 8 : 4);
    missing.remainingAttempts--;
    missing.fanOut = Math.min(FAN_OUT_FACTOR * missing.fanOut, Ids.MAXIMUM_BANK_COUNT);
    return selected;
  }

  private long getSourceDelayMillis() {
    return context.getConfig().gossipIntervalMillis() / 2;
  }
}
