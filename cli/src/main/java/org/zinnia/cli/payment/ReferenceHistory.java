package org.zinnia.cli.payment;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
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
   * Completes with the final transfers below {@code sequenceLimit}, newest first. The client
   * fetches their receipts concurrently.
   */
  CompletableFuture<List<Submission>> findFinalTransfers(UUID reference, long sequenceLimit) {
    return client
        .findFinalSubmission(reference, sequenceLimit)
        .thenCompose(
            newest -> {
              if (newest == null) {
                return CompletableFuture.completedFuture(new ArrayList<>());
              }
              return findFinalTransfers(reference, newest.getContent().sequence())
                  .thenApply(
                      transfers -> {
                        transfers.addFirst(newest);
                        return transfers;
                      });
            });
  }

  /**
   * Returns whether a transfer with {@code reference} is applied and final. Waits for the open ones
   * unless one of {@code finalTransfers} is.
   */
  boolean hasPayment(UUID reference, List<Submission> finalTransfers, Duration timeout)
      throws ExecutionException, InterruptedException, TimeoutException {
    for (Submission transfer : Iterables.concat(finalTransfers, listOpenTransfers(reference))) {
      if (isPayment(transfer, reference, timeout)) {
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
