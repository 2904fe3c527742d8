package org.zinnia.consensus.batch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.zinnia.consensus.batch.BatchPool.PooledBatch;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.Budget;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;

/**
 * Moves batches between replicas. A batch is acknowledged only once it has stayed unordered for a
 * while, so the normal case costs one message for each batch and peer. A batch that more than the
 * fault bound have acknowledged is fetched and acknowledged by all, so a quorum that one correct
 * replica sees soon becomes a quorum that the leader sees.
 */
public final class Dissemination {
  private static final int ACKNOWLEDGED_DIGEST_COUNT = 1_024;
  private static final int AVAILABLE_DIGEST_COUNT = 16 * ACKNOWLEDGED_DIGEST_COUNT;

  /** A batch is dropped after this many progress timeouts; its gateways have retried by then. */
  private static final int EXPIRY_TIMEOUT_COUNT = 15;

  /**
   * Peers order this replica's batches a little later than it does, so it uses only part of its
   * quota.
   */
  private static final int OWN_QUOTA_DIVISOR = 4;

  private final ReplicaContext context;
  private final BatchPool pool;
  private final IntervalTimer acknowledgementTimer;
  private final BatchFetcher fetcher;
  private final Acknowledgements acknowledgements = new Acknowledgements();
  private final OriginPenalties penalties;
  private final Set<Digest> resentDigests = BoundedMap.createSet(ACKNOWLEDGED_DIGEST_COUNT);

  /**
   * The batches that a quorum has acknowledged at any time. A peer's list omits a batch while an
   * uncommitted block holds it, and a leader that forgot the quorum would seem to censor.
   */
  private final Set<Digest> availableDigests = BoundedMap.createSet(AVAILABLE_DIGEST_COUNT);

  private Map<Digest, Long> quorumSinceMillis = Map.of();
  private long spareRoomMillis = Long.MIN_VALUE;
  private long omissionMillis = Long.MIN_VALUE;

  public Dissemination(ReplicaContext context, BatchPool pool) {
    this.context = context;
    this.pool = pool;
    penalties = new OriginPenalties(context);
    fetcher = new BatchFetcher(context);
    // A view's first proposal names the batches of abandoned blocks before those are undone. A
    // batch that a fetched block has ordered must not enter the pool when its own message arrives.
    pool.setBlockBatchListener(fetcher::completeBatch);
    acknowledgementTimer = new IntervalTimer(context.getConfig().progressTimeoutMillis() / 4);
  }

  /** Returns false if too many of this replica's batches are still unordered. */
  public boolean submitBatch(Batch batch) {
    if (!pool.addBatch(
        batch, batch.getOrigin(), context.getConfig().maximumPoolBytes() / OWN_QUOTA_DIVISOR)) {
      return false;
    }
    context.getPeers().broadcast(new DisseminationMessage.BatchMessage(batch));
    return true;
  }

  public void onBatch(Peer peer, Batch batch) {
    if (peer.getBank() < 0 || batch.getEpoch() != context.getEpoch()) {
      return;
    }
    long quotaBytes = context.getConfig().maximumPoolBytes();
    if (fetcher.completeBatch(batch.getDigest())) {
      pool.addBatch(batch, peer.getBank(), 2 * quotaBytes);
    } else if (batch.getOrigin() == peer.getBank() && !pool.isOrdered(batch.getDigest())) {
      pool.addBatch(batch, peer.getBank(), quotaBytes);
    }
  }

  /** {@code proposedBatches} are those of the executed, uncommitted blocks. */
  public void onBatchRequest(Peer peer, List<Digest> digests, Stream<Batch> proposedBatches) {
    Set<Digest> requested = new LinkedHashSet<>(digests);
    Stream<Batch> pooledBatches =
        requested.stream().map(pool::getServedBatch).filter(Objects::nonNull);
    for (Batch batch :
        Stream.concat(
                pooledBatches,
                proposedBatches.filter(
                    batch ->
                        requested.contains(batch.getDigest())
                            && pool.getServedBatch(batch.getDigest()) == null))
            .toList()) {
      Message answer = new DisseminationMessage.BatchMessage(batch);
      if (!context.admitWork(peer, answer, Budget.BATCH_BYTES, batch.getEntryBytes().length)) {
        return;
      }
      context.getPeers().send(peer, answer);
      if (peer.getBank() >= 0) {
        penalties.recordFetch(batch, peer.getBank());
      }
    }
  }

