package org.zinnia.cli.payment;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.RegistryProof;

/**
 * Finds the results that releases up to 0.3.0 gave to orders whose keys no import could bind. Only
 * a bank with {@link ImportMarkers#FINISHED_KEY} has any.
 *
 * @param gatewayId the caller
 */
public record OldResults(PaymentLookups lookups, int gatewayId) {
  /** A younger order is not from before the upgrade, so it is sent without a lookup. */
  private static final Duration MINIMUM_UPGRADE_DURATION = Duration.ofSeconds(10);

  /**
   * Returns, by idempotency key, the results of {@code payments}, whose keys are unused.
   *
   * @param importReceipt that of {@link ImportMarkers#FINISHED_KEY}
   */
  Map<String, Receipt> findResults(
      List<Payment> payments, @Nullable Instant createdAt, Receipt importReceipt)
      throws InterruptedException {
    Map<String, Receipt> results =
        findRefusals(payments.stream().filter(OldResults::hasUetr).toList());
    results.putAll(
        findPaymentsOfLostKeys(
            payments.stream()
                .filter(payment -> payment.transfer().reference().equals(Payment.NO_REFERENCE))
                .map(Payment::idempotencyKey)
                .toList(),
            createdAt,
            importReceipt));
    return results;
  }

  /** Returns the old payment of an order without a reference, unless its key is used. */
  public @Nullable Receipt findPayment(String key, Instant createdAt) throws InterruptedException {
    if (createdAt.isAfter(Instant.now().minus(MINIMUM_UPGRADE_DURATION))) {
      return null;
    }
    List<PaymentLookup> results =
        lookups.findOwnPayments(List.of(ImportMarkers.FINISHED_KEY, key), null);
    Receipt importReceipt = results.getFirst().receipt();
    return importReceipt == null || results.getLast().receipt() != null
        ? null
        : findPaymentsOfLostKeys(List.of(key), createdAt, importReceipt).get(key);
  }

  /** Returns whether {@code payment}, a result of {@link #findPayment}, has the same values. */
  public static boolean hasValues(Receipt payment, Operation.Transfer transfer) {
    return payment.content().operation() instanceof Operation.Transfer paid
        && transfer.equals(
            new Operation.Transfer(
                paid.debitAccount(),
                paid.creditAccount(),
                paid.amount(),
                Payment.NO_REFERENCE,
                paid.notAfterMillis()));
  }

  /**
   * The old commands refused every further transaction with the UETR of a failed one. The cancel of
   * the import's marker stands for that refusal, unless the reference has been paid since.
   */
  private Map<String, Receipt> findRefusals(List<Payment> payments) throws InterruptedException {
    Iterator<PaymentLookup> markers =
        lookups
            .findOwnPayments(
                payments.stream()
                    .map(
                        payment ->
                            ImportMarkers.createFailedUetrKey(payment.transfer().reference()))
                    .toList(),
                null)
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

  /**
   * The old commands derived a missing reference from the gateway and the key. A payment that
   * precedes the order's creation is an earlier use of the key.
   */
  private Map<String, Receipt> findPaymentsOfLostKeys(
      List<String> keys, @Nullable Instant createdAt, Receipt importReceipt)
      throws InterruptedException {
    Map<String, Receipt> payments = new HashMap<>();
    if (keys.isEmpty() || !PaymentRun.canBePaymentOfOrder(importReceipt, createdAt)) {
      return payments;
    }
    for (int senderId : listOldGateways()) {
      List<UUID> references =
          keys.stream().map(key -> GatewayClient.deriveReference(senderId, key)).toList();
      Iterator<PaymentLookup> results = lookups.findFinalReferences(references).iterator();
      for (String key : keys) {
        results.next().receipts().stream()
            .filter(receipt -> receipt.content().gatewayId() == senderId)
            .filter(receipt -> receipt.content().id().isSequence())
            .filter(receipt -> PaymentRun.canBePaymentOfOrder(receipt, createdAt))
            .forEach(receipt -> payments.putIfAbsent(key, receipt));
      }
    }
    return payments;
  }

  /** Returns the gateways that have sent old entries. The caller's own payment has precedence. */
  private List<Integer> listOldGateways() {
    QueryClient.ProvenRegistry registry = lookups.queries().getProvenRegistry();
    if (registry == null) {
      throw new UnavailableException("no replica proves the bank's gateways in the newest epoch");
    }
    return registry.gateways().stream()
        .filter(gateway -> !gateway.usedSequences().isEmpty())
        .map(RegistryProof.Gateway::gatewayId)
        .filter(id -> Ids.getGatewayIndex(id) != 0)
        .sorted(Comparator.comparing(id -> id != gatewayId))
        .toList();
  }

  private boolean isOfOwnBank(Receipt receipt) {
    return receipt.content().getKey().getBank() == Ids.getGatewayBank(gatewayId);
  }

  private static boolean hasUetr(Payment payment) {
    return payment.identification() != null && payment.identification().uetr() != null;
  }
}
