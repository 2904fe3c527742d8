package org.zinnia.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.storage.TestData.CHAIN_ID;
import static org.zinnia.storage.TestData.computeId;
import static org.zinnia.storage.TestData.createBlock;
import static org.zinnia.storage.TestData.createCertificate;
import static org.zinnia.storage.TestData.getTipHeight;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.storage.signer.FileSignerStore;

/**
 * Measures the store with blocks of the peak load. {@code peak DIRECTORY SECONDS} acts as one
 * replica, {@code fill DIRECTORY BYTES} appends blocks, and {@code read DIRECTORY} times the start
 * and random lookups.
 */
public final class StorageBenchmark {
  private static final int ENTRY_COUNT = 1500;
  private static final int GATEWAY_COUNT = 4000;
  private static final int BLOCKS_PER_SECOND = 40;
  private static final Certificate JUSTIFY = createCertificate(0);

  private StorageBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[1]);
    switch (arguments[0]) {
      case "peak" -> measurePeakLoad(directory, Integer.parseInt(arguments[2]));
      case "fill" -> fillStore(directory, Long.parseLong(arguments[2]));
      case "read" -> measureReads(directory);
      default ->
          throw new IllegalArgumentException("mode=" + arguments[0] + " is not peak, fill or read");
    }
  }

  /** Entry {@code n} of the chain has gateway {@code n % 4000} and sequence {@code n / 4000}. */
  private static FullBlock createPeakBlock(long height) {
    List<Batch> batches = new ArrayList<>();
    long entry = height * ENTRY_COUNT;
    for (int batch = 0; batch < 30; batch++) {
      ByteBuffer entries = ByteBuffer.allocate(ENTRY_COUNT / 30 * Entry.LENGTH);
      for (int offset = 0; offset < entries.capacity(); offset += Entry.LENGTH, entry++) {
        entries
            .putInt(offset + 4, (int) (entry % GATEWAY_COUNT))
            .putLong(offset + 8, entry / GATEWAY_COUNT);
      }
      batches.add(Batch.decodeLegacyEntries(0, batch, entries.array()));
    }
    return createBlock(height, 1, batches, new byte[ENTRY_COUNT], JUSTIFY);
  }

  /** Acts as one replica. The first third of the run is warm-up. */
  private static void measurePeakLoad(Path directory, int seconds) throws IOException {
    List<FullBlock> blocks =
        IntStream.range(0, seconds * BLOCKS_PER_SECOND)
            .mapToObj(StorageBenchmark::createPeakBlock)
            .toList();
    List<BlockId> ids = blocks.stream().map(TestData::computeId).toList();
    ManagementFactory.getMemoryMXBean().gc();
    long[] latencies = new long[2 * blocks.size()];
    int firstStep = latencies.length / 3;
    byte[] signerState = new byte[6000];
    try (var store = FileChainStore.open(directory, CHAIN_ID);
        var signer = FileSignerStore.open(directory.resolve("signer"))) {
      long startNanos = System.nanoTime();
      long startCpuNanos = 0;
      for (int step = 0; step < latencies.length; step++) {
        startCpuNanos = step == firstStep ? getProcessCpuNanos() : startCpuNanos;
        LockSupport.parkNanos(
            startNanos + step * 500_000_000L / BLOCKS_PER_SECOND - System.nanoTime());
        if (step % 2 == 0) {
          store.putBlock(ids.get(step / 2), blocks.get(step / 2));
        } else {
          store.commitBlock(ids.get(step / 2), blocks.get(step / 2));
          store.putDocument("head", new byte[1500]);
        }
        long syncStartNanos = System.nanoTime();
        store.sync();
        signer.writeAndSync(signerState);
        latencies[step] = System.nanoTime() - syncStartNanos;
      }
      double transferCount = (latencies.length - firstStep) / 2.0 * ENTRY_COUNT;
      System.out.printf(
          "CPU %.3f us a transfer%n", (getProcessCpuNanos() - startCpuNanos) / 1e3 / transferCount);
      printPercentiles(
          "log sync and signer write", Arrays.copyOfRange(latencies, firstStep, latencies.length));
      printAmplification(store);
    }
  }

  private static void fillStore(Path directory, long byteCount) throws IOException {
    long startNanos = System.nanoTime();
    long startCpuNanos = getProcessCpuNanos();
    var store = FileChainStore.open(directory, CHAIN_ID);
    long blockCount = 0;
    try (store) {
      for (; store.getMetrics().getLogBytes() < byteCount; blockCount++) {
        FullBlock block = createPeakBlock(getTipHeight(store) + 1);
        store.commitBlock(computeId(block), block);
      }
    }
    System.out.printf(
        "%.0f MB/s, CPU %.3f us a transfer with block creation%n",
        byteCount * 1e3 / (System.nanoTime() - startNanos),
        (getProcessCpuNanos() - startCpuNanos) / 1e3 / (blockCount * ENTRY_COUNT));
    printAmplification(store);
  }

  private static void measureReads(Path directory) throws IOException {
    long startNanos = System.nanoTime();
    try (var store = FileChainStore.open(directory, CHAIN_ID)) {
      System.out.printf("open %.0f ms%n", (System.nanoTime() - startNanos) / 1e6);
      long[] latencies = new long[1000];
      for (int index = 0; index < latencies.length; index++) {
        long entry = ThreadLocalRandom.current().nextLong(getTipHeight(store) * ENTRY_COUNT);
        startNanos = System.nanoTime();
        FullBlock block =
            store.getCommittedBlock(
                store.findEntryHeight((int) (entry % GATEWAY_COUNT), entry / GATEWAY_COUNT));
        latencies[index] = System.nanoTime() - startNanos;
        assertThat(block.getHeader().height()).isEqualTo(entry / ENTRY_COUNT);
      }
      printPercentiles("entry lookup and block read", latencies);
      ManagementFactory.getMemoryMXBean().gc();
      System.out.printf(
          "heap %d MB%n", ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
    }
  }

  private static long getProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static void printAmplification(FileChainStore store) {
    System.out.printf(
        "%.3f file bytes for each log byte%n",
        (double) store.getMetrics().getFileBytes() / store.getMetrics().getLogBytes());
  }

  private static void printPercentiles(String label, long[] nanos) {
    Arrays.sort(nanos);
    System.out.printf(
        "%s: p50 %.2f ms, p99 %.2f ms%n",
        label, nanos[nanos.length / 2] / 1e6, nanos[nanos.length * 99 / 100] / 1e6);
  }
}
