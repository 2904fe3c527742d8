package org.zinnia.client.feed;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.UnknownOperationException;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * The verified events of one bank from one replica, and whether it keeps up. That is judged by the
 * newest batch that has arrived, so a slow reader is not taken for a slow replica. Not thread-safe.
 */
public final class EventStream implements AutoCloseable {
  /** A replica sends a batch at least every 2 s, and an idle chain has a block every 400 ms. */
  public static final long STALL_TIMEOUT_MILLIS = 15_000;

  private static final long BEHIND_TIMEOUT_MILLIS = 2_000;

  /** Over two of a replica's heartbeat intervals. */
  private static final long SILENCE_MILLIS = 1_000;

  /**
   * The first batch waits for the connection, and up to 3 s for a quorum's confirmation. A batch of
   * reversals or of a backlog gets as long, because a replica can send it at a low priority.
   */
  private static final long FIRST_SILENCE_MILLIS = 4_000;

  /** After a move, the first batch needs a connection and a round trip between replicas. */
  private static final long MOVED_SILENCE_MILLIS = 1_500;

  /** Above the age of the newest block of an idle chain, and of the newest final one. */
  private static final long SAVED_LAG_MILLIS = 900;

  private static final long FINAL_LAG_MILLIS = 1_500;

  /** A feed that is further behind its replica is catching up, or waits for finality. */
  private static final int TIP_BLOCK_COUNT = 32;

  /** The time over which a backlog must shrink. */
  private static final long BACKLOG_INTERVAL_MILLIS = 3_000;

  /** A caller's own pause is no stall, so the replica must also have sent this many batches. */
  private static final int STALL_BATCH_COUNT = 3;

  private final FeedTransport transport;
  private final int replicaBank;
  private final int epoch;
  private final long lagMillis;
  private final FeedVerifier verifier;
  private final FeedTransport.Call call;
  private final BatchPipeline pipeline;
  private final Deque<FeedVerifier.VerifiedBatch> batches = new ArrayDeque<>();

  /** The batches and their bytes that were verified since {@link #batches} was empty. */
  private int heldBatchCount;

  private long heldBytes;

  /** Thrown after the batches that preceded it. */
  private @Nullable UnavailableException failure;

  private long progressMillis;
  private int idleBatchCount;
  private boolean isBehind;
  private boolean lacksReversals;
  private long replicaHeight;

  private long height;
  private boolean hasMoreBlocks;

  /** How long the next batch may take. */
  private long silenceMillis = FIRST_SILENCE_MILLIS;

  private boolean isNearTip;
  private boolean isLagging;
  private boolean isDegraded;

  private boolean isFallingBehind;

  /** The start of the current measurement of the backlog, or null without a backlog. */
  private @Nullable BacklogSample backlogSample;

  /** Since when the reader has waited for a batch, or null if it does not. */
  private @Nullable Long requestMillis;

  private long totalWaitMillis;
  private long eventCount;
  private long passedBlockCount;
  private int catchingUpFeedCount;

  private record BacklogSample(long timeMillis, long totalWaitMillis, long blockCount) {}

  public EventStream(
      FeedTransport transport, int replicaBank, Wire.EventCursor position, FeedMode mode) {
    this(transport, replicaBank, position, mode, 0);
  }

  /** {@code feedLimit} is the request's {@code catching_up_feed_limit}. */
  EventStream(
      FeedTransport transport,
      int replicaBank,
      Wire.EventCursor position,
      FeedMode mode,
      int feedLimit) {
    this.transport = transport;
    this.replicaBank = replicaBank;
    epoch = transport.getHistory().getEpoch();
    lagMillis = mode == FeedMode.SAVED ? SAVED_LAG_MILLIS : FINAL_LAG_MILLIS;
    verifier = new FeedVerifier(position, mode);
    progressMillis = transport.getTimeMillis();
    height = position.getHeight();
    call =
        transport.startCall(
            replicaBank,
            Wire.WatchEventsRequest.newBuilder()
                .setKnownEpoch(epoch)
                .setCursor(position)
                .setFormatVersion(Limits.FORMAT_VERSION)
                .setIncludeSaved(mode == FeedMode.SAVED)
                .setIncludeOpenings(mode == FeedMode.WITH_OPENINGS)
                .setIncludeRejected(mode == FeedMode.WITH_REJECTED)
                .setWithSharedPaths(true)
                .setWithPackedResults(true)
                .setWithCompactBatches(true)
                .setWithWithdrawalHeight(true)
                .setCatchingUpFeedLimit(feedLimit)
                .build());
    pipeline = new BatchPipeline(call, transport.getWorkers());
  }

  public int getReplicaBank() {
    return replicaBank;
  }

