package org.zinnia.node.operator;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.FlowMetric;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.api.TimeoutReason;
import org.zinnia.consensus.api.VoteDelayCause;
import org.zinnia.node.host.GatewayStatistics;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.hash.MerkleTree;
import org.zinnia.protocol.memory.HeapBudget;
import org.zinnia.storage.disk.StorageMetrics;
import org.zinnia.transport.api.TransportCounters;

/** The Prometheus metrics. Values are read at each scrape, so the core thread only counts. */
public final class NodeMetrics implements ReplicaListener {
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final ReplicaHost host;
  private final LongAdder committedBlocks = new LongAdder();
  private final LongAdder committedEntries = new LongAdder();
  private final LongAdder rollbacks = new LongAdder();
  private final LongAdder rejectedMessages = new LongAdder();
  private final Histogram commitLatency =
      Histogram.builder()
          .name("zinnia_commit_latency_seconds")
          .help("From a block's proposal, by the leader's clock, to its commit here.")
          .classicOnly()
          .withoutExemplars()
          .classicUpperBounds(0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.75, 1, 2, 5, 10)
          .register(registry);
  private final Counter voteDelay =
      Counter.builder()
          .name("zinnia_vote_delay_seconds")
          .help("Time from the arrival of proposals to their validation, by cause.")
          .labelNames("cause")
          .withoutExemplars()
          .register(registry);

  private final Counter viewTimeouts =
      Counter.builder()
          .name("zinnia_view_timeouts")
          .help("Views that this replica has timed out, by reason.")
          .labelNames("reason")
          .withoutExemplars()
          .register(registry);
  private final Gauge flow =
      Gauge.builder()
          .name("zinnia_flow")
          .help("The limits and queues between an entry's admission and its block.")
          .labelNames("metric")
          .withoutExemplars()
          .register(registry);

  public NodeMetrics(
      ReplicaHost host,
      Supplier<StorageMetrics> storage,
      Supplier<GatewayStatistics> gateway,
      Supplier<Map<String, Long>> sentBytesByType) {
    this.host = host;
    addStatusMetrics();
    addTransportMetrics(host.getTransport().getCounters());
    new LinkMetrics(registry, host.getTransport()).registerMetrics();
    addLabeledCounter("peer_message_bytes", "Bytes of messages to peers.", "type", sentBytesByType);
    addStorageMetrics(storage);
    new PaymentIndexMetrics(registry, host).registerMetrics();
    new ReleaseReport(host).registerMetrics(registry);
    addGatewayMetrics(gateway);
    addCounter("committed_blocks", "Blocks committed.", committedBlocks::sum);
    addCounter(
        "committed_entries", "Entries committed, without skipped ones.", committedEntries::sum);
    addCounter("rollbacks", "Rollbacks of committed blocks by a recovery.", rollbacks::sum);
    addCounter(
        "rejected_messages", "Peer messages that failed verification.", rejectedMessages::sum);
    addCounter(
        "process_cpu_seconds",
        "CPU time of this process.",
        () ->
            ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis()
                / 1000.0);
    addGauge(
        "heap_used_bytes",
        "Java heap in use.",
        _ -> Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory());
    host.addListener(this);
  }

  public void addHeapMetrics(LongSupplier overflowBytes) {
    addGauge(
        "heap_limit_bytes", "Size of the Java heap.", _ -> HeapBudget.getCurrent().getHeapBytes());
    addGauge(
        "heap_required_bytes",
        "Least heap for the present state and signature tables under load.",
        _ -> HeapBudget.getCurrent().getLoadedHeapBytes());
    addCounter(
        "heap_overflow_bytes",
        "Balances that went to files because the heap was short.",
        overflowBytes::getAsLong);
  }

  Response scrapeMetrics() throws IOException {
    return new Response(200, PrometheusTextFormatWriter.CONTENT_TYPE, encodeMetrics());
  }

