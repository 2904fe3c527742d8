package org.zinnia.client.submit;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.ReplicaSelector;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.KeyUnavailableException;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * Keeps one stream to a replica that delivers receipts, and sends the outbox through it. Only a
 * verified receipt counts as progress, so silence and false refusals both end in a failover.
 */
final class EntrySender implements ReplicaSelector.Handler {
  private static final Logger LOGGER = LoggerFactory.getLogger(EntrySender.class);

  /** How many timeouts one entry may wait while the replica delivers receipts for others. */
  private static final int OMISSION_TIMEOUT_FACTOR = 3;

  private static final int MAXIMUM_INTERRUPTION_COUNT = 2;
  private static final long KEY_RETRY_MILLIS = 1_000;

  /** A client that lives for a shorter time has no use for the replicas' distances. */
  private static final long SURVEY_DELAY_MILLIS = 1_000;

  /** After this wait the client compares its replica with others. */
  private static final long SLOW_WAIT_MILLIS = 1_200;

  /** With more entries in flight, a long wait may be the client's own queue. */
  private static final int LIGHT_LOAD_ENTRY_COUNT = 256;

  interface Handler {
    /** Blocks of saved receipts may have become final. */
    void onFinalProofs();

    void onRefusal(int bank, Wire.Refusal refusal);

    void onEpochChanged(EpochHistory history);
  }

  private final Caller caller;
  private final Outbox outbox;
  private final Handler handler;
  private final ReplicaSelector selector;
  private final OutageBacklog backlog = new OutageBacklog();
  private final long timeoutMillis;
  private EpochHistory history;
  private @Nullable SubmitStream stream;

  /** Lengthens the timeout: if every replica is slow, leaving each too early gets no receipt. */
  private int consecutiveTimeoutCount;

