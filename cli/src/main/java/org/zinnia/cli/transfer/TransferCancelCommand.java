package org.zinnia.cli.transfer;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.FieldTable;
import org.zinnia.cli.payment.PaymentLookups;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "cancel",
    description = {
      "Make sure that idempotency keys, or the transfers of a payment file, are never paid, unless they have executed.",
      "Any gateway of the bank can cancel them, also before they are submitted.",
      "Exit code 0: all are cancelled, and that is final. 1: the input is invalid, or a transfer executed first. 3: an outcome is unknown or not final."
    },
    footer = {
      "  zinnia transfer cancel --idempotency-key invoice-17 --created-at 2027-01-07T09:30Z \\",
      "    --genesis genesis.json --gateway 0:1 --key gateway.key",
      "  zinnia transfer cancel payments.csv --created-at 2027-01-07T09:30Z \\",
      "    --genesis genesis.json --gateway 0:1 --key gateway.key"
    })
final class TransferCancelCommand extends OrderCommand {
  @Option(
      names = "--idempotency-key",
      paramLabel = "TEXT",
      description =
          "Cancel the transfer with this key. Repeatable; --created-at is then that of the oldest order.",
      showDefaultValue = Visibility.NEVER)
  private List<String> idempotencyKeys = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if ((fileOptions == null) == idempotencyKeys.isEmpty()
        || (receiptFile != null && idempotencyKeys.size() != 1)) {
      throw new CommandException(
          ExitCodes.USAGE, "expected either FILE or --idempotency-key; --receipt is for one key");
    }
    if (fileOptions != null) {
      return runFile(fileOptions, PaymentFileRun.Action.CANCEL);
    }
    List<String> keys = idempotencyKeys.stream().map(ResultCommand::parseKey).distinct().toList();
    Instant createdAt = creationTime.requireTime();
    try (ClientRuntime runtime = caller.createRuntime();
        GatewayClient client = openClient(runtime, keys.getFirst())) {
      // A forgotten entry of that time can precede a newer order with its key.
      if (keys.size() > 1
          && new PaymentLookups(
                  caller.withAllReplicas().createQueryClient(runtime),
                  wait.getTimeout(),
                  this::printProgress)
              .isExpired(createdAt)) {
        throw new CommandException(
            ExitCodes.UNAVAILABLE,
            "nothing was cancelled, because the ledger may have forgotten the orders of --created-at %s; cancel each key alone, with its own creation time"
                .formatted(createdAt));
      }
      List<Submission> submissions =
          keys.stream().map(key -> client.cancel(key, createdAt)).toList();
      return idempotencyKeys.size() == 1
          ? awaitResult(
              runtime,
              client,
              keys.getFirst(),
              submissions.getFirst(),
              SubmissionResult.Kind.CANCELLED)
          : awaitResults(client, keys, submissions);
    }
  }

  /** Prints each outcome, and returns the highest of their exit codes. */
  private int awaitResults(GatewayClient client, List<String> keys, List<Submission> submissions)
      throws InterruptedException {
    wait.awaitSubmissions(submissions, this::printProgress);
    ObjectNode json = createObject();
    ArrayNode transfers = json.putArray("transfers");
    List<String> lines = new ArrayList<>();
    int exitCode = ExitCodes.SUCCESS;
    for (int index = 0; index < keys.size(); index++) {
      Submission submission = submissions.get(index);
      SubmissionResult result = submission.getCurrentResult();
      ObjectNode transfer = formatResult(submission.getId(), keys.get(index), result);
      transfers.add(transfer);
      lines.addAll(FieldTable.formatFields(transfer));
      lines.add("");
      exitCode = Math.max(exitCode, wait.selectExitCode(result, SubmissionResult.Kind.CANCELLED));
    }
    printResult(json, lines);
    if (exitCode == ExitCodes.UNAVAILABLE) {
      printProgress(describeUnknownOutcome(client, submissions));
    }
    return exitCode;
  }
}
