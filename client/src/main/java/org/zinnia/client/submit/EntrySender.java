package org.zinnia.client.submit;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.ReplicaRanking;
import org.zinnia.client.connection.ReplicaSelector;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.connection.TrackedBlock;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.KeyUnavailableException;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * Keeps streams to replicas that deliver receipts, and handles their responses. Only a verified
 * receipt counts as progress, so silence and false refusals both end in a failover.
 */
final class EntrySender implements ReplicaSelector.Handler, RequestScheduler.Handler {
  private static final Logger LOGGER = LoggerFactory.getLogger(EntrySender.class);

  private static final int MAXIMUM_INTERRUPTION_COUNT = 2;
  private static final String DEFERRAL_HINT =
      "; a gateway limit is not final yet, or the creation time is after the replicas' time";

  /** A quiet client that lives for a shorter time has no use for the replicas' distances. */
  private static final long SURVEY_DELAY_MILLIS = 1_000;

  private static final long CHECK_INTERVAL_MILLIS = 50;

  interface Handler {
    void onFinalProof(TrackedBlock block);

    void onRefusal(int bank, Wire.Refusal refusal);

    void onEpochChanged(EpochHistory history);
  }

  private final Caller caller;
  private final Outbox outbox;
  private final Handler handler;
  private final ReplicaRanking ranking;
  private final ReplicaSelector selector;
  private final StreamPool pool;
  private final RequestScheduler scheduler;
  private final OutageBacklog backlog = new OutageBacklog();
  private final BacklogTrend trend = new BacklogTrend();
  private final StreamTimeouts timeouts;
  private final SuccessorQueue successors;
  private EpochHistory history;
  private long surveyStartMillis;
  private long nextCheckMillis;
  private boolean isGatewayRefused;
  private boolean isAwaitingRecords;
  private boolean isClosed;
  private Wire.ReplicaState lastState = Wire.ReplicaState.REPLICA_STATE_UNSPECIFIED;
  private String lastError = "";

  EntrySender(
      Caller caller,
      Outbox outbox,
      Handler handler,
      List<Integer> order,
      int preferredCount,
      long timeoutMillis) {
    this.caller = caller;
    this.outbox = outbox;
    this.handler = handler;
    ranking = new ReplicaRanking(caller, order, preferredCount);
    selector = new ReplicaSelector(caller, this, ranking);
    timeouts = new StreamTimeouts(outbox, selector, backlog, timeoutMillis);
    successors = new SuccessorQueue(caller, outbox, this::acceptSuccessors);
    history = caller.getRuntime().getHistory();
    pool =
        new StreamPool(
            outbox,
            ranking,
            timeouts,
            bank -> new SubmitStream(caller, bank, this::handleResponse, this::handleClose));
    scheduler = new RequestScheduler(caller.getLoop(), outbox, pool, () -> history, this);
  }

  void start() {
    surveyStartMillis = caller.getLoop().getNowMillis() + SURVEY_DELAY_MILLIS;
    onReplicaFound(ranking.listCandidates(caller.getLoop().getNowMillis()).getFirst());
  }

  void close() {
    isClosed = true;
    successors.clear();
    selector.stopSearch(caller.getLoop().getNowMillis());
    pool.listStreams().forEach(pool::closeStream);
  }

  int getBank() {
    SubmitStream primary = pool.findPrimary();
    return primary == null ? -1 : primary.bank;
  }

  Wire.ReplicaState getLastState() {
    return lastState;
  }

  String getLastError() {
    return Objects.requireNonNullElse(caller.getKeyError(), lastError);
  }

  void scheduleFlush() {
    scheduler.scheduleFlush();
  }

  /** Returns whether a replica has refused the key or the bank since the last receipt. */
  boolean isGatewayRefused() {
    return isGatewayRefused;
  }

  boolean isFinalityDelayReported() {
    SubmitStream primary = pool.findPrimary();
    return primary != null && primary.view.getFinalityDelayed();
  }

  /** Returns whether other work should wait for the entries of the last epoch change's outage. */
  boolean isDrainingBacklog(long nowMillis) {
    return backlog.pollDraining(outbox, pool.findPrimary(), nowMillis);
  }

