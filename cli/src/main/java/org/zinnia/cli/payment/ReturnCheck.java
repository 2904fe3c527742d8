package org.zinnia.cli.payment;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.zinnia.client.PaymentLookup;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Compares each return with its original payment. A second return of one original passes, because
 * only the ledger can decide between two that race: they have the same reference.
 */
public record ReturnCheck(PaymentLookups lookups, AccountCheck accounts) {
  /**
   * Throws {@link InvalidDataException} unless the log justifies each return of {@code payments}.
   *
   * @return by each return's idempotency key, the block time of its original. No earlier return is
   *     older, so that is its creation time. A replica can serve an original that the ledger has
   *     forgotten together with the reference of its first return.
   */
  public Map<String, Instant> checkReturns(List<Payment> payments) throws InterruptedException {
    List<UUID> uetrs = new ArrayList<>();
    ListMultimap<Integer, String> keysByBank = ArrayListMultimap.create();
    for (Payment payment : payments) {
      Payment.ReturnDetails details = payment.returnDetails();
      if (details != null && details.originalUetr() != null) {
        uetrs.add(details.originalUetr());
      } else if (details != null) {
        keysByBank.putAll(getPayingBank(payment), details.originalKeys());
      }
    }
    ListMultimap<UUID, Receipt> receiptsByUetr =
        indexReceipts(uetrs, lookups.findFinalReferences(uetrs));
    Map<Integer, ListMultimap<String, Receipt>> receiptsByKey = new HashMap<>();
    for (int bank : keysByBank.keySet()) {
      List<String> keys = keysByBank.get(bank);
      receiptsByKey.put(bank, indexReceipts(keys, lookups.findFinalCredits(bank, keys)));
    }
    Map<String, Instant> originalTimes = new HashMap<>();
    for (Payment payment : payments) {
      Payment.ReturnDetails details = payment.returnDetails();
      if (details != null && details.originalUetr() != null) {
        originalTimes.put(
            payment.idempotencyKey(),
            checkReturn(
                payment,
                receiptsByUetr.get(details.originalUetr()),
                "UETR " + details.originalUetr()));
      } else if (details != null) {
        ListMultimap<String, Receipt> receipts =
            Objects.requireNonNull(receiptsByKey.get(getPayingBank(payment)));
        // A payment with a reference could be returned once more under that.
        List<Receipt> candidates =
            details.originalKeys().stream()
                .flatMap(key -> receipts.get(key).stream())
                .filter(receipt -> getTransfer(receipt).reference().equals(Payment.NO_REFERENCE))
                .toList();
        originalTimes.put(
            payment.idempotencyKey(),
            checkReturn(
                payment,
                candidates,
                "no UETR and the return's OrgnlInstrId, OrgnlEndToEndId, and OrgnlTxId or else OrgnlMsgId"));
      }
    }
    return originalTimes;
  }

  /** Returns the earliest block time of the {@code candidates} that can be the original. */
  private Instant checkReturn(Payment payment, List<Receipt> candidates, String originalName) {
    int returningBank = Ids.getAccountBank(payment.transfer().debitAccount());
    List<Receipt> originals =
        candidates.stream()
            .filter(
                receipt ->
                    Ids.getAccountBank(getTransfer(receipt).debitAccount())
                            == getPayingBank(payment)
                        && Ids.getAccountBank(getTransfer(receipt).creditAccount())
                            == returningBank)
            .toList();
    Operation.Transfer original =
        originals.stream()
            .map(ReturnCheck::getTransfer)
            .max(Comparator.comparingLong(Operation.Transfer::amount))
            .orElseThrow(
                () ->
                    new InvalidDataException(
                        "return \"%s\" has no original: the log's index has no payment from bank %d to bank %d with %s. It was not paid, or is beyond the retention; nothing was sent"
                            .formatted(
                                payment.id(),
                                getPayingBank(payment),
                                returningBank,
                                originalName)));
    accounts.requireCurrency(
        original.creditAccount(),
        payment.currency(),
        "return \"%s\" refunds a payment to account".formatted(payment.id()));
    InvalidDataException.require(
        payment.transfer().amount() <= original.amount(),
        "return \"%s\" of %s %s exceeds its original payment of %s; nothing was sent",
        payment.id(),
        Amounts.convertToDecimal(payment.transfer().amount(), payment.currency()),
        payment.currency(),
        Amounts.convertToDecimal(original.amount(), payment.currency()));
    return Instant.ofEpochMilli(
        originals.stream()
            .mapToLong(receipt -> receipt.blockProof().header().timestampMillis())
            .min()
            .orElseThrow());
  }

  /** Returns the bank that has sent the original, and gets the return. */
  private static int getPayingBank(Payment payment) {
    return Ids.getAccountBank(payment.transfer().creditAccount());
  }

  private static Operation.Transfer getTransfer(Receipt receipt) {
    return (Operation.Transfer) receipt.content().operation();
  }

  private static <K> ListMultimap<K, Receipt> indexReceipts(
      List<K> keys, List<PaymentLookup> results) {
    ListMultimap<K, Receipt> index = ArrayListMultimap.create();
    for (int position = 0; position < keys.size(); position++) {
      index.replaceValues(keys.get(position), results.get(position).receipts());
    }
    return index;
  }
}
