package org.zinnia.node.gateway.submit;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.SharedProofs;
import org.zinnia.client.grpc.Wire;
import org.zinnia.node.gateway.common.FormatVersion;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.RepeatAllowance;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * One SubmitTransfers stream. Its callbacks run on the connection's loop and only pass requests to
 * the intake; everything else runs on the intake thread. It stops reading while the caller does not
 * read.
 */
public final class SubmitSession implements StreamObserver<Wire.SubmitRequest> {
  private static final int MAXIMUM_QUEUED_BYTES = SubmitConnection.WINDOW_BYTES;

  /** The memory of a queued request beyond its encoded length. */
  private static final int REQUEST_OVERHEAD_BYTES = 256;

  private static final int LOOKUP_BYTES_PER_RESPONSE = 64 << 10;

  final RepeatAllowance repeatAllowance = new RepeatAllowance();

  /** Whether the {@link RequestQueue} has dropped its requests. Guarded by that queue. */
  boolean isEvicted;

  private final Principal principal;
  private final ResponseStream responses;
  private final Intake intake;
  private final AtomicInteger queuedBytes = new AtomicInteger();
  private final AtomicBoolean isReadPaused = new AtomicBoolean();

  /** Only the connection's loop uses it. */
  private boolean isFormatChecked;

  private final ReceiptQueue entryReceipts = new ReceiptQueue();

  /**
   * These wait here while the caller has not read. After a fork they are megabytes, which would
   * delay new receipts by seconds on a far link.
   */
  private final ReceiptQueue lookupReceipts = new ReceiptQueue();

  private Wire.SubmitResponse.@Nullable Builder response;
  private @Nullable RefusalList refusals;
  private ByteString sentHorizonProof = ByteString.EMPTY;

  /** Any thread may read it. */
  private volatile boolean hasWaitingLookups;

  /** -1 before the first request. */
  private int knownEpoch = -1;

  private Round round = new Round(0);

  /**
   * Whether the caller is being sent a refusal for {@link #round}. The core can know of one
   * earlier.
   */
  private boolean isRoundEnded;

  private long groupCount;

  private boolean isOverCapacity;

  private boolean withFinalProofs;
  private boolean withPackedResults;
  private boolean withSharedProofs;
  private boolean withWordMasks;
  private long unreadBytes;
  private int pendingCount;
  private int queuedCount;
  private int callerWaitMillis;
  private int invalidKeySeconds;
  private boolean isInputEnded;
  private boolean isClosed;

  public SubmitSession(Principal principal, ResponseStream responses, Intake intake) {
    this.principal = principal;
    this.responses = responses;
    this.intake = intake;
  }

  public void start() {
    intake.openSession(this);
    responses.requestMessages(1);
  }

  static int computeWeight(Wire.SubmitRequest request) {
    return REQUEST_OVERHEAD_BYTES + request.getSerializedSize();
  }

  @Override
  public void onNext(Wire.SubmitRequest request) {
    // An empty request only asks for the view. An old caller's next request may not even parse.
    if (!isFormatChecked && request.getSerializedSize() > 0) {
      try {
        FormatVersion.requireCurrent(request.getFormatVersion());
      } catch (StatusRuntimeException exception) {
        intake.closeSession(this, exception.getStatus());
        return;
      }
      isFormatChecked = true;
    }
    queuedBytes.addAndGet(computeWeight(request));
    isReadPaused.set(true);
    intake.queueRequest(this, request);
    resumeReading();
  }

  @Override
  public void onError(Throwable failure) {
    intake.closeSession(this);
  }

  @Override
  public void onCompleted() {
    intake.queueRequest(this, null);
  }

