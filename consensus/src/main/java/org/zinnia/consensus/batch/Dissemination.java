package org.zinnia.consensus.batch;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.FlowMetric;
import org.zinnia.consensus.context.Budget;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.consensus.message.DisseminationMessage.BatchMessage;
import org.zinnia.consensus.message.DisseminationMessage.BatchRequest;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.Priority;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;

/**
 * Moves batches between replicas. An origin sends each batch to all, and every holder acknowledges
 * it. A batch that more seats than the fault bound acknowledge is fetched and acknowledged by all,
 * so a batch that is due at one correct replica soon reaches the leader.
 */
public final class Dissemination {

  /** The connection and the epoch in which a peer was sent everything uncommitted. */
  private record Session(int connectionCount, int epoch) {}

  private final ReplicaContext context;
  private final BatchPool pool;

  private final HolderFetcher<Digest> fetcher;
  private final BatchServer server;

  private final ProposedDigests proposed = new ProposedDigests();
  private final Map<Peer, Session> sessions = new WeakHashMap<>();
  private final List<Heartbeat.Acknowledgement> copyNotices = new ArrayList<>();
  private final LateArrivals lateArrivals;
  private long nextExpiryMillis = Long.MIN_VALUE;
  private boolean isCatchingUp;
  private @Nullable Digest lastSubmitted;

  public Dissemination(ReplicaContext context, BatchPool pool) {
    this.context = context;
    this.pool = pool;
    lateArrivals = new LateArrivals(context);
    fetcher = new HolderFetcher<>(context, this::findSources, this::sendRequest);
    server = new BatchServer(context);
    pool.setMissingBatchListener(fetcher::addItem);
  }

  /**
   * Returns false if too many of this replica's batches are uncommitted, or if no block may contain
   * this one again.
   */
  public boolean submitBatch(Batch batch) {
    PooledBatch pooled = addFromOrigin(batch, BatchQuotas.Reason.SUBMITTED);
    if (pooled != null) {
      if (!pooled.isFromOrigin) {
        boolean isLastPending = lastSubmitted != null && pool.getBatch(lastSubmitted) != null;
        pooled.predecessor = isLastPending ? lastSubmitted : null;
        lastSubmitted = batch.getDigest();
        pool.getWindow().addBatch(pooled);
      }
      pool.markFromOrigin(pooled);
      context.getPeers().broadcastBatch(pooled.createMessage(false));
    }
    return pooled != null;
  }

  /** Returns how many more entries this replica should submit now. Any thread. */
  public int getSubmissionCapacity() {
    return pool.getWindow().getCapacity();
  }

  /** Adds the metrics of the submission window and the pool to {@code values}. */
  public void addMetrics(Map<FlowMetric, Long> values) {
    pool.getWindow().addMetrics(values);
    for (PooledBatch pooled : pool.getBatches()) {
      values.merge(pooled.getStageMetric(), (long) pooled.batch.getEntryCount(), Long::sum);
    }
    values.put(FlowMetric.MISSING_BATCHES, (long) fetcher.getItemCount());
    values.put(FlowMetric.HEAVY_ORIGINS, (long) pool.countHeavyOrigins());
  }

  public void onBatch(Peer peer, Batch batch, @Nullable Digest predecessor) {
    if (peer.getBank() < 0 || batch.isLegacy() || batch.getEpoch() != context.getEpoch()) {
      return;
    }
    boolean isFromOrigin = batch.getOrigin() == peer.getBank();
    PooledBatch known = isFromOrigin ? null : pool.findServedBatch(batch.getDigest());
    if (!isFromOrigin) {
      fetcher.recordAnswer(peer.getBank());
    }
    if (known != null) {
      pool.chargeCopy(known, peer.getBank());
    }
    if (isFromOrigin && pool.isKnown(batch.getDigest())) {
      recordOvertakenBatch(batch);
    }
    PooledBatch pooled =
        isFromOrigin ? addFromOrigin(batch, BatchQuotas.Reason.SENT_BY_ORIGIN) : null;
    if (pooled != null) {
      pool.markFromOrigin(pooled);
    }
    if (pooled != null || addRequested(batch)) {
      proposed.removeDigest(batch.getDigest());
      long delayMillis = fetcher.removeItem(batch.getDigest());
      if (delayMillis > 0 && isFromOrigin) {
        lateArrivals.recordArrival(peer.getBank(), delayMillis);
      }
      PooledBatch held = pool.findUncommittedBatch(batch.getDigest());
      // The origin's own message takes precedence over a holder's copy.
      if (held != null && (isFromOrigin || !held.isFromOrigin)) {
        held.predecessor = predecessor;
        held.knownMillis = Math.min(held.knownMillis, context.getTimeMillis() - delayMillis);
      }
    }
  }