  /** Returns whether the stream failed because the replica cannot reverse delivered events. */
  public boolean lacksReversals() {
    return lacksReversals;
  }

  /** See {@link FeedVerifier#isDisplaceable}. */
  public boolean isDisplaceable() {
    return verifier.isDisplaceable(transport.getHistory());
  }

  /** Returns whether the replica keeps sending batches that do not advance the feed. */
  public boolean isStalled() {
    return isIdleFor(isBehind ? BEHIND_TIMEOUT_MILLIS : STALL_TIMEOUT_MILLIS);
  }

  /** Like {@link #isStalled}, but a replica that is behind gets the whole timeout too. */
  public boolean hasTimedOut() {
    return isIdleFor(STALL_TIMEOUT_MILLIS);
  }

  /** Returns whether the feed has caught up with the height that the replica has claimed last. */
  public boolean isNearTip() {
    return isNearTip;
  }

  /** Returns whether more follows at once after the batches that have been taken. */
  public boolean hasBacklog() {
    return hasMoreBlocks || !batches.isEmpty() || isHoldingLimit();
  }

  /** Returns whether the backlog does not shrink, although the reader mostly waits. */
  boolean isFallingBehind() {
    return isFallingBehind;
  }

  /** A wrong clock can cause this, so it only justifies a comparison with other replicas. */
  boolean isLagging() {
    return isLagging && !isHoldingLimit();
  }

  /** Returns whether the replica has claimed last that its machine is slower than most. */
  public boolean isDegraded() {
    return isDegraded;
  }

  public boolean isSilent() {
    return requestMillis != null && transport.getTimeMillis() - requestMillis >= silenceMillis;
  }

  /** The feed has had batches until now, so the first one of this stream is due sooner. */
  public void shortenFirstSilence() {
    silenceMillis = MOVED_SILENCE_MILLIS;
  }

  /** Returns the replica's last claim of {@code catching_up_feed_count}. */
  int getCatchingUpFeedCount() {
    return catchingUpFeedCount;
  }

  /** Returns how many events and reversals have been verified. */
  long getEventCount() {
    return eventCount;
  }

  /** Returns how many displaced and committed blocks the verified batches have passed. */
  long getPassedBlockCount() {
    return passedBlockCount;
  }

  /** Returns how long the reader has waited for the batches that have arrived. */
  long getTotalWaitMillis() {
    return totalWaitMillis;
  }

  /** Returns the height of the newest verified batch. */
  long getHeight() {
    return height;
  }

  /** Returns the committed height that the replica has claimed last. */
  public long getReplicaHeight() {
    return replicaHeight;
  }

  /** Returns at once if {@link #pollBatches} has something to do. Consumes nothing. */
  public void awaitBatch(long timeoutMillis) throws InterruptedException {
    if (batches.isEmpty() && failure == null) {
      startWaiting();
      pipeline.awaitBatch(timeoutMillis);
    }
  }

  /**
   * Verifies the batches that have arrived, up to a limit, and does not block. Returns whether one
   * can be taken. None can once a newer epoch is known, which needs a new stream.
   *
   * @throws UnavailableException once the batches before a failure have been taken
   */
  public boolean pollBatches() {
    if (batches.isEmpty()) {
      heldBatchCount = 0;
      heldBytes = 0;
    }
    try {
      while (failure == null
          && !isHoldingLimit()
          && (batches.isEmpty() || pipeline.hasQueuedBatch())
          && receiveBatch()) {
        heldBatchCount++;
      }
    } catch (UnknownOperationException exception) {
      failure = exception;
    } catch (UnavailableException | InvalidDataException exception) {
      failure = new UnavailableException("replica " + replicaBank + ": " + exception.getMessage());
    }
    if (failure != null && batches.isEmpty()) {
      close();
      throw failure;
    }
    return !batches.isEmpty() && transport.getHistory().getEpoch() == epoch;
  }

  /** Returns whether a batch that can be taken advances the feed, and is not marked stale. */
  boolean isAdvancing() {
    return batches.stream().anyMatch(batch -> batch.isProgress() && !batch.isStale());
  }

  /** Returns whether a batch that can be taken is {@link FeedVerifier.VerifiedBatch#isSettled}. */
  boolean isSettled() {
    return batches.stream().anyMatch(FeedVerifier.VerifiedBatch::isSettled);
  }

  /** Returns whether every batch that can be taken is empty, and of a replica that is behind. */
  boolean hasOnlyOutdatedBatches() {
    return batches.stream()
        .allMatch(batch -> batch.isBehind() && !batch.isProgress() && batch.transfers().isEmpty());
  }

  void discardBatches() {
    batches.clear();
  }

  public FeedVerifier.@Nullable VerifiedBatch peekBatch() {
    return batches.peek();
  }

