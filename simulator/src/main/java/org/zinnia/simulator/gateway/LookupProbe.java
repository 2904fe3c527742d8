package org.zinnia.simulator.gateway;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.node.gateway.common.CallerIdentity;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.SimulatedConsortium;

/**
 * Looks the newest saved payment up at each honest replica: as soon as that is active after a
 * restart, an outage or an epoch change, and otherwise about once a second.
 */
public final class LookupProbe {
  private static final int TICK_MILLIS = 20;
  private static final int MEAN_INTERVAL_MILLIS = 1_000;

  private final GatewayNetwork network;
  private final Cluster cluster;

  /** By host, the epoch in which it was active at the last tick, or -1. */
  private final Map<Host, Integer> activeEpochs = new HashMap<>();

  private final List<String> missedPayments = new ArrayList<>();
  private boolean isStopped;

  public LookupProbe(GatewayNetwork network) {
    this.network = network;
    cluster = network.getCluster();
    runTick();
  }

  public void stop() {
    isStopped = true;
  }

  /** Describes each answer that is not stale and lacks a payment that was saved before the call. */
  public List<String> getMissedPayments() {
    return Collections.unmodifiableList(missedPayments);
  }

  private void runTick() {
    if (isStopped) {
      return;
    }
    cluster.getScheduler().scheduleAfter(TICK_MILLIS, this::runTick);
    for (Host host : cluster.getHonestHosts()) {
      ReplicaStatus status = host.isResponsive() ? host.getReplica().getStatus() : null;
      int epoch = status != null && status.state() == ReplicaState.ACTIVE ? status.epoch() : -1;
      Integer previousEpoch = activeEpochs.put(host, epoch);
      if (epoch >= 0
          && (!Integer.valueOf(epoch).equals(previousEpoch)
              || network.getRandom().nextInt(MEAN_INTERVAL_MILLIS) < TICK_MILLIS)) {
        lookUpPayment(host, findNewestPayment());
      }
    }
  }

  private @Nullable Receipt findNewestPayment() {
    return cluster.getGateways().stream()
        .flatMap(gateway -> gateway.getReceipts().reversed().stream().limit(1))
        .filter(receipt -> !receipt.content().id().isSequence())
        .max(Comparator.comparingLong(receipt -> receipt.blockProof().header().height()))
        .orElse(null);
  }

  private void lookUpPayment(Host host, @Nullable Receipt saved) {
    if (saved == null) {
      return;
    }
    int gatewayId = saved.content().gatewayId();
    Principal principal =
        new Principal(gatewayId, SimulatedConsortium.getGatewayKey(gatewayId).getPublicKey());
    Wire.FindPaymentsRequest request =
        Wire.FindPaymentsRequest.newBuilder()
            .setIds(WireCodec.encodeValue(saved.content().id()))
            .build();
    ReplicaApi api = network.getApi(host);
    api.confirmRead(
        cluster.getScheduler(),
        confirmation -> {
          try {
            Object response =
                api.answerQuery(request, new CallerIdentity(principal, Status.OK, null));
            checkResponse(
                host, saved, confirmation.markResponse((Wire.FindPaymentsResponse) response));
          } catch (DataUnavailableException | StatusRuntimeException refusal) {
            cluster.getCoverage().countEvent("REFUSED_LOOKUP");
          }
        });
  }

  private void checkResponse(Host host, Receipt saved, Wire.FindPaymentsResponse response) {
    long savedHeight = saved.blockProof().header().height();
    if (response.getView().getStale() || response.getForgottenHeight() >= savedHeight) {
      return;
    }
    cluster.getCoverage().countEvent("CURRENT_LOOKUP");
    if (response.getBlocksCount() == 0) {
      missedPayments.add(
          "at %d ms, %s has searched up to height %d in epoch %d, and lacks %s of height %d"
              .formatted(
                  cluster.getScheduler().getTimeMillis(),
                  host,
                  response.getView().getHeight(),
                  response.getView().getEpoch(),
                  saved.content().getKey(),
                  savedHeight));
    }
  }
}