  void runTasks(long nowMillis) {
    onFlush(nowMillis);
    if (nowMillis >= surveyStartMillis || outbox.rate.isBusy()) {
      caller.getRuntime().getDistances().surveyReplicas(caller, nowMillis);
    }
    pool.spreadStreams(nowMillis);
    pool.closeUnusedStreams(timeouts.baseMillis, timeouts.getLongestMillis(), nowMillis);
    SubmitStream primary = pool.findPrimary();
    if (primary == null || !primary.isWritable) {
      boolean isStandby = primary != null && ReplicaSelector.isChangingEpoch(primary.state);
      selector.searchReplicas(getBank(), isStandby, nowMillis);
    } else if (!isDrainingBacklog(nowMillis)
        && !outbox.isFailoverPending()
        && outbox.getWaitMillis(primary, nowMillis)
            <= timeouts.baseMillis / (outbox.hasBacklog(nowMillis) ? 1 : 2)) {
      selector.searchBetter(
          primary.bank,
          pool.getReceiptHeight(),
          Math.max(primary.latency.getMeanMillis(), 2 * outbox.getBacklogAgeMillis(nowMillis)),
          outbox.hasBacklog(nowMillis),
          nowMillis);
    }
    if (outbox.isRetryDue(nowMillis) || outbox.hasUnsent()) {
      scheduleFlush();
    }
    searchFreeCapacity(nowMillis);
  }

  @Override
  public void onFlush(long nowMillis) {
    followEpoch();
    if (nowMillis >= nextCheckMillis) {
      checkStreams(nowMillis);
    }
  }

  @Override
  public void onKeyUnavailable(SubmitStream stream, KeyUnavailableException exception) {
    lastError = String.valueOf(exception.getMessage());
    restartSending(stream);
  }

  @Override
  public void onReplicaFound(int bank) {
    if (!isClosed) {
      long nowMillis = caller.getLoop().getNowMillis();
      selector.stopSearch(nowMillis);
      backlog.recordFailover(nowMillis);
      pool.replacePrimary(bank, nowMillis);
      trend.recordMove(outbox.getBacklogAgeMillis(nowMillis), nowMillis);
      scheduleFlush();
    }
  }

  @Override
  public void onStandbyFound(int bank, Wire.ReplicaState state) {
    onReplicaFound(bank);
    SubmitStream primary = pool.findPrimary();
    if (primary != null && !primary.hasResponded) {
      primary.isWritable = false;
      primary.state = state;
    }
  }

  @Override
  public void onProbeRefused(int bank, Wire.ReplicaState state, String cause) {
    if (pool.findPrimary() == null && state != Wire.ReplicaState.REPLICA_STATE_UNSPECIFIED) {
      lastState = state;
      recordError(bank, cause);
    }
  }

  /** Abandons the streams that are late, and follows the client's rate. */
  private void checkStreams(long nowMillis) {
    nextCheckMillis = nowMillis + CHECK_INTERVAL_MILLIS;
    int streamCount = outbox.rate.isBusy() ? outbox.rate.countStreams() : 0;
    outbox.rate.updateRate(outbox.getUnsentCount() > Group.MAXIMUM_ITEM_COUNT, nowMillis);
    if (outbox.rate.isBusy() && outbox.rate.countStreams() > streamCount) {
      pool.spreadStreams(nowMillis);
    }
    backlog.recordUnsentCount(outbox.getUnsentCount());
    if (backlog.isCatchingUp(nowMillis)) {
      pool.raiseWindowsForCatchUp();
    }
    long medianMillis = pool.getMedianLatencyMillis(nowMillis);
    for (SubmitStream stream : pool.listStreams()) {
      String cause =
          timeouts.findFault(stream, stream == pool.findPrimary(), medianMillis, nowMillis);
      if (cause != null) {
        leaveReplica(stream, cause, /* keepsStream= */ true);
      }
    }
    pool.requeueAbandonedEntries(nowMillis);
    SubmitStream primary = pool.findPrimary();
    if (primary != null && primary.isWritable) {
      long ageMillis = outbox.getBacklogAgeMillis(nowMillis);
      // A busy client adds streams instead.
      boolean isLimited = primary.window.pollBackpressure() && !outbox.rate.isBusy();
      if (trend.pollStagnation(ageMillis, isLimited, nowMillis)) {
        selector.searchShorterBacklog(primary.bank, ageMillis, nowMillis);
      }
      selector.searchFaster(
          primary.bank, () -> getSlowWaitMillis(primary), timeouts.baseMillis, nowMillis);
    }
  }

