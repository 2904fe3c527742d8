package org.zinnia.testbed.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** The gateway that has withheld a receipt: it presents it, and asks until its fate is known. */
record HiddenReceiptHolder(Path file, GatewayPool pool, GatewayRecorder recorder) {
  private static final long RETRY_MILLIS = 1000;

  /** Does nothing if the attack has left no receipt on this machine. */
  void revealReceipt() throws IOException, InterruptedException {
    if (!Files.exists(file)) {
      return;
    }
    Receipt receipt = Documents.read(file, ReceiptDocument.class).receipt();
    receipt.verify(pool.getHistory());
    recorder.recordReceipt(receipt);
    // Only the transfer's own bank is told its current receipt.
    QueryClient client = pool.createOwnerClient(receipt.content().gatewayId());
    while (!presentReceipt(client, receipt)) {
      Thread.sleep(RETRY_MILLIS);
    }
  }

  private boolean presentReceipt(QueryClient client, Receipt receipt) {
    QueryClient.ReceiptStatus status;
    try {
      status = client.submitReceipt(receipt);
    } catch (UnavailableException exception) {
      return false;
    }
    if (status == null) {
      return false;
    }
    ReversalProof reversal = status.reversal();
    if (reversal == null) {
      return Objects.requireNonNull(status.inHistory()).blockProof().isFinal();
    }
    recorder.recordReversal(reversal);
    return reversal.current() != null;
  }
}