  /** Returns the oldest batch that {@link #pollBatches} has verified, or null. */
  public FeedVerifier.@Nullable VerifiedBatch takeBatch() {
    return batches.poll();
  }

  /** Makes {@code remainder}, a part of the batch that was taken last, the next one. */
  void returnBatch(FeedVerifier.VerifiedBatch remainder) {
    batches.addFirst(remainder);
  }

  /** Returns those that can be taken, in order. */
  Iterable<FeedVerifier.VerifiedBatch> getBatches() {
    return batches;
  }

  @Override
  public void close() {
    call.cancel();
  }

  private boolean isHoldingLimit() {
    return heldBatchCount >= FeedTransport.Call.MAXIMUM_QUEUED_BATCH_COUNT
        || heldBytes >= FeedTransport.Call.MAXIMUM_QUEUED_BYTES;
  }

  private long startWaiting() {
    requestMillis = requestMillis == null ? transport.getTimeMillis() : requestMillis;
    return requestMillis;
  }

  /** Returns whether a batch of the stream's epoch has arrived. */
  private boolean receiveBatch() {
    long startMillis = startWaiting();
    BatchPipeline.ReceivedBatch batch = pipeline.pollBatch();
    long waitMillis = transport.getTimeMillis() - startMillis;
    if (batch == null) {
      if (waitMillis >= STALL_TIMEOUT_MILLIS) {
        throw new UnavailableException("no batch for " + STALL_TIMEOUT_MILLIS / 1000 + " s");
      }
      return false;
    }
    requestMillis = null;
    totalWaitMillis += waitMillis;
    FeedVerifier.VerifiedBatch verified = verifyBatch(batch);
    if (verified == null) {
      return false;
    }
    heldBytes += batch.message().getSerializedSize();
    batches.add(verified);
    return true;
  }

  private void measureBacklog(boolean isSettled) {
    BacklogSample start = backlogSample;
    BacklogSample end =
        new BacklogSample(transport.getTimeMillis(), totalWaitMillis, replicaHeight - height);
    if (!isSettled || isNearTip) {
      backlogSample = null;
      isFallingBehind = false;
    } else if (start == null) {
      backlogSample = end;
    } else if (end.timeMillis - start.timeMillis >= BACKLOG_INTERVAL_MILLIS) {
      backlogSample = end;
      isFallingBehind =
          end.blockCount >= start.blockCount
              && 2 * (end.totalWaitMillis - start.totalWaitMillis)
                  >= end.timeMillis - start.timeMillis;
    }
  }

  private boolean isIdleFor(long durationMillis) {
    return idleBatchCount >= STALL_BATCH_COUNT
        && transport.getTimeMillis() - progressMillis >= durationMillis;
  }

  private FeedVerifier.@Nullable VerifiedBatch verifyBatch(BatchPipeline.ReceivedBatch received) {
    Wire.EventBatch batch = received.message();
    transport.acceptView(replicaBank, batch.getView());
    EpochHistory history = transport.getHistory();
    if (history.getEpoch() != epoch) {
      return null;
    }
    if (batch.hasWithdrawAboveHeight()) {
      InvalidDataException.require(
          isDisplaceable(),
          "withdraw_above_height is set, but the cursor has no saved block of a closed epoch");
      lacksReversals = true;
      throw new UnavailableException("it lacks the blocks or the culprits of displaced events");
    }
    FeedVerifier.VerifiedBatch verified = verifier.verifyBatch(batch, received.decoded(), history);
    eventCount += verified.transfers().size() + verified.reversals().size();
    catchingUpFeedCount = batch.getCatchingUpFeedCount();
    isBehind = verified.isBehind();
    replicaHeight = batch.getView().getHeight();
    isDegraded = batch.getView().getDegraded();
    Wire.EventCursor position = verified.position();
    passedBlockCount += verified.reversedBlockCount() + Math.max(0, position.getHeight() - height);
    height = position.getHeight();
    hasMoreBlocks = batch.getHasMoreBlocks();
    isNearTip = height + TIP_BLOCK_COUNT >= replicaHeight;
    silenceMillis = verified.isSettled() && isNearTip ? SILENCE_MILLIS : FIRST_SILENCE_MILLIS;
    measureBacklog(verified.isSettled());
    isLagging =
        verified.isSettled()
            && !position.getBlockProof().isEmpty()
            && isNearTip
            && BlockHeader.read(new ByteReader(position.getBlockProof().asReadOnlyByteBuffer()))
                    .timestampMillis()
                < transport.getWallTimeMillis() - lagMillis;
    idleBatchCount = verified.isProgress() ? 0 : idleBatchCount + 1;
    progressMillis = verified.isProgress() ? transport.getTimeMillis() : progressMillis;
    return verified;
  }
}