  private void searchFreeCapacity(long nowMillis) {
    SubmitStream primary = pool.findPrimary();
    if (primary != null
        && (primary.view.getDegraded()
            || (primary.isOverCapacity && !ranking.isPreferred(primary.bank)))
        && (!primary.isWritable || backlog.isRecent(nowMillis) || !trend.isRecent(nowMillis))) {
      selector.searchFreeCapacity(
          primary.bank, primary.view, primary.isWritable, primary.receiptHeight, nowMillis);
    }
  }

  /**
   * Returns the part of the oldest entry's wait, or of the replica's lag, that another replica
   * could shorten.
   */
  private long getSlowWaitMillis(SubmitStream stream) {
    long nowMillis = caller.getLoop().getNowMillis();
    long waitMillis = outbox.getWaitMillis(stream, nowMillis);
    return backlog.isRecent(nowMillis) || trend.isRecent(nowMillis)
        ? Math.min(waitMillis, nowMillis - stream.lastReceiptMillis)
        : Math.max(waitMillis, Integer.toUnsignedLong(stream.view.getLagMillis()));
  }

  private void followEpoch() {
    EpochHistory newest = caller.getRuntime().getHistory();
    if (newest.getEpoch() != history.getEpoch()) {
      history = newest;
      selector.clearSuspensions();
      backlog.recordEpochChange(caller.getLoop().getNowMillis());
      for (SubmitStream stream : pool.listStreams()) {
        if (stream == pool.findPrimary()
            && stream.replica.equals(newest.getCommittee().getSeats().get(stream.bank))) {
          restartSending(stream);
        } else {
          closeStream(stream);
        }
      }
      scheduleFlush();
      handler.onEpochChanged(newest);
    }
  }

  private void handleResponse(SubmitStream stream, Wire.SubmitResponse response) {
    long nowMillis = caller.getLoop().getNowMillis();
    try {
      caller.acceptView(stream.bank, response.getView());
      outbox.horizon.acceptResponse(response);
      stream.recordResponse(Integer.toUnsignedLong(response.getQueuedCount()), nowMillis);
      acceptReceipts(stream, successors.splitResponse(stream, response), nowMillis);
      acceptFinalProofs(response);
      List<EntryId> deferredIds = WireCodec.decodeIds(response.getDeferredIds());
      for (Wire.Refusal refusal : response.getRefusalsList()) {
        handleRefusal(stream, refusal, !deferredIds.isEmpty(), nowMillis);
      }
      outbox.deferSubmissions(deferredIds, stream);
      outbox.acceptMissingIds(WireCodec.decodeIds(response.getMissingIds()), stream);
    } catch (InvalidDataException exception) {
      leaveReplica(stream, "invalid response: " + exception.getMessage(), /* keepsStream= */ false);
      return;
    }
    followEpoch();
    if (!stream.isClosed) {
      stream.isOverCapacity = response.getOverCapacity();
      followState(stream, response.getView(), nowMillis);
      searchFreeCapacity(nowMillis);
      scheduler.flushIfUnsent();
    }
  }

  private void acceptSuccessors(SubmitStream stream, Iterable<Wire.BlockReceipts> blocks) {
    try {
      acceptReceipts(stream, blocks, caller.getLoop().getNowMillis());
    } catch (InvalidDataException exception) {
      leaveReplica(stream, "invalid response: " + exception.getMessage(), /* keepsStream= */ false);
    }
  }

  private void acceptFinalProofs(Wire.SubmitResponse response) {
    RuntimeCore runtime = caller.getRuntime();
    for (ByteString proof : response.getFinalProofsList()) {
      TrackedBlock block = runtime.getBlocks().acceptFinalProof(proof, runtime.getHistory());
      if (block != null) {
        handler.onFinalProof(block);
      }
    }
  }

  private void acceptReceipts(
      SubmitStream stream, Iterable<Wire.BlockReceipts> blocks, long nowMillis) {
    TrackedSubmission oldest = outbox.findOldestSubmission();
    int startCount = stream.receiptCount;
    for (Wire.BlockReceipts receipts : blocks) {
      if (needsOmittedRecords(receipts)) {
        resendAfterRecordDownload();
      } else {
        outbox.acceptReceipts(receipts, stream, nowMillis);
      }
    }
    if (stream.receiptCount != startCount) {
      pool.recordReceipts(stream.receiptCount - startCount);
      timeouts.recordReceipts(stream, nowMillis);
      lastError = "";
      isGatewayRefused = false;
      // An interruption restarts the waits, so other receipts must not excuse an omitted one.
      if (oldest == null || oldest.queue == null) {
        stream.interruptionCount = 0;
        if (!outbox.isFailoverPending()) {
          timeouts.recordProgress();
          selector.recordProgress();
        }
      }
    }
  }

