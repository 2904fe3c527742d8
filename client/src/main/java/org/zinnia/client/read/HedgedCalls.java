package org.zinnia.client.read;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.chain.BlockHeader;

/**
 * Asynchronous reads that one replica's proof answers.
 *
 * @param bankLister returns the banks to ask, best first
 */
record HedgedCalls(Caller caller, Supplier<List<Integer>> bankLister) {
  private static final long FAN_OUT_DELAY_MILLIS = 1_000;

  /** Asks the best replica, and all others once that has failed or is late. Runs on the loop. */
  <T> CompletableFuture<T> findFirstAnswer(Function<Integer, CompletableFuture<T>> call) {
    ClientLoop loop = caller.getLoop();
    List<Integer> banks = bankLister.get();
    CompletableFuture<T> answer = new CompletableFuture<>();
    CompletableFuture<Boolean> fanOutStart = new CompletableFuture<>();
    AtomicInteger openCount = new AtomicInteger(banks.size());
    Consumer<Integer> starter =
        bank ->
            call.apply(bank)
                .whenCompleteAsync(
                    (value, failure) -> {
                      if (failure == null) {
                        answer.complete(value);
                      } else if (openCount.decrementAndGet() == 0) {
                        answer.completeExceptionally(failure);
                      }
                      fanOutStart.complete(true);
                    },
                    loop);
    starter.accept(banks.getFirst());
    loop.scheduleAt(loop.getNowMillis() + FAN_OUT_DELAY_MILLIS, () -> fanOutStart.complete(true));
    fanOutStart.thenRun(
        () -> {
          if (!answer.isDone()) {
            banks.stream().skip(1).forEach(starter);
          }
        });
    return answer;
  }

  CompletableFuture<Wire.GetBlockProofResponse> requestBlockProof(
      int bank, Wire.GetBlockProofRequest.Builder request) {
    return caller.callReplica(
        bank,
        GatewayServiceGrpc.getGetBlockProofMethod(),
        request.setKnownEpoch(caller.getRuntime().getHistory().getEpoch()).build(),
        true,
        Caller.CALL_TIMEOUT_MILLIS);
  }

  /** Verifies on a worker, because the proof can need omitted epoch records. */
  CompletableFuture<BlockHeader> requestFinalHeader(int bank, long height) {
    RuntimeCore runtime = caller.getRuntime();
    return requestBlockProof(bank, Wire.GetBlockProofRequest.newBuilder().setHeight(height))
        .thenApplyAsync(
            response -> {
              caller.acceptView(bank, response.getView());
              BlockHeader header = HeaderReader.verifyFinalHeader(runtime, response, height);
              if (header == null) {
                throw new UnavailableException("the block at height " + height + " is not final");
              }
              return header;
            },
            runtime.getWorkers());
  }
}
