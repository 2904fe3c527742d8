package org.zinnia.consensus;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.CommittedAccount;
import org.zinnia.consensus.api.FlowMetric;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.consensus.api.ReplicaSetup;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.chain.AccountReader;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.engine.ConsensusInstance;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.UpgradeStage;
import org.zinnia.consensus.recovery.EpochChange;
import org.zinnia.ledger.api.GatewayState;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.release.Release;
import org.zinnia.protocol.release.UpgradeApproval;

/**
 * One replica's deterministic core. The host delivers events and then calls {@link #runTasks}. All
 * methods belong to one thread, except where noted.
 */
public final class Replica {
  /** Periodic work runs this many times in each gossip interval. */
  private static final int TICKS_PER_GOSSIP_INTERVAL = 5;

  /** With more committed blocks to execute, a batch is certified before this replica can vote. */
  private static final int MAXIMUM_CHECKING_LAG = 8;

  private static final long FLOW_SAMPLE_MILLIS = 1_000;

  private final IntervalTimer flowSampleTimer = new IntervalTimer(FLOW_SAMPLE_MILLIS);
  private final ReplicaParts parts;
  private final ReplicaContext context;
  private final EpochManager epochs;
  private final Gossip gossip;
  private final Heartbeats heartbeats;
  private final MessageRouter router;
  private final StatusTracker statusTracker;
  private final RecoveryTimeline timeline;
  private final GatewayKeys gatewayKeys;
  private volatile ChainHead head;
  private long nextTickMillis;
  private boolean hasLateChecks;

  /** The highest checkpoint that was known while nothing committed. */
  private long stalledCheckpointHeight;

  /** Loads the store; an empty store starts at the genesis block. */
  public Replica(ReplicaSetup setup) {
    parts = new ReplicaParts(setup);
    context = parts.context;
    epochs = new EpochManager(parts);
    gossip = new Gossip(parts, epochs);
    heartbeats = new Heartbeats(parts, epochs);
    router = new MessageRouter(parts, epochs, gossip, heartbeats);
    statusTracker = new StatusTracker(parts, epochs);
    timeline = new RecoveryTimeline(parts, epochs);
    gatewayKeys = parts.executor.getLedger().getGatewayKeys();
    head = createHead();
    nextTickMillis = context.getTimeMillis();
  }

  /** {@code key} is the transport key of any admitted peer, with or without a seat. */
  public void onPeerConnected(PublicKey key) {
    context.getPeers().setConnected(key, true);
    Peer peer = context.getPeers().getPeer(key);
    if (peer != null) {
      heartbeats.onPeerConnected(peer);
      gossip.onPeerConnected(peer);
      parts.upgrades.onPeerConnected(peer);
    }
  }

  public void onPeerDisconnected(PublicKey key) {
    context.getPeers().setConnected(key, false);
    parts.upgrades.onPeerDisconnected(key);
  }

  /** A connection starts without a datagram path, on a fallback that may not carry the peak. */
  public void onDatagramPathChanged(PublicKey key, boolean isUp) {
    Peer peer = context.getPeers().getPeer(key);
    if (peer != null) {
      peer.setDatagramPath(isUp);
    }
  }

  /**
   * Returns whether this replica's machine has been slow for about a second, while most others are
   * not.
   */
  public boolean isDegraded() {
    return context.getSlowness().isSlowerThanPeers();
  }

  public void onMessage(PublicKey key, Message message) {
    Peer peer = context.getPeers().getPeer(key);
    if (peer == null) {
      return;
    }
    if (!peer.admitMessage(context.getTimeMillis())) {
      context.getPeers().throttlePeer(peer);
      return;
    }
    try {
      router.routeMessage(peer, message);
    } catch (InvalidDataException exception) {
      context.rejectPeerData(peer, message.getClass().getSimpleName(), exception);
      if (!message.isBulk()) {
        peer.chargeSignatureChecks(message.encode().length, context.getTimeMillis());
      }
    }
    epochs.applyPendingChanges();
  }

  /** Asks the other replicas to pass over this one as a leader, for instance before it stops. */
  public void setDeclining(boolean isDeclining) {
    context.setDeclineRequested(isDeclining);
  }

  /** Returns whether the batch is held, or was committed recently. */
  public boolean isBatchKnown(Digest digest) {
    return parts.batchPool.isKnown(digest);
  }