  private long surveyStartMillis;
  private boolean isFlushScheduled;
  private boolean isGatewayRefused;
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
    this.timeoutMillis = timeoutMillis;
    selector = new ReplicaSelector(caller, this, order, preferredCount);
    history = caller.getRuntime().getHistory();
  }

  void start() {
    surveyStartMillis = caller.getLoop().getNowMillis() + SURVEY_DELAY_MILLIS;
    onReplicaFound(selector.listCandidates(caller.getLoop().getNowMillis()).getFirst());
  }

  void close() {
    isClosed = true;
    selector.stopSearch(caller.getLoop().getNowMillis());
    closeStream();
  }

  int getBank() {
    return stream == null ? -1 : stream.bank;
  }

  Wire.ReplicaState getLastState() {
    return lastState;
  }

  String getLastError() {
    return Objects.requireNonNullElse(caller.getKeyError(), lastError);
  }

  /** Sends after the tasks that are already queued, so that a burst becomes one message. */
  void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      caller.getLoop().execute(this::flushOutbox);
    }
  }

  /** Returns whether a replica has refused the key or the bank since the last receipt. */
  boolean isGatewayRefused() {
    return isGatewayRefused;
  }

  boolean isFinalityDelayReported() {
    return stream != null && stream.isFinalityDelayed;
  }

  /** Returns whether other work should wait for the entries of the last epoch change's outage. */
  boolean isDrainingBacklog(long nowMillis) {
    return backlog.pollDraining(outbox, stream != null && stream.isWritable, nowMillis);
  }

  void runTasks(long nowMillis) {
    followEpoch();
    if (nowMillis >= surveyStartMillis) {
      caller.getRuntime().getDistances().surveyReplicas(caller, nowMillis);
    }
    SubmitStream current = stream;
    if (current == null || !current.isWritable) {
      boolean isStandby = current != null && ReplicaSelector.isChangingEpoch(current.state);
      selector.searchReplicas(getBank(), isStandby, nowMillis);
    } else if (hasTimedOut(current, nowMillis)) {
      consecutiveTimeoutCount++;
      abandonReplica(current, "no receipt within the timeout");
    } else if (outbox.hasUnsent()
        && outbox.window.getThrottledMillis(nowMillis) > OMISSION_TIMEOUT_FACTOR * timeoutMillis) {
      abandonReplica(current, "it keeps refusing entries while others wait");
    } else if (getSlowWaitMillis(current) > SLOW_WAIT_MILLIS) {
      selector.searchFaster(
          current.bank, () -> getSlowWaitMillis(current), timeoutMillis, nowMillis);
    } else if (!isDrainingBacklog(nowMillis)) {
      selector.searchBetter(current.bank, current.receiptHeight, nowMillis);
    }
    if (outbox.isRetryDue(nowMillis)) {
      scheduleFlush();
    }
    spreadLoad(nowMillis);
  }

  @Override
  public void onReplicaFound(int bank) {
    if (!isClosed) {
      closeStream();
      selector.stopSearch(caller.getLoop().getNowMillis());
      outbox.window.restartGrowth();
      backlog.recordFailover(caller.getLoop().getNowMillis());
      stream = new SubmitStream(caller, bank, this::handleResponse, this::handleClose);
      scheduleFlush();
    }
  }

  @Override
  public void onStandbyFound(int bank, Wire.ReplicaState state) {
    onReplicaFound(bank);
    if (stream != null) {
      stream.isWritable = false;
      stream.state = state;
    }
  }

  @Override
  public void onProbeRefused(int bank, Wire.ReplicaState state, String cause) {
    if (stream == null && state != Wire.ReplicaState.REPLICA_STATE_UNSPECIFIED) {
      lastState = state;
      recordError(bank, cause);
    }
  }

  private void spreadLoad(long nowMillis) {
    SubmitStream current = stream;
    if (current != null && current.isOverCapacity) {
      selector.searchFreeCapacity(
          current.bank, current.isWritable, current.receiptHeight, nowMillis);
    }
  }

  private void flushOutbox() {
    isFlushScheduled = false;
    followEpoch();
    SubmitStream current = stream;
    if (current != null && current.acceptsEntries()) {
      long nowMillis = caller.getLoop().getNowMillis();
      if (nowMillis < current.getNextRequestMillis()) {
        isFlushScheduled = true;
        caller.getLoop().scheduleAt(current.getNextRequestMillis(), this::flushOutbox);
        return;
      }
      Wire.SubmitRequest request;
      try {
        request = outbox.createRequest(history, current.round, nowMillis);
      } catch (KeyUnavailableException exception) {
        lastError = String.valueOf(exception.getMessage());
        restartSending();
        isFlushScheduled = true;
        caller.getLoop().scheduleAt(nowMillis + KEY_RETRY_MILLIS, this::flushOutbox);
        return;
      }
      if (request != null) {
        current.sendRequest(request, nowMillis);
        flushIfUnsent();
      }
    }
  }

  private void flushIfUnsent() {
    if (outbox.hasUnsent()) {
      scheduleFlush();
    }
  }

  /** Returns the part of the oldest entry's wait that another replica could shorten. */
  private long getSlowWaitMillis(SubmitStream current) {
    long nowMillis = caller.getLoop().getNowMillis();
    long waitMillis = outbox.getWaitMillis(nowMillis);
    boolean hasBacklog =
        backlog.isRecent(nowMillis)
            || outbox.hasUnsent()
            || outbox.getInFlightCount() > LIGHT_LOAD_ENTRY_COUNT;
    return hasBacklog ? Math.min(waitMillis, nowMillis - current.lastReceiptMillis) : waitMillis;
  }

  private boolean hasTimedOut(SubmitStream current, long nowMillis) {
    long waitMillis = outbox.getWaitMillis(nowMillis);
    long silenceTimeoutMillis =
        Math.max(
            timeoutMillis * (1 + consecutiveTimeoutCount),
            current.latency.getMinimumTimeoutMillis());
    return Math.min(waitMillis, nowMillis - current.lastReceiptMillis) > silenceTimeoutMillis
        || waitMillis > OMISSION_TIMEOUT_FACTOR * timeoutMillis;
  }

  private void followEpoch() {
    EpochHistory newest = caller.getRuntime().getHistory();
    if (newest.getEpoch() != history.getEpoch()) {
      history = newest;
      selector.clearSuspensions();
      backlog.recordEpochChange(caller.getLoop().getNowMillis());
      restartSending();
      if (stream != null
          && !stream.replica.equals(newest.getCommittee().getSeats().get(stream.bank))) {
        closeStream();
      }
      scheduleFlush();
      handler.onEpochChanged(newest);
    }
  }

  private void handleResponse(Wire.SubmitResponse response) {
    SubmitStream current = Objects.requireNonNull(stream);
    long nowMillis = caller.getLoop().getNowMillis();
    try {
      caller.acceptView(current.bank, response.getView());
      outbox.horizon.acceptResponse(response);
      acceptReceipts(current, response, nowMillis);
      List<EntryId> deferredIds = WireCodec.decodeIds(response.getDeferredIds());
      for (Wire.Refusal refusal : response.getRefusalsList()) {
        handleRefusal(current, refusal, !deferredIds.isEmpty(), nowMillis);
      }
      outbox.deferSubmissions(deferredIds);
    } catch (InvalidDataException exception) {
      if (stream == current) {
        abandonReplica(current, "invalid response: " + exception.getMessage());
      }
      return;
    }
    followEpoch();
    if (stream == current) {
      current.isOverCapacity = response.getOverCapacity();
      followState(current, response.getView(), nowMillis);
      spreadLoad(nowMillis);
      flushIfUnsent();
    }
  }

  private void acceptReceipts(SubmitStream current, Wire.SubmitResponse response, long nowMillis) {
    RuntimeCore runtime = caller.getRuntime();
    TrackedSubmission oldest = outbox.findOldestSubmission();
    for (Wire.BlockReceipts receipts : response.getBlocksList()) {
      outbox.acceptReceipts(receipts, current, nowMillis);
    }
    if (response.getFinalProofsCount() > 0) {
      for (ByteString proof : response.getFinalProofsList()) {
        runtime.getBlocks().acceptFinalProof(proof, runtime.getHistory());
      }
      handler.onFinalProofs();
    }
    if (current.lastReceiptMillis == nowMillis) {
      lastError = "";
      consecutiveTimeoutCount = 0;
      isGatewayRefused = false;
      // An interruption restarts the waits, so other receipts must not excuse an omitted one.
      if (oldest == null || oldest.queue == null) {
        current.interruptionCount = 0;
        selector.recordProgress();
      }
    }
  }

  private void followState(SubmitStream current, Wire.ReplicaView view, long nowMillis) {
    lastState = view.getState();
    current.state = lastState;
    boolean isCurrent = view.getEpoch() == history.getEpoch();
    boolean isWritable = isCurrent && lastState == Wire.ReplicaState.REPLICA_STATE_ACTIVE;
    boolean holdsEntries = isCurrent && !isWritable && view.getHoldsEntries();
    current.isFinalityDelayed = view.getFinalityDelayed();

    if (!isWritable) {
      recordError(current.bank, "not writable: " + lastState + " in epoch " + view.getEpoch());
    }
    boolean wasWritable = current.isWritable;
    boolean isInterrupted =
        wasWritable ? !isWritable : current.holdsEntries && !isWritable && !holdsEntries;
    current.isWritable = isWritable;
    current.holdsEntries = holdsEntries;
    if (isWritable && !wasWritable) {
      backlog.recordWritable(nowMillis);
      outbox.restartWaits(nowMillis);
      selector.stopSearch(nowMillis);
    } else if (isInterrupted && ++current.interruptionCount > MAXIMUM_INTERRUPTION_COUNT) {
      abandonReplica(current, "its state keeps changing without a receipt");
    } else if (isInterrupted) {
      restartSending();
      if (wasWritable && lastState != Wire.ReplicaState.REPLICA_STATE_EXCLUDED) {
        selector.postponeSearch(nowMillis);
      }
    }
  }

  /** The replica has dropped what was in flight. */
  private void restartSending() {
    outbox.window.restartGrowth();
    outbox.requeueAll();
    if (stream != null) {
      stream.round++;
      stream.receiptHeight = 0;
    }
  }

  /**
   * Only a refusal of something in flight slows the client down.
   *
   * @param isDeferral whether the response names transfers beyond a limit that is not final
   */
  private void handleRefusal(
      SubmitStream current, Wire.Refusal refusal, boolean isDeferral, long nowMillis) {
    handler.onRefusal(current.bank, refusal);
    if (stream != current) {
      return;
    }
    Wire.Refusal.Reason reason = refusal.getReason();
    List<EntryId> ids = WireCodec.decodeIds(refusal.getIds());
    String cause = "refused: " + reason + " in " + refusal.getState();
    isGatewayRefused |=
        reason == Wire.Refusal.Reason.REASON_UNKNOWN_KEY
            || reason == Wire.Refusal.Reason.REASON_BANK_SUSPENDED;
    if (PermanentRefusals.isPermanent(reason) && !ids.isEmpty()) {
      askAnotherReplica(current, outbox.acceptPermanentRefusal(reason, ids, current.bank), cause);
    } else if (!refusal.getRetryable() || ids.isEmpty() || lacksIndex(refusal)) {
      abandonReplica(current, cause);
    } else if (reason == Wire.Refusal.Reason.REASON_OVERLOADED
        && refusal.getRetryAfterMillis() >= Limits.MINIMUM_REDIRECT_MILLIS) {
      recordError(current.bank, cause);
      closeStream();
      selector.recordBusy(current.bank, refusal.getRetryAfterMillis(), nowMillis);
      selector.searchReplicas(current.bank, false, nowMillis);
    } else if (outbox.acceptRefusal(refusal, ids, current.round)) {
      current.round++;
      // The other entries of a mixed group get receipts, so that refusal is no reason to pause.
      if (reason != Wire.Refusal.Reason.REASON_MIXED_GROUP) {
        recordError(current.bank, cause);
        pauseSending(refusal, !isDeferral && isCongestion(reason), nowMillis);
      }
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

  private void pauseSending(Wire.Refusal refusal, boolean isCongestion, long nowMillis) {
    ClientLoop loop = caller.getLoop();
    loop.scheduleAt(
        outbox.window.recordRefusal(
            isCongestion, refusal.getRetryAfterMillis(), nowMillis, loop.getRandom()),
        this::scheduleFlush);
  }

  /** A search would pause between replicas, and could return to those of {@code refusingBanks}. */
  private void askAnotherReplica(SubmitStream current, BankSet refusingBanks, String cause) {
    long nowMillis = caller.getLoop().getNowMillis();
    recordError(current.bank, cause);
    selector.recordFault(current.bank, nowMillis);
    List<Integer> banks =
        selector.listCandidates(nowMillis).stream()
            .filter(bank -> bank != current.bank && !refusingBanks.contains(bank))
            .toList();
    if (banks.isEmpty()) {
      closeStream();
    } else {
      onReplicaFound(banks.get(caller.getLoop().getRandom().nextInt(banks.size())));
    }
  }

  private void handleClose(Status status) {
    isGatewayRefused |= status.getCode() == Status.Code.UNAUTHENTICATED;
    int bank = getBank();
    long nowMillis = caller.getLoop().getNowMillis();
    recordError(bank, Caller.describeFailure(status.asRuntimeException()));
    if (outbox.getWaitMillis(nowMillis) > timeoutMillis / 2
        || status.getCode() != Status.Code.UNAVAILABLE) {
      selector.recordFault(bank, nowMillis);
    } else {
      selector.recordDisconnect(bank, nowMillis);
    }
    closeStream();
    selector.searchReplicas(bank, false, nowMillis);
  }

  private void abandonReplica(SubmitStream current, String cause) {
    long nowMillis = caller.getLoop().getNowMillis();
    LOGGER.debug("leaving replica {}: {}", current.bank, cause);
    recordError(current.bank, cause);
    selector.recordFault(current.bank, nowMillis);
    closeStream();
    selector.searchReplicas(current.bank, false, nowMillis);
  }

  private void closeStream() {
    if (stream != null) {
      selector.stopSearch(caller.getLoop().getNowMillis());
      stream.close();
      stream = null;
      outbox.requeueAll();
    }
  }

  private void recordError(int bank, String cause) {
    lastError = "replica " + bank + ": " + cause;
  }
}
