package org.zinnia.client.read;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;

/**
 * Finds the lowest unused sequence number of an admin identity. It asks a quorum, and takes the
 * highest claim whose previous number has a receipt. An honest claim includes uncommitted blocks,
 * so the search waits for the receipts of what an honest replica claims. Runs on the caller's loop.
 */
public final class AdminSequenceSearch {
  private static final long RETRY_INTERVAL_MILLIS = 100;

  /**
   * The lowest unused number.
   *
   * @param intervalCount the median of the replicas' claims about the intervals of used numbers
   */
  public record Survey(long nextSequence, int intervalCount) {}

  private record Claim(int bank, long nextSequence, int intervalCount) {}

  private final Caller caller;
  private final int adminId;
  private final Committee committee;
  private final long deadlineMillis;
  private final List<Claim> claims = new ArrayList<>();
  private final FailureTally failures = new FailureTally();
  private final CompletableFuture<Survey> result;
  private int replyCount;
  private boolean isCollecting = true;

  private AdminSequenceSearch(Caller caller, int adminId, CompletableFuture<Survey> result) {
    this.caller = caller;
    this.adminId = adminId;
    this.result = result;
    committee = caller.getRuntime().getHistory().getCommittee();
    deadlineMillis = caller.getLoop().getNowMillis() + Caller.CALL_TIMEOUT_MILLIS;
  }

  /**
   * Fails with {@link InvalidDataException} if the replicas refuse the credentials, and with {@link
   * UnavailableException} if too few have a current answer for another reason.
   */
  public static CompletableFuture<Survey> surveySequences(Caller caller, int adminId) {
    CompletableFuture<Survey> result = new CompletableFuture<>();
    new AdminSequenceSearch(caller, adminId, result).start();
    return result;
  }

  private void start() {
    Wire.GetGatewayRequest request =
        Wire.GetGatewayRequest.newBuilder()
            .setKnownEpoch(committee.getEpoch())
            .setGatewayId(adminId)
            .setWithoutConfirmation(true)
            .build();
    for (int bank : committee.getBanks().toArray()) {
      caller
          .callReplica(
              bank,
              GatewayServiceGrpc.getGetGatewayMethod(),
              request,
              true,
              Caller.CALL_TIMEOUT_MILLIS)
          .thenAccept(response -> acceptResponse(bank, response))
          .whenCompleteAsync((unused, failure) -> countReply(bank, failure), caller.getLoop());
    }
  }

  private void acceptResponse(int bank, Wire.GetGatewayResponse response) {
    Wire.ReplicaView view = response.getView();
    caller.acceptView(bank, view);
    // A replica without a quorum has its newest committed state, not an older checkpoint.
    if (view.getEpoch() != committee.getEpoch()
        || (view.getStale() && view.getState() != Wire.ReplicaState.REPLICA_STATE_NO_QUORUM)) {
      failures.addUnusableResponse(bank, "its reads are stale in " + view.getState());
      return;
    }
    long nextSequence = 0;
    int intervalCount = 0;
    for (Wire.Gateway gateway : response.getGatewaysList()) {
      intervalCount += gateway.getUsedSequencesCount();
      for (Wire.Gateway.Interval used : gateway.getUsedSequencesList()) {
        nextSequence = used.getStart() == nextSequence ? used.getEnd() : nextSequence;
      }
    }
    claims.add(new Claim(bank, Math.max(0, nextSequence), intervalCount));
  }

  /** A quorum has an honest member even if the faulty replicas of a past fork answer first. */
  private void countReply(int bank, @Nullable Throwable failure) {
    replyCount++;
    if (failure != null) {
      failures.addFailure(bank, failure);
    }
    boolean isOutdated = caller.getRuntime().getHistory().getEpoch() > committee.getEpoch();
    if (!isCollecting
        || (!isOutdated
            && claims.size() < committee.getQuorum()
            && replyCount < committee.getSize())) {
      return;
    }
    isCollecting = false;
    if (isOutdated) {
      new AdminSequenceSearch(caller, adminId, result).start();
    } else if (claims.size() > Thresholds.getFaultBound(committee.getSize())) {
      proveClaims(
          claims.stream().sorted(Comparator.comparingLong(Claim::nextSequence).reversed()).toList(),
          0);
    } else {
      result.completeExceptionally(failures.createException(committee.getSize()));
    }
  }

  /** Tries the claims from {@code index} on, down to the highest that must be an honest one's. */
  private void proveClaims(List<Claim> sorted, int index) {
    long agreed = sorted.get(Thresholds.getFaultBound(committee.getSize())).nextSequence;
    ClientLoop loop = caller.getLoop();
    if (index < sorted.size() && sorted.get(index).nextSequence >= agreed) {
      proveClaim(sorted.get(index))
          .whenCompleteAsync(
              (isProven, failure) -> {
                if (failure == null && isProven) {
                  result.complete(new Survey(sorted.get(index).nextSequence, getIntervalCount()));
                } else {
                  proveClaims(sorted, index + 1);
                }
              },
              loop);
    } else if (loop.getNowMillis() < deadlineMillis) {
      loop.scheduleAt(loop.getNowMillis() + RETRY_INTERVAL_MILLIS, () -> proveClaims(sorted, 0));
    } else {
      result.completeExceptionally(
          new UnavailableException(
              "replicas say that %s has used sequence number %d, and none has its receipt"
                  .formatted(Ids.formatGatewayId(adminId), agreed - 1)));
    }
  }

  private int getIntervalCount() {
    int[] counts = claims.stream().mapToInt(Claim::intervalCount).sorted().toArray();
    return counts[counts.length / 2];
  }

  private CompletableFuture<Boolean> proveClaim(Claim claim) {
    if (claim.nextSequence == 0) {
      return CompletableFuture.completedFuture(true);
    }
    EntryKey key = EntryKey.of(adminId, EntryId.ofSequence(claim.nextSequence - 1));
    return PaymentFinder.requestSequence(caller, claim.bank, key)
        .thenApply(
            response -> PaymentFinder.verifyTransfer(caller.getRuntime(), response, key) != null);
  }
}