  public void onAcknowledgement(Peer peer, List<Digest> digests) {
    if (peer.getBank() < 0) {
      return;
    }
    acknowledgements.replaceList(peer.getBank(), digests);
    digests.stream().filter(this::isHeldByQuorum).forEach(availableDigests::add);
    // Among f + 1 holders is an honest one, and each of them is tried in turn.
    fetchBatches(
        digests.stream()
            .filter(
                digest ->
                    pool.getBatch(digest) == null
                        && !pool.isOrdered(digest)
                        && hasCorrectHolder(digest))
            .toList(),
        peer);
  }

  /** Asks {@code source} for those of {@code digests} that do not arrive from their origin soon. */
  public void fetchBatches(List<Digest> digests, Peer source) {
    for (Digest digest : digests) {
      if (pool.getBatch(digest) == null) {
        fetcher.addSource(digest, source);
      }
    }
  }

  /**
   * Returns the oldest batches that fit a block, leaving out those that voters would have to fetch.
   */
  public List<Batch> selectBatches() {
    List<Batch> selected = new ArrayList<>();
    int entryCount = 0;
    for (PooledBatch pooled : pool.getBatches()) {
      Batch batch = pooled.batch();
      if (!hasSpareRoom(selected.size(), entryCount)) {
        break;
      }
      // The last batches of an origin that has crashed may have reached only some replicas.
      boolean needsQuorum =
          pooled.isRelayed()
              || penalties.isPenalized(batch.getOrigin())
              || !context.getPeers().isReachable(batch.getOrigin());
      if (!needsQuorum || availableDigests.contains(batch.getDigest())) {
        selected.add(batch);
        entryCount += batch.getEntryCount();
      }
    }
    return selected;
  }

  /** Forgets which origins caused fetches. */
  public void beginLeadership() {
    penalties.clear();
  }

  /**
   * Notes a valid block that was free to carry batches. It is judged at {@code receivedMillis},
   * because a later proposal that still waits for validation may hold what this one omits.
   */
  public void recordBlock(EntryPayload payload, long receivedMillis) {
    if (hasSpareRoom(payload.batchDigests().size(), payload.outcomes().length)) {
      spareRoomMillis = context.getTimeMillis();
      if (hasOverdueBatch(receivedMillis)) {
        omissionMillis = receivedMillis;
      }
    }
  }

  /**
   * Returns whether a block with spare room has omitted, a while into this view, a batch that a
   * quorum holds.
   */
  public boolean isLeaderCensoring(long viewStartMillis) {
    return omissionMillis >= viewStartMillis + getGraceMillis();
  }

  /** Sends the requests that cannot wait for {@link #runTimers}. Returns when more are due. */
  public long runTasks() {
    return fetcher.askNeighbors();
  }

  /** Call this periodically. */
  public void runTimers() {
    fetcher.sendRequests();
    if (acknowledgementTimer.tryRestart(context.getTimeMillis())) {
      acknowledgeUnorderedBatches();
    }
  }

  /**
   * Unless every seat has acknowledged a batch, the leader may not have seen a quorum yet, and the
   * others get the time to fetch and acknowledge it.
   */
  private boolean hasOverdueBatch(long timeMillis) {
    long deadlineMillis = timeMillis - getGraceMillis();
    return quorumSinceMillis.entrySet().stream()
        .anyMatch(
            entry ->
                entry.getValue() < deadlineMillis
                    && pool.getBatch(entry.getKey()) != null
                    && (entry.getValue() < deadlineMillis - getGraceMillis()
                        || countHolders(entry.getKey()) + 1 >= context.getCommittee().getSize()));
  }

  private long getGraceMillis() {
    return context.getConfig().progressTimeoutMillis() / 2;
  }

