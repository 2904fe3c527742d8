package org.zinnia.client.read;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.QueryClient.ProvenRegistry;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.RegistryProof;

/** Reads the gateways of a bank, with or without a proof. Thread-safe. */
public final class RegistryReader {
  private final RuntimeCore runtime;
  private final QueryRouter router;
  private final HeaderReader headers;
  private final Staleness staleness;

  public RegistryReader(QueryRouter router, HeaderReader headers, Staleness staleness) {
    runtime = router.getRuntime();
    this.router = router;
    this.headers = headers;
    this.staleness = staleness;
  }

  public @Nullable ProvenRegistry getProvenRegistry(int gatewayId) {
    record Reading(Statement checkpoint, List<RegistryProof.Gateway> gateways) {}
    Reading highest =
        router
            .createRegistryFanOut(gatewayId)
            .collectAnswers(
                response -> {
                  EpochHistory history = runtime.getHistory();
                  Statement checkpoint = verifyCheckpoint(response, history);
                  return new Reading(
                      checkpoint,
                      WireCodec.decodeValue(response.getRegistryProof(), RegistryProof::read)
                          .verifyGateways(checkpoint.dataDigest(), gatewayId, history));
                })
            .stream()
            .filter(reading -> reading.checkpoint.epoch() == router.getEpoch())
            .max(Comparator.comparingLong(reading -> reading.checkpoint.getHeight()))
            .orElse(null);
    BlockHeader header =
        highest == null ? null : headers.getFinalHeader(highest.checkpoint.getHeight());
    return highest != null
            && header != null
            && header.computeId().equals(highest.checkpoint.getBlockId())
        ? new ProvenRegistry(header, highest.gateways)
        : null;
  }

  public @Nullable GatewayLimits getProvenLimits(int gatewayId) {
    ClosedCheckpointCheck check = new ClosedCheckpointCheck(router);
    AtomicBoolean hasCurrentCheckpoint = new AtomicBoolean();
    GatewayLimits limits =
        router
            .createRegistryFanOut(gatewayId)
            .collectAnswers(
                response -> {
                  EpochHistory history = runtime.getHistory();
                  Statement checkpoint = verifyCheckpoint(response, history);
                  RegistryProof.Gateway gateway =
                      WireCodec.decodeValue(response.getRegistryProof(), RegistryProof::read)
                          .verifyGateway(checkpoint.dataDigest(), gatewayId, history);
                  boolean isCurrent = checkpoint.epoch() == history.getEpoch();
                  hasCurrentCheckpoint.compareAndSet(
                      false,
                      isCurrent && !staleness.isStale(response.getView(), checkpoint.getHeight()));
                  return gateway == null || !(isCurrent || check.test(checkpoint))
                      ? null
                      : gateway.limits();
                })
            .stream()
            .max(Comparator.comparingInt(GatewayLimits::version))
            .orElse(null);
    if (limits == null && !hasCurrentCheckpoint.get()) {
      throw new UnavailableException(
          "epoch %d has no checkpoint yet or only a stale one, and no confirmed one has gateway %s"
              .formatted(router.getEpoch(), Ids.formatGatewayId(gatewayId)));
    }
    return limits;
  }

  public Wire.@Nullable Gateway findGateway(int gatewayId) {
    return staleness.findAnswerOrAbsence(
        router.createGatewayFanOut(gatewayId),
        Wire.GetGatewayResponse::getView,
        response -> response.getGatewaysCount() == 0 ? null : response.getGateways(0),
        "gateway " + Ids.formatGatewayId(gatewayId));
  }

  public boolean isGatewayRevoked(int gatewayId) {
    Multiset<Boolean> claims = HashMultiset.create();
    List<Boolean> agreed =
        router
            .createGatewayFanOut(gatewayId)
            .collectAnswers(
                response -> {
                  if (staleness.isStale(response.getView(), response.getView().getHeight())) {
                    return null;
                  }
                  boolean isRevoked =
                      response.getGatewaysList().stream().anyMatch(Wire.Gateway::getRevoked);
                  claims.add(isRevoked);
                  return claims.count(isRevoked) > router.getFaultBound() ? isRevoked : null;
                },
                1);
    if (agreed.isEmpty()) {
      throw new UnavailableException(
          "gateway %s may be revoked: %d responses are not stale, and %d must agree"
              .formatted(
                  Ids.formatGatewayId(gatewayId), claims.size(), router.getFaultBound() + 1));
    }
    return agreed.getFirst();
  }

  public Wire.GetGatewayResponse readGateways(@Nullable Integer gatewayId) {
    Wire.GetGatewayResponse response =
        staleness.findCurrentAnswer(
            router.createGatewayFanOut(gatewayId),
            Wire.GetGatewayResponse::getView,
            answer -> answer,
            answer -> answer.getView().getHeight());
    Wire.ReplicaView view = response.getView();
    return response.toBuilder()
        .setView(view.toBuilder().setStale(staleness.isStale(view, view.getHeight())))
        .build();
  }

  private static Statement verifyCheckpoint(
      Wire.GetGatewayResponse response, EpochHistory history) {
    return AccountReading.verifyCheckpoint(response.getCheckpoint(), history).statement();
  }
}
