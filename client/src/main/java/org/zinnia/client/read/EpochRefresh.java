package org.zinnia.client.read;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;

/**
 * Asks the replicas for newer epoch records. The one that answers a read can be excluded or cut
 * off, and hide the newer epoch. Thread-safe.
 */
final class EpochRefresh {
  /** A call that fails after this time counts as timed out, also if its connection did. */
  private static final long MINIMUM_TIMEOUT_MILLIS = 1_000;

  private final Caller caller;
  private final RuntimeCore runtime;
  private final Supplier<List<Integer>> bankLister;
  private CompletableFuture<Boolean> lastRefresh = CompletableFuture.completedFuture(true);

  /** Asks every seat. */
  EpochRefresh(Caller caller) {
    this(
        caller,
        () -> Ints.asList(caller.getRuntime().getHistory().getCommittee().getBanks().toArray()));
  }

  /** {@code bankLister} runs on any thread. */
  EpochRefresh(Caller caller, Supplier<List<Integer>> bankLister) {
    this.caller = caller;
    runtime = caller.getRuntime();
    this.bankLister = bankLister;
  }

  /** Concurrent reads share one refresh, and a recent one suffices. */
  synchronized CompletableFuture<Boolean> refreshIfDue() {
    if (runtime.getEpochs().isRefreshed(runtime.getNowMillis())) {
      return CompletableFuture.completedFuture(true);
    }
    if (lastRefresh.isDone()) {
      lastRefresh =
          fetchEpochs(List.of())
              .thenApply(
                  unused -> {
                    runtime.getEpochs().recordRefresh(runtime.getNowMillis());
                    return true;
                  });
    }
    return lastRefresh;
  }

  /**
   * Completes once a quorum of the newest committee, or all that answer, have no newer record. It
   * fails if none answers.
   *
   * @param backgroundBanks are not awaited, and their records are accepted when they arrive
   */
  CompletableFuture<Boolean> fetchEpochs(List<Integer> backgroundBanks) {
    int knownEpoch = runtime.getHistory().getEpoch();
    List<Integer> banks = bankLister.get();
    // A quorum has an honest member even if the faulty replicas of a past fork answer first.
    Round round = new Round(banks.size(), runtime.getHistory().getCommittee().getQuorum());
    for (int bank : banks) {
      CompletableFuture<?> call = startCall(bank, knownEpoch);
      if (backgroundBanks.contains(bank)) {
        round.addReply(bank, new UnavailableException("the previous call timed out"));
      } else {
        call.whenComplete((unused, failure) -> round.addReply(bank, failure));
      }
    }
    return round.result.thenCompose(
        unused ->
            runtime.getHistory().getEpoch() > knownEpoch
                ? fetchEpochs(backgroundBanks)
                : CompletableFuture.completedFuture(true));
  }

  CompletableFuture<Wire.ListEpochsResponse> startCall(int bank, int knownEpoch) {
    long startMillis = runtime.getNowMillis();
    return QueryRouter.callReplica(
            caller,
            bank,
            GatewayServiceGrpc.getListEpochsMethod(),
            Wire.ListEpochsRequest.newBuilder().setKnownEpoch(knownEpoch).build(),
            Wire.ListEpochsResponse::getView)
        .whenComplete(
            (response, failure) -> {
              long nowMillis = runtime.getNowMillis();
              if (failure == null) {
                runtime.getEpochs().recordResponse(bank);
              } else if (nowMillis - startMillis >= MINIMUM_TIMEOUT_MILLIS) {
                runtime.getEpochs().recordTimeout(bank, nowMillis);
              }
            });
  }

  private static final class Round {
    final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private final FailureTally failures = new FailureTally();
    private final int bankCount;
    private final int quorum;
    private int replyCount;
    private int answerCount;

    Round(int bankCount, int quorum) {
      this.bankCount = bankCount;
      this.quorum = quorum;
    }

    /** The result's dependents run outside the lock. */
    void addReply(int bank, @Nullable Throwable failure) {
      RuntimeException exception;
      synchronized (this) {
        replyCount++;
        if (failure == null) {
          answerCount++;
        } else {
          failures.addFailure(bank, failure);
        }
        if (answerCount < quorum && replyCount < bankCount) {
          return;
        }
        exception = answerCount == 0 ? failures.createException(bankCount) : null;
      }
      if (exception == null) {
        result.complete(true);
      } else {
        result.completeExceptionally(exception);
      }
    }
  }
}
