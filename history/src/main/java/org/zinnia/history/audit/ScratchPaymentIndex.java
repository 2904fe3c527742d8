package org.zinnia.history.audit;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FailureLatch;
import org.zinnia.storage.disk.FaultInjector;
import org.zinnia.storage.payment.PaymentIndexer;

/**
 * The payment index of an audit, in a temporary directory. No certificate covers the index files of
 * the audited replica, so they could hide a repeated payment.
 */
final class ScratchPaymentIndex implements Closeable {
  private final Path directory;
  private final FailureLatch failures;
  private final PaymentIndexer indexer;
  private final Ledger ledger;

  /** Becomes the index of {@code ledger}, which has executed no block of {@code blocks} yet. */
  ScratchPaymentIndex(Path scratchRoot, BlockSource blocks, Ledger ledger) throws IOException {
    this.ledger = ledger;
    directory = Files.createTempDirectory(scratchRoot, "zinnia-verify-");
    failures = new FailureLatch(directory);
    try {
      indexer =
          PaymentIndexer.open(
              new Disk(FaultInjector.NONE),
              directory,
              new PaymentIndexer.Chain(blocks, 0, _ -> true),
              new PaymentIndexer.Log(failures, () -> {}));
    } catch (IOException | RuntimeException exception) {
      deleteDirectory();
      throw exception;
    }
    ledger.setPaymentIndex(indexer.getIndex());
  }

  /** Takes the committed block that the ledger has executed last, and will not undo. */
  void addBlock(BlockId id, FullBlock block) {
    failures.requireNoFailure();
    indexer.commitBlock(id, block);
    indexer.getIndex().forgetPayments(ledger.getForgottenHeight());
    ledger.setIndexedHeight(id.height());
  }

  @Override
  public void close() throws IOException {
    try {
      indexer.close();
    } finally {
      deleteDirectory();
    }
  }

  private void deleteDirectory() throws IOException {
    for (Path file : Disk.listFiles(directory, ".*")) {
      Files.delete(file);
    }
    Files.delete(directory);
  }
}
