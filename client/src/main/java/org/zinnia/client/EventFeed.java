package org.zinnia.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.feed.ConfirmationSchedule;
import org.zinnia.client.feed.EventStream;
import org.zinnia.client.feed.EventWithdrawal;
import org.zinnia.client.feed.FailoverProbes;
import org.zinnia.client.feed.FeedMode;
import org.zinnia.client.feed.FeedTracker;
import org.zinnia.client.feed.FeedTransport;
import org.zinnia.client.feed.FeedVerifier;
import org.zinnia.client.feed.NonFinalEvents;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.transport.NettyLoop;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * One bank's debits, credits and reversals, each once, through failovers, recoveries and restarts.
 *
 * <p>Every event is verified, but nothing proves that a replica omits none. So the feed prefers the
 * bank's own replica, and has it confirm in the background what others have supplied. Until then
 * the feed is stale, and its complete height does not advance. Events repeat only in a batch with
 * {@link Batch#mayRepeat}. Not thread-safe.
 */
public final class EventFeed implements AutoCloseable {
  private static final long RETRY_INTERVAL_MILLIS = 5_000;
  private static final long POLL_MILLIS = 20;
  private static final long MAXIMUM_AUDIT_DELAY_MILLIS = 120_000;

  /**
   * Store {@code cursor} atomically with the effects of the batch. {@link EventId} identifies the
   * events.
   *
   * @param transfers applied transfers that debit or credit an account of the bank, in log order
   * @param reversals what a recovery did with such transfers, and with the bank's other entries.
   *     Each undoes one event. Its order can still be paid, or be paid already, so a reversal is no
   *     reason to refund it or to pay it again.
   * @param cursor its height is that of the last block that a trusted replica has confirmed, which
   *     a recovery can have displaced
   * @param isStale whether events may exist that the feed cannot supply now: newer ones, or ones
   *     that an untrusted replica has omitted
   * @param replicaBank the bank whose replica supplied the batch
   * @param completeHeight the height up to which every event is delivered, as a trusted replica has
   *     confirmed
   * @param deliveredHeight the height that the feed has reached. Events above {@code
   *     completeHeight} can be missing.
   * @param hasMoreReversals whether that replica has reversals that it has not delivered
   * @param mayRepeat whether the feed went back for omitted events, or below a final height after a
   *     recovery, and so may repeat events, or the reversals can be of a lost branch that the
   *     caller has withdrawn already, or of blocks that a missed branch has in common with another,
   *     or the events are of format versions 1 to 3 and the feed started without a cursor of
   *     version 0.2.0 or later
   * @param failoverReason why the feed left its first replica, or null while it is there
   * @param isFromOwnReceipts whether the feed has built {@code reversals} from the events that it
   *     delivered, because no replica could list them. They can then name too few culprits.
   */
  public record Batch(
      List<Receipt> transfers,
      List<ReversalProof> reversals,
      Wire.EventCursor cursor,
      boolean isStale,
      int replicaBank,
      long completeHeight,
      long deliveredHeight,
      boolean hasMoreReversals,
      boolean mayRepeat,
      @Nullable String failoverReason,
      boolean isFromOwnReceipts) {}

  private record WaitingAudit(Wire.EventCursor position, long deadlineMillis) {}

  private final FeedTransport transport;
  private final Supplier<List<Integer>> listBanks;
  private final FeedTracker tracker;
  private final FeedMode mode;
  private final int ownBank;
  private final NonFinalEvents nonFinalEvents;
  private final FailoverProbes probes;
  private final ConfirmationSchedule confirmations = new ConfirmationSchedule();

  /** While it is set, the streams are not read. */
  private @Nullable EventWithdrawal withdrawal;

  /** Those since the last batch. */
  private final List<UnavailableException> failures = new ArrayList<>();

  private List<Integer> banks;
  private int epoch;
  private EventStream stream;

  /** An audit at a trusted replica, or a probe of the bank's own. */
  private @Nullable EventStream secondStream;

  private boolean isAuditOpen;
  private @Nullable WaitingAudit waitingAudit;
  private long secondStreamMillis;
  private @Nullable String failoverReason;

  /** A replica has stalled, and no other has advanced the feed since. */
  private boolean hasStalled;

  private long reversedBlockCount;
  private boolean isClosed;

  /** {@code listBanks} gives the replicas of the newest epoch, with the bank's own first. */
  EventFeed(
      FeedTransport transport,
      Supplier<List<Integer>> listBanks,
      FeedTracker tracker,
      FeedMode mode) {
    this.transport = transport;
    this.listBanks = listBanks;
    this.tracker = tracker;
    this.mode = mode;
    ownBank = tracker.getDeliveredPosition().getBank();
    nonFinalEvents = new NonFinalEvents(tracker.getMaximumHeight());
    probes = new FailoverProbes(transport, listBanks, mode);
    epoch = transport.getHistory().getEpoch();
    banks = listBanks.get();
    tracker.distrustProvenReplicas(transport.getHistory());
    stream = openStream(banks.getFirst(), tracker.getDeliveredPosition());
    secondStreamMillis = transport.getTimeMillis();
  }

  /**
   * Waits for the next batch, which may be empty. Throws {@link UnavailableException} once every
   * replica has failed; the next call tries them again. A feed of saved events can throw {@link
   * LostBranchException}.
   */
  public Batch readBatch() throws InterruptedException {
    Batch batch;
    do {
      batch = pollBatch();
    } while (batch == null);
    return batch;
  }

  /** Like {@link #readBatch}, but returns null if no batch arrives within about 20 ms. */
  public @Nullable Batch pollBatch() throws InterruptedException {
    NettyLoop.requireBlockingAllowed("reading an event feed");
    if (isClosed) {
      throw new UnavailableException("the feed is closed");
    }
    if (withdrawal != null) {
      return pollWithdrawal(withdrawal);
    }
    try {
      Batch batch = pollStreams();
      if (batch != null) {
        failures.clear();
      }
      return batch;
    } catch (UnknownOperationException exception) {
      // The entry is proven, so another replica could only omit it.
      moveStream(stream.getReplicaBank(), RETRY_INTERVAL_MILLIS);
      throw exception;
    } catch (LostBranchException exception) {
      moveStream(stream.getReplicaBank(), RETRY_INTERVAL_MILLIS);
      startWithdrawal(exception);
    } catch (UnavailableException exception) {
      failOver(Objects.requireNonNull(exception.getMessage()), RETRY_INTERVAL_MILLIS);
      failures.add(exception);
      if (failures.size() >= banks.size()) {
        UnavailableException first = failures.getFirst();
        failures.clear();
        if (!stream.isDisplaceable()) {
          throw first;
        }
        startWithdrawal(first);
      }
    }
    return null;
  }

  /** Returns how many displaced blocks the feed has passed, as a measure of its progress. */
  public long getReversedBlockCount() {
    return reversedBlockCount;
  }

  @Override
  public void close() {
    isClosed = true;
    closeStreams(0);
  }

  /** Throws {@code cause} unless this feed has the receipts of all events that are not final. */
  private void startWithdrawal(UnavailableException cause) {
    List<Receipt> events =
        nonFinalEvents.listEventsAbove(tracker.createRestartCursor(epoch).getHeight());
    if (events == null) {
      throw cause;
    }
    int bank = banks.contains(ownBank) ? ownBank : stream.getReplicaBank();
    withdrawal = new EventWithdrawal(transport, bank, events, cause);
  }

  private @Nullable Batch pollWithdrawal(EventWithdrawal current) throws InterruptedException {
    // A failure ends the attempt.
    withdrawal = null;
    if (!current.pollReplica(POLL_MILLIS)) {
      withdrawal = current;
      return null;
    }
    // The answers can have brought the record that displaced the events.
    Wire.EventCursor cursor = tracker.createRestartCursor(transport.getHistory().getEpoch());
    tracker.restartFeed(cursor, current.getSurvivingHeight());
    failures.clear();
    moveStream(banks.getFirst(), 0);
    Batch batch =
        new Batch(
            List.of(),
            current.getReversals(),
            tracker.createCursor(),
            /* isStale= */ true,
            current.getReplicaBank(),
            cursor.getHeight(),
            cursor.getHeight(),
            /* hasMoreReversals= */ true,
            /* mayRepeat= */ false,
            null,
            /* isFromOwnReceipts= */ true);
    nonFinalEvents.recordBatch(batch);
    return batch;
  }

  private @Nullable Batch pollStreams() throws InterruptedException {
    followEpoch();
    if (!isTrusted() && !isAuditOpen) {
      probeFirstReplica();
    }
    boolean isAuditing = isAuditOpen && pollAudit();
    FeedVerifier.VerifiedBatch batch = pollStream(stream, isAuditing ? 0 : POLL_MILLIS);
    // A lagging replica can send batches without a pause. One that is dropped here comes again.
    FailoverProbes.Result probe =
        probes.pollProbes(stream, tracker.getDeliveredPosition(), confirmations.isPinned());
    if (probe != null) {
      return moveToProbe(probe);
    }
    return batch == null ? null : deliverBatch(batch);
  }

  /** Returns the probe's batch, unless the feed has advanced since the probe began. */
  private @Nullable Batch moveToProbe(FailoverProbes.Result probe) {
    confirmations.cancelPin();
    if (stream.getReplicaBank() == banks.getFirst()) {
      failoverReason =
          "replica %d: %s"
              .formatted(stream.getReplicaBank(), stream.isSilent() ? "it is silent" : "it lags");
    }
    if (!probe.position().equals(tracker.getDeliveredPosition())) {
      probe.stream().close();
      moveStream(probe.stream().getReplicaBank(), RETRY_INTERVAL_MILLIS);
      return null;
    }
    closeStreams(RETRY_INTERVAL_MILLIS);
    stream = probe.stream();
    return deliverBatch(probe.batch());
  }

  /** Only a trusted replica can make the caller withdraw events without their reversals. */
  private FeedVerifier.@Nullable VerifiedBatch pollStream(EventStream source, long timeoutMillis)
      throws InterruptedException {
    try {
      return source.pollBatch(timeoutMillis);
    } catch (UnavailableException exception) {
      if (!source.lacksReversals() || !isTrusted(source)) {
        throw exception;
      }
      throw new LostBranchException(
          source.getReplicaBank(),
          tracker.createLostBranchCursor(transport.getHistory().getEpoch()));
    }
  }

  private Batch deliverBatch(FeedVerifier.VerifiedBatch verified) {
    int replicaBank = stream.getReplicaBank();
    tracker.detectRewind(verified, transport.getHistory());
    boolean mayRepeat =
        tracker.isRepeating(verified)
            || tracker.overlapsOtherBranch(verified, transport.getHistory());
    boolean isStalled = confirmations.isPinned() ? stream.hasTimedOut() : stream.isStalled();
    hasStalled = isStalled || (hasStalled && !verified.isProgress());
    reversedBlockCount += verified.reversedBlockCount();
    tracker.recordBatch(verified, replicaBank, isTrusted());
    confirmations.recordDelivery(tracker, transport.getTimeMillis());
    if (!verified.isOnHistory()) {
      // The audit would count the reversals of a late branch, which its target lacks.
      waitingAudit = null;
    } else if (isTrusted() && tracker.hasUnconfirmedEvents()) {
      scheduleAudit();
    }
    Wire.EventCursor position = verified.position();
    long deliveredHeight =
        verified.isOnHistory() ? position.getHeight() : position.getFinalHeight();
    Batch batch =
        new Batch(
            verified.transfers(),
            verified.reversals(),
            tracker.createCursor(),
            verified.isStale() || hasStalled || tracker.hasUnconfirmedEvents(),
            replicaBank,
            tracker.computeCompleteHeight(deliveredHeight),
            deliveredHeight,
            verified.reversalState() != Wire.EventBatch.Reversals.REVERSALS_DELIVERED,
            mayRepeat,
            replicaBank == banks.getFirst() ? null : failoverReason,
            /* isFromOwnReceipts= */ false);
    if (mode == FeedMode.SAVED) {
      nonFinalEvents.recordBatch(batch);
    }
    if (isStalled && banks.size() > 1) {
      // A probe cannot tell that a replica which claims to be current will stall again.
      failOver(
          "replica %d: the feed stays at height %d".formatted(replicaBank, position.getHeight()),
          verified.isStale() ? RETRY_INTERVAL_MILLIS : 4 * EventStream.STALL_TIMEOUT_MILLIS);
    }
    return batch;
  }

  /**
   * An audit ends at the first position that the trusted replica holds. After a fork it reads
   * millions of events again, so it waits while the feed has a backlog of new ones.
   */
  private void scheduleAudit() {
    long nowMillis = transport.getTimeMillis();
    if (waitingAudit == null && isSecondStreamDue()) {
      waitingAudit = new WaitingAudit(tracker.startAudit(), nowMillis + MAXIMUM_AUDIT_DELAY_MILLIS);
    }
    if (waitingAudit != null && (stream.isNearTip() || nowMillis >= waitingAudit.deadlineMillis)) {
      openAudit(stream.getReplicaBank(), waitingAudit.position);
    }
  }

  /** A seat's key or address can change with the epoch, so the stream starts again. */
  private void followEpoch() {
    EpochHistory history = transport.getHistory();
    if (history.getEpoch() != epoch) {
      epoch = history.getEpoch();
      banks = listBanks.get();
      tracker.distrustProvenReplicas(history);
      confirmations.cancelPin();
      moveStream(banks.getFirst(), 0);
    }
  }

  private boolean isTrusted() {
    return isTrusted(stream);
  }

  /** A bank without a seat, or a feed that is bound to one replica, has no better witness. */
  private boolean isTrusted(EventStream source) {
    return source.getReplicaBank() == ownBank || !banks.contains(ownBank);
  }

  private void failOver(String reason, long probeDelayMillis) {
    confirmations.cancelPin();
    if (stream.getReplicaBank() == ownBank && transport.getHistory().getEpoch() == epoch) {
      // The distances were not known when the feed was opened.
      banks = listBanks.get();
    }
    int index = banks.indexOf(stream.getReplicaBank());
    failoverReason = index == 0 ? reason : failoverReason;
    moveStream(
        banks.get((index + 1) % banks.size()),
        index == 0 ? probeDelayMillis : RETRY_INTERVAL_MILLIS);
  }

  private void probeFirstReplica() throws InterruptedException {
    if (isSecondStreamDue()) {
      secondStream = openStream(ownBank, tracker.getDeliveredPosition());
    }
    EventStream probe = secondStream;
    FeedVerifier.VerifiedBatch batch = pollSecondStream();
    if (probe == null || batch == null) {
      return;
    }
    Wire.EventCursor position = tracker.getDeliveredPosition();
    long nowMillis = transport.getTimeMillis();
    if (confirmations.isReturnDue(nowMillis)) {
      if (batch.isOnHistory() || batch.isProgress()) {
        confirmations.pinFeed(position.getHeight());
        moveStream(ownBank, 0);
      } else if (probe.hasTimedOut()) {
        closeSecondStream(RETRY_INTERVAL_MILLIS);
      }
    } else if (!batch.isStale()
        && !probe.isDegraded()
        && FailoverProbes.isCurrent(probe, position)) {
      moveStream(ownBank, 0);
    } else {
      closeSecondStream(RETRY_INTERVAL_MILLIS);
      if (confirmations.isAuditDue(nowMillis) && stream.isOnHistory() && stream.isNearTip()) {
        openAudit(ownBank, tracker.startAudit());
      }
    }
  }

  private void openAudit(int bank, Wire.EventCursor position) {
    secondStream = openStream(bank, position);
    isAuditOpen = true;
    waitingAudit = null;
  }

  /** Returns whether the audit advanced, and so may have more at once. */
  private boolean pollAudit() throws InterruptedException {
    EventStream audit = secondStream;
    FeedVerifier.VerifiedBatch batch = pollSecondStream();
    if (audit == null || batch == null) {
      return false;
    }
    FeedTracker.AuditResult result = tracker.recordAuditBatch(batch);
    if (result == FeedTracker.AuditResult.CONTINUING) {
      if (!isTrusted() && audit.hasTimedOut()) {
        closeSecondStream(RETRY_INTERVAL_MILLIS);
      }
      return batch.isProgress();
    }
    closeSecondStream(0);
    boolean isEqual = result == FeedTracker.AuditResult.EQUAL;
    if (isTrusted() && isEqual) {
      tracker.confirmDeliveredEvents();
    } else if (isTrusted()) {
      tracker.rewindForOmission();
      moveStream(stream.getReplicaBank(), 0);
    } else if (isEqual) {
      tracker.confirmAuditTarget(ownBank, batch.position().getFinalHeight());
      confirmations.restartInterval();
    } else {
      // The delivered block can be on another branch, which only a cursor on it can withdraw.
      confirmations.recordDifference();
    }
    return false;
  }

  private FeedVerifier.@Nullable VerifiedBatch pollSecondStream() throws InterruptedException {
    try {
      return secondStream == null ? null : pollStream(secondStream, 1);
    } catch (LostBranchException exception) {
      throw exception;
    } catch (UnavailableException exception) {
      closeSecondStream(RETRY_INTERVAL_MILLIS);
      return null;
    }
  }

  private boolean isSecondStreamDue() {
    return secondStream == null && transport.getTimeMillis() >= secondStreamMillis;
  }

  private void moveStream(int bank, long secondStreamDelayMillis) {
    closeStreams(secondStreamDelayMillis);
    stream = openStream(bank, tracker.getDeliveredPosition());
    stream.shortenFirstSilence();
  }

  private void closeStreams(long secondStreamDelayMillis) {
    stream.close();
    probes.close();
    closeSecondStream(secondStreamDelayMillis);
  }

  private void closeSecondStream(long delayMillis) {
    if (secondStream != null) {
      secondStream.close();
    }
    secondStream = null;
    isAuditOpen = false;
    waitingAudit = null;
    secondStreamMillis = transport.getTimeMillis() + delayMillis;
  }

  private EventStream openStream(int bank, Wire.EventCursor position) {
    return new EventStream(transport, bank, position, mode);
  }
}
