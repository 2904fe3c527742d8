package org.zinnia.cli.payment;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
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
    ListMultimap<Integer, UUID> uetrsByBank = ArrayListMultimap.create();
    ListMultimap<Integer, String> keysByBank = ArrayListMultimap.create();
    for (Payment payment : payments) {
      Payment.ReturnDetails details = payment.returnDetails();
      if (details != null && details.originalUetr() != null) {
        uetrsByBank.put(getPayingBank(payment), details.originalUetr());
      } else if (details != null) {
        keysByBank.putAll(getPayingBank(payment), details.originalKeys());
      }
    }
    ListMultimap<UUID, Receipt> receiptsByUetr = ArrayListMultimap.create();
    for (int bank : uetrsByBank.keySet()) {
      List<UUID> uetrs = uetrsByBank.get(bank);
      receiptsByUetr.putAll(indexReceipts(uetrs, lookups.findFinalReferences(bank, uetrs)));
    }
    Map<Integer, ListMultimap<String, Receipt>> receiptsByKey = new HashMap<>();
    for (int bank : keysByBank.keySet()) {
      List<String> keys = keysByBank.get(bank);
      receiptsByKey.put(bank, indexReceipts(keys, lookups.findFinalCredits(bank, keys)));
    }
    Map<String, Instant> originalTimes = new HashMap<>();
    List<Payment> legacyReturns = new ArrayList<>();
    for (Payment payment : payments) {
      Payment.ReturnDetails details = payment.returnDetails();
      if (details == null) {
        continue;
      }
      List<Receipt> originals;
      if (details.originalUetr() != null) {
        originals =
            checkReturn(
                payment,
                receiptsByUetr.get(details.originalUetr()),
                "UETR " + details.originalUetr());
      } else {
        ListMultimap<String, Receipt> receipts =
            Objects.requireNonNull(receiptsByKey.get(getPayingBank(payment)));
        // A payment with a reference could be returned once more under that.
        List<Receipt> candidates =
            details.originalKeys().stream()
                .flatMap(key -> receipts.get(key).stream())
                .filter(receipt -> getTransfer(receipt).reference().equals(Payment.NO_REFERENCE))
                .toList();
        originals =
            checkReturn(
                payment,
                candidates,
                "no UETR and the return's OrgnlInstrId, OrgnlEndToEndId, and OrgnlTxId or else OrgnlMsgId");
      }
      originalTimes.put(
          payment.idempotencyKey(),
          Collections.min(Lists.transform(originals, ReturnCheck::getBlockTime)));
      if (originals.stream().anyMatch(receipt -> receipt.content().id().isSequence())) {
        legacyReturns.add(payment);
      }
    }
    checkLegacyReturns(legacyReturns, originalTimes);
    return originalTimes;
  }

  /**
   * Versions up to 0.3.0 gave a return without OrgnlUETR a reference that is unrelated to its
   * original, so the log cannot show that an original of theirs was not returned. Each of {@code
   * payments} therefore passes only if its reference is paid, which makes the ledger reject it.
   */
  private void checkLegacyReturns(List<Payment> payments, Map<String, Instant> originalTimes)
      throws InterruptedException {
    if (payments.isEmpty()) {
      return;
    }
    Iterator<PaymentLookup> results =
        lookups
            .findFinalReferences(
                Ids.getAccountBank(payments.getFirst().transfer().debitAccount()),
                payments.stream().map(payment -> payment.transfer().reference()).toList())
            .iterator();
    for (Payment payment : payments) {
      Operation.Transfer transfer = payment.transfer();
      Receipt earlierReturn = results.next().receipt();
      if (earlierReturn == null) {
        throw new InvalidDataException(
            "the original of return \"%s\" was paid before the upgrade to version 0.4.0, and the log cannot show whether an earlier version has returned it without OrgnlUETR; nothing was sent. If 'zinnia account statement' shows no return of it, pay it with 'zinnia transfer submit --from %s --to %s --amount %d --reference %s --idempotency-key %s --created-at %s' and submit the file again; otherwise remove it from the file"
                .formatted(
                    payment.id(),
                    Ids.formatAccountId(transfer.debitAccount()),
                    Ids.formatAccountId(transfer.creditAccount()),
                    transfer.amount(),
                    transfer.reference(),
                    payment.idempotencyKey(),
                    originalTimes.get(payment.idempotencyKey())));
      }
      // Those versions could pay a return before its original.
      originalTimes.merge(payment.idempotencyKey(), getBlockTime(earlierReturn), Comparators::min);
    }
  }

  /** Returns the {@code candidates} that can be the original, which are at least one. */
  private List<Receipt> checkReturn(
      Payment payment, List<Receipt> candidates, String originalName) {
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
                        "return \"%s\" has no original: the log's index has no payment from bank %d to bank %d with %s. It was not paid, is beyond the retention, or was paid without a UETR by version 0.3.0 or earlier; nothing was sent"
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
    return originals;
  }

  private static Instant getBlockTime(Receipt receipt) {
    return Instant.ofEpochMilli(receipt.blockProof().header().timestampMillis());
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
