package org.zinnia.node.gateway.common;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.epoch.EpochHistory;

/** What the API tells callers about this replica's state. Thread-safe. */
public final class ReplicaViews {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaViews.class);
  private static final int MAXIMUM_RECORD_BYTES = Limits.MAXIMUM_RESPONSE_BYTES / 4;

  /** A single period of slowness, as in a warm-up, marks the views only for this long. */
  private static final long FIRST_DEGRADED_MILLIS = 3_000;

  /**
   * A machine that is slow again within this time usually stays so, and is marked for as long. That
   * counts from the start of the repetition, so the gateways return soon after a long slowness.
   */
  private static final long DEGRADED_MILLIS = 30_000;

  /** The mark outlasts any slowness by this time. */
  private static final long TRAILING_DEGRADED_MILLIS = 1_000;

  private record EncodedRecords(EpochHistory history, List<ByteString> records) {}

  private final ReplicaHost host;

  private volatile @Nullable EncodedRecords encodedRecords;

  private volatile boolean isDegraded;
  private volatile boolean isStopping;
  private volatile boolean isUplinkBusy;
  private long slowMillis = Long.MIN_VALUE / 2;
  private long holdEndMillis = Long.MIN_VALUE;

  public ReplicaViews(ReplicaHost host) {
    this.host = host;
  }

  public static Wire.ReplicaState encodeState(ReplicaState state) {
    return Wire.ReplicaState.valueOf("REPLICA_STATE_" + state);
  }

  /** Returns whether the others may commit blocks that a replica in {@code state} does not get. */
  public static boolean isCutOff(ReplicaState state) {
    return state == ReplicaState.NO_QUORUM || state == ReplicaState.EXCLUDED;
  }

  /** The head and the status are published separately, so either can show an epoch change first. */
  private static boolean isChangingEpoch(ReplicaState state) {
    return state == ReplicaState.CONFLICT
        || state == ReplicaState.RECOVERING
        || state == ReplicaState.RECONFIGURING;
  }

  /** Returns whether the replica knows that the others can have a newer state. */
  static boolean isStale(ChainHead head, ReplicaState state) {
    return head.isStale() || isCutOff(state) || isChangingEpoch(state);
  }

  /** Marks the view of a read for which {@link ReplicaHost#confirmRead} has failed. */
  public static Wire.ReplicaView markUnconfirmed(Wire.ReplicaView view) {
    return view.getStale()
        ? view
        : view.toBuilder().setStale(true).setState(encodeState(ReplicaState.NO_QUORUM)).build();
  }

  /**
   * Throws if the others can have a newer state than the committed one. Such a read has no proof
   * that a caller could compare, and its state may be displaced, so a mark is not enough.
   */
  public void requireCurrentState(ChainHead head, int knownEpoch) {
    ReplicaStatus status = host.getStatus();
    if (knownEpoch > head.history().getEpoch()) {
      throw new DataUnavailableException(
          "the replica is in epoch %d, and the caller in epoch %d"
              .formatted(head.history().getEpoch(), knownEpoch));
    }
    if (!head.isStale() && status.unreachable().size() >= status.committee().getQuorum()) {
      throw new DataUnavailableException(
          "the replica cannot reach banks "
              + status.unreachable()
              + ", which can commit without it");
    }
  }

  /** Returns whether the views have changed. One thread only. */
  public boolean recordDegradation(boolean isSlow, long nowMillis) {
    long gapMillis = nowMillis - slowMillis;
    if (isSlow && gapMillis >= FIRST_DEGRADED_MILLIS) {
      holdEndMillis =
          nowMillis + (gapMillis < DEGRADED_MILLIS ? DEGRADED_MILLIS : FIRST_DEGRADED_MILLIS);
    }
    slowMillis = isSlow ? nowMillis : slowMillis;
    boolean wasDegraded = isDegraded;
    isDegraded = nowMillis < Math.max(slowMillis + TRAILING_DEGRADED_MILLIS, holdEndMillis);
    if (isDegraded != wasDegraded) {
      LOGGER
          .atInfo()
          .addKeyValue("degraded", isDegraded)
          .log("gateways leave this replica while its machine is slower than most");
    }
    return isDegraded != wasDegraded;
  }

  /** Returns whether the views have changed. One thread only. */
  public boolean recordUplinkBusy(boolean isBusy) {
    boolean hasChanged = isBusy != isUplinkBusy;
    isUplinkBusy = isBusy;
    return hasChanged;
  }

  /** Marks the views as degraded, so that gateways leave while the replica still serves them. */
  public void markStopping() {
    isStopping = true;
  }

  public boolean isStopping() {
    return isStopping;
  }

  public boolean isWritable(ReplicaStatus status) {
    return host.isWritable(status);
  }

  /** Returns whether the replica has a seat in a decided epoch, and is applying the decision. */
  public boolean canHoldEntries(ReplicaStatus status) {
    ReplicaStatus.Recovery recovery = status.recovery();
    return (status.state() == ReplicaState.RECOVERING
            || status.state() == ReplicaState.RECONFIGURING)
        && recovery != null
        && (recovery.phase() == ReplicaStatus.Phase.RECONCILING
            || recovery.phase() == ReplicaStatus.Phase.REPLAYING)
        && host.findLocalSeat(status) != null;
  }

  /** Throws while the replica is catching up, when its answers could be outdated without a mark. */
  public ChainHead getReadableHead() {
    requireReadable(host.getStatus());
    return host.getHead();
  }

  public static void requireReadable(ReplicaStatus status) {
    if (!status.isReadable()) {
      throw Status.FAILED_PRECONDITION
          .withDescription("the replica is " + status.state() + ": " + status.reason())
          .asRuntimeException();
    }
  }

  /** For an answer without a proof. The replica can have become SYNCING since the read began. */
  public Wire.ReplicaView.Builder createReadableView(
      ChainHead head, ReplicaStatus status, int knownEpoch) {
    requireReadable(status);
    return addRecords(createView(head, status.state()).toBuilder(), head.history(), knownEpoch);
  }

  /** Returns the view with the epoch records that a caller at {@code knownEpoch} lacks. */
  public Wire.ReplicaView.Builder createView(ChainHead head, int knownEpoch) {
    return addRecords(
        createView(head, host.getStatus().state()).toBuilder(), head.history(), knownEpoch);
  }

  public Wire.ReplicaView createView(ChainHead head, ReplicaState state) {
    ReplicaStatus status = host.getStatus();
    ReplicaIdentity leader = status.committee().getSeats().get(status.leader());
    return Wire.ReplicaView.newBuilder()
        .setState(encodeState(state))
        .setEpoch(head.history().getEpoch())
        .setHeight(new ChainReader(host.getStore(), head).getReadableHeight())
        .setStale(isStale(head, state))
        .setFinalityDelayed(status.finality().isDelayed())
        .setDegraded(isDegraded || isStopping)
        .setUplinkBusy(isUplinkBusy)
        .setLeading(
            leader != null && leader.transportKey().equals(host.getTransportKey().getPublicKey()))
        .build();
  }

  public Wire.ReplicaView.Builder addRecords(
      Wire.ReplicaView.Builder view, EpochHistory history, int knownEpoch) {
    if (history.getEpoch() > 0) {
      view.setDecisionHash(WireCodec.encodeDecisionHash(history.getRecords().getLast()));
    }
    int byteCount = 0;
    // knownEpoch is unsigned on the wire, so a negative value is above every epoch.
    for (int epoch = knownEpoch;
        epoch >= 0 && epoch < history.getEpoch() && byteCount < MAXIMUM_RECORD_BYTES;
        epoch++) {
      ByteString record = encodeRecords(history).get(epoch);
      view.addEpochRecords(record);
      byteCount += record.size();
    }
    return view;
  }

  private List<ByteString> encodeRecords(EpochHistory history) {
    EncodedRecords encoded = encodedRecords;
    if (encoded == null || encoded.history != history) {
      encoded = new EncodedRecords(history, WireCodec.encodeValues(history.getRecords()));
      encodedRecords = encoded;
    }
    return encoded.records;
  }
}
