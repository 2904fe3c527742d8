package org.zinnia.cli.audit;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.csv.CsvFile;
import org.zinnia.history.incident.Reversal;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.node.report.EntryColumns;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

/**
 * One CSV file for each bank, with the reverted entries that it sent or that changed its credits.
 */
final class ReversalFiles implements Consumer<Reversal>, Closeable {
  private static final List<String> COLUMNS =
      Stream.concat(
              EntryColumns.NAMES.stream(),
              Stream.of(
                  "counterparty",
                  "previous_outcome",
                  "current_outcome",
                  "currency",
                  "net_change",
                  "displaced_height",
                  "current_height"))
          .toList();

  private final @Nullable Path directory;
  private final List<Member> members;
  private final List<CsvFile> files = new ArrayList<>();

  /** Writes nothing if {@code directory} is null. */
  ReversalFiles(@Nullable Path directory, List<Member> members) throws IOException {
    this.members = members;
    this.directory = directory;
    try {
      createFiles(members.size());
    } catch (IOException exception) {
      close();
      throw exception;
    }
  }

  @Override
  public void accept(Reversal reversal) {
    if (files.isEmpty()) {
      return;
    }
    EntryContent content = reversal.getContent();
    int sender = Ids.getGatewayBank(content.gatewayId());
    int payee =
        content.operation() instanceof Operation.Transfer transfer
            ? Ids.getAccountBank(transfer.creditAccount())
            : sender;
    writeRow(reversal, sender, payee);
    if (payee != sender && reversal.direction() != 0) {
      writeRow(reversal, payee, sender);
    }
  }

  void publishFiles() throws IOException {
    for (CsvFile file : files) {
      file.publishFile();
    }
  }

  @Override
  public void close() throws IOException {
    for (CsvFile file : files) {
      file.close();
    }
  }

  private void writeRow(Reversal reversal, int bank, int counterparty) {
    ResultReader.Result previous = reversal.entry().previous();
    ResultReader.Result current = reversal.entry().current();
    List<Object> cells = EntryColumns.listCells(reversal.getContent());
    Collections.addAll(
        cells,
        counterparty >= 0 && counterparty < members.size() ? members.get(counterparty).name() : "",
        previous.getOutcome().name(),
        describeCurrentOutcome(reversal.getContent(), current),
        reversal.direction() == 0 ? "" : Currency.formatCode(reversal.currency()),
        reversal.computeNetChange(bank),
        previous.getHeader().height(),
        current == null ? "" : current.getHeader().height());
    try {
      // The bank can have joined after the trusted file's newest epoch.
      createFiles(bank + 1);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    files.get(bank).writeRow(cells);
  }

  private void createFiles(int bankCount) throws IOException {
    while (directory != null && files.size() < bankCount) {
      files.add(
          new CsvFile(
              Files.createDirectories(directory).resolve("bank-" + files.size() + ".csv"),
              COLUMNS));
    }
  }

  private static String describeCurrentOutcome(
      EntryContent content, ResultReader.@Nullable Result current) {
    if (current == null) {
      return content.id().isSequence() ? "SEQUENCE_UNUSED" : "ID_UNUSED";
    }
    return Reversal.describeCurrentOutcome(content, current.getContent(), current.getOutcome());
  }
}
