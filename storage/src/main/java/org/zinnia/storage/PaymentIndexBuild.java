package org.zinnia.storage;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FailureLatch;
import org.zinnia.storage.disk.FaultInjector;
import org.zinnia.storage.payment.PaymentIndexer;

/**
 * Builds the payment index of a data directory whose node may be running an earlier release. It
 * writes only a subdirectory which that release ignores. After the upgrade, the node reads just the
 * blocks that were committed since the last build.
 */
public final class PaymentIndexBuild {
  /** The index covers the heights from {@code lowestHeight} to {@code tipHeight}. */
  public record Result(long lowestHeight, long tipHeight, long keyCount) {
    /** False if the node lacks blocks, or its archive does not supply them. */
    public boolean isComplete() {
      return lowestHeight <= 1;
    }
  }

  private PaymentIndexBuild() {}

  /**
   * Continues where an earlier call has ended or was killed. Throws if a node of this release is
   * running, since that builds its own index.
   */
  public static Result buildIndex(Path dataDirectory, @Nullable ArchiveLocation archive)
      throws IOException {
    if (Backup.isBackup(dataDirectory)) {
      throw new IOException(dataDirectory + " is a backup; restore it to a data directory first");
    }
    FailureLatch failures = new FailureLatch(dataDirectory);
    try (FileChainStore store = FileChainStore.openReadOnly(dataDirectory, archive);
        PaymentIndexer indexer =
            PaymentIndexer.open(
                new Disk(FaultInjector.NONE),
                new DataDirectory(dataDirectory).getPaymentDirectory(),
                store.describeChain(),
                new PaymentIndexer.Log(failures, () -> {}))) {
      indexer.saveOpenTable();
      indexer.awaitIdle();
      IOException failure = failures.getFailure();
      if (failure != null) {
        throw failure;
      }
      PaymentIndex.Status status = indexer.getIndex().getStatus();
      return new Result(
          status.lowestHeight(), store.describeChain().tipHeight(), status.keyCount());
    }
  }
}
