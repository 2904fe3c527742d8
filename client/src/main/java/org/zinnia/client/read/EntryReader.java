package org.zinnia.client.read;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.QueryClient.TransferReading;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.Receipt;

/** Waits for the asynchronous searches for payments, entries and sequence numbers. Thread-safe. */
public final class EntryReader {
  private final RuntimeCore runtime;
  private final QueryRouter router;
  private final Caller caller;
  private final Staleness staleness;

  public EntryReader(QueryRouter router, Caller caller, Staleness staleness) {
    runtime = router.getRuntime();
    this.router = router;
    this.caller = caller;
    this.staleness = staleness;
  }

  public @Nullable TransferReading getTransfer(int gatewayId, EntryId id) {
    router.refreshEpochs();
    EntryKey key = EntryKey.of(gatewayId, id);
    TransferReading reading = readTransfer(key, 0);
    if (reading == null
        || id.isSequence()
        || !KeyReuse.canBeForgotten(reading.receipt(), runtime.getClock().millis())) {
      return reading;
    }
    Receipt retained = awaitLookup(payments -> payments.findRetainedEntry(id)).getFirst().receipt();
    if (retained == null) {
      return null;
    }
    long height = retained.blockProof().header().height();
    return height == reading.receipt().blockProof().header().height()
        ? reading
        : readTransfer(key, height);
  }

  public Wire.@Nullable GetTransferResponse findClaims(Receipt receipt) {
    long height = receipt.blockProof().header().height();
    TransferReading reading = readTransfer(receipt.content().getKey(), height);
    return reading != null && reading.receipt().blockProof().header().height() == height
        ? reading.response()
        : null;
  }

  private @Nullable TransferReading readTransfer(EntryKey key, long minimumHeight) {
    Wire.GetTransferRequest request = PaymentFinder.createTransferRequest(runtime, key).build();
    List<TransferReading> readings = new ArrayList<>();
    List<Wire.ReplicaView> denials = new ArrayList<>();
    // A replica that is current and knows the disposition is preferred.
    TransferReading complete =
        router
            .createFanOut(
                GatewayServiceGrpc.getGetTransferMethod(),
                request,
                Wire.GetTransferResponse::getView)
            .findAnswer(
                response -> {
                  Receipt receipt = PaymentFinder.verifyTransfer(runtime, response, key);
                  Wire.ReplicaView view = staleness.markTip(response.getView());
                  if (receipt == null) {
                    denials.add(view);
                    return null;
                  }
                  InvalidDataException.require(
                      receipt.blockProof().header().height() >= minimumHeight,
                      "the receipt is of an earlier use of entry %s",
                      key);
                  readings.add(
                      new TransferReading(
                          receipt,
                          view.getStale() ? response.toBuilder().setView(view).build() : response));
                  return response.getDispositionUnknown()
                          || (view.getStale() && !runtime.isFinalInHistory(receipt.blockProof()))
                      ? null
                      : readings.getLast();
                });
    if (readings.isEmpty()) {
      staleness.requireCurrentDenials(denials, "entry " + key);
      return null;
    }
    return complete != null
        ? complete
        : Collections.min(
            readings, Comparator.comparing(reading -> reading.response().getView().getStale()));
  }

  public List<Receipt> requireFinalReceipts(List<EntryKey> keys) {
    List<Receipt> receipts = new ArrayList<>();
    for (PaymentLookup lookup : awaitLookup(payments -> payments.findFinalEntries(keys))) {
      Receipt receipt = lookup.receipt();
      if (receipt == null) {
        throw new UnavailableException(
            "no replica supplies the final receipt of entry " + keys.get(receipts.size()));
      }
      receipts.add(receipt);
    }
    return receipts;
  }

  public long findNextSequence(int adminId) {
    if (Ids.getGatewayIndex(adminId) != 0) {
      throw new IllegalArgumentException(
          "adminId=%s is a gateway, which has payment ids and no sequence numbers"
              .formatted(Ids.formatGatewayId(adminId)));
    }
    return router
        .awaitResult(
            () ->
                CompletableFuture.completedFuture(adminId)
                    .thenComposeAsync(
                        id -> AdminSequenceSearch.surveySequences(caller, id), caller.getLoop()))
        .nextSequence();
  }

  /** A lookup can last for minutes, so an interrupt ends it. The thread stays interrupted. */
  public List<PaymentLookup> awaitLookup(
      Function<PaymentFinder, CompletableFuture<List<PaymentLookup>>> lookup) {
    AtomicBoolean isEnded = new AtomicBoolean();
    PaymentFinder finder =
        new PaymentFinder(
            caller,
            router::listNearBanks,
            router.isPinned(),
            router.getEpochRefresh(),
            isEnded::get);
    try {
      return router.awaitResult(() -> lookup.apply(finder), Thread.currentThread()::isInterrupted);
    } finally {
      isEnded.set(true);
    }
  }
}