  /**
   * Does the work that events and time have made possible. Returns when to call it again at the
   * latest.
   */
  public long runTasks() {
    long nowMillis = context.getTimeMillis();
    boolean isTick = nowMillis >= nextTickMillis;
    if (isTick) {
      nextTickMillis =
          nowMillis
              + Math.max(1, context.getConfig().gossipIntervalMillis() / TICKS_PER_GOSSIP_INTERVAL);
      runTimers();
      hasLateChecks = parts.batchPool.hasLateChecks();
    }
    context.getSlowness().updateLevel(hasLateChecks);
    epochs.applyPendingChanges();
    gossip.announceFreeze();
    parts.fetcher.setRecovering(statusTracker.isStale());
    boolean hasMoreWork = runCommitter();
    long proposalMillis = runConsensus();
    // A commit certificate can have been waiting for the proposal that was just validated.
    hasMoreWork = hasMoreWork || runCommitter();
    parts.finalizer.runTasks();
    parts.backfill.runTasks();
    epochs.applyPendingChanges();
    ConsensusInstance main = epochs.getMain();
    // A replica that is late with its replay has no use yet for the batches of the others.
    boolean needsBatches =
        !epochs.isFrozen() && main.isChainReady() && !parts.executor.isDerivingReplay();
    boolean needsChecks =
        needsBatches && parts.committer.getRemainingCount() <= MAXIMUM_CHECKING_LAG;
    long batchMillis = parts.dissemination.runTasks(main.getLeader(), needsBatches, needsChecks);
    long dueMillis = Math.min(Math.min(proposalMillis, batchMillis), heartbeats.runTasks());
    // An uncommitted block will cause another vote soon.
    boolean expectsVote = parts.executor.streamSpeculativeBlocks().findAny().isPresent();
    long deferralMillis = expectsVote ? context.getTimeouts().getAttestationDeferralMillis() : 0;
    dueMillis = Math.min(dueMillis, parts.signer.flush(deferralMillis));
    timeline.reportSteps();
    publishChanges(isTick);
    dueMillis = Math.min(dueMillis, parts.readIndex.runTasks(statusTracker.isActive()));
    return hasMoreWork ? nowMillis : Math.min(nextTickMillis, dueMillis);
  }

  /**
   * Returns whether the peer is a proven culprit, whose frames the host can drop undecoded. Any
   * thread.
   */
  public boolean isQuarantined(PublicKey peer) {
    return context.getPeers().isQuarantined(peer);
  }

  /**
   * Returns whether the peer is beyond its rate of messages, or of invalid ones. The host should
   * pause reading, because decoding a flood costs more than dropping it. Any thread.
   */
  public boolean isThrottled(PublicKey peer) {
    return context.getPeers().isThrottled(peer);
  }

  /** Returns this replica's seat, or -1. */
  public int getBank() {
    return context.getPeers().getOwnBank();
  }

  /**
   * Returns why the entry would be skipped if it executed now, or null. It finds only the used ids
   * of the newest blocks, and never reads the payment index.
   */
  public @Nullable Outcome checkAdmission(Batch batch, int index) {
    return checkAdmission(batch, index, 0);
  }

  /** The same, for a caller that has found the id unused up to {@code searchedHeight}. */
  public @Nullable Outcome checkAdmission(Batch batch, int index, long searchedHeight) {
    return parts.executor.getLedger().checkAdmission(batch, index, searchedHeight);
  }

  /**
   * Sends a batch of this replica's gateways to all. Returns false if the replica is neither
   * writable nor {@linkplain ReplicaStatus#isReplayDerived at the end of a replay}, has no seat, or
   * has too many uncommitted batches.
   */
  public boolean submitBatch(Batch batch) {
    return statusTracker.acceptsBatches()
        && !batch.isLegacy()
        && batch.getEpoch() == context.getEpoch()
        && batch.getOrigin() == getBank()
        && parts.dissemination.submitBatch(batch);
  }

  /** Returns whether the batch is in the pool, which it leaves when it commits or expires. */
  public boolean isBatchPending(Digest digest) {
    return parts.batchPool.getBatch(digest) != null;
  }

  /** Returns whether one of the latest blocks has the batch, so that no block may repeat it yet. */
  public boolean isBatchRecentlyCommitted(Digest digest) {
    return parts.batchPool.isKnown(digest) && !isBatchPending(digest);
  }

  /** Returns how many more entries the host should submit now, to avoid an overload. Any thread. */
  public int getSubmissionCapacity() {
    return parts.dissemination.getSubmissionCapacity();
  }

