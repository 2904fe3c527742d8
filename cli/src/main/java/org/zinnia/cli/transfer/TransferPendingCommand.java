package org.zinnia.cli.transfer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.cli.payment.Reservations;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "pending",
    description = {
      "List the journal's transfers that are not final. It sends none of them, and works without a replica.",
      "To finish one, repeat its 'submit' or run 'cancel'."
    },
    footer = "  zinnia transfer pending --genesis genesis.json --gateway 0:1 --key gateway.key")
final class TransferPendingCommand extends BaseCommand {
  /** Long enough for the client to ask another replica whether its saved receipts are final. */
  private static final Duration FINALITY_TIMEOUT = Duration.ofSeconds(3);

  @Mixin private CallerOptions caller;

  @Mixin private JournalOptions journal;

  static String formatLine(Submission submission, SubmissionResult result) {
    String operation =
        submission.getContent().operation() instanceof Operation.Transfer transfer
            ? "%d from %s to %s"
                .formatted(
                    transfer.amount(),
                    Ids.formatAccountId(transfer.debitAccount()),
                    Ids.formatAccountId(transfer.creditAccount()))
            : "";
    return "%-10s %-9s %-5s %s  %s"
        .formatted(
            Objects.requireNonNullElse(ResultCommand.formatSequence(submission.getSequence()), "-"),
            result.getOutcome(),
            Objects.toString(result.getFinality(), ""),
            operation,
            Objects.toString(submission.getIdempotencyKey(), ""));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ClientRuntime runtime = caller.createRuntime();
        GatewayClient client = journal.openClient(runtime, caller)) {
      storeForeignResults(client);
      awaitSavedTransfers(client);
      ObjectNode json = createObject();
      ArrayNode transfers = json.putArray("transfers");
      List<String> lines = new ArrayList<>();
      for (Submission submission : Reservations.selectOrders(client.listOpenSubmissions())) {
        SubmissionResult result = submission.getCurrentResult();
        transfers
            .addObject()
            .put("sequence", ResultCommand.formatSequence(submission.getSequence()))
            .put("idempotency_key", submission.getIdempotencyKey())
            .put("outcome", result.getOutcome().name())
            .put("finality", Objects.toString(result.getFinality(), null))
            .set("operation", RecordMapper.toJson(submission.getContent().operation()));
        lines.add(formatLine(submission, result));
      }
      reportFinishedTransfers(client);
      printResult(json, lines.isEmpty() ? List.of("No transfer is pending.") : lines);
    }
    return ExitCodes.SUCCESS;
  }

  private void reportFinishedTransfers(GatewayClient client)
      throws IOException, InterruptedException {
    for (Submission submission : Reservations.selectOrders(client.listSubmissionsHeldAtOpen())) {
      if (submission.getFinal().isDone()) {
        printProgress(
            "Finished since the last command: "
                + formatLine(submission, submission.getCurrentResult())
                + (isRefused(submission)
                    ? ": " + submission.getFinal().exceptionNow().getMessage()
                    : ""));
      }
    }
    storeForeignResults(client);
  }

  /** Stores the transfers that another journal's entries have finished, for 'cancel --all'. */
  private void storeForeignResults(GatewayClient client) throws IOException, InterruptedException {
    List<CancelRow> rows = new ArrayList<>();
    for (Submission submission : Reservations.selectOrders(client.listSubmissionsHeldAtOpen())) {
      if (submission.getIdempotencyKey() != null
          && (submission.isHistorical() || isRefused(submission))) {
        rows.add(CancelRow.createProvisionalRow(caller.getGatewayId(), submission));
      }
    }
    if (!rows.isEmpty()) {
      Path rowFile = journal.getDirectory(caller).resolve(CancelRow.FILE_NAME);
      CancelRow.writeUncancelledRows(
          rowFile, CancelRow.mergeRows(CancelRow.readUncancelledRows(rowFile), rows));
    }
  }

  private static boolean isRefused(Submission submission) {
    Future<SubmissionResult> result = submission.getFinal();
    return result.state() == Future.State.FAILED
        && result.exceptionNow() instanceof IllegalArgumentException;
  }

  private static void awaitSavedTransfers(GatewayClient client) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + FINALITY_TIMEOUT.toNanos();
    for (Submission submission : client.listOpenSubmissions()) {
      if ((submission.getSaved().isDone() || submission.isHistorical())
          && !submission.getFinal().isDone()) {
        submission.awaitFinal(Duration.ofNanos(deadlineNanos - System.nanoTime()));
      }
    }
  }
}
