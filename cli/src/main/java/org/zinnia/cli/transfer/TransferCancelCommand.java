package org.zinnia.cli.transfer;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
        return awaitResults(client, submissions);
      }
      checkReturnHolder(client, submissions.getFirst());
      return awaitResult(runtime, client, submissions.getFirst(), SubmissionResult.Kind.CANCELLED);
    }
  }

  private int cancelAllTransfers(GatewayClient client, UndecidedReturns undecidedReturns)
      throws IOException, InterruptedException {
    List<Submission> submissions = new ArrayList<>();
    for (Submission submission : Reservations.selectOrders(client.listSubmissionsHeldAtOpen())) {
      submissions.add(cancelSubmission(client, submission));
    }
    submissions.addAll(undecidedReturns.cancelReturns());
    int exitCode = awaitResults(client, submissions);
    if (exitCode != ExitCodes.UNAVAILABLE) {
      undecidedReturns.removeDecidedKeys(undecidedReturns.readKeys());
    }
    return exitCode;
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
  private @Nullable String findRefusal(Submission submission) throws InterruptedException {
    try {
      submission.awaitFinal(Duration.ZERO);
      return null;
    } catch (SequenceConflictException exception) {
      // The submission's current result reports the conflict.
      return null;
    } catch (AmbiguousTransferException exception) {
      // The key has left the journal, so a repeated command could not report it.
      return "May be paid, and not cancelled: " + exception.getMessage();
    } catch (IllegalArgumentException exception) {
      // Without a key, the exception says that the number has an abort and no known order.
      return submission.getIdempotencyKey() == null
          ? null
          : "Paid with other values or under another key, and not cancelled: "
              + exception.getMessage();
    }
  }

  private int awaitResults(GatewayClient client, List<Submission> submissions)
      throws InterruptedException {
    awaitSubmissions(
        client,
        submissions.stream()
            .filter(submission -> !Reservations.isReturnHeldByOtherKey(client, submission))
            .toList());
    ObjectNode json = createObject();
    ArrayNode transfers = json.putArray("transfers");
    List<String> lines = new ArrayList<>();
    int exitCode = ExitCodes.SUCCESS;
    for (Submission submission : submissions) {
      SubmissionResult result = submission.getCurrentResult();
      String unrelatedResult = describeUnrelatedResult(submission, result);
      boolean isHeldReturn = Reservations.isReturnHeldByOtherKey(client, submission);
      result = unrelatedResult != null || isHeldReturn ? SubmissionResult.UNKNOWN : result;
      ObjectNode transfer = formatResult(createFields(submission, result), result);
      transfers.add(transfer);
      String refusal = findRefusal(submission);
      if (unrelatedResult != null || isHeldReturn) {
        lines.add(TransferPendingCommand.formatLine(submission, result));
        printProgress(unrelatedResult != null ? unrelatedResult : describeHeldReturn(submission));
        exitCode = ExitCodes.UNAVAILABLE;
      } else if (refusal == null) {
        lines.add(TransferPendingCommand.formatLine(submission, result));
        exitCode = Math.max(exitCode, wait.selectExitCode(result, SubmissionResult.Kind.CANCELLED));
      } else {
        transfer.put("error", refusal);
        lines.add(refusal);
        exitCode = Math.max(exitCode, ExitCodes.INVALID);
      }
    }
    printResult(json, lines.isEmpty() ? List.of("No transfer is pending.") : lines);
    if (exitCode == ExitCodes.UNAVAILABLE) {
      printProgress(
          "Some outcomes are unknown or not final. %s Do not pay those again; repeat the command."
              .formatted(client.getStatus().lastError()));
    }
    return exitCode;
  }
}