  /**
   * Takes the certificate of a presented receipt as evidence. Throws {@link InvalidDataException}
   * if it is invalid.
   *
   * @param presenter the bank whose gateway has presented it, or a constant of {@link
   *     LateCertificates}
   */
  public void submitCertificate(Certificate certificate, int presenter) {
    router.routeReceiptCertificate(certificate, presenter);
    epochs.applyPendingChanges();
  }

  /** The same for the operator. */
  public void submitCertificate(Certificate certificate) {
    submitCertificate(certificate, LateCertificates.OPERATOR);
  }

  /** Throws {@link InvalidDataException} if the proof is invalid. */
  public void submitProof(Proof proof) {
    proof.verify(context.getVerifier());
    parts.proofs.addProof(proof);
    epochs.applyPendingChanges();
  }

  /** Runs {@code onDurable} once the submitted certificates and proofs survive a power loss. */
  public void syncEvidence(Runnable onDurable) {
    parts.unreachedCertificates.saveCertificates(/* minimumAgeMillis= */ 0);
    parts.signer.runAfterSync(onDurable);
  }

  /** Freezes the epoch. Throws {@link InvalidDataException} if the change is invalid. */
  public void submitCommitteeChange(CommitteeChange change) {
    parts.governance.submitChange(change);
    epochs.applyPendingChanges();
  }

  /** Throws {@link InvalidDataException} if the waiver is invalid. */
  public void submitWaiver(Waiver waiver) {
    parts.governance.submitWaiver(waiver, parts.proofs.getProvenSeats());
    epochs.applyPendingChanges();
  }

  /**
   * Starts the agreement on {@code approval}, unless it is obsolete. Throws {@link
   * InvalidDataException} if it is invalid.
   */
  public void submitUpgrade(UpgradeApproval approval) {
    parts.upgrades.addApproval(approval);
    epochs.applyPendingChanges();
  }

  /** The same for the approval with which a peer of a higher protocol version refused a dial. */
  public void onPeerUpgraded(PublicKey peer, UpgradeApproval approval) {
    parts.upgrades.onPeerApproval(peer, approval, UpgradeStage.SWITCHED);
    epochs.applyPendingChanges();
  }

  /** Tells present and future peers the running release and {@code staged}. */
  public void announceReleases(@Nullable Release staged) {
    parts.upgrades.announceReleases(staged);
  }

  public ReplicaStatus getStatus() {
    return statusTracker.refreshStatus();
  }

  /** Any thread. */
  public ChainHead getHead() {
    return head;
  }

  /** Any thread. */
  public GatewayKeys getGatewayKeys() {
    return gatewayKeys;
  }

  /**
   * Passes true to {@code callback} once a quorum has confirmed that the head contains every block
   * that was saved before this call. Passes false after 3 s, or if the replica is not ACTIVE. The
   * callback runs in {@link #runTasks}.
   */
  public void confirmRead(Consumer<Boolean> callback) {
    parts.readIndex.addRead(callback);
  }

  /** Reads the committed state, or the certified checkpoint while reads are stale. */
  public CommittedAccount readAccount(long accountId) {
    if (statusTracker.isStale()) {
      CertifiedSnapshot checkpoint = parts.checkpointer.getCheckpoint();
      LedgerSnapshot snapshot =
          checkpoint == null ? parts.executor.getGenesisSnapshot() : checkpoint.snapshot();
      return new CommittedAccount(
          snapshot.getAccount(accountId), snapshot.getEpoch(), snapshot.getHeight(), true);
    }
    return new CommittedAccount(
        AccountReader.readCommitted(parts.executor, accountId),
        context.getEpoch(),
        parts.executor.getCommittedId().height(),
        false);
  }

  /** Reads the committed state. */
  public boolean isBankSuspended(int bank) {
    return parts.executor.getLedger().isSuspended(bank, parts.executor.getCommittedId().height());
  }

  /** Reads the committed state. */
  public Retention getRetention() {
    return parts.executor.getLedger().findRetention(parts.executor.getCommittedId().height());
  }

  /** Reads the committed state, but the used numbers include those of uncommitted blocks. */
  public @Nullable GatewayState readGateway(int gatewayId) {
    return parts
        .executor
        .getLedger()
        .getGateway(gatewayId, parts.executor.getCommittedId().height());
  }

