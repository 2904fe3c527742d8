package org.zinnia.client.read;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.QueryClient.TransferReading;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.transport.NettyLoop;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.Receipt;

/** Waits for the asynchronous searches for payments, entries and sequence numbers. Thread-safe. */
public final class EntryReader {
  private final RuntimeCore runtime;
  private final QueryRouter router;
  private final Caller caller;
  private final PaymentFinder finder;

  public EntryReader(QueryRouter router, Caller caller) {
    runtime = router.getRuntime();
    this.router = router;
    this.caller = caller;
    finder = new PaymentFinder(caller, router::listNearBanks, router.isPinned());
  }

  public @Nullable TransferReading getTransfer(int gatewayId, EntryId id) {
    router.refreshEpochs();
    EntryKey key = EntryKey.of(gatewayId, id);
    Wire.GetTransferRequest request = PaymentFinder.createTransferRequest(runtime, key).build();
    List<TransferReading> readings = new ArrayList<>();
    // A replica that knows the disposition is preferred.
    TransferReading complete =
        router
            .createFanOut(
                GatewayServiceGrpc.getGetTransferMethod(),
                request,
                Wire.GetTransferResponse::getView)
            .findAnswer(
                response -> {
                  Receipt receipt = PaymentFinder.verifyTransfer(runtime, response, key);
                  if (receipt == null) {
                    return null;
                  }
                  readings.add(new TransferReading(receipt, response));
                  return response.getDispositionUnknown() ? null : readings.getLast();
                });
    return complete != null || readings.isEmpty() ? complete : readings.getFirst();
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
    NettyLoop.requireBlockingAllowed("a QueryClient call");
    return awaitResult(
        CompletableFuture.completedFuture(adminId)
            .thenComposeAsync(
                id -> AdminSequenceSearch.findNextSequence(caller, id), caller.getLoop()));
  }

  public List<PaymentLookup> awaitLookup(
      Function<PaymentFinder, CompletableFuture<List<PaymentLookup>>> lookup) {
    NettyLoop.requireBlockingAllowed("a QueryClient call");
    router.refreshEpochs();
    return awaitResult(lookup.apply(finder));
  }

  /** Each call of {@code future} has a timeout, but a closed runtime completes none. */
  private <T> T awaitResult(CompletableFuture<T> future) {
    while (true) {
      try {
        return Uninterruptibles.getUninterruptibly(future, 1, TimeUnit.SECONDS);
      } catch (TimeoutException exception) {
        if (caller.getLoop().isClosed()) {
          throw new UnavailableException("the client runtime is closed");
        }
      } catch (ExecutionException exception) {
        throw exception.getCause() instanceof RuntimeException failure
            ? failure
            : new UnavailableException(Caller.describeFailure(exception));
      }
    }
  }
}
