package org.zinnia.client.read;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Searches the replicas for the receipts of some keys. One verified receipt answers a key. Nothing
 * proves an absence, so that takes one more current replica than may be faulty, or all that answer.
 * Runs on the caller's loop.
 *
 * @param <K> an id, a reference or the key of an old entry
 */
public final class ReplicaSearch<K> {
  /** After this time the search asks every replica, because those that it has asked may hang. */
  private static final long FAN_OUT_DELAY_MILLIS = 1_000;

  /**
   * The answer for one key.
   *
   * @param bank whose replica gave the receipts, or the last one that found none
   * @param height what that replica, or the lowest of those that found none, has searched
   * @param isAbsenceConfirmed whether an honest replica has found no receipt
   */
  public record Answer(List<Receipt> receipts, int bank, long height, boolean isAbsenceConfirmed) {}

  /** One replica's response, with receipts that are verified and in the history. */
  record Reply<K>(Wire.ReplicaView view, Map<K, List<Receipt>> receipts) {}

  private final Caller caller;
  private final List<Integer> banks;
  private final int faultBound;
  private final List<K> keys;
  private final BiFunction<Integer, List<K>, CompletableFuture<Reply<K>>> callStarter;
  private final Set<K> openKeys;
  private final Map<K, Answer> answers = new HashMap<>();
  private final FailureTally failures = new FailureTally();
  private final CompletableFuture<List<Answer>> result = new CompletableFuture<>();
  private int startedCount;
  private int finishedCount;
  private int denialCount;
  private @Nullable Answer denial;

  ReplicaSearch(
      Caller caller,
      List<Integer> banks,
      int faultBound,
      List<K> keys,
      BiFunction<Integer, List<K>, CompletableFuture<Reply<K>>> callStarter) {
    this.caller = caller;
    this.banks = banks;
    this.faultBound = faultBound;
    this.keys = keys;
    this.callStarter = callStarter;
    openKeys = new LinkedHashSet<>(keys);
  }

  /** Completes with an answer for each key, or fails as {@link FailureTally} decides. */
  CompletableFuture<List<Answer>> start() {
    ClientLoop loop = caller.getLoop();
    loop.scheduleAt(loop.getNowMillis() + FAN_OUT_DELAY_MILLIS, () -> startCalls(banks.size()));
    startCalls(1);
    return result;
  }

  private void startCalls(int totalCount) {
    while (!result.isDone() && startedCount < Math.min(totalCount, banks.size())) {
      int bank = banks.get(startedCount++);
      callStarter
          .apply(bank, List.copyOf(openKeys))
          .whenCompleteAsync(
              (reply, failure) -> finishCall(bank, reply, failure), caller.getLoop());
    }
  }

  private void finishCall(int bank, @Nullable Reply<K> reply, @Nullable Throwable failure) {
    finishedCount++;
    if (reply == null) {
      failures.addFailure(bank, Objects.requireNonNull(failure));
    } else {
      acceptReply(bank, reply);
    }
    if (openKeys.isEmpty() || denialCount > faultBound || finishedCount == banks.size()) {
      if (openKeys.isEmpty() || denial != null) {
        result.complete(
            keys.stream()
                .map(key -> Objects.requireNonNull(answers.getOrDefault(key, denial)))
                .toList());
      } else {
        // The replicas also refuse a token that the key's device could not sign, which is
        // temporary.
        String keyError = caller.getKeyError();
        result.completeExceptionally(
            keyError == null
                ? failures.createException(banks.size())
                : new UnavailableException(keyError));
      }
    } else {
      startCalls(finishedCount + faultBound + 1 - denialCount);
    }
  }

  private void acceptReply(int bank, Reply<K> reply) {
    Wire.ReplicaView view = reply.view;
    reply.receipts.forEach(
        (key, receipts) -> {
          if (openKeys.remove(key)) {
            answers.put(key, new Answer(receipts, bank, view.getHeight(), false));
          }
        });
    if (view.getStale() || view.getEpoch() < caller.getRuntime().getHistory().getEpoch()) {
      failures.addUnusableResponse(bank, "its answer is stale in " + view.getState());
    } else {
      long height = denial == null ? view.getHeight() : Math.min(denial.height, view.getHeight());
      denial = new Answer(List.of(), bank, height, ++denialCount > faultBound);
    }
  }
}
