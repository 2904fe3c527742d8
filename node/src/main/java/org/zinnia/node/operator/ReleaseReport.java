package org.zinnia.node.operator;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.UpgradeStatus;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.release.NodeReleases;
import org.zinnia.protocol.release.Release;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The releases of this node and of each seat, in the status and the metrics. */
public record ReleaseReport(ReplicaHost host) {
  /** Adds {@code running_release} and {@code staged_release}, which are null if unknown. */
  public static void addReleases(ObjectNode json, @Nullable NodeReleases releases) {
    json.set("running_release", describeRelease(releases == null ? null : releases.running()));
    json.set("staged_release", describeRelease(releases == null ? null : releases.staged()));
  }

  /** Returns the claims of this node's seat and of the connected ones, by bank. */
  Map<Integer, NodeReleases> collectSeatReleases() {
    UpgradeStatus upgrade = host.getUpgradeStatus();
    PublicKey ownKey = host.getTransportKey().getPublicKey();
    Map<Integer, NodeReleases> releasesByBank = new TreeMap<>();
    host.getStatus()
        .committee()
        .getSeats()
        .forEach(
            (bank, seat) -> {
              PublicKey key = seat.transportKey();
              NodeReleases releases = key.equals(ownKey) ? upgrade.own() : upgrade.peers().get(key);
              if (releases != null) {
                releasesByBank.put(bank, releases);
              }
            });
    return releasesByBank;
  }

  void registerMetrics(PrometheusRegistry registry) {
    addSeatGauge(registry, "running", NodeReleases::running);
    addSeatGauge(registry, "staged", NodeReleases::staged);
    GaugeWithCallback.builder()
        .name("zinnia_upgrade_pending")
        .help("1 while this node does not sign, because a higher protocol version is approved.")
        .callback(gauge -> gauge.call(host.getUpgradeStatus().confirmedVersion() == null ? 0 : 1))
        .register(registry);
  }

  private void addSeatGauge(
      PrometheusRegistry registry, String kind, Function<NodeReleases, @Nullable Release> getter) {
    GaugeWithCallback.builder()
        .name("zinnia_seat_" + kind + "_protocol_version")
        .help(
            "The protocol version of the " + kind + " release of each connected seat that has one.")
        .labelNames("bank", "release")
        .callback(
            gauge ->
                collectSeatReleases()
                    .forEach(
                        (bank, releases) -> {
                          Release release = getter.apply(releases);
                          if (release != null) {
                            gauge.call(release.protocolVersion(), bank.toString(), release.name());
                          }
                        }))
        .register(registry);
  }

  private static JsonNode describeRelease(@Nullable Release release) {
    return release == null ? JsonNodeFactory.instance.nullNode() : RecordMapper.toJson(release);
  }
}
