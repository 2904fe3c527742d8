package org.zinnia.node.operator;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.DoubleSupplier;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.storage.FileChainStore;
import org.zinnia.storage.payment.PaymentIndexer;

/** The progress and the size of the payment index. */
record PaymentIndexMetrics(PrometheusRegistry registry, ReplicaHost host) {
  void registerMetrics() {
    addGauge(
        "missing_blocks",
        "Blocks that the payment index has yet to reach. The replica prepares no block until 0.",
        this::countMissingBlocks);
    addGauge(
        "keys",
        "Ids and references in the payment index.",
        () -> host.getStatus().paymentIndex().keyCount());
    addGauge("runs", "Files that each lookup tests a filter of.", () -> getUsage().runCount());
    addGauge("disk_bytes", "Length of those files.", () -> getUsage().diskBytes());
    addGauge(
        "memory_bytes",
        "Memory of their filters, outside the heap.",
        () -> getUsage().getMemoryBytes());
    addGauge(
        "memory_limit_bytes",
        "The most that the filters take. Above three quarters of it, they are reduced.",
        PaymentIndexer::getMemoryLimitBytes);
  }

  private long countMissingBlocks() {
    ReplicaStatus status = host.getStatus();
    return Math.max(
        0, status.paymentIndex().lowestHeight() - status.payments().forgottenHeight() - 1);
  }

  private PaymentIndexer.Usage getUsage() {
    return host.getStore() instanceof FileChainStore store
        ? store.getPayments().getUsage()
        : new PaymentIndexer.Usage(0, 0, 0, 0);
  }

  private void addGauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name("zinnia_payment_index_" + name)
        .help(help)
        .callback(gauge -> gauge.call(value.getAsDouble()))
        .register(registry);
  }
}
