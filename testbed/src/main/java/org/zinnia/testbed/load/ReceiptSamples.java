package org.zinnia.testbed.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.document.ReversalDocument;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** A few receipts and reversal proofs of a run, as files that {@code zinnia verify} accepts. */
final class ReceiptSamples {
  private static final int MAXIMUM_COUNT = 20;

  private final List<Receipt> receipts = new ArrayList<>();
  private final List<ReversalProof> reversals = new ArrayList<>();
  private final int capacity;

  ReceiptSamples(Shard shard) {
    capacity = (MAXIMUM_COUNT + shard.count() - 1 - shard.index()) / shard.count();
  }

  /** Replaces the oldest but the first, so that the sample has the start and the end of the run. */
  synchronized void addReceipt(Receipt receipt) {
    receipts.add(receipt);
    if (receipts.size() > capacity) {
      receipts.remove(Math.min(1, capacity));
    }
  }

  synchronized void addReversal(ReversalProof reversal) {
    if (reversals.size() < Math.max(1, capacity)) {
      reversals.add(reversal);
    }
  }

  synchronized void writeFiles(Path directory, EpochHistory history) throws IOException {
    Path receiptDirectory = Files.createDirectories(directory.resolve("receipts"));
    Path reversalDirectory = Files.createDirectories(directory.resolve("reversals"));
    for (Receipt receipt : receipts) {
      Documents.write(
          receiptDirectory.resolve(formatFileName(receipt)), ReceiptDocument.of(receipt, history));
    }
    for (ReversalProof reversal : reversals) {
      Documents.write(
          reversalDirectory.resolve(formatFileName(reversal.displacedReceipt())),
          ReversalDocument.of(reversal, history));
    }
  }

  private static String formatFileName(Receipt receipt) {
    EntryContent content = receipt.content();
    return "transfer-"
        + Ids.formatGatewayId(content.gatewayId()).replace(':', '-')
        + "-"
        + content.id()
        + ".json";
  }
}