  /** Returns whether verifying {@code receipts} would block the event loop for a download. */
  private boolean needsOmittedRecords(Wire.BlockReceipts receipts) {
    EpochHistory newest = caller.getRuntime().getHistory();
    return !newest.hasAllRecords()
        && WireCodec.decodeValue(receipts.getBlockProof(), BlockProof::read)
                .certificate()
                .statement()
                .epoch()
            < newest.getFirstEpoch();
  }

  /** The unverified receipts are dropped, so their entries stay in flight and can time out. */
  private void resendAfterRecordDownload() {
    if (!isAwaitingRecords) {
      isAwaitingRecords = true;
      caller
          .getRuntime()
          .getEpochs()
          .requestOmittedRecords()
          .thenRunAsync(this::resendEntries, caller.getLoop());
    }
  }

  private void resendEntries() {
    if (!isClosed) {
      pool.listStreams().forEach(this::restartSending);
      scheduleFlush();
    }
  }

  private void followState(SubmitStream stream, Wire.ReplicaView view, long nowMillis) {
    boolean isPrimary = stream == pool.findPrimary();
    boolean isFirst = !stream.hasResponded;
    stream.hasResponded = true;
    stream.state = view.getState();
    stream.view = view;
    boolean isCurrent = view.getEpoch() == history.getEpoch();
    boolean isWritable = isCurrent && stream.state == Wire.ReplicaState.REPLICA_STATE_ACTIVE;
    boolean holdsEntries = isCurrent && !isWritable && view.getHoldsEntries();
    lastState = isPrimary ? stream.state : lastState;
    if (isPrimary && !isWritable) {
      recordError(stream.bank, "not writable: " + lastState + " in epoch " + view.getEpoch());
    }
    boolean wasWritable = stream.isWritable;
    boolean isInterrupted =
        wasWritable ? !isWritable : stream.holdsEntries && !isWritable && !holdsEntries;
    stream.isWritable = isWritable;
    stream.holdsEntries = holdsEntries;
    if (!isPrimary
        && isWritable
        && (isFirst || !wasWritable)
        && !ReplicaSelector.isCaughtUp(view, pool.getReceiptHeight())) {
      ranking.recordDisconnect(stream.bank, nowMillis);
      closeStream(stream);
    } else if (isWritable && !wasWritable) {
      stream.waitStartMillis = nowMillis;
      if (isPrimary) {
        backlog.recordWritable(nowMillis);
        trend.startInterval(outbox.getBacklogAgeMillis(nowMillis), nowMillis);
        selector.stopSearch(nowMillis);
      }
    } else if (isInterrupted && ++stream.interruptionCount > MAXIMUM_INTERRUPTION_COUNT) {
      leaveReplica(stream, "its state keeps changing without a receipt", /* keepsStream= */ false);
    } else if (isInterrupted) {
      restartSending(stream);
      if (isPrimary && wasWritable && lastState != Wire.ReplicaState.REPLICA_STATE_EXCLUDED) {
        selector.postponeSearch(nowMillis);
      }
    }
  }

  /** The replica has dropped what was in flight. */
  private void restartSending(SubmitStream stream) {
    stream.restartRound();
    outbox.requeueStream(stream);
  }