  public void onBatchRequest(Peer peer, BatchRequest request) {
    for (Digest digest : request.digests()) {
      PooledBatch pooled = pool.findServedBatch(digest);
      if (pooled != null) {
        server.addRequest(peer, pooled, request.isHedged());
        if (peer.getBank() >= 0 && !pooled.holders.contains(peer.getBank())) {
          pool.chargeCopy(pooled, peer.getBank());
        }
        recordFetch(pooled, peer.getBank());
      }
    }
  }

  /** Takes the acknowledgements of a heartbeat of the current epoch. */
  public void onAcknowledgements(Peer peer, List<Heartbeat.Acknowledgement> acknowledgements) {
    if (peer.getBank() >= 0) {
      List<Heartbeat.Acknowledgement> promises = new ArrayList<>(acknowledgements.size());
      for (Heartbeat.Acknowledgement received : acknowledgements) {
        if (received.isCopyNotice()) {
          recordCopyHolder(received.digest(), peer.getBank());
        } else {
          promises.add(received);
        }
      }
      pool.addAcknowledgements(peer.getBank(), promises);
    }
  }

  /** Returns the acknowledgements that no heartbeat has carried yet. */
  public List<Heartbeat.Acknowledgement> pollAcknowledgements() {
    List<Heartbeat.Acknowledgement> polled = createAcknowledgements(pool.pollUnannouncedBatches());
    if (!copyNotices.isEmpty()) {
      copyNotices.addAll(polled);
      polled = List.copyOf(copyNotices);
      copyNotices.clear();
    }
    return polled;
  }

  /**
   * If {@code peer} has just connected, entered the epoch or caught up, sends it this replica's own
   * batches and returns all acknowledgements for it. Otherwise returns none.
   */
  public List<Heartbeat.Acknowledgement> repeatToNewPeer(Peer peer) {
    if (peer.isFarBehind()) {
      sessions.remove(peer);
      return List.of();
    }
    Session session = new Session(peer.getConnectionCount(), context.getEpoch());
    long nowMillis = context.getTimeMillis();
    if (peer.getBank() < 0
        || session.equals(sessions.get(peer))
        || !peer.hasBudget(Budget.REPEATS, nowMillis)) {
      return List.of();
    }
    peer.chargeBudget(Budget.REPEATS, 1, nowMillis);
    sessions.put(peer, session);
    pool.getBatches().stream()
        .filter(this::isOwn)
        .forEach(pooled -> context.getPeers().send(peer, pooled.createMessage(false)));
    return createAcknowledgements(
        pool.getBatches().stream().filter(pooled -> pooled.isChecked).toList());
  }

  /** Fetches those batches of a proposal of {@code leader} that do not arrive soon. */
  public void fetchBatches(List<Digest> digests, int leader) {
    for (Digest digest : digests) {
      if (pool.getBatch(digest) == null) {
        Digest dropped = proposed.addDigest(digest, leader);
        if (dropped != null && findSources(dropped).isEmpty()) {
          fetcher.removeItem(dropped);
        }
        // The leader is often the first known holder, and its uplink carries the proposals.
        fetcher.setBusySeats(BankSet.of(leader));
        fetcher.addItem(digest);
      }
    }
  }

  /** A copy or a fetched block that has overtaken the origin's own message shows a backlog too. */
  private void recordOvertakenBatch(Batch batch) {
    PooledBatch held = pool.findServedBatch(batch.getDigest());
    long nowMillis = context.getTimeMillis();
    lateArrivals.recordArrival(
        batch.getOrigin(),
        held == null ? context.getTimeouts().getDeadlineMillis(0) : nowMillis - held.knownMillis);
  }

  /**
   * Returns when more work is due.
   *
   * @param isChainReady false while this replica fetches whole blocks, and so no batches
   * @param needsChecks false while it executes certified blocks, which need no signature checks
   */
  public long runTasks(int leader, boolean isChainReady, boolean needsChecks) {
    isCatchingUp = !isChainReady;
    if (context.getTimeMillis() >= nextExpiryMillis) {
      nextExpiryMillis = context.getTimeMillis() + context.getTimeouts().unitMillis();
      pool.removeExpired();
      resendOwnBatches();
    }
    pool.getWindow().publishCapacity();
    context.setPacingMillis(pool.getWindow().getPacingMillis());
    context.setQuorumOverloaded(pool.getWindow().isQuorumOverloaded());
    boolean hasBacklog = lateArrivals.hasBacklog();
    // Full uplinks and overloaded origins delay packets, and copies would add to that.
    boolean isSaturated = pool.getWindow().isUplinkSaturated();
    long waitMillis =
        Math.max(
            lateArrivals.getWaitMillis(),
            isSaturated ? context.getTimeouts().unitMillis() : context.getPacingMillis());
    context.setBacklogged(
        isChainReady && hasBacklog && fetcher.getItemCount() > context.getCommittee().getSize());
    long dueMillis =
        Math.min(
            fetcher.sendRequests(waitMillis, hasBacklog || isSaturated),
            server.sendBatches(leader));

    boolean isLeader = leader == context.getPeers().getOwnBank();
    return needsChecks
        ? Math.min(dueMillis, pool.getSignatureQueue().startTasks(pool.getLedger(), isLeader))
        : dueMillis;
  }

