package org.zinnia.client.submit;

import io.grpc.Status;
import java.util.function.BiConsumer;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.connection.ShapedCall;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.committee.ReplicaIdentity;

/**
 * A SubmitTransfers stream on its own connection, and what its replica has claimed and delivered.
 */
final class SubmitStream {

  final int bank;
  final ReplicaIdentity replica;
  final ReceiptLatency latency = new ReceiptLatency();
  final SentGroups groups = new SentGroups();
  final SendWindow window = new SendWindow();
  final long openMillis;

  private final ShapedCall<Wire.SubmitRequest, Wire.SubmitResponse> call;

  /** Assumed until the first response, so that a new connection costs no extra round trip. */
  boolean isWritable = true;

  /** The replica's last claim, which is ACTIVE until its first response. */
  Wire.ReplicaState state = Wire.ReplicaState.REPLICA_STATE_ACTIVE;

  /** Whether the replica is not writable, but takes entries for the end of its replay. */
  boolean holdsEntries;

  /** What the replica reported last; unverified. */
  Wire.ReplicaView view = Wire.ReplicaView.getDefaultInstance();

  /** Whether the replica claims to serve more than its share of the gateways. */
  boolean isOverCapacity;

  /** The height of the last verified receipt of an entry. */
  long receiptHeight;

  long lastReceiptMillis;
  int receiptCount;

  /** When it last delivered the receipt of a displaced payment. */
  long lastSuccessorMillis = Long.MIN_VALUE / 2;

  /** The refused entries that no receipts have made up for, except those of an overload. */
  long excessRefusalCount;

  private long lastRequestMillis;

  /** When the {@link StreamPool} last selected or abandoned it. */
  long lastUseMillis;

  /** No wait counts from before this time. */
  long waitStartMillis = Long.MIN_VALUE;

  /** The send times of earlier rounds do not count: the replica was not writable since. */
  private int firstRound;

  /** Since when the client has needed the first response. */
  private long demandMillis = Long.MAX_VALUE;

  /** Whether its replica has claimed to lack the receipt of a displaced payment. */
  boolean hasMissingIds;

  /** Until then it gets no new entries, because its replica reports the bank as suspended. */
  long suspendedUntilMillis = Long.MIN_VALUE;

  boolean hasResponded;
  boolean isSelected;
  boolean wasLate;
  boolean isAbandoned;

  /** Whether it was abandoned during a backlog, which makes repeats costly. */
  boolean isFinishing;

  /** The wait of its oldest group when it was abandoned. */
  long abandonedWaitMillis;

  boolean isClosed;

  /** Rises when a refusal makes the client send entries again. */
  int round = 1;

  /** Whether the replica is asked to keep the order of the groups through a refusal. */
  private boolean isOrdered = true;

  /** How often the replica has stopped being writable since its last receipt. */
  int interruptionCount;

  SubmitStream(
      Caller caller,
      int bank,
      BiConsumer<SubmitStream, Wire.SubmitResponse> onResponse,
      BiConsumer<SubmitStream, Status> onClose) {
    RuntimeCore runtime = caller.getRuntime();
    this.bank = bank;
    replica = runtime.getReplica(bank);
    openMillis = caller.getLoop().getNowMillis();
    lastUseMillis = openMillis;
    call =
        new ShapedCall<>(
            runtime.getTransport().createSubmitCall(replica, caller.getLoop()),
            caller,
            bank,
            response -> onResponse.accept(this, response),
            status -> onClose.accept(this, status));
    call.start(caller.createHeaders(replica));
    call.send(
        Wire.SubmitRequest.newBuilder()
            .setKnownEpoch(runtime.getHistory().getEpoch())
            .setFormatVersion(Limits.FORMAT_VERSION)
            .setWithFinalProofs(true)
            .setWithPackedResults(true)
            .setWithWordMasks(true)
            .build());
  }

  boolean acceptsEntries() {
    return isWritable || holdsEntries;
  }

  /** Returns whether it can take entries without being the primary stream. */
  boolean isReady() {
    return hasResponded && isWritable && !isAbandoned;
  }

  void awaitResponse(long nowMillis) {
    demandMillis = Math.min(demandMillis, nowMillis);
  }

  void select(long nowMillis) {
    awaitResponse(nowMillis);
    isSelected = true;
    lastUseMillis = nowMillis;
  }

  /** Starts a round after the replica has dropped what was in flight. */
  void restartRound() {
    firstRound = ++round;
    receiptHeight = 0;
    window.restartGrowth();
  }

  /** The entries that a replica holds during a replay say nothing about its capacity. */
  void recordResponse(long queuedCount, long nowMillis) {
    window.recordResponse(isWritable ? queuedCount : 0, groups.getSignedInFlightCount(), nowMillis);
  }

  void setOrdered(boolean value) {
    round += value == isOrdered ? 0 : 1;
    isOrdered = value;
  }

  boolean isOrdered() {
    return isOrdered;
  }

  /** Returns how many more entries of {@code kind} the window permits. */
  int getFreeCount(SendQueue.Kind kind, long nowMillis) {
    boolean isSuspended = kind == SendQueue.Kind.ENTRIES && nowMillis < suspendedUntilMillis;
    return isSuspended || window.isPaused(nowMillis)
        ? 0
        : window.getSize() - groups.getInFlightCount(kind);
  }

  /** Returns whether the send time of {@code submission} is of this stream, and still counts. */
  boolean hasSendTime(TrackedSubmission submission) {
    return submission.group != null
        && submission.group.isPartOf(groups)
        && submission.sentMillis != TrackedSubmission.NOT_SENT
        && submission.group.round >= firstRound;
  }

  long getWaitMillis(long sentMillis, long nowMillis) {
    return nowMillis - Math.max(sentMillis, waitStartMillis);
  }

  /** Returns the wait for its oldest group in flight, or else for its first response. */
  long getWaitMillis(long nowMillis) {
    SentGroups.SentGroup oldest = groups.findOldestGroup();
    if (oldest != null) {
      return getWaitMillis(oldest.sentMillis, nowMillis);
    }
    return hasResponded ? 0 : nowMillis - Math.min(demandMillis, nowMillis);
  }

  /** {@code defaultMillis} stands for the mean until the first receipt. */
  long estimateLatencyMillis(long defaultMillis, long nowMillis) {
    return Math.max(
        latency.hasSample() ? latency.getMeanMillis() : defaultMillis, getWaitMillis(nowMillis));
  }

  long getNextRequestMillis() {
    return lastRequestMillis + latency.getRequestIntervalMillis();
  }

  void sendRequest(Wire.SubmitRequest request, long nowMillis) {
    lastRequestMillis = nowMillis;
    call.send(request);
  }

  void close() {
    isClosed = true;
    call.cancel();
  }
}