  private void runTimers() {
    context.getPeers().endThrottling();
    context.getRoundTrips().sendPings();
    EpochChange change = epochs.getChange();
    Certificate checkpoint = parts.checkpointer.getHighestCertificate();
    if (checkpoint != null) {
      parts.snapshotFetcher.considerCheckpoint(checkpoint, parts.committer.pollStoredTip());
      if (checkpoint.getRank().height() <= parts.executor.getCommittedId().height()) {
        parts.detector.examineCertificate(checkpoint);
      }
    }
    parts.snapshotFetcher.runTimers();
    parts.fetcher.runTimers();
    parts.paymentRuns.runTimers();
    if (parts.committer.isReconciled()) {
      parts.presentedCommits.runTimers();
    }
    parts.syncServer.runTimers();
    parts.checkpointer.runTimers();
    parts.finalizer.runTimers();
    parts.unreachedCertificates.runTimers();
    parts.retainedCommits.runTimers();
    parts.detector.runTimers();
    parts.displacedCommits.runTimers();
    if (change == null) {

      parts.pruner.runTimers();
      parts.unreachedCertificates.listCommits().stream()
          .filter(presented -> parts.fetcher.getHeader(presented.getBlockId()) != null)
          .forEach(epochs.getMain()::onCertificate);
      boolean isCaughtUp = !parts.snapshotFetcher.isActive() && epochs.getMain().isChainReady();
      parts.rejoin.runTimers(epochs.getMain(), isCaughtUp);
    } else {
      // A frozen chain never reaches them, and the detector forgets its checks at a restart.
      parts.unreachedCertificates.listCommits().forEach(parts.detector::examineCertificate);
      parts.rejoin.runFrozenTimers(change.getRule());
    }
    parts.upgrades.runTimers();
    gossip.runTimers();
    if (flowSampleTimer.tryRestart(context.getTimeMillis())) {
      reportFlowSample();
    }
  }

  private void reportFlowSample() {
    Map<FlowMetric, Long> values = new EnumMap<>(FlowMetric.class);
    parts.dissemination.addMetrics(values);
    values.put(FlowMetric.UNIT_MILLIS, context.getTimeouts().unitMillis());
    values.put(FlowMetric.LAG_BLOCKS, parts.committer.getRemainingCount());
    values.put(FlowMetric.SLOW, context.getSlowness().isSlow() ? 1L : 0L);
    context.getListener().onFlowSample(values);
  }

  private boolean runCommitter() {
    if (epochs.isHalted() || parts.snapshotFetcher.isActive()) {
      epochs.applyPendingChanges();
      return false;
    }
    boolean hasMoreWork = parts.committer.runTasks(epochs.isFrozen());
    Certificate checkpoint = parts.checkpointer.getHighestCertificate();
    // The highest commit certificate can be of a branch that no replica holds any more.
    if (checkpoint != null && statusTracker.isStalled()) {
      stalledCheckpointHeight = checkpoint.getRank().height();
    }
    if (checkpoint != null
        && (epochs.isFrozen()
            || parts.executor.getCommittedId().height() < stalledCheckpointHeight)) {
      hasMoreWork |= parts.committer.reachCheckpoint(checkpoint);
    }
    epochs.applyPendingChanges();
    return hasMoreWork;
  }

  private long runConsensus() {
    EpochChange change = epochs.getChange();
    if (change == null) {
      return epochs.getMain().runTasks();
    }
    CertifiedSnapshot checkpoint = parts.checkpointer.getCheckpoint();
    change.prefetchBranch(
        epochs.getConflict(), checkpoint == null ? 0 : checkpoint.snapshot().getHeight());
    EpochRecord record = change.runTasks();
    if (record == null) {
      return Long.MAX_VALUE;
    }
    epochs.adoptRecord(record);
    return context.getTimeMillis();
  }

  private void publishChanges(boolean isTick) {
    boolean isStaleChanged = head.isStale() != statusTracker.isStale();
    boolean isEpochChanged = head.history().getEpoch() != context.getEpoch();
    if (parts.changes.takeHeadChange() || isStaleChanged) {
      head = createHead();
      context.getListener().onHeadChanged(head);
    }
    if (isTick || isStaleChanged || isEpochChanged) {
      statusTracker.refreshStatus();
    }
  }

  private ChainHead createHead() {
    return new ChainHead(
        context.getHistory(),
        parts.committer.getCertificate(),
        parts.finalizer.getCertificate(),
        parts.checkpointer.getCheckpoint(),
        parts.proofs.getProofs(),
        parts.governance.getChanges(),
        statusTracker.isStale(),
        parts.getPaymentWindow());
  }
}
