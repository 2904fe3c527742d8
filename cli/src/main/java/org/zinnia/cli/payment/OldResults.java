package org.zinnia.cli.payment;

import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.zinnia.client.PaymentLookup;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Finds the refusals that releases up to 0.3.0 gave to orders whose keys no import could bind. Only
 * a bank with {@link ImportMarkers#FINISHED_KEY} has any.
 *
 * @param gatewayId the caller
 */
record OldResults(PaymentLookups lookups, int gatewayId) {
  /** Returns, by idempotency key, the results of {@code payments}, whose keys are unused. */
  Map<String, Receipt> findResults(List<Payment> payments) throws InterruptedException {
    return findRefusals(payments.stream().filter(OldResults::hasUetr).toList());
  }

  /**
   * The old commands refused every further transaction with the UETR of a failed one. The cancel of
   * the import's marker stands for that refusal, unless the reference has been paid since.
   */
  private Map<String, Receipt> findRefusals(List<Payment> payments) throws InterruptedException {
    Iterator<PaymentLookup> markers =
        lookups
            .findRetainedEntries(
                payments.stream()
                    .map(
                        payment ->
                            ImportMarkers.createFailedUetrKey(payment.transfer().reference()))
                    .toList())
            .iterator();
    Map<String, Receipt> refusals = new HashMap<>();
    for (Payment payment : payments) {
      markers.next().receipts().forEach(marker -> refusals.put(payment.idempotencyKey(), marker));
    }
    List<Payment> refused =
        payments.stream()
            .filter(payment -> refusals.containsKey(payment.idempotencyKey()))
            .toList();
    Iterator<PaymentLookup> paid =
        lookups
            .findFinalReferences(
                refused.stream().map(payment -> payment.transfer().reference()).toList())
            .iterator();
    for (Payment payment : refused) {
      if (paid.next().receipts().stream().anyMatch(this::isOfOwnBank)) {
        refusals.remove(payment.idempotencyKey());
      }
    }
    return refusals;
  }

  private boolean isOfOwnBank(Receipt receipt) {
    return receipt.content().getKey().getBank() == Ids.getGatewayBank(gatewayId);
  }

  private static boolean hasUetr(Payment payment) {
    return payment.identification() != null && payment.identification().uetr() != null;
  }
}
