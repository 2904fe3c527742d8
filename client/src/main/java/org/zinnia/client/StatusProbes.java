package org.zinnia.client;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;

/** Asks replicas whether they accept entries. The clients of a runtime share recent answers. */
final class StatusProbes {
  static final long TIMEOUT_MILLIS = 2_000;
  private static final long REUSE_MILLIS = 300;

  private record Probe(long startMillis, CompletableFuture<Wire.GetStatusResponse> response) {}

  private final Map<Integer, Probe> probes = new HashMap<>();
  private final Map<Integer, Long> roundTripMillis = new ConcurrentHashMap<>();

  /** Returns the shortest time in which {@code bank} has answered a probe. */
  long getRoundTripMillis(int bank) {
    return roundTripMillis.getOrDefault(bank, Long.MAX_VALUE);
  }

  /** Runs on the caller's loop. The future completes on any thread. */
  CompletableFuture<Wire.GetStatusResponse> probeReplica(Caller caller, int bank) {
    if (caller.isLinkCut(bank)) {
      return CompletableFuture.failedFuture(new UnavailableException("the emulated link is cut"));
    }
    long nowMillis = caller.getLoop().getNowMillis();
    Probe probe = new Probe(nowMillis, new CompletableFuture<>());
    synchronized (this) {
      Probe last = probes.get(bank);
      if (last != null
          && nowMillis - last.startMillis
              < (last.response.isDone() ? REUSE_MILLIS : TIMEOUT_MILLIS)) {
        return last.response;
      }
      probes.put(bank, probe);
    }
    ClientRuntime runtime = caller.getRuntime();
    Wire.GetStatusRequest request =
        Wire.GetStatusRequest.newBuilder().setKnownEpoch(runtime.getHistory().getEpoch()).build();
    caller
        .callReplica(bank, GatewayServiceGrpc.getGetStatusMethod(), request, false, TIMEOUT_MILLIS)
        .thenAccept(
            response -> {
              caller.acceptView(bank, response.getView());
              roundTripMillis.merge(bank, runtime.getNowMillis() - nowMillis, Math::min);
              probe.response.complete(response);
            })
        .exceptionally(
            failure -> {
              probe.response.completeExceptionally(failure);
              return null;
            });
    return probe.response;
  }
}
