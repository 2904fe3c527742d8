package org.zinnia.cli.payment;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.entry.EntryId;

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
}
