package org.zinnia.cli.journal;

import org.jspecify.annotations.Nullable;
import org.zinnia.cli.journal.legacy.OldOrder;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

/** What the user must know about one key, or about one order without a key. */
record Finding(Kind kind, @Nullable EntryId id, @Nullable String key, String detail) {
  enum Kind {
    /** It has not executed. Repeating it pays it. */
    UNPAID,
    /** It has not executed, and the import cancels it. */
    CANCELLED,
    /** The key has several orders or payments, and is bound to at most one. */
    KEY_CONFLICT,
    /** The key is bound to a payment that is another key's too, so one order may be unpaid. */
    SHARED_PAYMENT,
    /** The ledger had another result for the key, from an import with other journals. */
    ALREADY_USED
  }

  static String describeOrder(OldOrder order) {
    return describeOperation(order.gatewayId(), order.sequence(), order.operation());
  }

  static String describeEntry(OldLog.Entry entry) {
    return describeOperation(entry.key().owner(), entry.key().id().getSequence(), entry.operation())
        + ", "
        + entry.outcome();
  }

  /** A compacted journal keeps only the payment id of a finished key. */
  String formatLine() {
    String name = key != null ? "key \"" + key + "\"" : id != null ? "id " + id : "without a key";
    return kind + " " + name + ": " + detail;
  }

  private static String describeOperation(int gatewayId, long sequence, Operation operation) {
    return "gateway %s, %s, %s"
        .formatted(
            Ids.formatGatewayId(gatewayId),
            sequence < 0 ? "no sequence number" : "sequence number " + sequence,
            operation instanceof Operation.Transfer transfer
                ? "%d minor units from %s to %s with the reference %s"
                    .formatted(
                        transfer.amount(),
                        Ids.formatAccountId(transfer.debitAccount()),
                        Ids.formatAccountId(transfer.creditAccount()),
                        transfer.reference())
                : operation.getClass().getSimpleName());
  }
}
