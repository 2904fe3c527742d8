package org.zinnia.client.connection;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;

/** Asks replicas whether they accept entries. The clients of a runtime share recent answers. */
final class StatusProbes {
  static final long TIMEOUT_MILLIS = 2_000;
  private static final long REUSE_MILLIS = 300;

  record Probe(long startMillis, CompletableFuture<Wire.GetStatusResponse> response) {}

  private final Map<Integer, Probe> probes = new HashMap<>();

  /** Asks without sharing the answer, and records the round trip. Runs on the caller's loop. */
  static CompletableFuture<Wire.GetStatusResponse> requestStatus(Caller caller, int bank) {
    RuntimeCore runtime = caller.getRuntime();
    long startMillis = caller.getLoop().getNowMillis();
    Wire.GetStatusRequest request =
        Wire.GetStatusRequest.newBuilder().setKnownEpoch(runtime.getHistory().getEpoch()).build();
    return caller
        .callReplica(bank, GatewayServiceGrpc.getGetStatusMethod(), request, false, TIMEOUT_MILLIS)
        .thenApply(
            response -> {
              long roundTripMillis = caller.getLoop().getNowMillis() - startMillis;
              runtime.getDistances().recordRoundTrip(caller, bank, roundTripMillis);
              caller.acceptView(bank, response.getView());
              return response;
            });
  }

  /** Runs on the caller's loop. The response completes on any thread. */
  Probe probeReplica(Caller caller, int bank) {
    long nowMillis = caller.getLoop().getNowMillis();
    if (caller.isLinkCut(bank)) {
      return new Probe(
          nowMillis,
          CompletableFuture.failedFuture(new UnavailableException("the emulated link is cut")));
    }
    Probe probe = new Probe(nowMillis, new CompletableFuture<>());
    synchronized (this) {
      Probe last = probes.get(bank);
      if (last != null
          && nowMillis - last.startMillis
              < (last.response.isDone() ? REUSE_MILLIS : TIMEOUT_MILLIS)) {
        return last;
      }
      probes.put(bank, probe);
    }
    requestStatus(caller, bank)
        .thenAccept(probe.response::complete)
        .exceptionally(
            failure -> {
              probe.response.completeExceptionally(failure);
              return null;
            });
    return probe;
  }
}