  /** Returns the current values in the text format of Prometheus. */
  public byte[] encodeMetrics() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(output, registry.scrape());
    return output.toByteArray();
  }

  @Override
  public void onBlockCommitted(FullBlock block, @Nullable MerkleTree results) {
    committedBlocks.increment();
    if (host.getStatus().isWritable()) {
      commitLatency.observe(TimeSeries.measureLatencyMillis(block.getHeader()) / 1000.0);
    }
    committedEntries.add(block.getHeader().resultCount());
  }

  @Override
  public void onVotesDelayed(VoteDelayCause cause, long millis) {
    voteDelay.labelValues(cause.name()).inc(millis / 1000.0);
  }

  @Override
  public void onFlowSample(Map<FlowMetric, Long> values) {
    for (FlowMetric metric : FlowMetric.values()) {
      flow.labelValues(metric.name()).set(values.getOrDefault(metric, 0L).doubleValue());
    }
  }

  @Override
  public void onViewTimedOut(long view, int leader, TimeoutReason reason) {
    viewTimeouts.labelValues(reason.name()).inc();
  }

  @Override
  public void onRolledBack(long height) {
    rollbacks.increment();
  }

  @Override
  public void onMessageRejected(PublicKey peer, String messageType, String reason) {
    rejectedMessages.increment();
  }

  private void addStatusMetrics() {
    GaugeWithCallback.builder()
        .name("zinnia_state")
        .help("1 for the current state, 0 for the others.")
        .labelNames("state")
        .callback(
            gauge -> {
              ReplicaState current = host.getStatus().state();
              Stream.of(ReplicaState.values())
                  .forEach(state -> gauge.call(state == current ? 1 : 0, state.name()));
            })
        .register(registry);
    addGauge(
        "writable",
        "1 if this replica accepts entries.",
        status -> host.isWritable(status) ? 1 : 0);
    addGauge("signing", "1 if this replica signs.", status -> status.isSigning() ? 1 : 0);
    addGauge("epoch", "The current epoch.", ReplicaStatus::epoch);
    addGauge("view", "The current view.", ReplicaStatus::view);
    addGauge(
        "height", "The height of the committed tip.", status -> status.committedTip().height());
    addGauge(
        "lowest_height",
        "The lowest stored height; above 0 during a backfill.",
        ReplicaStatus::lowestHeight);
    addGauge(
        "signature_gap",
        "1 while blocks from a recovery lack their entries' signatures.",
        status -> status.signatureGapHeight() == null ? 0 : 1);
    addGauge(
        "final_height",
        "The height of the highest final block.",
        status -> status.finality().height());
    addGauge(
        "finality_lag_seconds",
        "The time since the lowest block that is not final was committed.",
        status -> (double) status.finality().lagMillis() / 1000);
    addGauge(
        "finality_delayed",
        "1 while saved transfers do not become final.",
        status -> status.finality().isDelayed() ? 1 : 0);
    addGauge(
        "checkpoint_height",
        "The height of the last certified checkpoint.",
        ReplicaStatus::checkpointHeight);
    addGauge(
        "checkpoint_age_seconds",
        "The time since the last certified checkpoint.",
        status ->
            Objects.requireNonNullElse(StatusJson.getCheckpointAgeSeconds(status), Double.NaN));
    addGauge(
        "committee_size",
        "The seats of the current epoch.",
        status -> status.committee().getSize());
    addGauge(
        "committee_quorum",
        "The votes that a certificate needs.",
        status -> status.committee().getQuorum());
    addGauge(
        "unreachable_replicas",
        "Seats that this replica cannot reach.",
        status -> status.getObservedUnreachable().size());
    addGauge(
        "proven_faulty_replicas",
        "Banks whose replica key is proven faulty.",
        status -> status.provenFaulty().size());
    addGauge("disk_free_bytes", "Free space for the data directory.", _ -> host.getDiskFreeBytes());
    addCounter(
        "fetched_bytes",
        "Blocks and state fetched from peers.",
        () -> host.getStatus().fetchedBytes());
  }

  private void addTransportMetrics(TransportCounters counters) {
    addCounter("peer_sent_frames", "Messages sent to peers.", counters.sentFrames::sum);
    addCounter("peer_sent_bytes", "Bytes of those messages.", counters.sentBytes::sum);
    addCounter("peer_socket_writes", "Writes to peer sockets.", counters.socketWrites::sum);
    addCounter(
        "peer_dropped_frames", "Messages dropped at a send limit.", counters.droppedFrames::sum);
    addCounter(
        "peer_received_frames", "Messages received from peers.", counters.receivedFrames::sum);
    addCounter("peer_received_bytes", "Bytes of those messages.", counters.receivedBytes::sum);
    addCounter(
        "peer_receive_rounds",
        "Groups of messages passed to the core thread.",
        counters.receiveRounds::sum);
    addCounter(
        "peer_malformed_frames",
        "Frames that could not be decoded.",
        counters.malformedFrames::sum);
    addCounter(
        "peer_failed_handshakes",
        "Connections that failed TLS or admission.",
        counters.failedHandshakes::sum);
    addCounter("peer_disconnections", "Losses of a connected peer.", counters.disconnections::sum);
    addCounter(
        "peer_refused_observers",
        "Observer connections over the limit of their bank.",
        counters.refusedObservers::sum);
  }

  private void addStorageMetrics(Supplier<StorageMetrics> storage) {
    addCounter(
        "storage_log_bytes", "Bytes appended to the log.", () -> storage.get().getLogBytes());
    addCounter(
        "storage_evidence_bytes",
        "Log bytes that are headers, certificates and proofs.",
        () -> storage.get().getEvidenceBytes());
    addCounter(
        "storage_file_bytes",
        "Bytes written to the data directory.",
        () -> storage.get().getFileBytes());
    addCounter("storage_syncs", "Syncs of the log.", () -> storage.get().getSyncCount());
    addCounter(
        "storage_sync_seconds",
        "Time spent in those syncs.",
        () -> storage.get().getSyncNanos() / 1e9);
    addCounter(
        "storage_corruptions",
        "Corrupt records, indexes and snapshots found.",
        () -> storage.get().getCorruptionCount());
    addCounter(
        "storage_postponed_merges",
        "Index merges that lacked disk space or failed.",
        () -> storage.get().getPostponedMergeCount());
    addCounter(
        "payment_index_page_reads",
        "Pages read for repeated keys, and for new ones that a filter has passed.",
        () -> storage.get().paymentPageReadCount.sum());
    addCounter(
        "payment_index_fetched_runs",
        "Runs of the payment index fetched from other replicas.",
        () -> storage.get().fetchedPaymentRunCount.sum());
    addCounter(
        "storage_archived_bytes",
        "Bytes moved to the archive.",
        () -> storage.get().archivedBytes.sum());
    addCounter(
        "storage_archive_reads",
        "Range reads of the object store.",
        () -> storage.get().archiveReadCount.sum());
    addCounter(
        "storage_archive_failures",
        "Failed moves to the archive, and failed or wrong answers to its reads.",
        () -> storage.get().archiveFailureCount.sum());
  }

  private void addGatewayMetrics(Supplier<GatewayStatistics> gateway) {
    addGauge(
        "gateway_connections",
        "Open connections to the gateway API.",
        _ -> gateway.get().connectionCount());
    addCounter(
        "gateway_refused_connections",
        "Gateway connections over a limit.",
        () -> gateway.get().refusedConnectionCount());
    addReasonCounter(
        "gateway_refusals",
        "Submitted entries that this replica did not admit.",
        () -> gateway.get().refusalCounts());
    addReasonCounter(
        "gateway_rejections",
        "Receipts of entries submitted here that the ledger rejected.",
        () -> gateway.get().rejectionCounts());
  }

  private void addReasonCounter(String name, String help, Supplier<Map<String, Long>> counts) {
    addLabeledCounter(name, help, "reason", counts);
  }

  private void addLabeledCounter(
      String name, String help, String label, Supplier<Map<String, Long>> counts) {
    CounterWithCallback.builder()
        .name("zinnia_" + name + "_total")
        .help(help)
        .labelNames(label)
        .callback(
            counter ->
                counts.get().forEach((reason, count) -> counter.call(count.doubleValue(), reason)))
        .register(registry);
  }

  private void addGauge(String name, String help, ToDoubleFunction<ReplicaStatus> value) {
    GaugeWithCallback.builder()
        .name("zinnia_" + name)
        .help(help)
        .callback(gauge -> gauge.call(value.applyAsDouble(host.getStatus())))
        .register(registry);
  }

  private void addCounter(String name, String help, DoubleSupplier value) {
    CounterWithCallback.builder()
        .name("zinnia_" + name + "_total")
        .help(help)
        .callback(counter -> counter.call(value.getAsDouble()))
        .register(registry);
  }
}
