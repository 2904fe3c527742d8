package org.zinnia.client.feed;

import org.jspecify.annotations.Nullable;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.UnknownOperationException;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.EpochHistory;

/** The verified events of one bank from one replica, and whether it keeps up. Not thread-safe. */
public final class EventStream implements AutoCloseable {
  /** A replica sends a batch at least every 2 s, and an idle chain has a block every 400 ms. */
  public static final long STALL_TIMEOUT_MILLIS = 15_000;

  private static final long BEHIND_TIMEOUT_MILLIS = 2_000;

  /** Over two of a replica's heartbeat intervals. */
  private static final long SILENCE_MILLIS = 1_000;

  /** The first batch waits for the connection, and up to 3 s for a quorum's confirmation. */
  private static final long FIRST_SILENCE_MILLIS = 4_000;

  /** After a move, the first batch needs a connection and a round trip between replicas. */
  private static final long MOVED_SILENCE_MILLIS = 1_500;

  /** Above the age of the newest block of an idle chain, and of the newest final one. */
  private static final long SAVED_LAG_MILLIS = 900;

  private static final long FINAL_LAG_MILLIS = 1_500;

  /** A feed that is further behind its replica is catching up, or waits for finality. */
  private static final int TIP_BLOCK_COUNT = 32;

  /** A caller's own pause is no stall, so the replica must also have sent this many batches. */
  private static final int STALL_BATCH_COUNT = 3;

  private final FeedTransport transport;
  private final int replicaBank;
  private final int epoch;
  private final long lagMillis;
  private final FeedVerifier verifier;
  private final FeedTransport.Call call;
  private long progressMillis;
  private int idleBatchCount;
  private boolean isBehind;
  private boolean lacksReversals;
  private long replicaHeight;

  /** How long the next batch may take. That of a recovery has no such bound. */
  private long silenceMillis;

  private boolean isNearTip;
  private boolean isOnHistory;
  private boolean isLagging;
  private boolean isDegraded;

  /** The start of the first poll since the last batch. Only a poll requests the next batch. */
  private @Nullable Long requestMillis;

  public EventStream(
      FeedTransport transport, int replicaBank, Wire.EventCursor position, FeedMode mode) {
    this.transport = transport;
    this.replicaBank = replicaBank;
    epoch = transport.getHistory().getEpoch();
    lagMillis = mode == FeedMode.SAVED ? SAVED_LAG_MILLIS : FINAL_LAG_MILLIS;
    verifier = new FeedVerifier(position, mode);
    progressMillis = transport.getTimeMillis();
    silenceMillis =
        position.getBlockHash().isEmpty() || position.getEpoch() == epoch
            ? FIRST_SILENCE_MILLIS
            : Long.MAX_VALUE;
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
                .setWithWithdrawalHeight(true)
                .build());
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

  /** Returns {@link FeedVerifier.VerifiedBatch#isOnHistory} of the last batch. */
  public boolean isOnHistory() {
    return isOnHistory;
  }

  /** A wrong clock can cause this, so it only justifies a comparison with other replicas. */
  boolean isLagging() {
    return isLagging;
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
    silenceMillis = silenceMillis == FIRST_SILENCE_MILLIS ? MOVED_SILENCE_MILLIS : silenceMillis;
  }

  /** Returns the committed height that the replica has claimed last. */
  public long getReplicaHeight() {
    return replicaHeight;
  }

  /**
   * Returns null after the timeout, and once a newer epoch is known, which needs a new stream.
   * Closes the stream if it throws {@link UnavailableException}.
   */
  public FeedVerifier.@Nullable VerifiedBatch pollBatch(long timeoutMillis)
      throws InterruptedException {
    try {
      long startMillis = requestMillis == null ? transport.getTimeMillis() : requestMillis;
      Wire.EventBatch batch = call.pollBatch(timeoutMillis);
      requestMillis = batch == null ? startMillis : null;
      if (batch == null && transport.getTimeMillis() - startMillis >= STALL_TIMEOUT_MILLIS) {
        throw new UnavailableException("no batch for " + STALL_TIMEOUT_MILLIS / 1000 + " s");
      }
      return batch == null ? null : verifyBatch(batch);
    } catch (UnknownOperationException exception) {
      close();
      throw exception;
    } catch (UnavailableException | InvalidDataException exception) {
      close();
      throw new UnavailableException("replica " + replicaBank + ": " + exception.getMessage());
    }
  }

  @Override
  public void close() {
    call.cancel();
  }

  private boolean isIdleFor(long durationMillis) {
    return idleBatchCount >= STALL_BATCH_COUNT
        && transport.getTimeMillis() - progressMillis >= durationMillis;
  }

  private FeedVerifier.@Nullable VerifiedBatch verifyBatch(Wire.EventBatch batch) {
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
    FeedVerifier.VerifiedBatch verified = verifier.verifyBatch(batch, history);
    isBehind = verified.isBehind();
    replicaHeight = batch.getView().getHeight();
    isDegraded = batch.getView().getDegraded();
    silenceMillis = verified.isSettled() ? SILENCE_MILLIS : Long.MAX_VALUE;
    Wire.EventCursor position = verified.position();
    isOnHistory = verified.isOnHistory();
    isNearTip = position.getHeight() + TIP_BLOCK_COUNT >= replicaHeight;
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
