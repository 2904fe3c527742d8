package org.zinnia.node.operator;

import java.util.ArrayDeque;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.hash.MerkleTree;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The last 15 minutes of throughput, latency and checkpoint age, one sample a second. */
public final class TimeSeries implements ReplicaListener {
  public static final long INTERVAL_MILLIS = 1_000;
  private static final int MAXIMUM_SAMPLE_COUNT = 900;

  private record Sample(
      long timeMillis,
      ReplicaState state,
      long entriesPerSecond,
      @Nullable Long meanLatencyMillis,
      @Nullable Long maximumLatencyMillis,
      @Nullable Double checkpointAgeSeconds) {}

  private final ReplicaHost host;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private LongSummaryStatistics latencies = new LongSummaryStatistics();
  private long entryCount;
  private long lastSampleNanos = System.nanoTime();

  public TimeSeries(ReplicaHost host) {
    this.host = host;
    host.addListener(this);
  }

  /** Returns the time from the proposal, by the leader's clock, until now, by this replica's. */
  static long measureLatencyMillis(BlockHeader header) {
    long nowMillis = System.currentTimeMillis();
    return nowMillis - Math.clamp(header.timestampMillis(), 0, nowMillis);
  }

  /** Blocks of a catch-up or a replay are not new traffic. */
  @Override
  public synchronized void onBlockCommitted(FullBlock block, @Nullable MerkleTree results) {
    if (host.getStatus().isWritable()) {
      entryCount += block.getHeader().resultCount();
      latencies.accept(measureLatencyMillis(block.getHeader()));
    }
  }

  public synchronized void takeSample() {
    long nowNanos = System.nanoTime();
    ReplicaStatus status = host.getStatus();
    boolean hasCommits = latencies.getCount() > 0;
    samples.addLast(
        new Sample(
            System.currentTimeMillis(),
            status.state(),
            Math.round(entryCount * 1e9 / (nowNanos - lastSampleNanos)),
            hasCommits ? Long.valueOf(Math.round(latencies.getAverage())) : null,
            hasCommits ? Long.valueOf(latencies.getMax()) : null,
            StatusJson.getCheckpointAgeSeconds(status)));
    if (samples.size() > MAXIMUM_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    latencies = new LongSummaryStatistics();
    entryCount = 0;
    lastSampleNanos = nowNanos;
  }

  ObjectNode describeSamples() {
    ObjectNode json =
        JsonNodeFactory.instance.objectNode().put("now_ms", System.currentTimeMillis());
    ArrayNode array = json.putArray("samples");
    for (Sample sample : copySamples()) {
      array
          .addObject()
          .put("time_ms", sample.timeMillis)
          .put("state", sample.state.name())
          .put("entries_per_s", sample.entriesPerSecond)
          .put("latency_mean_ms", sample.meanLatencyMillis)
          .put("latency_max_ms", sample.maximumLatencyMillis)
          .put("checkpoint_age_s", sample.checkpointAgeSeconds);
    }
    return json;
  }

  private synchronized List<Sample> copySamples() {
    return List.copyOf(samples);
  }
}
