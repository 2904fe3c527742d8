package org.zinnia.cli.transfer;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.io.Writer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.zinnia.cli.base.FieldTable;
import org.zinnia.node.report.CamtWriter;
import org.zinnia.node.report.CsvWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The statements of the blocks above {@code openingHeight}. Each line is formatted on demand.
 *
 * @param isFromProof whether the balances follow from those of the checkpoint
 * @param replicaBanks the banks whose replicas listed the same transfers
 */
record StatementFormats(
    Collection<StatementSpool.Account> accounts,
    long openingHeight,
    long closingHeight,
    long checkpointHeight,
    boolean isFromProof,
    List<Integer> replicaBanks,
    boolean isStale) {
  private static final String ROW_FORMAT = "%10s  %-24s  %-14s  %16s  %16s  %s";
  private static final List<String> COLUMNS =
      List.of(
          "account_bank",
          "account_index",
          "currency",
          "type",
          "height",
          "balance",
          "time",
          "amount",
          "counterparty_bank",
          "counterparty_index",
          "reference",
          "gateway_bank",
          "gateway_index",
          "sequence",
          "id",
          "stale");

  /** Says what is proven and what is trusted. */
  String describeBasis() {
    return (isStale ? "STALE: the log may have later transfers. " : "")
        + "Each listed transfer is verified. The opening and closing balances are computed back"
        + (isFromProof
            ? " from the proven balances of the checkpoint at height " + checkpointHeight
            : " from past balances that have no proof")
        + (replicaBanks.size() == 1
            ? ", and trust the replica of bank %d not to omit a transfer%s."
                .formatted(replicaBanks.getFirst(), isFromProof ? "" : " or alter a balance")
            : ". %d replicas, more than may be faulty, list the same transfers%s."
                .formatted(
                    replicaBanks.size(),
                    isFromProof ? "" : ", and as many give the same balances"));
  }

  /** Each result can be serialized once. */
  Stream<ObjectNode> streamJson() {
    return accounts.stream()
        .map(
            account ->
                describeAccount(account)
                    .putPOJO(
                        "transfers", Streams.stream(account).map(StatementFormats::describeLine)));
  }

  Iterable<String> formatText() {
    String heading =
        ROW_FORMAT.formatted("height", "time", "counterparty", "amount", "balance", "reference");
    Iterable<Iterable<String>> tables =
        Iterables.transform(
            accounts,
            account ->
                Iterables.concat(
                    FieldTable.formatFields(describeAccount(account)),
                    List.of(heading),
                    Iterables.transform(account, StatementFormats::formatLine),
                    List.of("")));
    return Iterables.concat(Iterables.concat(tables), List.of(describeBasis()));
  }

  void writeCsv(Writer output) {
    CsvWriter writer = new CsvWriter(output, COLUMNS);
    for (StatementSpool.Account account : accounts) {
      writeRow(writer, account, List.of("OPENING", openingHeight, account.openingBalance));
      for (StatementSpool.Line line : account) {
        EntryId id = line.content().id();
        writeRow(
            writer,
            account,
            List.of(
                "TRANSFER",
                line.height(),
                line.balance(),
                line.time().toString(),
                line.getChange(),
                Ids.getAccountBank(line.getCounterparty()),
                Integer.toUnsignedLong(Ids.getAccountIndex(line.getCounterparty())),
                line.getTransfer().reference().toString(),
                Ids.getGatewayBank(line.content().gatewayId()),
                Ids.getGatewayIndex(line.content().gatewayId()),
                id.isSequence() ? id.getSequence() : "",
                id.isSequence() ? "" : id.toHex()));
      }
      writeRow(writer, account, List.of("CLOSING", closingHeight, account.closingBalance));
    }
    writer.finishTable();
  }

  void writeCamt(Writer output, Instant openingTime, Instant closingTime) throws IOException {
    InvalidDataException.require(
        !accounts.isEmpty(), "the bank has no account, and camt.053 needs one");
    CamtWriter writer = new CamtWriter(output, CamtWriter.MessageType.STATEMENT, describeBasis());
    for (StatementSpool.Account account : accounts) {
      writer.startAccount(
          account.id,
          account.currency,
          new CamtWriter.Balances(
              openingTime, account.openingBalance, closingTime, account.closingBalance));
      for (StatementSpool.Line line : account) {
        writer.writeBooking(
            new CamtWriter.Booking(
                line.content(),
                line.isDebit(),
                false,
                line.time(),
                "TRANSFER",
                false,
                line.useQualifier()));
      }
      writer.finishAccount();
    }
    writer.finishMessage();
  }

  private void writeRow(CsvWriter writer, StatementSpool.Account account, List<Object> values) {
    List<Object> cells = new ArrayList<>();
    Collections.addAll(
        cells,
        Ids.getAccountBank(account.id),
        Integer.toUnsignedLong(Ids.getAccountIndex(account.id)),
        Currency.formatCode(account.currency));
    cells.addAll(values);
    cells.addAll(Collections.nCopies(COLUMNS.size() - 1 - cells.size(), ""));
    cells.add(Boolean.toString(isStale));
    writer.writeRow(cells);
  }

  private ObjectNode describeAccount(StatementSpool.Account account) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("account", Ids.formatAccountId(account.id))
        .put("currency", Currency.formatCode(account.currency))
        .put("opening_height", openingHeight)
        .put("opening_balance", Long.toString(account.openingBalance))
        .put("closing_height", closingHeight)
        .put("closing_balance", Long.toString(account.closingBalance))
        .put("stale", isStale);
  }

  private static String formatLine(StatementSpool.Line line) {
    return ROW_FORMAT.formatted(describeLine(line).valueStream().map(JsonNode::asString).toArray());
  }

  private static ObjectNode describeLine(StatementSpool.Line line) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("height", line.height())
        .put("time", line.time().toString())
        .put("counterparty", Ids.formatAccountId(line.getCounterparty()))
        .put("amount", Long.toString(line.getChange()))
        .put("balance", Long.toString(line.balance()))
        .put("reference", line.getTransfer().reference().toString());
  }
}
