package org.zinnia.node.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.FlowMetric;

class BacklogMonitorTest {
  private static final Map<FlowMetric, Long> BACKLOG = Map.of(FlowMetric.DUE_ENTRIES, 100_000L);

  private boolean isWritable;
  private final BacklogMonitor monitor = new BacklogMonitor(() -> isWritable);

  @Test
  void defersUntilTheReplicaIsWritableWithoutABacklog() {
    addSamples(10, Map.of());
    assertThat(monitor.isDeferring()).isTrue();

    isWritable = true;
    addSamples(BacklogMonitor.QUIET_SAMPLE_COUNT, Map.of());
    assertThat(monitor.isDeferring()).isFalse();

    addSamples(1, BACKLOG);
    addSamples(BacklogMonitor.QUIET_SAMPLE_COUNT - 1, Map.of());
    assertThat(monitor.isDeferring()).isTrue();
  }

  @Test
  void stopsDeferringInAPermanentOverload() {
    isWritable = true;
    addSamples(BacklogMonitor.MAXIMUM_DEFERRAL_SAMPLE_COUNT - 1, BACKLOG);
    assertThat(monitor.isDeferring()).isTrue();

    addSamples(2, BACKLOG);
    assertThat(monitor.isDeferring()).isFalse();
  }

  private void addSamples(int sampleCount, Map<FlowMetric, Long> values) {
    for (int index = 0; index < sampleCount; index++) {
      monitor.onFlowSample(values);
    }
  }
}
