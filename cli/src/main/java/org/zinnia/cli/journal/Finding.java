package org.zinnia.cli.journal;

import org.jspecify.annotations.Nullable;
import org.zinnia.cli.journal.legacy.OldOrder;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

/** What the user must know about one key, or about one order without a key. */
record Finding(Kind kind, @Nullable EntryId id, @Nullable String key, String detail) {
  enum Kind {
    /** It has not executed. Repeating it pays it. */
    UNPAID,
    /** It has not executed, and the import cancels it. */
    CANCELLED,
    /** It has been paid under its key since the upgrade. */
    PAID,
    /** It has been rejected under its key since the upgrade. */
    REJECTED,
    /** It had not executed at the upgrade, and the ledger may have forgotten a later payment. */
    UNKNOWN,
    /**
     * It has not executed, and the import cancels it, because another order has paid its reference.
     */
    REFERENCE_PAID,
    /** It has not executed, and of the unpaid orders with its reference only one can be paid. */
    REFERENCE_SHARED,
    /** The key has several orders or payments, and is bound to at most one. */
    KEY_CONFLICT,
    /** The key is bound to a payment that is another key's too, so one order may be unpaid. */
    SHARED_PAYMENT,
    /**
     * The ledger had another result for the key, from an import with other journals or a repeat.
     */
    ALREADY_USED
  }

  static String describeOrder(OldOrder order) {
    return describeNumber(order.gatewayId(), order.sequence())
        + ", "
        + describeOperation(order.operation());
  }

  static String describeEntry(OldLog.Entry entry) {
    EntryKey key = entry.key();
    String origin =
        key.id().isSequence()
            ? describeNumber(key.owner(), key.id().getSequence())
            : "since the upgrade";
    return origin + ", " + describeOperation(entry.operation()) + ", " + entry.outcome();
  }

  /** A compacted journal keeps only the payment id of a finished key. */
  String formatLine() {
    String name = key != null ? "key \"" + key + "\"" : id != null ? "id " + id : "without a key";
    return kind + " " + name + ": " + detail;
  }

  private static String describeNumber(int gatewayId, long sequence) {
    return "gateway %s, %s"
        .formatted(
            Ids.formatGatewayId(gatewayId),
            sequence < 0 ? "no sequence number" : "sequence number " + sequence);
  }

  private static String describeOperation(Operation operation) {
    return switch (operation) {
      case Operation.Transfer transfer ->
          "%d minor units from %s to %s with the reference %s"
              .formatted(
                  transfer.amount(),
                  Ids.formatAccountId(transfer.debitAccount()),
                  Ids.formatAccountId(transfer.creditAccount()),
                  transfer.reference());
      case Operation.Reservation reservation ->
          "a transaction with the UETR " + reservation.reference();
      default -> operation.getClass().getSimpleName();
    };
  }
}