  private static boolean hasSpareRoom(int batchCount, int entryCount) {
    return batchCount < EntryPayload.MAXIMUM_BATCH_COUNT
        && entryCount + Batch.MAXIMUM_ENTRY_COUNT <= EntryPayload.MAXIMUM_ENTRY_COUNT;
  }

  private void acknowledgeUnorderedBatches() {
    long nowMillis = context.getTimeMillis();
    long timeoutMillis = context.getConfig().progressTimeoutMillis();
    pool.getBatches().stream()
        .takeWhile(
            pooled -> nowMillis - pooled.arrivalMillis() > EXPIRY_TIMEOUT_COUNT * timeoutMillis)
        .toList()
        .forEach(pooled -> pool.removeBatch(pooled.batch().getDigest()));
    Map<Boolean, List<PooledBatch>> byHolders =
        pool.getBatches().stream()
            .collect(
                Collectors.partitioningBy(pooled -> hasCorrectHolder(pooled.batch().getDigest())));
    List<PooledBatch> unordered =
        Stream.concat(
                Objects.requireNonNull(byHolders.get(true)).stream(),
                Objects.requireNonNull(byHolders.get(false)).stream()
                    .takeWhile(pooled -> nowMillis - pooled.arrivalMillis() > timeoutMillis / 2))
            .toList();
    List<PooledBatch> acknowledged = selectEvenly(unordered);
    List<Digest> digests = acknowledged.stream().map(pooled -> pooled.batch().getDigest()).toList();
    if (!digests.isEmpty()) {
      context.getPeers().broadcast(new DisseminationMessage.BatchAcknowledgement(digests));
    }
    Map<Digest, Long> previous = quorumSinceMillis;
    quorumSinceMillis =
        digests.stream()
            .filter(this::isHeldByQuorum)
            .collect(
                Collectors.toMap(
                    digest -> digest, digest -> previous.getOrDefault(digest, nowMillis)));
    if (spareRoomMillis > nowMillis - timeoutMillis / 2) {
      resendOwnBatches(acknowledged, nowMillis - timeoutMillis);
    }
  }

  /** Takes the first batches of each origin, so that one origin cannot crowd out the others. */
  private List<PooledBatch> selectEvenly(List<PooledBatch> unordered) {
    int limit = ACKNOWLEDGED_DIGEST_COUNT / context.getCommittee().getSize();
    Map<Integer, Integer> counts = new HashMap<>();
    List<PooledBatch> selected = new ArrayList<>();
    for (PooledBatch pooled : unordered) {
      if (counts.merge(pooled.batch().getOrigin(), 1, Integer::sum) <= limit
          && selected.size() < ACKNOWLEDGED_DIGEST_COUNT) {
        selected.add(pooled);
      }
    }
    return selected;
  }

  /**
   * A batch that was sent while a link was down reaches that peer only this way. A backlogged peer
   * also lacks it, so each batch is sent again at most once, and only to peers that lack it.
   */
  private void resendOwnBatches(List<PooledBatch> acknowledged, long arrivedBeforeMillis) {
    int ownBank = context.getPeers().getOwnBank();
    for (PooledBatch pooled : acknowledged) {
      Digest digest = pooled.batch().getDigest();
      if (pooled.batch().getOrigin() == ownBank
          && pooled.arrivalMillis() < arrivedBeforeMillis
          && !isHeldByQuorum(digest)
          && resentDigests.add(digest)) {
        Message message = new DisseminationMessage.BatchMessage(pooled.batch());
        context.getPeers().getReachablePeers().stream()
            .filter(peer -> !acknowledgements.getHolders(digest).contains(peer.getBank()))
            .forEach(peer -> context.getPeers().send(peer, message));
      }
    }
  }

  private int countHolders(Digest digest) {
    return acknowledgements.getHolders(digest).size();
  }

  private boolean hasCorrectHolder(Digest digest) {
    return countHolders(digest) > Thresholds.getFaultBound(context.getCommittee().getSize());
  }

  private boolean isHeldByQuorum(Digest digest) {
    return countHolders(digest) + 1 >= context.getCommittee().getQuorum();
  }
}
