package org.zinnia.node.operator;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.BiConsumer;
import java.util.function.ToDoubleFunction;
import org.zinnia.transport.api.LinkStatistics;
import org.zinnia.transport.api.PeerConnection;
import org.zinnia.transport.api.TransportStatus;

/** The metrics of each connected peer's link. The label {@code peer} tells observers apart. */
final class LinkMetrics {
  private static final String[] LABEL_NAMES = {"bank", "peer"};

  private final PrometheusRegistry registry;
  private final TransportStatus transport;

  LinkMetrics(PrometheusRegistry registry, TransportStatus transport) {
    this.registry = registry;
    this.transport = transport;
  }

  void registerMetrics() {
    addGauge(
        "uses_udp",
        "1 if messages go over UDP, 0 if over TCP.",
        link -> link.usesDatagrams() ? 1 : 0);
    addGauge("round_trip_seconds", "Smoothed round trip.", link -> link.roundTripMicros() / 1e6);
    addGauge(
        "minimum_round_trip_seconds",
        "Least recent round trip.",
        link -> link.minimumRoundTripMicros() / 1e6);
    addGauge("window_bytes", "Congestion window.", LinkStatistics::windowBytes);
    addGauge(
        "bulk_window_bytes", "The part of it open to bulk data.", LinkStatistics::bulkWindowBytes);
    addGauge("loss_ratio", "Packet loss while the path has no queue.", LinkStatistics::lossRate);
    addGauge("queued_bytes", "Messages that wait to be sent.", LinkStatistics::queuedBytes);
    addCounter("sent_packets", "Datagrams sent.", LinkStatistics::sentPackets);
    addCounter("sent_bytes", "Bytes of those datagrams.", LinkStatistics::sentPacketBytes);
    addCounter("lost_packets", "Sent datagrams that did not arrive.", LinkStatistics::lostPackets);
    addCounter(
        "received_packets", "Authentic datagrams received.", LinkStatistics::receivedPackets);
    addCounter(
        "redundant_frames", "Parity symbols and repeats sent.", LinkStatistics::redundantFrames);
    addCounter(
        "recovered_segments",
        "Segments computed from received parity.",
        LinkStatistics::recoveredSegments);
    addCounter(
        "retransmitted_segments", "Segments sent again.", LinkStatistics::retransmittedSegments);
    addCounter("window_reductions", "Reductions of the window.", LinkStatistics::windowReductions);
    addCounter(
        "invalid_packets",
        "Packets that were not authentic or well-formed.",
        LinkStatistics::invalidPackets);
    addCounter(
        "replayed_packets", "Duplicate or outdated datagrams.", LinkStatistics::replayedPackets);
    addCounter("fallbacks", "Changes from UDP to TCP.", LinkStatistics::fallbacks);
    GaugeWithCallback.builder()
        .name("zinnia_peer_incompatible_banks")
        .help("Banks that were refused for their version of the peer protocol.")
        .callback(gauge -> gauge.call(transport.getIncompatibleVersions().size()))
        .register(registry);
  }

  private void addGauge(String name, String help, ToDoubleFunction<LinkStatistics> value) {
    GaugeWithCallback.builder()
        .name("zinnia_link_" + name)
        .help(help)
        .labelNames(LABEL_NAMES)
        .callback(gauge -> reportLinks(value, gauge::call))
        .register(registry);
  }

  private void addCounter(String name, String help, ToDoubleFunction<LinkStatistics> value) {
    CounterWithCallback.builder()
        .name("zinnia_link_" + name + "_total")
        .help(help)
        .labelNames(LABEL_NAMES)
        .callback(counter -> reportLinks(value, counter::call))
        .register(registry);
  }

  private void reportLinks(
      ToDoubleFunction<LinkStatistics> value, BiConsumer<Double, String[]> reporter) {
    for (PeerConnection connection : transport.listConnections()) {
      reporter.accept(
          value.applyAsDouble(connection.statistics()),
          new String[] {Integer.toString(connection.bank()), connection.key().toString()});
    }
  }
}
