package org.zinnia.node.report;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

/**
 * The CSV columns that describe an entry. It has either a sequence number or a payment id. Gateway
 * and account ids are split, because a spreadsheet reads 2:30 as a time.
 */
public final class EntryColumns {
  public static final List<String> NAMES =
      List.of(
          "gateway_bank",
          "gateway_index",
          "sequence",
          "id",
          "operation",
          "reference",
          "debit_bank",
          "debit_index",
          "credit_bank",
          "credit_index",
          "amount");

  private EntryColumns() {}

  public static List<Object> listCells(EntryContent content) {
    List<Object> cells = new ArrayList<>();
    Collections.addAll(
        cells,
        Ids.getGatewayBank(content.gatewayId()),
        Ids.getGatewayIndex(content.gatewayId()),
        content.id().isSequence() ? content.sequence() : "",
        content.id().isSequence() ? "" : content.id().toHex());
    if (content.operation() instanceof Operation.Transfer transfer) {
      Collections.addAll(cells, "transfer", transfer.reference().toString());
      for (long account : new long[] {transfer.debitAccount(), transfer.creditAccount()}) {
        cells.add(Integer.toUnsignedLong(Ids.getAccountBank(account)));
        cells.add(Integer.toUnsignedLong(Ids.getAccountIndex(account)));
      }
      cells.add(transfer.amount());
    } else {
      cells.add(RecordMapper.toJson(content.operation()).toString());
      cells.addAll(Collections.nCopies(NAMES.size() - cells.size(), ""));
    }
    return cells;
  }
}
