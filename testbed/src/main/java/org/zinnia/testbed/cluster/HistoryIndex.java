package org.zinnia.testbed.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.storage.FileChainStore;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.payment.GeneratedRuns;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Order;

/** Computes the payment index of the {@link HistoryParts}, so that no replica must read them. */
record HistoryIndex(ClusterShape shape) {
  /** Indexes the blocks of {@code dataDirectory} from {@code firstHeight} to {@code lastHeight}. */
  void writeRuns(
      Path dataDirectory,
      ArchiveLocation archive,
      long firstHeight,
      long lastHeight,
      Consumer<String> progress)
      throws IOException {
    try (FileChainStore store = FileChainStore.openReadOnly(dataDirectory, archive)) {
      GeneratedRuns runs =
          new GeneratedRuns(
              new DataDirectory(dataDirectory).getPaymentDirectory(),
              store,
              (bank, _, first, last, visitor) -> visitIds(bank, first, last, visitor));
      AtomicLong keyCount = new AtomicLong();
      HistoryTasks.runTasks(
          runs.planRuns(firstHeight, lastHeight),
          Runtime.getRuntime().availableProcessors(),
          heights -> keyCount.addAndGet(runs.writeRun(heights)));
      progress.accept(
          "Indexed %d keys of heights %d to %d".formatted(keyCount.get(), firstHeight, lastHeight));
    }
  }

  /** Each transfer is applied, and its reference equals its id. */
  private void visitIds(
      int bank, long firstHeight, long lastHeight, GeneratedRuns.KeyVisitor visitor) {
    if (bank >= shape.replicaCount()) {
      return;
    }
    long firstPair = shape.countHistoryPairs(Math.max(0, firstHeight - 1));
    long endPair = shape.countHistoryPairs(lastHeight);
    int gatewayCount = shape.gatewayCount();
    for (long round = firstPair / gatewayCount; round * gatewayCount < endPair; round++) {
      for (int gateway = bank; gateway < gatewayCount; gateway += shape.replicaCount()) {
        long pair = round * gatewayCount + gateway;
        for (int side = 0; side < 2 && pair >= firstPair && pair < endPair; side++) {
          EntryId id = new Order(gateway, 2 * round + side).computeId();
          visitor.visitKey(
              id.high(),
              id.low(),
              pair / ClusterShape.HISTORY_PAIRS_PER_BLOCK + 1,
              2 * (int) (pair % ClusterShape.HISTORY_PAIRS_PER_BLOCK) + side);
        }
      }
    }
  }
}