  Principal getPrincipal() {
    return principal;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Returns whether the caller has stopped sending and has been sent an answer for everything. */
  boolean isFinished() {
    return isInputEnded && pendingCount == 0 && getUnreadBytes() == 0;
  }

  boolean isWithFinalProofs() {
    return withFinalProofs;
  }

  boolean isWithPackedResults() {
    return withPackedResults;
  }

  boolean hasStarted() {
    return knownEpoch >= 0;
  }

  void recordRequest(Wire.SubmitRequest request) {

    withFinalProofs = hasStarted() ? withFinalProofs : request.getWithFinalProofs();
    withPackedResults = hasStarted() ? withPackedResults : request.getWithPackedResults();
    withWordMasks = hasStarted() ? withWordMasks : request.getWithWordMasks();
    withSharedProofs |= !request.getLookupIds().isEmpty();
    boolean endsOrder =
        request.getRound() == 0 && round.number > 0 && !request.getGroups().isEmpty();
    if (request.getRound() > round.number || endsOrder) {
      round = new Round(request.getRound());
      isRoundEnded = false;
    }

    if (!request.getGroups().isEmpty()) {
      callerWaitMillis = Math.max(0, request.getWaitMillis());
    }
    knownEpoch = Math.max(knownEpoch, Math.max(0, request.getKnownEpoch()));
    queuedBytes.addAndGet(-computeWeight(request));
    resumeReading();
  }

  /** Returns why further entries are refused: they would overtake a refused one. Otherwise null. */
  Wire.Refusal.@Nullable Reason getRoundRefusal() {
    return isRoundEnded ? round.findRefusalBefore(groupCount) : null;
  }

  Round getRound() {
    return round;
  }

  long takeGroupPosition() {
    return groupCount++;
  }

  /** Withholds the groups of the current round that follow the refused one at {@code position}. */
  void endRound(long position, Wire.Refusal.Reason reason) {
    round.recordRefusal(position, reason);
    isRoundEnded = true;
  }

  boolean isOverCapacity() {
    return isOverCapacity;
  }

  void setOverCapacity(boolean value) {
    isOverCapacity = value;
  }

  /** Call this once a second. Returns for how many seconds the key has been invalid. */
  int recordKeyValidity(boolean isValid) {
    invalidKeySeconds = isValid ? 0 : invalidKeySeconds + 1;
    return invalidKeySeconds;
  }

  void recordEndOfInput() {
    isInputEnded = true;
  }

  void addPendingCount(int difference) {
    pendingCount += difference;
  }

  void addQueuedCount(int difference) {
    queuedCount += difference;
  }

  boolean hasPendingEntries() {
    return pendingCount > 0;
  }

  /** Returns how long the last entries claim to have waited at the caller. */
  int getCallerWaitMillis() {
    return callerWaitMillis;
  }

  /** Returns whether a response is being collected already. */
  boolean hasResponse() {
    return response != null;
  }

  Wire.SubmitResponse.Builder getResponse() {
    if (response == null) {
      response = Wire.SubmitResponse.newBuilder();
    }
    return response;
  }

  ReceiptQueue getReceipts(boolean isLookup) {
    return isLookup ? lookupReceipts : entryReceipts;
  }

  /** Returns the size of the receipts of lookups that wait for the transport. */
  long getLookupBytes() {
    return lookupReceipts.getByteCount();
  }

  RefusalList getRefusals() {
    if (refusals == null) {
      refusals = new RefusalList();
    }
    return refusals;
  }

  /**
   * Sends what has been collected, and as many receipts of lookups as the transport takes. Returns
   * by how much the unread bytes may have grown.
   */
  long sendResponses(
      Wire.ReplicaView view, EpochHistory history, ReplicaViews views, ByteString horizonProof) {
    Wire.SubmitResponse.Builder builder = getResponse();
    response = null;
    if (refusals != null) {
      refusals.copyRefusals(builder);
      refusals = null;
    }
    if (isClosed || !hasStarted()) {
      entryReceipts.clear();
      lookupReceipts.clear();
      return 0;
    }
    long startBytes = getUnreadBytes();
    entryReceipts.moveBlocks(builder, Long.MAX_VALUE);
    lookupReceipts.moveBlocks(builder, responses.isReady() ? LOOKUP_BYTES_PER_RESPONSE : 0);
    // Set first, because the transport can become ready on another thread.
    hasWaitingLookups = lookupReceipts.getByteCount() > 0;
    builder.setView(view);
    if (!horizonProof.equals(sentHorizonProof)) {
      builder.setHorizonProof(horizonProof);
      sentHorizonProof = horizonProof;
    }
    if (knownEpoch < history.getEpoch()) {
      builder.setView(views.addRecords(view.toBuilder(), history, knownEpoch));
      knownEpoch += builder.getView().getEpochRecordsCount();
    }
    sendMessage(builder);
    while (hasWaitingLookups && responses.isReady()) {
      builder = Wire.SubmitResponse.newBuilder().setView(view);
      lookupReceipts.moveBlocks(builder, LOOKUP_BYTES_PER_RESPONSE);
      hasWaitingLookups = lookupReceipts.getByteCount() > 0;
      sendMessage(builder);
    }
    return Math.max(0, getUnreadBytes() - startBytes);
  }

  /** Returns an upper bound on the bytes that wait for the caller to read. */
  long getUnreadBytes() {
    return getSentUnreadBytes() + lookupReceipts.getByteCount();
  }

  void close(Status status) {
    if (!isClosed) {
      isClosed = true;
      hasWaitingLookups = false;
      lookupReceipts.clear();
      responses.closeStream(status);
    }
  }

  /** Call this whenever the transport may have become ready. */
  public void onReady() {
    if (hasWaitingLookups && responses.isReady()) {
      intake.resumeSending(this);
    }
    resumeReading();
  }

  private void sendMessage(Wire.SubmitResponse.Builder builder) {
    if (withSharedProofs && builder.getBlocksCount() > 1) {
      List<Wire.BlockReceipts> blocks =
          SharedProofs.shortenProofs(builder.getBlocksList(), withWordMasks);
      builder.clearBlocks().addAllBlocks(blocks);
    }
    Wire.SubmitResponse message =
        builder.setOverCapacity(isOverCapacity).setQueuedCount(queuedCount).build();
    unreadBytes = getSentUnreadBytes() + message.getSerializedSize();
    responses.sendResponse(message);
  }

  private long getSentUnreadBytes() {
    if (responses.isReady()) {
      unreadBytes = 0;
    }
    return unreadBytes;
  }

  private void resumeReading() {
    if (isReadPaused.get()
        && queuedBytes.get() < MAXIMUM_QUEUED_BYTES
        && responses.isReady()
        && isReadPaused.compareAndSet(true, false)) {
      responses.requestMessages(1);
    }
  }
}
