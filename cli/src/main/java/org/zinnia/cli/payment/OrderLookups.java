package org.zinnia.cli.payment;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.read.KeyReuse;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.receipt.Receipt;

/** The lookup of one order, for 'transfer get' and the HTTP gateway. */
public final class OrderLookups {
  private OrderLookups() {}

  /**
   * An order without an entry is also too old if it has expired, because its entry may be
   * forgotten. Throws {@link UnavailableException}.
   *
   * @param createdAt null for whichever use of {@code id} the ledger retains
   */
  public static PaymentLookup findOrder(
      QueryClient queries, EntryId id, @Nullable Instant createdAt) {
    PaymentLookup lookup = queries.findPayment(id, createdAt);
    return createdAt != null
            && lookup.receipt() == null
            && !lookup.isTooOld()
            && LedgerHorizon.isExpired(queries, createdAt)
        ? new PaymentLookup(List.of(), lookup.height(), /* isTooOld= */ true)
        : lookup;
  }

  /**
   * Like {@link #findOrder}, for the payee. It finds only a transfer that the ledger retains, so
   * that is never an earlier order.
   */
  public static PaymentLookup findReceivedOrder(
      QueryClient queries, int payingBank, EntryId id, @Nullable Instant createdAt) {
    PaymentLookup lookup = queries.findReceivedPayments(payingBank, List.of(id)).getFirst();
    Receipt receipt = lookup.receipt();
    return createdAt != null
            && receipt != null
            && KeyReuse.classifyReceipt(receipt, createdAt.toEpochMilli())
                == KeyReuse.Use.POSSIBLY_LATER
        ? new PaymentLookup(List.of(), lookup.height(), /* isTooOld= */ true)
        : lookup;
  }
}
