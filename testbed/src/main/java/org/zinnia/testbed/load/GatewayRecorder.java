package org.zinnia.testbed.load;

import java.io.Closeable;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramLogWriter;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.GatewayListener;
import org.zinnia.client.Submission;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.record.TrafficRecordWriter;
import org.zinnia.testbed.record.WallClock;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Order;
import org.zinnia.testbed.scenario.TransferRequest;

/** Records what the gateways of one shard send and receive. Thread-safe. */
final class GatewayRecorder implements GatewayListener, Closeable {
  private static final long SAMPLE_INTERVAL_MICROS = 2_000_000;

  private static final Order UNKNOWN_ORDER = new Order(-1, 0);

  private final ClusterShape shape;
  private final Supplier<EpochHistory> historySource;
  private final TrafficRecordWriter writer;
  private final ReceiptSamples samples;
  private final long warmupEndMicros;
  private final Recorder latencies = new Recorder(3);
  private final Map<Integer, Long> highestHeightByEpoch = new ConcurrentHashMap<>();
  private final LongAdder submittedCount = new LongAdder();
  private final LongAdder savedCount = new LongAdder();
  private final LongAdder revertedCount = new LongAdder();

  /** Saves hashing a header for each of its receipts. A race only repeats that work. */
  private final @Nullable CachedBlock[] blockCache = new CachedBlock[1024];

  private volatile long nextSampleMicros;
  private volatile CachedCulprits culpritCache = new CachedCulprits(List.of(), 0, BankSet.EMPTY);

  private record CachedBlock(BlockHeader header, TrafficRecord.CertifiedBlock block) {}

  private record CachedCulprits(List<Proof> proofs, int epoch, BankSet banks) {}

  GatewayRecorder(
      ClusterShape shape,
      Supplier<EpochHistory> historySource,
      Path file,
      ReceiptSamples samples,
      TrafficRecord.Started started)
      throws IOException {
    this.shape = shape;
    this.historySource = historySource;
    this.samples = samples;
    warmupEndMicros = started.warmupEndMicros();
    writer = new TrafficRecordWriter(file);
    writer.writeRecord(started);
  }

  void writeRecord(TrafficRecord record) {
    writer.writeRecord(record);
  }

  void recordSubmission(
      long scheduledMicros, TransferRequest request, long orderNumber, boolean isBulk) {
    submittedCount.increment();
    writer.writeRecord(
        new TrafficRecord.Sent(
            scheduledMicros,
            request.gateway(),
            orderNumber,
            request.debitAccount(),
            request.creditAccount(),
            request.amount(),
            isBulk));
  }

  /** {@code receipt} must be verified. */
  void recordReceipt(Receipt receipt) {
    long nowMicros = WallClock.getMicros();
    Order order = findOrder(receipt);
    writer.writeRecord(
        new TrafficRecord.Saved(
            nowMicros,
            order.gateway(),
            order.number(),
            describeBlock(receipt.blockProof()),
            receipt.outcome()));
    if (nowMicros >= nextSampleMicros) {
      nextSampleMicros = nowMicros + SAMPLE_INTERVAL_MICROS;
      samples.addReceipt(receipt);
    }
  }

  /** {@code proof} must be verified. */
  void recordReversal(ReversalProof proof) {
    if (proof.current() != null && proof.getDisposition() == Disposition.REVERTED) {
      Order order = findOrder(proof.displacedReceipt());
      revertedCount.increment();
      samples.addReversal(proof);
      writer.writeRecord(
          new TrafficRecord.Reversed(
              WallClock.getMicros(),
              order.gateway(),
              order.number(),
              proof.displacedReceipt().getEpoch(),
              findCulprits(proof.proofs(), proof.displacedReceipt().getEpoch())));
    }
  }

  void recordRepeatResult(Order order, Receipt receipt) {
    writer.writeRecord(
        new TrafficRecord.RepeatResult(
            WallClock.getMicros(),
            order.gateway(),
            order.number(),
            describeBlock(receipt.blockProof()),
            receipt.outcome()));
  }

