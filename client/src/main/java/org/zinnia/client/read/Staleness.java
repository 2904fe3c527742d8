package org.zinnia.client.read;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.client.read.FinalHeightSearch.FinalHeight;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * Decides which answers are stale. A read of a replica's committed tip is current if the replica
 * has confirmed it in the newest epoch. A read of a checkpoint must also reach the height that the
 * caller has waited for. Thread-safe.
 */
public final class Staleness {
  public static final Duration CHECKPOINT_POLL_INTERVAL = Duration.ofMillis(200);
  private static final long CHECKPOINT_TIMEOUT_MILLIS = 10_000;

  private final RuntimeCore runtime;
  private final QueryRouter router;
  private final FinalHeightSearch finalHeights;

  /** The committed height at the last {@link #awaitCheckpoint}. A checkpoint below it is stale. */
  private long requiredHeight;

  private int requiredEpoch;

  /** How many calls of {@link #awaitCheckpoint} have yet to learn a current final height. */
  private final AtomicLong unresolvedWaitCount = new AtomicLong();

  public Staleness(QueryRouter router, FinalHeightSearch finalHeights) {
    runtime = router.getRuntime();
    this.router = router;
    this.finalHeights = finalHeights;
  }

  /** A replica that has missed an epoch change does not know that it is stale. */
  static boolean isReplicaStale(Wire.ReplicaView view, EpochHistory history) {
    return view.getStale() || view.getEpoch() < history.getEpoch();
  }

  /**
   * For a read of the committed tip. A replica of release 0.4.0 confirms one that ends below the
   * epoch's starting block.
   */
  static boolean isTipStale(Wire.ReplicaView view, EpochHistory history) {
    return isReplicaStale(view, history)
        || view.getHeight() < history.getStartHeader(history.getEpoch()).height();
  }

  /** For a proven read, before the comparison with the required height. */
  public static boolean isCheckpointStale(
      Wire.ReplicaView view, Statement checkpoint, EpochHistory history) {
    return view.getStale() || checkpoint.epoch() < history.getEpoch();
  }

  /** Returns {@code view}, which is of a read of the committed tip, with this client's verdict. */
  Wire.ReplicaView markTip(Wire.ReplicaView view) {
    return view.toBuilder().setStale(isTipStale(view, runtime.getHistory())).build();
  }

  /**
   * An absence has no proof and cannot carry a stale mark, so it takes one more current replica
   * than may be faulty. Throws {@link UnavailableException} otherwise.
   *
   * @param denials the view of each replica that lacks {@code subject}
   */
  void requireCurrentDenials(List<Wire.ReplicaView> denials, String subject) {
    long currentCount =
        denials.stream().filter(view -> !isReplicaStale(view, runtime.getHistory())).count();
    if (currentCount <= router.getFaultBound()) {
      throw new UnavailableException(
          "%s may exist: %d of the %d replicas that lack it are not stale, and %d must be"
              .formatted(subject, currentCount, denials.size(), router.getFaultBound() + 1));
    }
  }

  public void awaitCheckpoint() {
    FinalHeight finalHeight = updateRequiredHeight();
    // A replica stays active for a moment after a partition, but cannot confirm a read then.
    if (!finalHeight.isCurrent()
        || !(finalHeight.hasQuorum()
            || (finalHeights.isReadConfirmed() && updateRequiredHeight().isCurrent()))) {
      unresolvedWaitCount.incrementAndGet();
    }
    long deadlineMillis = runtime.getNowMillis() + CHECKPOINT_TIMEOUT_MILLIS;
    // A replica without a checkpoint reports checkpoint height 0.
    long height = Math.max(getRequiredHeight(), 1);
    while (isCheckpointPending(height) && runtime.getNowMillis() < deadlineMillis) {
      Uninterruptibles.sleepUninterruptibly(CHECKPOINT_POLL_INTERVAL);
    }
  }

  /** If {@link #awaitCheckpoint} could not learn the final height, a later one replaces it. */
  public boolean isBelowRequiredHeight(long height) {
    return (unresolvedWaitCount.get() > 0 && !updateRequiredHeight().isCurrent())
        || height < getRequiredHeight();
  }

