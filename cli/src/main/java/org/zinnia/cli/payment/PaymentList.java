package org.zinnia.cli.payment;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.zinnia.protocol.codec.InvalidDataException;

/** Collects the payments of one file, which have distinct idempotency keys. */
final class PaymentList {
  static final int MAXIMUM_PAYMENT_COUNT = 2_000_000;

  private final Map<String, Payment> byKey = new LinkedHashMap<>();
  private final Map<UUID, String> idsByReference = new HashMap<>();

  void addPayment(Payment payment) {
    InvalidDataException.require(
        byKey.size() < MAXIMUM_PAYMENT_COUNT,
        "a file can have at most %d transfers; split it",
        MAXIMUM_PAYMENT_COUNT);
    InvalidDataException.require(
        byKey.putIfAbsent(payment.idempotencyKey(), payment) == null,
        "an earlier transfer of this file also has the id \"%s\"",
        payment.id());
  }

  /** Also refuses a reference that an earlier call has added. */
  void addPaymentWithUniqueReference(Payment payment) {
    addPayment(payment);
    UUID reference = payment.transfer().reference();
    String earlierId =
        reference.equals(Payment.NO_REFERENCE)
            ? null
            : idsByReference.putIfAbsent(reference, payment.id());
    if (earlierId != null) {
      throw new InvalidDataException(
          "\"%s\" and \"%s\" have the same reference".formatted(earlierId, payment.id()));
    }
  }

  int getCount() {
    return byKey.size();
  }

  List<Payment> listPayments() {
    return List.copyOf(byKey.values());
  }
}
