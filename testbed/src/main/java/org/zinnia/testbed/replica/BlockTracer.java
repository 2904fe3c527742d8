package org.zinnia.testbed.replica;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.BlockStep;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.io.MonotonicClock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleTree;
import org.zinnia.testbed.record.BlockTrace;
import org.zinnia.testbed.record.JsonLines;
import org.zinnia.testbed.record.WallClock;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Order;

/** Collects a {@link BlockTrace} for each committed block on the core thread. */
final class BlockTracer implements ReplicaListener {
  private static final int MAXIMUM_PENDING_COUNT = 4_096;
  private static final long WRITE_INTERVAL_MILLIS = 1_000;

  private record SentBatch(long admissionMicros, long sendMicros) {}

  private final ClusterShape shape;
  private final long clockOffsetMicros = WallClock.getMicros() - MonotonicClock.getMicros();
  private final Map<Long, Map<BlockStep, Long>> stepsByHeight =
      new BoundedMap<>(MAXIMUM_PENDING_COUNT);
  private final Map<Digest, SentBatch> sentBatches = new BoundedMap<>(MAXIMUM_PENDING_COUNT);
  private final Queue<BlockTrace> unwritten = new ConcurrentLinkedQueue<>();

  BlockTracer(ClusterShape shape) {
    this.shape = shape;
  }

  /** Appends the traces to {@code file} until the thread is interrupted. */
  void writeTraces(Path file) throws IOException, InterruptedException {
    while (true) {
      Thread.sleep(WRITE_INTERVAL_MILLIS);
      JsonLines.appendValues(
          file, Stream.generate(unwritten::poll).takeWhile(Objects::nonNull).toList());
    }
  }

  @Override
  public void onBlockStep(BlockStep step, long height, long timeMillis) {
    stepsByHeight
        .computeIfAbsent(height, _ -> new EnumMap<>(BlockStep.class))
        .putIfAbsent(step, convertToMicros(timeMillis));
  }

  @Override
  public void onBatchSent(Digest digest, long admissionMillis) {
    sentBatches.put(
        digest,
        new SentBatch(
            convertToMicros(admissionMillis), convertToMicros(MonotonicClock.getMillis())));
  }

  @Override
  public void onBlockCommitted(FullBlock block, @Nullable MerkleTree results) {
    long height = block.getHeader().height();
    onBlockStep(BlockStep.COMMITTED, height, MonotonicClock.getMillis());
    List<BlockTrace.Sample> samples = new ArrayList<>();
    // A block that a recovery has fetched has not hashed its batches.
    for (Batch batch : block.isContentOnly() ? List.<Batch>of() : block.batches()) {
      SentBatch sent = sentBatches.remove(batch.getDigest());
      if (sent != null) {
        int index = ThreadLocalRandom.current().nextInt(batch.getEntryCount());
        Order order = Order.fromEntry(shape, batch.getGatewayId(index), batch.getId(index));
        if (order != null) {
          samples.add(
              new BlockTrace.Sample(
                  order.gateway(),
                  order.number(),
                  batch.getEntryCount(),
                  sent.admissionMicros,
                  sent.sendMicros));
        }
      }
    }
    unwritten.add(
        new BlockTrace(height, Objects.requireNonNull(stepsByHeight.remove(height)), samples));
  }

  /** Returns the middle of that millisecond. */
  private long convertToMicros(long monotonicMillis) {
    return 1000 * monotonicMillis + 500 + clockOffsetMicros;
  }
}