  /** Returns the first current answer, or else the highest one. */
  public <ResponseT, T> T findCurrentAnswer(
      FanOut<ResponseT> fanOut,
      Function<ResponseT, Wire.ReplicaView> viewGetter,
      Function<ResponseT, T> verifier,
      ToLongFunction<T> heightGetter) {
    List<T> answers = new ArrayList<>();
    T current =
        fanOut.findAnswer(
            response -> {
              T answer = verifier.apply(response);
              answers.add(answer);
              return isCurrent(viewGetter.apply(response), heightGetter.applyAsLong(answer))
                  ? answer
                  : null;
            });
    return current == null
        ? Collections.max(answers, Comparator.comparingLong(heightGetter))
        : current;
  }

  /**
   * Returns the first answer, or null if no replica has one. Null needs {@link
   * #requireCurrentDenials}, and a response at the required height.
   */
  <ResponseT, T> @Nullable T findAnswerOrAbsence(
      FanOut<ResponseT> fanOut,
      Function<ResponseT, Wire.ReplicaView> viewGetter,
      Function<ResponseT, @Nullable T> verifier,
      String subject) {
    List<Wire.ReplicaView> views = new ArrayList<>();
    T answer =
        fanOut.findAnswer(
            response -> {
              T verified = verifier.apply(response);
              views.add(viewGetter.apply(response));
              return verified;
            });
    if (answer != null) {
      return answer;
    }
    if (views.stream().allMatch(view -> isStale(view, view.getHeight()))) {
      throw new UnavailableException(
          "every response is stale, and none has %s, which may exist".formatted(subject));
    }
    requireCurrentDenials(views, subject);
    return null;
  }

  /** Returns false if another replica may have a better answer. */
  boolean isCurrent(Wire.ReplicaView view, long height) {
    return router.isPinned() || (!WireCodec.isBehind(view) && height >= getRequiredHeight());
  }

  /** For a read of the state at {@code height}, which can be that of a checkpoint. */
  boolean isStale(Wire.ReplicaView view, long height) {
    return isReplicaStale(view, runtime.getHistory()) || isBelowRequiredHeight(height);
  }

  /** The first replica's status suffices unless that replica is behind. */
  private boolean isCheckpointPending(long height) {
    Wire.GetStatusResponse first = finalHeights.getStatus();
    if (first.getCheckpointHeight() >= height) {
      return false;
    }
    if (first.getFinalHeight() >= height && expectsCheckpoint(first)) {
      return true;
    }
    List<Wire.GetStatusResponse> statuses = finalHeights.collectStatuses();
    return statuses.stream().filter(status -> status.getCheckpointHeight() >= height).count()
            <= router.getCommitteeFaultBound()
        && statuses.stream().anyMatch(Staleness::expectsCheckpoint);
  }

  private static boolean expectsCheckpoint(Wire.GetStatusResponse status) {
    return status.getView().getState() == Wire.ReplicaState.REPLICA_STATE_ACTIVE
        && !status.getView().getFinalityDelayed();
  }

  /** A recovery can displace the blocks above its winner, and their heights with them. */
  private synchronized long getRequiredHeight() {
    EpochHistory history = runtime.getHistory();
    if (requiredEpoch < history.getEpoch()) {
      requiredEpoch = history.getEpoch();
      requiredHeight = Math.min(requiredHeight, history.getStartHeader(requiredEpoch).height());
    }
    return requiredHeight;
  }

  private synchronized void raiseRequiredHeight(long height) {
    requiredHeight = Math.max(getRequiredHeight(), height);
  }

  private FinalHeight updateRequiredHeight() {
    long waitCount = unresolvedWaitCount.get();
    FinalHeight finalHeight = finalHeights.fetchFinalHeight();
    raiseRequiredHeight(finalHeight.upperBound());
    if (finalHeight.isCurrent()) {
      unresolvedWaitCount.compareAndSet(waitCount, 0);
    }
    return finalHeight;
  }
}
