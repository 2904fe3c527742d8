package org.zinnia.promises.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Event.Verdict;
import org.zinnia.promises.record.Execution;
import org.zinnia.promises.record.Order;
import org.zinnia.promises.record.Transfer;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvSchema;

/** Writes and reads the CSV files of docs/payment-files.md. */
final class PaymentFiles {
  private static final int DECIMAL_COUNT = 2;

  private PaymentFiles() {}

  static void writeOrders(Path file, List<Event.Request> requests) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add("id,debit_index,credit_bic,credit_index,amount,currency,reference,not_after");
    for (Event.Request request : requests) {
      Order order = requireNonNull(request.order());
      Transfer transfer = order.transfer();
      Long deadlineMillis = transfer.deadlineMillis();
      lines.add(
          String.format(
              Locale.ROOT,
              "%s,%d,TESTZZZ0%03d,%d,%s,USD,%s,%s",
              order.key(),
              Transfer.parseIndex(transfer.debit()),
              Transfer.parseBank(transfer.credit()),
              Transfer.parseIndex(transfer.credit()),
              BigDecimal.valueOf(transfer.amount(), DECIMAL_COUNT),
              transfer.reference(),
              deadlineMillis == null ? "" : Instant.ofEpochMilli(deadlineMillis)));
    }
    Files.write(file, lines);
  }

  /** Returns the result of each request, and a failure if those contradict {@code exitCode}. */
  static List<Event> readResults(
      Path file, List<Event.Request> requests, int exitCode, String error) {
    Path resultsFile = Path.of(file + ".results.csv");
    if (!Files.exists(resultsFile)) {
      return parseRefusal(file, requests, exitCode, error);
    }
    List<Map<String, String>> rows =
        new CsvMapper()
            .readerForMapOf(String.class)
            .with(CsvSchema.emptySchema().withHeader())
            .<Map<String, String>>readValues(resultsFile)
            .readAll();
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < requests.size(); index++) {
      events.add(parseRow(requests.get(index), rows.get(index)));
    }
    List<String> statuses = rows.stream().map(row -> row.get("status")).toList();
    int expectedExitCode =
        statuses.contains("PDNG") || statuses.contains("ACSP")
            ? 3
            : statuses.contains("RJCT") ? 1 : 0;
    if (exitCode != expectedExitCode) {
      events.add(new Event.Failure(file + " exited with " + exitCode + " for " + statuses));
    }
    return events;
  }

  /** The workload's files are invalid only by a key with other values, which the error names. */
  private static List<Event> parseRefusal(
      Path file, List<Event.Request> requests, int exitCode, String error) {
    List<Event> events = new ArrayList<>();
    boolean isDocumented = exitCode == 3 && !error.startsWith("internal error");
    for (Event.Request request : requests) {
      boolean isConflict =
          exitCode == 1 && error.contains('"' + requireNonNull(request.order()).key() + '"');
      isDocumented |= isConflict;
      events.add(
          new Event.Result(request.id(), isConflict ? Verdict.CONFLICT : Verdict.UNKNOWN, error));
    }
    if (!isDocumented) {
      events.add(new Event.Failure(file + " exited with " + exitCode + " and printed " + error));
    }
    return events;
  }

  private static Event parseRow(Event.Request request, Map<String, String> row) {
    String outcome = requireNonNull(row.get("outcome"));
    String reason = requireNonNull(row.get("reason"));
    if (reason.equals("KEY_CONFLICT")) {
      return new Event.Result(request.id(), Verdict.CONFLICT, row.toString());
    }
    boolean isFinal = "FINAL".equals(row.get("finality"));
    String expectedStatus =
        outcome.equals("APPLIED") ? (isFinal ? "ACSC" : "ACSP") : (isFinal ? "RJCT" : "PDNG");
    if (!expectedStatus.equals(row.get("status"))) {
      return new Event.Failure(request + " lacks the status " + expectedStatus + " in " + row);
    }
    if (outcome.equals("UNKNOWN")) {
      return new Event.Result(
          request.id(),
          reason.equals("TOO_OLD") ? Verdict.TOO_OLD : Verdict.UNKNOWN,
          row.toString());
    }
    Transfer sent = requireNonNull(request.order()).transfer();
    Transfer reported =
        new Transfer(
            sent.debit(),
            sent.credit(),
            new BigDecimal(row.get("amount")).movePointRight(DECIMAL_COUNT).longValueExact(),
            requireNonNull(row.get("reference")),
            sent.deadlineMillis());
    Execution execution =
        new Execution(
            request.bank() + "/" + row.get("payment_id"),
            outcome.equals("CANCELLED") ? null : reported,
            outcome.equals("REJECTED") ? reason : outcome,
            Execution.UNKNOWN_EPOCH,
            Long.parseLong(row.get("height")),
            null,
            isFinal,
            null);
    return new Event.Result(request.id(), Verdict.EXECUTED, execution, null, "");
  }
}
