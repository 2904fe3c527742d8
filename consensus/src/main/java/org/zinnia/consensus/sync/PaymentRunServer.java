package org.zinnia.consensus.sync;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.index.PaymentRunStore;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.PaymentRunMessage;
import org.zinnia.consensus.message.PaymentRunMessage.RunChunkRequest;
import org.zinnia.consensus.message.PaymentRunMessage.RunChunkResponse;
import org.zinnia.consensus.message.PaymentRunMessage.RunDigestsRequest;
import org.zinnia.consensus.message.PaymentRunMessage.RunDigestsResponse;
import org.zinnia.consensus.message.PaymentRunMessage.RunListRequest;
import org.zinnia.consensus.message.PaymentRunMessage.RunListResponse;

/** Answers the requests for runs of the payment index, within each peer's budget. */
public final class PaymentRunServer {
  private final @Nullable PaymentRunStore runs;
  private final ResponseQueue responses;

  PaymentRunServer(@Nullable PaymentRunStore runs, ResponseQueue responses) {
    this.runs = runs;
    this.responses = responses;
  }

  public void onListRequest(Peer peer, RunListRequest request) {
    addJob(
        peer,
        store ->
            new RunListResponse(
                store.listRuns().stream()
                    .filter(request.gap()::overlapsRun)
                    .limit(PaymentRunMessage.MAXIMUM_RUN_COUNT)
                    .toList()));
  }

  public void onDigestsRequest(Peer peer, RunDigestsRequest request) {
    addJob(
        peer,
        store ->
            new RunDigestsResponse(
                request.runDigest(),
                Objects.requireNonNullElse(
                    store.findChunkDigests(request.runDigest()), List.of())));
  }

  public void onChunkRequest(Peer peer, RunChunkRequest request) {
    addJob(
        peer,
        store ->
            new RunChunkResponse(
                request,
                Objects.requireNonNullElse(
                    store.readChunk(request.runDigest(), request.chunkIndex()), new byte[0])));
  }

  private void addJob(Peer peer, Function<PaymentRunStore, Message> createResponse) {
    PaymentRunStore store = runs;
    if (store != null) {
      responses.addJob(peer, () -> ResponseQueue.Response.of(createResponse.apply(store)), null);
    }
  }
}
