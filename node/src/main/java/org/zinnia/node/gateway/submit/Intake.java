package org.zinnia.node.gateway.submit;

import io.grpc.Status;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.grpc.Wire;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.history.receipt.RecentResults;
import org.zinnia.io.NettyTransport;
import org.zinnia.node.gateway.common.BacklogPhase;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.GatewayThreads;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.gateway.submit.RequestQueue.QueuedRequest;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.hash.MerkleTree;
import org.zinnia.storage.archive.ArchiveWaits;
import org.zinnia.transport.api.LinkLoad;
import org.zinnia.transport.api.PeerConnection;

/**
 * The thread that owns the submit streams and their pending entries. Requests wait in their
 * sockets, or in a queue if they come through the general gRPC server, until it drains them once
 * for each batch interval. Each of its tasks ends with one message for each stream that has news.
 */
public final class Intake implements ReplicaListener, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Intake.class);

  private static final long RETRY_INTERVAL_MILLIS = 250;
  private static final long DEGRADATION_INTERVAL_MILLIS = 100;

  private record CommittedBlock(FullBlock block, @Nullable MerkleTree results) {}

  private final ReplicaHost host;
  private final ReplicaViews views;
  private final RecentResults recentResults;
  private final EventLoop thread;
  private final ScheduledThreadPoolExecutor admissionThreads;
  private final ScheduledThreadPoolExecutor sweepThreads;
  private final ScheduledThreadPoolExecutor lookupThread =
      GatewayThreads.createScheduler("zinnia-gateway-lookup", 1);
  private final ScheduledThreadPoolExecutor archiveLookupThread =
      GatewayThreads.createScheduler("zinnia-gateway-archive", 1);
  private final RequestQueue requests = new RequestQueue();
  private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
  private final PendingTable pending = new PendingTable();
  private final GatewayCapacity capacity = new GatewayCapacity(getTimeMillis());
  private final SessionTable sessions;
  private final FinalProofSender finalProofs;
  private final Responder responder;
  private final Batcher batcher;
  private final BlockAnswers blockAnswers;
  private final BacklogPhase backlog;

  /** Core thread only: the committed blocks that no head has proven yet. */
  private final List<CommittedBlock> committedBlocks = new ArrayList<>();

  /** Core thread only. */
  private long finalHeight;

  /** What a failed task leaves here precedes the requests that are still queued. */
  private Queue<QueuedRequest> takenRequests = new ArrayDeque<>();

  private volatile long oldestWaitMillis;
  private volatile int callerWaitMillis;
  private volatile boolean hasFullLinks;
  private ReplicaState announcedState;
  private int announcedEpoch;
  private boolean holdsEntries;
  private boolean isDelayAnnounced;
  private boolean isCheckingDegradation;

  public Intake(ReplicaHost host, ReplicaViews views, ChainAccess chain, BacklogPhase backlog) {
    this.backlog = backlog;
    this.host = host;
    this.views = views;
    recentResults = chain.getRecentResults();
    thread =
        NettyTransport.createDeferringLoops(
                "zinnia-gateway",
                1,
                Duration.ofMillis(host.getConfig().batchIntervalMillis()),
                false)
            .next();
    admissionThreads =
        GatewayThreads.createScheduler(
            "zinnia-gateway-admission", Math.max(1, host.getConfig().workerThreads() / 2));
    sessions = new SessionTable(views);
    finalProofs = new FinalProofSender(sessions);
    responder = new Responder(host, pending, sessions, finalProofs);
    // One gateway's old receipts must not make all repeats wait for the object store.
    lookupThread.execute(ArchiveWaits::forbidWaits);
    ReceiptLookup archiveLookup =
        new ReceiptLookup(
            host, chain, responder, archiveLookupThread, this::executeAfterPoll, null);
    ReceiptLookup lookup =
        new ReceiptLookup(
            host, chain, responder, lookupThread, this::executeAfterPoll, archiveLookup);
    RepeatResolver repeats =
        new RepeatResolver(host, pending, responder, lookup, this::executeTask);
    blockAnswers = new BlockAnswers(pending, sessions, responder, repeats);
    int sweepThreadCount = Math.clamp(host.getConfig().workerThreads() / 2, 2, 4);
    sweepThreads = GatewayThreads.createWorkerScheduler("zinnia-gateway-sweep", sweepThreadCount);
    BulkLookups bulkLookups =
        new BulkLookups(
            new BulkReader(host, chain),
            sessions,
            responder,
            new LookupPacer(new PacerEnvironment()),
            () -> backlog.isPausingLookups(getTimeMillis()),
            backlog::hasLateReceipts,
            sweepThreads,
            sweepThreadCount,
            this::executeAfterPoll);
    batcher =
        new Batcher(
            host,
            pending,
            sessions,
            responder,
            repeats,
            bulkLookups,
            admissionThreads,
            this::executeTask);
    ReplicaStatus status = host.getStatus();
    announcedState = status.state();
    announcedEpoch = status.epoch();
    thread.scheduleWithFixedDelay(() -> runTask(this::enforceLimits), 1, 1, TimeUnit.SECONDS);
    thread.scheduleWithFixedDelay(
        () ->
            runTask(
                () -> {
                  repeats.retryLookups();
                  bulkLookups.resumeSweep();
                }),
        RETRY_INTERVAL_MILLIS,
        RETRY_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
    thread.scheduleWithFixedDelay(
        () -> runTask(() -> finalProofs.sendOverdueProofs(chain.createReader(host.getHead()))),
        FinalProofSender.MAXIMUM_DELAY_MILLIS / 2,
        FinalProofSender.MAXIMUM_DELAY_MILLIS / 2,
        TimeUnit.MILLISECONDS);
    thread.scheduleWithFixedDelay(
        () -> runTask(this::checkDegradation),
        DEGRADATION_INTERVAL_MILLIS,
        DEGRADATION_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
    thread.scheduleWithFixedDelay(
        () ->
            runTask(
                () -> {
                  updateBacklog();
                  updateTurnPolicy();
                }),
        RETRY_INTERVAL_MILLIS,
        RETRY_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  public EventLoop getLoop() {
    return thread;
  }

  /**
   * Returns the recent time from an entry's arrival to its receipt, or 0 without receipts. An entry
   * that has waited longer counts too: a replica that loses batches is not fast. Any thread.
   */
  public int getLatencyMillis() {
    int receiptMillis = responder.getLatency().getLatencyMillis(getTimeMillis());
    return receiptMillis == 0 ? 0 : Math.clamp(oldestWaitMillis, receiptMillis, Integer.MAX_VALUE);
  }

  /** Returns how long the oldest batched entry has waited, or 0. Any thread. */
  public int getOldestWaitMillis() {
    return Math.clamp(oldestWaitMillis, 0, Integer.MAX_VALUE);
  }

  /** Returns the median time that entries wait at this bank's gateways. Any thread. */
  public int getCallerWaitMillis() {
    return callerWaitMillis;
  }

  /**
   * Returns whether the replica serves its share of the gateways, or its links are full. Any
   * thread.
   */
  public boolean isAtCapacity() {
    return sessions.isAtCapacity() || hasFullLinks;
  }

  /** Any thread. */
  public Map<String, Long> getRefusalCounts() {
    return responder.refusals.getCounts();
  }

  /** Any thread. */
  public Map<String, Long> getRejectionCounts() {
    return responder.rejections.getCounts();
  }

  /** Asks the gateways to move to other replicas. It still takes their entries. Any thread. */
  public void dismissGateways() {
    views.markStopping();
    executeTask(sessions::beginAllResponses);
  }

  /**
   * Returns whether no entry waits for its receipt, and no request has just arrived. Any thread.
   */
  public boolean isIdle() {
    return !isDrainScheduled.get() && !pending.hasEntries();
  }

  /**
   * Waits for the task that has made the intake idle, which sends its responses only at its end.
   */
  public void waitForResponses(long timeoutSeconds) {
    thread.submit(() -> {}).awaitUninterruptibly(timeoutSeconds, TimeUnit.SECONDS);
  }

  void openSession(SubmitSession session) {
    executeTask(() -> sessions.addSession(session));
  }

  public void closeSession(SubmitSession session) {
    closeSession(session, Status.CANCELLED);
  }

  void closeSession(SubmitSession session, Status status) {
    executeTask(() -> sessions.closeSession(session, status));
  }

  void resumeSending(SubmitSession session) {
    executeTask(() -> sessions.beginResponse(session));
  }

  void queueRequest(SubmitSession session, Wire.@Nullable SubmitRequest request) {
    for (SubmitSession evicted : requests.addRequest(session, request)) {
      closeSession(
          evicted,
          Status.RESOURCE_EXHAUSTED.withDescription(
              "the replica has too many queued request bytes; retry"));
    }
    if (!isDrainScheduled.get() && isDrainScheduled.compareAndSet(false, true)) {
      executeTask(this::drainRequests);
    }
  }

  @Override
  public void onBlockCommitted(FullBlock block, @Nullable MerkleTree results) {
    if (results != null && !block.getHeader().hasFlag(BlockHeader.REPLAY)) {
      recentResults.addBlock(block, results);
    }
    // An entry that becomes pending later finds this block through its used id.
    // That includes every entry of a replay block.
    if (pending.hasEntries()
        && !block.batches().isEmpty()
        && !block.getHeader().hasFlag(BlockHeader.REPLAY)) {
      committedBlocks.add(new CommittedBlock(block, results));
    }
  }

  @Override
  public void onHeadChanged(ChainHead head) {
    ChainReader reader = new ChainReader(host.getStore(), head);
    // While entries wait, the final proofs share the messages of the next block's receipts.
    if (reader.getFinalHeight() != finalHeight && !pending.hasEntries()) {
      executeTask(() -> finalProofs.sendProofs(reader));
    }
    finalHeight = reader.getFinalHeight();
    if (committedBlocks.isEmpty()) {
      return;
    }
    // A replica that catches up commits a certified block's ancestors before it has their proof.
    long endHeight = reader.getReadableHeight();
    int epoch = head.history().getEpoch();
    Predicate<CommittedBlock> isDue =
        entry ->
            entry.block.getHeader().height() <= endHeight
                || entry.block.getHeader().epoch() < epoch;
    List<CommittedBlock> blocks = committedBlocks.stream().filter(isDue).toList();
    committedBlocks.removeIf(isDue);
    executeTask(
        () -> {
          blocks.forEach(
              committed -> blockAnswers.answerEntries(committed.block, committed.results, reader));
          finalProofs.sendProofs(reader);
        });
  }

  @Override
  public void onStatusChanged(ReplicaStatus status) {
    executeTask(() -> announceStatus(status));
  }

  @Override
  public void close() {
    GatewayThreads.stopLoops(thread.parent());
    GatewayThreads.stopScheduler(admissionThreads);
    GatewayThreads.stopScheduler(sweepThreads);
    GatewayThreads.stopScheduler(lookupThread);
    GatewayThreads.stopScheduler(archiveLookupThread);
  }

  /**
   * The loop runs queued tasks for up to a second before it polls its sockets and timers. A
   * producer that always has another task must therefore go through a timer, set on the loop
   * itself.
   */
  void executeAfterPoll(Runnable task) {
    executeTask(() -> thread.schedule(() -> runTask(task), 0, TimeUnit.MILLISECONDS));
  }

  private void executeTask(Runnable task) {
    try {
      thread.execute(() -> runTask(task));
    } catch (RejectedExecutionException exception) {
      LOGGER.debug("dropped a task because the gateway server is closed");
    }
  }

  private void runTask(Runnable task) {
    try {
      task.run();
      ChainHead head = host.getHead();
      sessions.updateHorizon(host.getStore(), head);
      sessions.sendResponses(head, announcedState, holdsEntries);
    } catch (RuntimeException exception) {
      LOGGER.error("a gateway task failed; its entries will expire", exception);
    }
  }

  /** The first request after a pause is batched at once; later ones wait for the batch interval. */
  private void drainRequests() {
    if (takenRequests.isEmpty()) {
      takenRequests = requests.takeRequests();
    }
    if (takenRequests.isEmpty() && !pending.hasQueuedEntries()) {
      isDrainScheduled.set(false);
      if (!requests.isEmpty() && isDrainScheduled.compareAndSet(false, true)) {
        executeTask(this::drainRequests);
      }
      return;
    }
    thread.schedule(
        () -> runTask(this::drainRequests),
        host.getConfig().batchIntervalMillis(),
        TimeUnit.MILLISECONDS);
    ReplicaStatus status = host.getStatus();
    // Held entries wait for announceStatus, which sees every change of the status in order.
    int epoch = holdsEntries ? announcedEpoch : status.epoch();
    Batcher.Mode mode =
        holdsEntries
            ? Batcher.Mode.HOLDING
            : views.isWritable(status) ? Batcher.Mode.WRITING : Batcher.Mode.REFUSING;
    long nowMillis = getTimeMillis();
    startInterval(epoch, nowMillis);
    while (!takenRequests.isEmpty()) {
      handleRequest(takenRequests.remove(), mode, epoch, nowMillis);
    }
    finishInterval(epoch, nowMillis);
    updateBacklog();
  }

  /** The queues leave half of the budget to the interval's requests, of which most are small. */
  private void startInterval(int epoch, long nowMillis) {
    int budget = Math.min(takeBatchLimit(), batcher.getCapacity());
    boolean isPrompt =
        Math.max(oldestWaitMillis, getLatencyMillis()) < BacklogPhase.BUSY_LATENCY_MILLIS;
    pending.startInterval(budget, isPrompt || backlog.isActive());
    batcher.addQueuedGroups(epoch, budget / 2, nowMillis);
  }

  private void finishInterval(int epoch, long nowMillis) {
    batcher.addQueuedGroups(epoch, 0, nowMillis);
    batcher.flushGroups(epoch);
  }

  private int takeBatchLimit() {
    if (!holdsEntries) {
      return backlog.takeBatchLimit();
    }
    ReplicaStatus status = host.getStatus();
    boolean canBatchEarly =
        status.isReplayDerived() && status.epoch() == announcedEpoch && !host.isDiskLow();
    return canBatchEarly && pending.hasQueuedEntries() ? backlog.takeEarlyLimit() : 0;
  }

  /** The work of a start or a recovery says nothing about the machine. */
  private boolean isSteady() {
    return host.getStatus().isWritable() && !backlog.isActive();
  }

  private void checkDegradation() {
    if (!isCheckingDegradation) {
      isCheckingDegradation = true;
      host.callReplica(Replica::isDegraded)
          .exceptionally(_ -> false)
          .thenAcceptAsync(
              isDegraded -> {
                isCheckingDegradation = false;
                hasFullLinks = isSteady() && areLinksFull();
                if (views.recordDegradation(isDegraded && isSteady(), getTimeMillis())) {
                  sessions.beginAllResponses();
                }
              },
              this::executeTask);
    }
  }

  /** Faulty peers can slow only their own links. */
  private boolean areLinksFull() {
    return host.getTransport().listConnections().stream()
            .filter(connection -> connection.load() != LinkLoad.NORMAL)
            .mapToInt(PeerConnection::bank)
            .distinct()
            .count()
        > Thresholds.getFaultBound(host.getStatus().committee().getSize());
  }

  private void updateBacklog() {
    long nowMillis = getTimeMillis();
    oldestWaitMillis = pending.pollOldestWaitMillis(nowMillis);
    sessions.updateLag(backlog.isActive() ? 0 : oldestWaitMillis);
    int receiptMillis = responder.getLatency().getLatencyMillis(nowMillis);
    backlog.recordLoad(pending.hasQueuedEntries(), receiptMillis, nowMillis);
  }

  private void updateTurnPolicy() {
    TurnPolicy policy = sessions.createTurnPolicy();
    pending.setTurnPolicy(policy);
    callerWaitMillis = policy.getLocalWaitMillis();
  }

  private void handleRequest(QueuedRequest queued, Batcher.Mode mode, int epoch, long nowMillis) {
    SubmitSession session = queued.session();
    Wire.SubmitRequest request = queued.request();
    if (request == null) {
      sessions.beginResponse(session).recordEndOfInput();
    } else if (!session.isClosed()) {
      if (!session.hasStarted()) {
        sessions.beginResponse(session);
      }
      session.recordRequest(request);
      if (request.getHasBacklog()) {
        backlog.recordCallerBacklog(nowMillis);
      }
      try {
        batcher.addRequest(session, request, mode, epoch, nowMillis);
      } catch (InvalidDataException exception) {
        sessions.closeSession(
            session, Status.INVALID_ARGUMENT.withDescription(exception.getMessage()));
      }
    }
  }

  private void announceStatus(ReplicaStatus status) {
    long nowMillis = getTimeMillis();
    // A replica that ends its replay late first fetches the blocks that the others have added
    // since.
    boolean keepsHolding =
        holdsEntries && status.state() == ReplicaState.SYNCING && status.epoch() == announcedEpoch;
    boolean canHold = keepsHolding || views.canHoldEntries(status);
    if (status.isWritable()) {
      backlog.recordWritable(status.epoch(), nowMillis);
    } else {
      backlog.recordUnwritable(canHold, nowMillis);
    }
    if (status.finality().isDelayed() != isDelayAnnounced) {
      isDelayAnnounced = !isDelayAnnounced;
      sessions.beginAllResponses();
    }
    if (status.state() == announcedState
        && status.epoch() == announcedEpoch
        && canHold == holdsEntries) {
      return;
    }
    // An epoch change drops the unordered batches.
    if (!keepsHolding && (!status.isWritable() || status.epoch() != announcedEpoch)) {
      pending
          .listEntries(_ -> true)
          .forEach(entry -> responder.refuseEntry(entry, Wire.Refusal.Reason.REASON_NOT_WRITABLE));
    }
    announcedState = status.state();
    announcedEpoch = status.epoch();
    holdsEntries = canHold;
    sessions.beginAllResponses();
    if (pending.hasQueuedEntries()) {
      startInterval(announcedEpoch, nowMillis);
      finishInterval(announcedEpoch, nowMillis);
    }
  }

  private void enforceLimits() {
    long nowMillis = getTimeMillis();
    for (PendingEntry entry : pending.listEntries(entry -> entry.hasExpired(backlog, nowMillis))) {
      responder.refuseEntry(
          entry,
          entry.stage == PendingEntry.Stage.QUEUED
              ? Wire.Refusal.Reason.REASON_OVERLOADED
              : Wire.Refusal.Reason.REASON_EXPIRED);
    }
    if (!backlog.isInOutage()) {
      pending.decayLimit();
    }
    pending.removeAnsweredEntries();
    sessions.closeFinishedSessions();
    sessions.closeSlowSessions();
    sessions.closeRevokedSessions(host);
    updateCapacity(nowMillis);
  }

  private void updateCapacity(long nowMillis) {
    ReplicaStatus status = host.getStatus();
    capacity.recordUplink(
        host.getTransport().getCounters().sentBytes.sum(), hasFullLinks, isSteady(), nowMillis);
    if (views.recordUplinkBusy(capacity.isUplinkBusy())) {
      sessions.beginAllResponses();
    }
    sessions.updateCapacity(
        Objects.requireNonNullElse(host.findLocalSeat(status), -1),
        capacity.computeCapacity(
            host.getGatewayKeys().countKeysByBank(),
            status.committee().getBanks().subtract(status.unreachable()).size()));
  }

  static long getTimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private final class PacerEnvironment implements LookupPacer.Environment {
    @Override
    public long getTimeMillis() {
      return Intake.getTimeMillis();
    }

    @Override
    public boolean isUplinkFull() {
      return areLinksFull();
    }

    @Override
    public boolean isLocalBank(int bank) {
      return Objects.equals(host.findLocalSeat(host.getStatus()), bank);
    }

    @Override
    public void scheduleTick(Runnable task) {
      thread.schedule(() -> runTask(task), LookupPacer.TICK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }
}