  /** A client that stops fails its submissions as unavailable, which is no result. */
  void recordFailure(Order order, Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (!(cause instanceof UnavailableException)) {
      writer.writeRecord(
          new TrafficRecord.Failed(
              WallClock.getMicros(), order.gateway(), order.number(), String.valueOf(cause)));
    }
  }

  /** Counts the first receipt of a transfer. */
  void recordLatency(long scheduledMicros) {
    savedCount.increment();
    if (scheduledMicros >= warmupEndMicros) {
      latencies.recordValue(Math.max(0, WallClock.getMicros() - scheduledMicros));
    }
  }

  void recordFinalResult(long scheduledMicros, Order order) {
    if (scheduledMicros >= warmupEndMicros) {
      writer.writeRecord(
          new TrafficRecord.Finalized(WallClock.getMicros(), order.gateway(), order.number()));
    }
  }

  long getHighestHeight(int epoch) {
    return highestHeightByEpoch.getOrDefault(epoch, 0L);
  }

  LoadGenerator.Counts getCounts() {
    long saved = savedCount.sum();
    return new LoadGenerator.Counts(submittedCount.sum(), saved, revertedCount.sum());
  }

  /** Writes the latencies after the warm-up, in microseconds, as an HdrHistogram log. */
  Histogram writeLatencies(Path file) throws IOException {
    Histogram histogram = latencies.getIntervalHistogram();
    try (PrintStream output = new PrintStream(file.toFile(), StandardCharsets.US_ASCII)) {
      new HistogramLogWriter(output).outputIntervalHistogram(histogram);
    }
    return histogram;
  }

  @Override
  public void onReceipt(Submission submission, Receipt receipt, int bank) {
    recordReceipt(receipt);
  }

  @Override
  public void onFinal(Submission submission, Receipt receipt) {
    // One record shows that a block was reported as final; the other receipts of it add nothing.
    if (receipt.leafIndex() == 0) {
      recordReceipt(receipt);
    }
  }

  @Override
  public void onReversal(Submission submission, ReversalProof proof) {
    recordReversal(proof);
  }

  @Override
  public void onRefusal(int bank, Wire.Refusal refusal) {
    String stateName = refusal.getState().name();
    for (ReplicaState state : ReplicaState.values()) {
      if (stateName.equals("REPLICA_STATE_" + state.name())) {
        writer.writeRecord(
            new TrafficRecord.Refused(
                WallClock.getMicros(),
                bank,
                state,
                refusal.getIds().size() / EntryId.LENGTH,
                refusal.getRetryable()));
      }
    }
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }

  /** The checker reports gateway -1 as an entry that nobody has sent. */
  Order findOrder(Receipt receipt) {
    EntryContent content = receipt.content();
    return Objects.requireNonNullElse(
        Order.fromEntry(shape, content.gatewayId(), content.id()), UNKNOWN_ORDER);
  }

  TrafficRecord.CertifiedBlock describeBlock(BlockProof proof) {
    BlockHeader header = proof.header();
    int slot = (int) ((2 * header.height() + (proof.isFinal() ? 1 : 0)) % blockCache.length);
    CachedBlock cached = blockCache[slot];
    if (cached == null || (cached.header != header && !cached.header.equals(header))) {
      cached =
          new CachedBlock(
              header,
              new TrafficRecord.CertifiedBlock(
                  header.computeId(),
                  header.epoch(),
                  header.hasFlag(BlockHeader.REPLAY),
                  proof.isFinal()));
      blockCache[slot] = cached;
      highestHeightByEpoch.merge(header.epoch(), header.height(), Math::max);
    }
    return cached.block;
  }

  private BankSet findCulprits(List<Proof> proofs, int epoch) {
    CachedCulprits cached = culpritCache;
    if (cached.proofs != proofs || cached.epoch != epoch) {
      Committee committee = historySource.get().getCommittee(epoch);
      cached = new CachedCulprits(proofs, epoch, committee.findBanks(Proof.collectKeys(proofs)));
      culpritCache = cached;
    }
    return cached.banks;
  }
}