  private @Nullable PooledBatch addFromOrigin(Batch batch, BatchQuotas.Reason reason) {
    return pool.getCommitted().isInLatestBlocks(batch.getDigest(), CommittedBatches.ANCESTOR_COUNT)
        ? null
        : pool.addBatch(batch, new BatchQuotas.Account(reason, batch.getOrigin()));
  }

  private boolean addRequested(Batch batch) {
    if (pool.isNeeded(batch.getDigest()) && pool.addAcknowledgedBatch(batch)) {
      return true;
    }
    for (int leader : findProposers(batch.getDigest()).toArray()) {
      if (pool.addBatch(batch, new BatchQuotas.Account(BatchQuotas.Reason.PROPOSED, leader))
          != null) {
        copyNotices.add(Heartbeat.Acknowledgement.createCopyNotice(batch.getDigest()));
        return true;
      }
    }
    return false;
  }

  /** Returns no seat if no proposal needs the batch: a fetched block can commit it meanwhile. */
  private BankSet findProposers(Digest digest) {
    return pool.getCommitted().isInLatestBlocks(digest, CommittedBatches.ANCESTOR_COUNT / 2)
        ? BankSet.EMPTY
        : proposed.findLeaders(digest);
  }

  private BankSet findSources(Digest digest) {
    BankSet proposers = findProposers(digest);
    if (isCatchingUp
        || pool.getBatch(digest) != null
        || (proposers.isEmpty() && !pool.isNeeded(digest))) {
      return BankSet.EMPTY;
    }
    return pool.getAcknowledgements()
        .getHolders(digest)
        .union(proposers)
        .union(proposed.findCopyHolders(digest));
  }

  private void sendRequest(Peer peer, List<Digest> digests, boolean isHedged) {
    int count = Math.min(digests.size(), Message.MAXIMUM_DIGEST_COUNT);
    context
        .getPeers()
        .send(peer, new BatchRequest(List.copyOf(digests.subList(0, count)), isHedged));
  }

  private void recordCopyHolder(Digest digest, int bank) {
    PooledBatch pooled = pool.findServedBatch(digest);
    if (pooled == null) {
      proposed.addCopyHolder(digest, bank);
    } else {
      pooled.copyHolders = pooled.copyHolders.add(bank);
    }
  }

  /** Only more requesters than the fault bound count, so faulty seats cannot frame an origin. */
  private void recordFetch(PooledBatch pooled, int requester) {
    if (pooled.isOrdered
        && pooled.isFromOrigin
        && requester >= 0
        && !pooled.requesters.contains(requester)) {
      pooled.requesters = pooled.requesters.add(requester);
      if (pooled.requesters.size() > Thresholds.getFaultBound(context.getCommittee().getSize())) {
        pool.getQueue(pooled)
            .requireDueBatches(context.getTimeMillis() + context.getTimeouts().getPenaltyMillis());
      }
    }
  }

  /**
   * A batch that too few replicas received is fetched by nobody. A backlogged peer also lacks it,
   * so it is sent again only once, and not on a link where the first copy may still wait.
   */
  private void resendOwnBatches() {
    Timeouts timeouts = context.getTimeouts();
    long beforeMillis =
        context.getTimeMillis()
            - Math.clamp(
                2 * pool.getWindow().getDelayMillis(),
                timeouts.getResendMillis(),
                timeouts.getDeadlineMillis(0));
    List<Peer> idlePeers =
        context.getPeers().getReachablePeers().stream()
            .filter(
                peer -> context.getEnvironment().getQueuedBytes(peer.getKey(), Priority.BATCH) == 0)
            .toList();
    for (PooledBatch pooled : pool.getBatches()) {
      if (isOwn(pooled)
          && !pooled.isResent
          && !pooled.isOrdered
          && pooled.arrivalMillis < beforeMillis
          && !pool.getAcknowledgements().hasCorrectHolder(pooled.getDigest())) {
        pooled.isResent = true;
        BatchMessage message = pooled.createMessage(false);
        idlePeers.stream()
            .filter(peer -> !pooled.holders.contains(peer.getBank()) && !peer.isFarBehind())
            .forEach(peer -> context.getPeers().send(peer, message));
      }
    }
  }

  private boolean isOwn(PooledBatch pooled) {
    return pooled.isFromOrigin && pooled.batch.getOrigin() == context.getPeers().getOwnBank();
  }

  private List<Heartbeat.Acknowledgement> createAcknowledgements(Collection<PooledBatch> batches) {
    long nowMillis = context.getTimeMillis();
    return batches.stream()
        .filter(pooled -> pooled.isAuthentic && pooled.expiryMillis > nowMillis)
        .map(
            pooled ->
                new Heartbeat.Acknowledgement(
                    pooled.getDigest(),
                    Math.clamp(pooled.expiryMillis - nowMillis, 0, Integer.MAX_VALUE),
                    pooled.isFromOrigin))
        .toList();
  }
}
