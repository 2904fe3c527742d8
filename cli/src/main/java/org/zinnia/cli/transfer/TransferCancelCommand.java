package org.zinnia.cli.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GatewayClient;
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
      "Exit code 0: all are cancelled, and that is final. 1: a transfer executed first. 3: an outcome is unknown or not final."
    },
    footer = "  zinnia transfer cancel 3 4 --genesis genesis.json --gateway 0:1 --key gateway.key")
final class TransferCancelCommand extends SubmissionCommand {
  @Parameters(
      paramLabel = "SEQUENCE",
      description = "The sequence numbers that 'submit' or 'pending' printed.")
  private List<Long> sequences = new ArrayList<>();

  @Option(names = "--all", description = "Cancel everything that 'pending' lists.")
  private boolean cancelsAll;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (cancelsAll != sequences.isEmpty() || (receiptFile != null && sequences.size() != 1)) {
      throw new CommandException(
          ExitCodes.USAGE, "expected either SEQUENCE or --all; --receipt is for one SEQUENCE");
    }
    sequences.forEach(
        sequence ->
            InvalidDataException.require(
                sequence >= 0, "sequence number %d is negative", sequence));
    try (ClientRuntime runtime = caller.createRuntime();
        GatewayClient client = openClient(runtime, ExitCodes.UNAVAILABLE)) {
      if (sequences.size() == 1) {
        return awaitResult(
            runtime, client, client.cancel(sequences.getFirst()), SubmissionResult.Kind.CANCELLED);
      }
      Stream<Long> selected =
          cancelsAll
              ? client.listOpenSubmissions().stream().map(Submission::getSequence)
              : sequences.stream();
      // The highest comes first, so a number that was never assigned cancels nothing.
      return awaitResults(
          client,
          selected
              .distinct()
              .sorted(Comparator.reverseOrder())
              .map(client::cancel)
              .toList()
              .reversed());
    }
  }

  private int awaitResults(GatewayClient client, List<Submission> submissions)
      throws InterruptedException {
    wait.awaitSubmissions(submissions, this::printProgress);
    ObjectNode json = createObject();
    ArrayNode transfers = json.putArray("transfers");
    List<String> lines = new ArrayList<>();
    int exitCode = ExitCodes.SUCCESS;
    for (Submission submission : submissions) {
      SubmissionResult result = submission.getCurrentResult();
      transfers.add(formatResult(createFields(submission, result), result));
      lines.add(TransferPendingCommand.formatLine(submission, result));
      exitCode = Math.max(exitCode, wait.selectExitCode(result, SubmissionResult.Kind.CANCELLED));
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
