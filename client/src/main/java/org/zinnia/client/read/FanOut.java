package org.zinnia.client.read;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.transport.NettyLoop;
import org.zinnia.protocol.codec.InvalidDataException;

/** One request to several replicas. A verifier returns the answer, null for none, or throws. */
public final class FanOut<ResponseT> {

  private record Reply<T>(int bank, @Nullable T response, @Nullable Throwable failure) {}

  private final List<Integer> banks;
  private final IntFunction<CompletableFuture<ResponseT>> callStarter;
  private final BlockingQueue<Reply<ResponseT>> replies = new LinkedBlockingQueue<>();
  private final FailureTally failures = new FailureTally();
  private int validCount;

  FanOut(List<Integer> banks, IntFunction<CompletableFuture<ResponseT>> callStarter) {
    NettyLoop.requireBlockingAllowed("a QueryClient call");
    this.banks = banks;
    this.callStarter = callStarter;
  }

  /**
   * Returns the first bank's answer, or else the first answer of any other, or null if none has
   * one.
   */
  public <T> @Nullable T findAnswer(Function<ResponseT, @Nullable T> verifier) {
    startCall(banks.getFirst());
    for (int index = 0; index < banks.size(); index++) {
      T answer = takeAnswer(verifier);
      if (answer != null) {
        return answer;
      }
      if (index == 0) {
        banks.subList(1, banks.size()).forEach(this::startCall);
      }
    }
    requireValidResponse();
    return null;
  }

  public <T> List<T> collectAnswers(Function<ResponseT, @Nullable T> verifier) {
    return collectAnswers(verifier, banks.size());
  }

  /** Does not wait for the other replicas once it has {@code sufficientCount} answers. */
  public <T> List<T> collectAnswers(
      Function<ResponseT, @Nullable T> verifier, int sufficientCount) {
    banks.forEach(this::startCall);
    List<T> answers = new ArrayList<>();
    for (int index = 0; index < banks.size() && answers.size() < sufficientCount; index++) {
      T answer = takeAnswer(verifier);
      if (answer != null) {
        answers.add(answer);
      }
    }
    requireValidResponse();
    return answers;
  }

  private void startCall(int bank) {
    callStarter
        .apply(bank)
        .orTimeout(2 * Caller.CALL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .whenComplete((response, failure) -> replies.add(new Reply<>(bank, response, failure)));
  }

  private <T> @Nullable T takeAnswer(Function<ResponseT, @Nullable T> verifier) {
    Reply<ResponseT> reply = Uninterruptibles.takeUninterruptibly(replies);
    if (reply.failure != null) {
      failures.addFailure(reply.bank, reply.failure);
      return null;
    }
    try {
      T answer = verifier.apply(Objects.requireNonNull(reply.response));
      validCount++;
      return answer;
    } catch (InvalidDataException exception) {
      failures.addUnusableResponse(reply.bank, "invalid response: " + exception.getMessage());
      return null;
    }
  }

  private void requireValidResponse() {
    if (validCount == 0) {
      throw failures.createException(banks.size());
    }
  }
}
