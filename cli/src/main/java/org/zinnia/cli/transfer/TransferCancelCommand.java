package org.zinnia.cli.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.Inputs;
import org.zinnia.cli.payment.Reservations;
import org.zinnia.cli.payment.UndecidedReturns;
import org.zinnia.client.AmbiguousTransferException;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.SequenceConflictException;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.codec.InvalidDataException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "cancel",
    description = {
      "Consume sequence numbers, which turns unknown outcomes into known ones. It sends no transfer.",
      "Exit code 0: all are cancelled, and that is final. 1: a transfer executed first, or may have. 3: an outcome is unknown or not final."
    },
    footer = "  zinnia transfer cancel 3 4 --genesis genesis.json --gateway 0:1 --key gateway.key")
final class TransferCancelCommand extends SubmissionCommand {
  @Parameters(
      paramLabel = "SEQUENCE",
      description = "The sequence numbers that 'submit' or 'pending' printed with this journal.")
  private List<Long> sequences = new ArrayList<>();

  @Option(
      names = "--idempotency-key",
      paramLabel = "TEXT",
      description =
          "Cancel the transfer with this key, also if it has no sequence number or only a reservation. Repeatable.")
  private List<String> idempotencyKeys = new ArrayList<>();

  @Option(
      names = "--all",
      description =
          "Cancel every unfinished transfer of the journal, and each of its returns that has only a reservation.")
  private boolean cancelsAll;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int count = sequences.size() + idempotencyKeys.size();
    if (cancelsAll != (count == 0) || (receiptFile != null && count != 1)) {
      throw new CommandException(
          ExitCodes.USAGE,
          "expected either SEQUENCE, --idempotency-key or --all; --receipt is for one transfer");
    }
    idempotencyKeys.replaceAll(key -> Inputs.parseIdentifier("--idempotency-key", key));
    sequences.forEach(
        sequence ->
            InvalidDataException.require(
                sequence >= 0, "sequence number %d is negative", sequence));
    try (ClientRuntime runtime = caller.createRuntime();
        GatewayClient client = openClient(runtime, ExitCodes.UNAVAILABLE)) {
      idempotencyKeys.forEach(key -> checkKey(client, key));
      UndecidedReturns undecidedReturns = createUndecidedReturns(client);
      undecidedReturns.addKeys(
          client.listSubmissionsHeldAtOpen().stream()
              .map(Submission::getIdempotencyKey)
              .filter(Objects::nonNull)
              .toList());
      if (cancelsAll) {
        return cancelAllTransfers(client, undecidedReturns);
      }
      Map<Long, Submission> reservations = new HashMap<>();
      Reservations.listOpenReservations(client)
          .forEach(open -> reservations.put(open.getContent().sequence(), open));
      sequences.stream()
          .filter(sequence -> !reservations.containsKey(sequence))
          .forEach(client::checkCancel);
      List<Submission> numbered =
          sequences.stream()
              .distinct()
              .sorted()
              .map(
                  sequence ->
                      Objects.requireNonNullElseGet(
                          reservations.get(sequence), () -> client.cancel(sequence)))
              .toList();
      List<Submission> named = idempotencyKeys.stream().map(key -> cancelKey(client, key)).toList();
      List<Submission> submissions =
          Stream.concat(numbered.stream(), named.stream()).distinct().toList();
      if (count != 1) {
        return reportRows(client, awaitResults(client, submissions));
      }
      checkReturnHolder(client, submissions.getFirst());
      try {
        return awaitResult(
            runtime, client, submissions.getFirst(), SubmissionResult.Kind.CANCELLED);
      } catch (AmbiguousTransferException exception) {
        throw new CommandException(ExitCodes.INVALID, describeAmbiguity(exception));
      }
    }
  }

  private int cancelAllTransfers(GatewayClient client, UndecidedReturns undecidedReturns)
      throws IOException, InterruptedException {
    // A paid or refused transfer is no longer pending when exit code 3 makes the user repeat this.
    Path rowFile = journal.getDirectory(caller).resolve(CancelRow.FILE_NAME);
    List<CancelRow> storedRows = CancelRow.readUncancelledRows(rowFile);
    List<Submission> orders = Reservations.selectOrders(client.listSubmissionsHeldAtOpen());
    List<CancelRow> provisionalRows = new ArrayList<>();
    for (Submission order : orders) {
      provisionalRows.add(CancelRow.createProvisionalRow(caller.getGatewayId(), order));
    }
    // The journal finishes transfers during the wait, and the process can be terminated in it.
    CancelRow.writeUncancelledRows(rowFile, CancelRow.mergeRows(storedRows, provisionalRows));
    List<Submission> submissions = new ArrayList<>();
    orders.forEach(order -> submissions.add(cancelSubmission(client, order)));
    submissions.addAll(undecidedReturns.cancelReturns());
    List<CancelRow> currentRows = awaitResults(client, submissions);
    List<CancelRow> rows =
        resolveProvisionalRows(client, CancelRow.mergeRows(storedRows, currentRows));
    Set<String> undecidedOrders =
        rows.stream()
            .filter(row -> row.exitCode() == ExitCodes.UNAVAILABLE)
            .map(CancelRow::getOrderIdentity)
            .collect(Collectors.toSet());
    // Only a key can be looked up, and the transfer can finish before the client has closed.
    List<CancelRow> undecidedRows =
        CancelRow.mergeRows(storedRows, provisionalRows).stream()
            .filter(
                row ->
                    row.getIdempotencyKey() != null
                        && undecidedOrders.contains(row.getOrderIdentity()))
            .toList();
    CancelRow.writeUncancelledRows(rowFile, CancelRow.mergeRows(rows, undecidedRows));
    int exitCode = reportRows(client, rows);
    if (exitCode != ExitCodes.UNAVAILABLE) {
      undecidedReturns.removeDecidedKeys(undecidedReturns.readKeys());
      Files.deleteIfExists(rowFile);
    }
    return exitCode;
  }

  /**
   * Replaces each provisional row whose key the journal retains with its result. Omits the
   * cancelled ones, and the returns that {@link UndecidedReturns} reports.
   */
  private List<CancelRow> resolveProvisionalRows(GatewayClient client, List<CancelRow> rows)
      throws InterruptedException {
    List<CancelRow> resolvedRows = new ArrayList<>();
    List<Submission> lookups = new ArrayList<>();
    for (CancelRow row : rows) {
      String key = row.getIdempotencyKey();
      Submission lookup =
          row.isProvisional() && key != null ? findRetainedSubmission(client, key) : null;
      if (lookup == null) {
        resolvedRows.add(row);
      } else {
        lookups.add(lookup);
      }
    }
    awaitSubmissions(client, lookups);
    lookups.removeIf(
        lookup ->
            lookup.isFinalResultDone() && Reservations.isReturnHeldByOtherKey(client, lookup));
    createRows(client, lookups).stream()
        .filter(row -> row.exitCode() != ExitCodes.SUCCESS)
        .forEach(resolvedRows::add);
    return resolvedRows;
  }

  /** Returns null if the journal lacks or refuses {@code key}. */
  private static @Nullable Submission findRetainedSubmission(GatewayClient client, String key) {
    try {
      return client.findSubmission(key);
    } catch (IllegalArgumentException exception) {
      return null;
    }
  }

  private Submission cancelKey(GatewayClient client, String idempotencyKey) {
    Submission submission = client.findSubmission(idempotencyKey);
    return submission == null
        ? client.cancelReservedKey(idempotencyKey)
        : cancelSubmission(client, submission);
  }

  /** A return that another key can pay stays pending, so that a repeat of --all reports it too. */
  private static Submission cancelSubmission(GatewayClient client, Submission submission) {
    return Reservations.isReturnHeldByOtherKey(client, submission)
        ? submission
        : client.cancel(submission);
  }

  private static void checkKey(GatewayClient client, String idempotencyKey) {
    if (client.findSubmission(idempotencyKey) == null
        && client.findReservedReferences(List.of(idempotencyKey)).isEmpty()) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "nothing was cancelled: the journal has no --idempotency-key \"%s\". Another journal may have paid it"
              .formatted(idempotencyKey));
    }
  }

  /**
   * Returns a message if another journal has, or may have, paid the reference of {@code
   * submission}.
   */
  static @Nullable String findRefusal(Submission submission) throws InterruptedException {
    try {
      submission.awaitFinal(Duration.ZERO);
      return null;
    } catch (SequenceConflictException exception) {
      // The submission's current result reports the conflict.
      return null;
    } catch (AmbiguousTransferException exception) {
      return describeAmbiguity(exception);
    } catch (IllegalArgumentException exception) {
      // Without a key, the exception says that the number has an abort and no known order.
      return submission.getIdempotencyKey() == null
          ? null
          : "Paid with other values or under another key, and not cancelled: "
              + exception.getMessage();
    }
  }

  /** Its exit code is 1, because a repeated command cannot determine the outcome. */
  private static String describeAmbiguity(AmbiguousTransferException exception) {
    return "May be paid, and not cancelled: " + exception.getMessage();
  }

  private List<CancelRow> awaitResults(GatewayClient client, List<Submission> submissions)
      throws InterruptedException {
    awaitSubmissions(
        client,
        submissions.stream()
            .filter(submission -> !Reservations.isReturnHeldByOtherKey(client, submission))
            .toList());
    return createRows(client, submissions);
  }

  private List<CancelRow> createRows(GatewayClient client, List<Submission> submissions)
      throws InterruptedException {
    List<CancelRow> rows = new ArrayList<>();
    for (Submission submission : submissions) {
      SubmissionResult result = submission.getCurrentResult();
      String unrelatedResult = describeUnrelatedResult(submission, result);
      boolean isHeldReturn = Reservations.isReturnHeldByOtherKey(client, submission);
      result = unrelatedResult != null || isHeldReturn ? SubmissionResult.UNKNOWN : result;
      ObjectNode transfer = formatResult(createFields(submission, result), result);
      String line = TransferPendingCommand.formatLine(submission, result);
      String refusal = findRefusal(submission);
      if (unrelatedResult != null || isHeldReturn) {
        printProgress(unrelatedResult != null ? unrelatedResult : describeHeldReturn(submission));
        rows.add(new CancelRow(transfer, line, ExitCodes.UNAVAILABLE));
      } else if (refusal == null) {
        int exitCode = wait.selectExitCode(result, SubmissionResult.Kind.CANCELLED);
        rows.add(new CancelRow(transfer, line, exitCode));
      } else {
        rows.add(new CancelRow(transfer.put("error", refusal), refusal, ExitCodes.INVALID));
      }
    }
    return rows;
  }

  /** Prints {@code rows} and returns their highest exit code. */
  private int reportRows(GatewayClient client, List<CancelRow> rows) {
    ObjectNode json = createObject();
    ArrayNode transfers = json.putArray("transfers");
    rows.forEach(row -> transfers.add(row.json()));
    List<String> lines = rows.stream().map(CancelRow::line).toList();
    int exitCode = rows.stream().mapToInt(CancelRow::exitCode).max().orElse(ExitCodes.SUCCESS);
    printResult(json, lines.isEmpty() ? List.of("No transfer is pending.") : lines);
    if (exitCode == ExitCodes.UNAVAILABLE) {
      printProgress(
          "Some outcomes are unknown or not final. %s Do not pay those again; repeat the command."
              .formatted(client.getStatus().lastError()));
    }
    return exitCode;
  }
}
