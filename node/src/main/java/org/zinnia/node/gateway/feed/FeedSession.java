package org.zinnia.node.gateway.feed;

import io.grpc.StatusRuntimeException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.history.feed.FeedBatch;
import org.zinnia.history.feed.FeedCursor;
import org.zinnia.history.feed.FeedFilter;
import org.zinnia.history.feed.FeedReader;
import org.zinnia.history.feed.MissingReversalsException;
import org.zinnia.history.feed.PassedBlock;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.FormatVersion;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.host.ReplicaHost;

/**
 * Produces the messages of one WatchEvents call. It has no thread and no clock. Not thread-safe.
 */
public final class FeedSession {

  /** The library looks for another replica after a second without a batch. */
  private static final long HEARTBEAT_MILLIS = 400;

  /** A stream waits this long for missing data, such as the blocks of a presented certificate. */
  private static final long REFUSAL_DELAY_MILLIS = 1_000;

  /** The parts of the gateway API that all sessions of a replica share. */
  public record Source(
      ReplicaHost host,
      ReplicaViews views,
      ChainAccess chain,
      BranchRegistry branches,
      ReversalTimeouts reversalTimeouts) {
    public Source(
        ReplicaHost host, ReplicaViews views, ChainAccess chain, BranchRegistry branches) {
      this(host, views, chain, branches, new ReversalTimeouts());
    }
  }

  private final Source source;
  private final Principal principal;
  private final FeedCodec codec;
  private final FeedReader reader;
  private final FeedConfirmation confirmation;
  private final boolean sendsWithdrawalHeight;
  private FeedCursor.Position sentPosition;
  private int knownEpoch;
  private long lastReadMillis;
  private long lastSendMillis;
  private FeedBatch.@Nullable State sentState;
  private boolean isSentConfirmed;
  private boolean hasSentMoreBlocks;

  /**
   * Throws {@link InvalidDataException} for a cursor that is malformed or of another feed, and
   * {@link StatusRuntimeException} for a caller of another format version.
   */
  public FeedSession(
      Source source, Wire.WatchEventsRequest request, Principal principal, long nowMillis) {
    FormatVersion.requireCurrent(request.getFormatVersion());
    this.source = source;
    this.principal = principal;
    codec =
        new FeedCodec(
            source.host.getHead().history().getChainId(),
            principal.getBank(),
            request.getWithSharedPaths(),
            request.getWithPackedResults(),
            request.getWithPackedResults() && request.getWithCompactBatches());
    FeedFilter filter =
        new FeedFilter(
            principal.getBank(),
            request.getIncludeSaved(),
            request.getIncludeOpenings(),
            request.getIncludeRejected());
    reader = new FeedReader(source.chain, source.branches, filter, codec.decodeCursor(request));
    sentPosition = reader.getCursor().position();
    knownEpoch = request.getKnownEpoch();
    sendsWithdrawalHeight = request.getWithWithdrawalHeight() && request.getIncludeSaved();
    lastReadMillis = nowMillis;
    confirmation = new FeedConfirmation(source.host);
  }

  /**
   * Passes at most one message to {@code sender}, and returns whether the cursor moved. An
   * exception ends the call.
   *
   * @param capacityCheck throws {@link StatusRuntimeException} while no message may be sent
   */
  public boolean sendBatch(
      long nowMillis, Runnable capacityCheck, Consumer<Wire.EventBatch> sender) {
    principal.requireValid(source.host);
    FeedConfirmation.State confirmationState = confirmation.pollState(nowMillis);
    ChainHead head = source.views.getReadableHead();
    if (!head.isStale() && source.host.getStatus().isWritable()) {
      confirmation.startAttempt(nowMillis);
      if (confirmationState == FeedConfirmation.State.PENDING) {
        restartRefusalDelay(nowMillis);
        return false;
      }
    }
    FeedCursor previous = reader.getCursor();
    FeedBatch batch;
    try {
      capacityCheck.run();
      batch = reader.readBatch(head);
      lastReadMillis = nowMillis;
    } catch (DataUnavailableException | StatusRuntimeException exception) {
      if (nowMillis - lastReadMillis < REFUSAL_DELAY_MILLIS) {
        return false;
      }
      if (exception instanceof MissingReversalsException missing
          && missing.getRetainedHeight() >= previous.position().finalHeight()
          && isWithdrawalDue(head, nowMillis)) {
        sender.accept(
            Wire.EventBatch.newBuilder()
                .setView(source.views.createView(head, knownEpoch))
                .setWithdrawAboveHeight(previous.position().finalHeight())
                .build());
      }
      throw exception;
    }
    FeedCursor cursor = reader.getCursor();
    boolean isConfirmed = confirmationState == FeedConfirmation.State.CONFIRMED;
    if (!batch.blocks().isEmpty()
        || batch.displaced() != null
        || batch.state() != sentState
        || isConfirmed != isSentConfirmed
        || (hasSentMoreBlocks && !reader.hasMoreBlocks())
        || nowMillis - lastSendMillis >= HEARTBEAT_MILLIS) {
      Wire.ReplicaView.Builder view = source.views.createView(head, knownEpoch);
      view.setStale(view.getStale() || batch.state() == FeedBatch.State.BEHIND);
      knownEpoch += view.getEpochRecordsCount();
      sentState = batch.state();
      isSentConfirmed = isConfirmed;
      hasSentMoreBlocks = reader.hasMoreBlocks();
      lastSendMillis = nowMillis;
      Wire.EventBatch.Builder message =
          codec
              .encodeBatch(batch, cursor)
              .setHasMoreBlocks(hasSentMoreBlocks)
              .setView(isSentConfirmed ? view.build() : ReplicaViews.markUnconfirmed(view.build()));
      reader
          .findAncestorPaths(head, sentPosition, batch.blocks())
          .forEach((height, path) -> message.putAncestorPaths(height, WireCodec.encodePath(path)));
      PassedBlock passedBlock = reader.findPassedBlock(head);
      if (passedBlock != null) {
        message.setPassedBlock(codec.encodePassedBlock(passedBlock));
      }
      sentPosition = cursor.position();
      sender.accept(message.build());
    }
    return !cursor.equals(previous);
  }

  /** The branches that a decision lists will arrive, because its voters hold them. */
  private boolean isWithdrawalDue(ChainHead head, long nowMillis) {
    return sendsWithdrawalHeight
        && source.branches.listBranches(head).missingTips().isEmpty()
        && source.reversalTimeouts.recordRefusal(
            principal.getBank(), reader.getCursor().position(), nowMillis);
  }

  /** The time in which the caller did not read does not count toward a refusal. */
  void restartRefusalDelay(long nowMillis) {
    lastReadMillis = nowMillis;
  }
}