  /**
   * Only a refusal of something in flight slows the client down.
   *
   * @param isDeferral whether the response has {@code deferred_ids}
   */
  private void handleRefusal(
      SubmitStream stream, Wire.Refusal refusal, boolean isDeferral, long nowMillis) {
    handler.onRefusal(stream.bank, refusal);
    if (stream.isClosed) {
      return;
    }
    Wire.Refusal.Reason reason = refusal.getReason();
    List<EntryId> ids = WireCodec.decodeIds(refusal.getIds());
    String cause =
        "refused: " + reason + " in " + refusal.getState() + (isDeferral ? DEFERRAL_HINT : "");
    isGatewayRefused |=
        reason == Wire.Refusal.Reason.REASON_UNKNOWN_KEY
            || reason == Wire.Refusal.Reason.REASON_BANK_SUSPENDED;
    if (PermanentRefusals.isPermanent(reason) && !ids.isEmpty()) {
      askAnotherReplica(stream, outbox.acceptPermanentRefusal(reason, ids, stream.bank), cause);
    } else if (!refusal.getRetryable() || ids.isEmpty() || lacksIndex(refusal)) {
      leaveReplica(stream, cause, /* keepsStream= */ false);
    } else if (outbox.acceptRefusal(refusal, ids, stream, nowMillis)
        // The other entries of a mixed group get receipts, so that refusal is no reason to pause.
        && reason != Wire.Refusal.Reason.REASON_MIXED_GROUP) {
      recordError(stream.bank, cause);
      if (reason == Wire.Refusal.Reason.REASON_BANK_SUSPENDED) {
        outbox.pauseForSuspension(stream, nowMillis);
        return;
      }
      ClientLoop loop = caller.getLoop();
      loop.scheduleAt(
          stream.window.recordRefusal(
              !isDeferral && isCongestion(reason),
              refusal.getRetryAfterMillis(),
              nowMillis,
              loop.getRandom()),
          this::scheduleFlush);
    }
  }

  /** An active replica without its payment index cannot answer a repeat. */
  private static boolean lacksIndex(Wire.Refusal refusal) {
    return refusal.getReason() == Wire.Refusal.Reason.REASON_NOT_WRITABLE
        && refusal.getState() == Wire.ReplicaState.REPLICA_STATE_ACTIVE;
  }

  private static boolean isCongestion(Wire.Refusal.Reason reason) {
    return switch (reason) {
      case REASON_NOT_WRITABLE, REASON_WRONG_EPOCH, REASON_WRONG_HORIZON -> false;
      default -> true;
    };
  }

  /** A search would pause between replicas, and could return to those of {@code refusingBanks}. */
  private void askAnotherReplica(SubmitStream stream, BankSet refusingBanks, String cause) {
    long nowMillis = caller.getLoop().getNowMillis();
    recordError(stream.bank, cause);
    ranking.recordFault(stream.bank, nowMillis);
    closeStream(stream);
    List<Integer> banks =
        ranking.listCandidates(nowMillis).stream()
            .filter(bank -> bank != stream.bank && !refusingBanks.contains(bank))
            .toList();
    if (pool.findPrimary() == null && !banks.isEmpty()) {
      onReplicaFound(banks.get(caller.getLoop().getRandom().nextInt(banks.size())));
    }
  }

  private void handleClose(SubmitStream stream, Status status) {
    isGatewayRefused |= status.getCode() == Status.Code.UNAUTHENTICATED;
    long nowMillis = caller.getLoop().getNowMillis();
    String cause = Caller.describeFailure(status.asRuntimeException());
    boolean isPrimary = stream == pool.findPrimary();
    if (outbox.getWaitMillis(stream, nowMillis) > timeouts.baseMillis / 2
        || (!isPrimary && stream.groups.getInFlightCount() > 0)
        || status.getCode() != Status.Code.UNAVAILABLE) {
      leaveReplica(stream, cause, /* keepsStream= */ false);
      return;
    }
    ranking.recordDisconnect(stream.bank, nowMillis);
    closeStream(stream);
    if (isPrimary) {
      recordError(stream.bank, cause);
      selector.searchReplicas(stream.bank, false, nowMillis);
    }
  }

  /** Suspends the replica. If {@code keepsStream}, it can still deliver its receipts. */
  private void leaveReplica(SubmitStream stream, String cause, boolean keepsStream) {
    if (stream.isClosed) {
      return;
    }
    long nowMillis = caller.getLoop().getNowMillis();
    boolean isPrimary = stream == pool.findPrimary();
    if (!stream.isAbandoned) {
      LOGGER.debug("leaving replica {}: {}", stream.bank, cause);
      recordError(stream.bank, cause);
      ranking.recordFault(stream.bank, nowMillis);
    }
    if (keepsStream) {
      pool.abandonStream(stream, nowMillis);
      scheduleFlush();
    } else {
      closeStream(stream);
    }
    if (isPrimary) {
      selector.stopSearch(nowMillis);
      selector.searchReplicas(stream.bank, false, nowMillis);
    }
  }

  private void closeStream(SubmitStream stream) {
    if (stream == pool.findPrimary()) {
      selector.stopSearch(caller.getLoop().getNowMillis());
    }
    pool.closeStream(stream);
    scheduler.flushIfUnsent();
  }

  private void recordError(int bank, String cause) {
    lastError = "replica " + bank + ": " + cause;
  }
}
