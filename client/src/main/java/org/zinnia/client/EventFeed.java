package org.zinnia.client;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.feed.BatchConfirmation;
import org.zinnia.client.feed.CursorCompaction;
import org.zinnia.client.feed.EventStream;
import org.zinnia.client.feed.EventWithdrawal;
import org.zinnia.client.feed.FeedAudit;
import org.zinnia.client.feed.FeedMode;
import org.zinnia.client.feed.FeedTracker;
import org.zinnia.client.feed.FeedTransport;
import org.zinnia.client.feed.FeedVerifier;
import org.zinnia.client.feed.NonFinalEvents;
import org.zinnia.client.feed.ReversalConfirmation;
import org.zinnia.client.feed.StreamSelector;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.transport.NettyLoop;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.MissingRecordsException;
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
  private static final long POLL_MILLIS = 20;
  private static final int MAXIMUM_JOINED_EVENT_COUNT = 2048;

  /**
   * Store {@code cursor} atomically with the effects of the batch. {@link EventId} identifies the
   * events.
   *
   * @param transfers applied transfers that debit or credit an account of the bank, in log order
   * @param reversals what a recovery did with such transfers, and with the bank's other entries.
   *     Each undoes one event. Its order can still be paid, or be paid already, so a reversal is no
   *     reason to refund it or to pay it again. A disposition that has no proof is that of the
   *     bank's own replica, or of more replicas than may be faulty.
   * @param cursor its height is that of the last block that a trusted replica has confirmed, which
   *     a recovery can have displaced
   * @param isStale whether events may exist that the feed has not delivered: those of its backlog,
   *     newer ones that its replica lacks, or ones that an untrusted replica has omitted
   * @param replicaBank the bank whose replica supplied the batch
   * @param completeHeight the height up to which every event is delivered, as a trusted replica has
   *     confirmed. It can fall after an epoch change.
   * @param deliveredHeight the height that the feed has reached. Events above {@code
   *     completeHeight} can be missing.
   * @param hasMoreReversals whether that replica has reversals that it has not delivered
   * @param mayRepeat whether the feed went back for omitted events, or below a final height after a
   *     recovery, and so may repeat events, or the reversals can be of a lost branch that the
   *     caller has withdrawn already, or of blocks that a missed branch has in common with another,
   *     or the cursor lacks the room for all displaced branches, or the events are of format
   *     versions 1 to 3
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

  private final FeedTransport transport;
  private final FeedTracker tracker;
  private final FeedMode mode;
  private final StreamSelector selector;
  private final FeedAudit audit;
  private final BatchConfirmation confirmation;
  private final Supplier<List<Integer>> listBanks;
  private NonFinalEvents nonFinalEvents;

  /** That of the last batch that the caller got. */
  private Wire.EventCursor returnedCursor;

  /** While it is set, the streams are not read. */
  private @Nullable EventWithdrawal withdrawal;

  /** Those since the last batch. */
  private final List<UnavailableException> failures = new ArrayList<>();

  /** The replicas that have reported a lost branch since the feed has last advanced. */
  private final Set<Integer> lostBranchBanks = new HashSet<>();

  /** A replica has stalled, and no other has advanced the feed since. */
  private boolean hasStalled;

  private boolean hasReturnedBatch;
  private boolean isReplicaStale;
  private long progressMillis;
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
    nonFinalEvents = new NonFinalEvents(tracker.getMaximumHeight());
    returnedCursor = tracker.createCursor();
    progressMillis = transport.getTimeMillis();
    selector = new StreamSelector(transport, listBanks, tracker, mode);
    audit = new FeedAudit(transport, tracker, selector, mode);
    confirmation = new BatchConfirmation(transport, tracker, selector);
  }

  /**
   * Waits for the next batch, which may be empty. Throws {@link UnavailableException} once every
   * replica has failed; the next call tries them again. A feed of saved events can throw {@link
   * LostBranchException}. After any exception, the feed continues after the last returned batch.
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
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    try {
      if (withdrawal != null) {
        return pollWithdrawal(withdrawal);
      }
      if (selector.followEpoch()) {
        audit.close();
        lostBranchBanks.clear();
      }
      tracker.distrustProvenReplicas(transport.getHistory());
      return pollStreams() ? commitBatch(this::takeBatches) : null;
    } catch (MissingRecordsException exception) {
      // The records that a compact anchor omits come from the replicas, so this is an outage.
      throw new UnavailableException(Objects.requireNonNull(exception.getMessage()));
    }
  }

  /** Returns how many displaced blocks the feed has passed, as a measure of its progress. */
  public long getReversedBlockCount() {
    return reversedBlockCount;
  }

  /**
   * Returns whether the replica of the last batch was cut off, stalled or in an epoch change. A
   * batch is also {@link Batch#isStale} for other reasons, such as a backlog.
   */
  public boolean isReplicaStale() {
    return isReplicaStale;
  }

  @Override
  public void close() {
    isClosed = true;
    selector.close();
    audit.close();
  }

  /** Returns whether the selector's stream has a batch to deliver. Takes none from it. */
  private boolean pollStreams() throws InterruptedException {
    EventStream stream = selector.getStream();
    boolean hasBatch;
    try {
      Objects.requireNonNullElse(audit.findAwaitedStream(), stream).awaitBatch(POLL_MILLIS);
      if (!audit.pollAudit()) {
        throw createLostBranchException(selector.getTrustedBank());
      }
      hasBatch =
          selector.pollStream()
              && (hasReturnedBatch || !selector.skipOutdatedBatches())
              && confirmation.pollReplicas(POLL_MILLIS);
    } catch (UnavailableException exception) {
      handleFailure(exception);
      return false;
    } catch (RuntimeException | Error failure) {
      // A stream's verifier can have passed a batch that the stream does not hold.
      selector.resetStream();
      audit.close();
      throw failure;
    }
    return hasBatch && audit.findAwaitedStream() == null;
  }

  private void handleFailure(UnavailableException exception) {
    EventStream stream = selector.getStream();
    selector.resetStream();
    if (exception instanceof UnknownOperationException) {
      // The entry is proven, so another replica could only omit it.
      throw exception;
    }
    if (exception instanceof LostBranchException) {
      startWithdrawal(exception);
    } else if (stream.lacksReversals() && recordLostBranch()) {
      startWithdrawal(createLostBranchException(selector.getBank()));
    } else {
      selector.leaveFailedReplica(Objects.requireNonNull(exception.getMessage()));
      failures.add(exception);
      if (failures.size() >= selector.listBanks().size()) {
        UnavailableException first = failures.getFirst();
        failures.clear();
        if (!stream.isDisplaceable()) {
          throw first;
        }
        startWithdrawal(first);
      }
    }
  }

  /**
   * Returns whether the caller must withdraw events without their reversals. That needs the report
   * of a trusted replica, or of several and more than may be faulty.
   */
  private boolean recordLostBranch() {
    lostBranchBanks.add(selector.getBank());
    return selector.isTrusted()
        || lostBranchBanks.size()
            >= ReversalConfirmation.countRequiredReplicas(transport.getHistory());
  }

  private LostBranchException createLostBranchException(int replicaBank) {
    return new LostBranchException(
        replicaBank, tracker.createLostBranchCursor(transport.getHistory().getEpoch()));
  }

  /** Throws {@code cause} unless this feed has the receipts of all events that are not final. */
  private void startWithdrawal(UnavailableException cause) {
    long height = tracker.createRestartCursor(transport.getHistory().getEpoch()).getHeight();
    List<Receipt> events = nonFinalEvents.listEventsAbove(height);
    if (events == null) {
      throw cause;
    }
    audit.close();
    withdrawal = new EventWithdrawal(transport, listBanks, returnedCursor.getBank(), events, cause);
  }

  private @Nullable Batch pollWithdrawal(EventWithdrawal current) throws InterruptedException {
    try {
      if (!current.pollReplica(POLL_MILLIS)) {
        return null;
      }
    } catch (RuntimeException | Error failure) {
      withdrawal = null;
      throw failure;
    }
    withdrawal = null;
    return commitBatch(() -> restartFeed(current));
  }

  /**
   * The only way in which the feed advances. {@code createBatch} cannot be interrupted, and after
   * any other exception the feed returns to the last batch that the caller got.
   */
  private Batch commitBatch(Supplier<Batch> createBatch) {
    try {
      Batch batch = createBatch.get();
      if (mode == FeedMode.SAVED) {
        nonFinalEvents.recordBatch(batch);
      }
      failures.clear();
      audit.endDeferral();
      returnedCursor = batch.cursor();
      hasReturnedBatch = true;
      return batch;
    } catch (RuntimeException | Error failure) {
      // If this fails too, the position is unknown.
      isClosed = true;
      tracker.restoreCursor(returnedCursor);
      nonFinalEvents = new NonFinalEvents(tracker.getMaximumHeight());
      selector.resetStream();
      audit.close();
      isClosed = false;
      throw failure;
    }
  }

  private Batch restartFeed(EventWithdrawal finished) {
    // The answers can have brought the record that displaced the events.
    Wire.EventCursor cursor = tracker.createRestartCursor(transport.getHistory().getEpoch());
    tracker.restartFeed(cursor, finished.getSurvivingHeight());
    selector.moveToFirstReplica();
    lostBranchBanks.clear();
    isReplicaStale = true;
    return new Batch(
        List.of(),
        finished.getReversals(),
        tracker.createCursor(),
        /* isStale= */ true,
        finished.getReplicaBank(),
        cursor.getHeight(),
        cursor.getHeight(),
        /* hasMoreReversals= */ true,
        /* mayRepeat= */ false,
        null,
        /* isFromOwnReceipts= */ true);
  }

  /** Joins the batches that have arrived, so that a slow caller gets fewer and larger ones. */
  private Batch takeBatches() {
    EventStream stream = selector.getStream();
    EpochHistory history = transport.getHistory();
    List<Receipt> transfers = new ArrayList<>();
    List<ReversalProof> reversals = new ArrayList<>();
    boolean mayRepeat = false;
    boolean isProgress = false;
    boolean isTrusted = selector.isTrusted() && !tracker.isAheadOf(selector.getEpoch());
    FeedVerifier.VerifiedBatch last;
    do {
      last = confirmation.takeBatch();
      tracker.detectRewind(last, history);
      mayRepeat |= tracker.isRepeating(last) || tracker.overlapsOtherBranch(last, history);
      tracker.recordBatch(last, selector.getBank(), isTrusted, history);
      transfers.addAll(last.transfers());
      reversals.addAll(last.reversals());
      isProgress |= last.isProgress();
      reversedBlockCount += last.reversedBlockCount();
    } while (confirmation.hasBatch()
        && canJoin(stream.peekBatch(), transfers.size(), reversals.size()));
    if (isProgress) {
      long nowMillis = transport.getTimeMillis();
      if (!selector.isTrusted()) {
        tracker.addUnconfirmedTime(nowMillis - progressMillis);
      }
      progressMillis = nowMillis;
      lostBranchBanks.clear();
    }
    boolean isStalled = selector.isStalled();
    hasStalled = isStalled || (hasStalled && !isProgress);
    isReplicaStale = last.isStale() || hasStalled;
    long deliveredHeight = tracker.computeDeliveredHeight(last.isOnHistory(), history);
    Batch batch =
        new Batch(
            transfers,
            reversals,
            CursorCompaction.compactCursor(tracker.createCursor(), history),
            isReplicaStale
                || !last.isOnHistory()
                || stream.hasBacklog()
                || tracker.hasUnconfirmedEvents(),
            selector.getBank(),
            tracker.computeCompleteHeight(deliveredHeight, history),
            deliveredHeight,
            last.reversalState() != Wire.EventBatch.Reversals.REVERSALS_DELIVERED,
            mayRepeat,
            selector.getFailoverReason(),
            /* isFromOwnReceipts= */ false);
    if (isStalled) {
      selector.leaveStalledReplica(last.isStale());
    }
    return batch;
  }

  /** A caller books the reversals first, so they are not joined with the transfers around them. */
  private static boolean canJoin(
      FeedVerifier.@Nullable VerifiedBatch next, int transferCount, int reversalCount) {
    if (next == null) {
      return false;
    }
    int joinedTransferCount = transferCount + next.transfers().size();
    int joinedReversalCount = reversalCount + next.reversals().size();
    return Math.min(joinedTransferCount, joinedReversalCount) == 0
        && Math.max(joinedTransferCount, joinedReversalCount) <= MAXIMUM_JOINED_EVENT_COUNT;
  }
}
