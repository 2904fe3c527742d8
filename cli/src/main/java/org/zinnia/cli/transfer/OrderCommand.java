package org.zinnia.cli.transfer;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.FieldTable;
import org.zinnia.cli.payment.PaymentRun;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.OrderTooOldException;
import org.zinnia.client.PaymentConflictException;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionRefusedException;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.Receipt;
import picocli.CommandLine.ArgGroup;
import tools.jackson.databind.node.ObjectNode;

/** A command that submits or cancels single orders, or those of a payment file. */
abstract class OrderCommand extends ResultCommand {
  @ArgGroup(exclusive = false, heading = "A payment file:%n")
  @Nullable PaymentFileOptions fileOptions;

  /** Prints the totals of the file, and returns the exit code. */
  final int runFile(PaymentFileOptions options, PaymentFileRun.Action action)
      throws IOException, InterruptedException {
    requireGateway();
    try (ClientRuntime runtime = caller.createRuntime()) {
      PaymentFileRun run =
          new PaymentFileRun(runtime, caller, wait, options, action, this::printProgress);
      ObjectNode summary = createObject();
      int exitCode = run.processFile(creationTime.parseTime(), summary);
      printResult(summary, FieldTable.formatFields(summary));
      return exitCode;
    }
  }

  /**
   * Waits for {@code submission}, prints its outcome and returns the exit code.
   *
   * @param key the submission's idempotency key
   */
  final int awaitResult(
      ClientRuntime runtime,
      GatewayClient client,
      String key,
      Submission submission,
      SubmissionResult.Kind successKind)
      throws IOException, InterruptedException {
    wait.awaitSubmissions(List.of(submission), this::printProgress);
    if (PaymentRun.findFailure(submission) instanceof PaymentConflictException conflict
        && !conflict.isReferenceConflict()) {
      throw createKeyConflict(key, conflict.getReceipt());
    }
    SubmissionResult result = PaymentRun.getResult(submission);
    ObjectNode json = formatResult(submission.getId(), key, result);
    putRecoveryClaim(runtime, json, result);
    int exitCode = reportResult(runtime, json, result, successKind);
    if (exitCode == ExitCodes.UNAVAILABLE) {
      printProgress(
          result.receipt() == null
              ? describeUnknownOutcome(client, List.of(submission))
              : NOT_FINAL_ADVICE);
    }
    return exitCode;
  }

  static InvalidDataException createKeyConflict(String key, Receipt receipt) {
    return new InvalidDataException(
        "the idempotency key \"%s\" was used for a different operation: %s"
            .formatted(key, PaymentRun.describeEntry(receipt)));
  }

  /** Says why {@code submissions} lack final receipts, and what to do. */
  static String describeUnknownOutcome(GatewayClient client, List<Submission> submissions) {
    Throwable failure =
        submissions.stream()
            .map(PaymentRun::findFailure)
            .filter(cause -> cause != null && !(cause instanceof PaymentConflictException))
            .findFirst()
            .orElse(null);
    String advice =
        "Do not pay it another way. Repeat the command with the same keys, or run 'zinnia transfer cancel'.";
    return switch (failure) {
      case OrderTooOldException expiry ->
          "An order is too old to decide (%s). %s".formatted(expiry.getMessage(), TOO_OLD_ADVICE);
      case SubmissionRefusedException refusal ->
          "The outcome is unknown, because %s. %s".formatted(refusal.getMessage(), advice);
      case null, default -> {
        String lastError = client.getStatus().lastError();
        yield "An outcome is unknown or not final%s, and the entry may still execute. %s"
            .formatted(lastError.isEmpty() ? "" : " (" + lastError + ")", advice);
      }
    };
  }

  /** Opens a client if a replica is reachable and accepts the caller. */
  final GatewayClient openClient(ClientRuntime runtime, String key) throws IOException {
    requireGateway();
    checkCredentials(caller.withAllReplicas().createQueryClient(runtime), key);
    return caller.createClientBuilder(runtime).open();
  }

  private void requireGateway() {
    if (Ids.getGatewayIndex(caller.getGatewayId()) == 0) {
      throw new CommandException(
          ExitCodes.USAGE,
          "--gateway %s is an admin identity, which cannot pay or cancel; use a gateway of the bank"
              .formatted(Ids.formatGatewayId(caller.getGatewayId())));
    }
  }
}
