package org.zinnia.cli.payment;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.Submission;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/**
 * A journal's transfers by reference. It reads the open ones when it is created, so a later lookup
 * of the final ones misses none that becomes final meanwhile.
 */
final class ReferenceHistory {
  private final GatewayClient client;
  private final ListMultimap<UUID, Submission> openTransfers = ArrayListMultimap.create();

  ReferenceHistory(GatewayClient client) {
    this.client = client;
    for (Submission open : client.listOpenSubmissions()) {
      if (open.getContent().operation() instanceof Operation.Transfer transfer) {
        openTransfers.put(transfer.reference(), open);
      }
    }
  }

  List<Submission> listOpenTransfers(UUID reference) {
    return openTransfers.get(reference);
  }

  /**
   * Returns whether a transfer with {@code reference} is applied and final. Waits for the open ones
   * unless a final one is.
   */
  boolean hasPayment(UUID reference, Duration timeout)
      throws ExecutionException, InterruptedException, TimeoutException {
    long sequenceLimit = Long.MAX_VALUE;
    while (true) {
      Submission finished =
          client
              .findFinalSubmission(reference, sequenceLimit)
              .get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      if (finished == null) {
        break;
      }
      if (isPayment(finished, reference, timeout)) {
        return true;
      }
      sequenceLimit = finished.getContent().sequence();
    }
    for (Submission open : listOpenTransfers(reference)) {
      if (isPayment(open, reference, timeout)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isPayment(Submission submission, UUID reference, Duration timeout)
      throws ExecutionException, InterruptedException, TimeoutException {
    Receipt receipt = submission.getFinal().get(timeout.toNanos(), TimeUnit.NANOSECONDS).receipt();
    return receipt != null
        && receipt.outcome() == Outcome.APPLIED
        && receipt.content().operation() instanceof Operation.Transfer transfer
        && transfer.reference().equals(reference);
  }
}
