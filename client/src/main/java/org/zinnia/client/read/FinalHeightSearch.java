package org.zinnia.client.read;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * Derives the final height from the statuses of replicas, of which the faulty ones can claim any.
 * Thread-safe.
 */
public final class FinalHeightSearch {
  /**
   * @param upperBound the committed height. A crash can lose the certificate of a final receipt, so
   *     any block up to it can have been final.
   * @param isCurrent whether it is at least the claim of an active replica that is not stale
   * @param supporterCount how many replicas that are not syncing claim no more
   * @param hasQuorum whether a quorum of the replicas is active
   */
  record FinalHeight(
      long height, long upperBound, boolean isCurrent, long supporterCount, boolean hasQuorum) {}

  private final RuntimeCore runtime;
  private final QueryRouter router;
  private final HeaderReader headers;

  public FinalHeightSearch(QueryRouter router, HeaderReader headers) {
    runtime = router.getRuntime();
    this.router = router;
    this.headers = headers;
  }

  public Wire.GetStatusResponse getStatus() {
    return Objects.requireNonNull(createStatusFanOut().findAnswer(response -> response));
  }

  public long findFinalHeight() {
    FinalHeight result = fetchFinalHeight();
    if (router.isPinned() && !result.isCurrent) {
      QueryRouter allReplicas = router.createUnpinnedRouter();
      long height =
          new FinalHeightSearch(allReplicas, new HeaderReader(allReplicas)).findFinalHeight();
      if (result.height < height) {
        throw new UnavailableException(
            "the selected replica is behind: its final height is %d, and that of the others %d"
                .formatted(result.height, height));
      }
      return result.height;
    }
    if (!result.isCurrent && result.supporterCount <= router.getCommitteeFaultBound()) {
      throw new UnavailableException(
          "the final height is unknown: no reachable replica is current, and %d that are not syncing report at most height %d"
              .formatted(result.supporterCount, result.height));
    }
    return result.height;
  }

  FinalHeight fetchFinalHeight() {
    if (router.isPinned()) {
      return fetchPinnedHeight();
    }
    Wire.GetStatusResponse first = getStatus();
    long firstClaim = first.getFinalHeight();
    List<Wire.GetStatusResponse> statuses = collectStatuses();
    List<Long> claims =
        statuses.stream()
            .map(Wire.GetStatusResponse::getFinalHeight)
            .sorted(Comparator.reverseOrder())
            .toList();
    long finalHeight = claims.stream().skip(router.getCommitteeFaultBound()).findFirst().orElse(0L);
    NavigableSet<Long> candidates = new TreeSet<>(claims);
    candidates.add(firstClaim);
    // A binary search that starts at the highest claim, which is usually true.
    List<Long> unproven = List.copyOf(candidates.tailSet(finalHeight, false));
    for (int index = unproven.size() - 1; !unproven.isEmpty(); index = unproven.size() / 2) {
      if (isProvenFinal(unproven.get(index))) {
        finalHeight = unproven.get(index);
        unproven = unproven.subList(index + 1, unproven.size());
      } else {
        unproven = unproven.subList(0, index);
      }
    }
    long height = finalHeight;
    return new FinalHeight(
        height,
        Math.max(findUpperBound(statuses, height), getStartHeight()),
        Stream.concat(Stream.of(first), statuses.stream())
            .anyMatch(status -> status.getFinalHeight() <= height && isActive(status.getView())),
        statuses.stream()
            .filter(status -> status.getFinalHeight() <= height)
            .filter(
                status -> status.getView().getState() != Wire.ReplicaState.REPLICA_STATE_SYNCING)
            .count(),
        statuses.stream().filter(status -> isActive(status.getView())).count()
            >= runtime.getHistory().getCommittee().getQuorum());
  }

  /** A status is not confirmed, so it counts only after a read that is. */
  private FinalHeight fetchPinnedHeight() {
    boolean isConfirmed = isReadConfirmed();
    Wire.GetStatusResponse status = getStatus();
    long claim = status.getFinalHeight();
    return new FinalHeight(
        claim,
        Math.max(Math.max(claim, status.getView().getHeight()), getStartHeight()),
        isConfirmed && isActive(status.getView()),
        1,
        true);
  }

  /** The epoch's record makes its starting block final. */
  private long getStartHeight() {
    EpochHistory history = runtime.getHistory();
    return history.getStartHeader(history.getEpoch()).height();
  }

  List<Wire.GetStatusResponse> collectStatuses() {
    return createStatusFanOut()
        .collectAnswers(response -> response, runtime.getHistory().getCommittee().getQuorum());
  }

  boolean isActive(Wire.ReplicaView view) {
    return view.getState() == Wire.ReplicaState.REPLICA_STATE_ACTIVE
        && !Staleness.isReplicaStale(view, runtime.getHistory());
  }

  /** No block has height 0 in this call, so the replica reads nothing. */
  boolean isReadConfirmed() {
    try {
      return router
              .createBlockFanOut(Wire.GetBlockProofRequest.newBuilder().setHeight(0))
              .findAnswer(response -> isActive(response.getView()) ? response : null)
          != null;
    } catch (UnavailableException | InvalidDataException exception) {
      return false;
    }
  }

  private FanOut<Wire.GetStatusResponse> createStatusFanOut() {
    Wire.GetStatusRequest request =
        Wire.GetStatusRequest.newBuilder().setKnownEpoch(router.getEpoch()).build();
    return router.createFanOut(
        GatewayServiceGrpc.getGetStatusMethod(), request, Wire.GetStatusResponse::getView);
  }

  private boolean isProvenFinal(long height) {
    try {
      return headers.getFinalHeader(height) != null;
    } catch (UnavailableException | InvalidDataException exception) {
      return false;
    }
  }

  /** The claim of at most f replicas can be false, so it requires only one more final block. */
  private long findUpperBound(List<Wire.GetStatusResponse> statuses, long finalHeight) {
    List<Long> heights =
        statuses.stream()
            .map(Wire.GetStatusResponse::getView)
            .filter(this::isActive)
            .map(Wire.ReplicaView::getHeight)
            .sorted(Comparator.reverseOrder())
            .toList();
    if (heights.size() > router.getCommitteeFaultBound()) {
      return Math.max(finalHeight, heights.get(router.getCommitteeFaultBound()));
    }
    return heights.stream().anyMatch(height -> height > finalHeight)
        ? finalHeight + 1
        : finalHeight;
  }
}
