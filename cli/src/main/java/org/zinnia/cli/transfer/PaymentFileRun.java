package org.zinnia.cli.transfer;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.cli.option.WaitOptions;
import org.zinnia.cli.payment.AccountCheck;
import org.zinnia.cli.payment.PaymentLookups;
import org.zinnia.cli.payment.PaymentResult;
import org.zinnia.cli.payment.PaymentRun;
import org.zinnia.cli.payment.PaymentSummary;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.QueryClient;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.entry.Ids;
import tools.jackson.databind.node.ObjectNode;

/** Validates a payment file, submits or cancels its transfers, and writes their results. */
record PaymentFileRun(
    ClientRuntime runtime,
    CallerOptions caller,
    WaitOptions waitOptions,
    PaymentFileOptions options,
    Action action,
    Consumer<String> progress) {
  enum Action {
    SUBMIT,
    CANCEL
  }

  /** Adds the totals, the counts and the output files to {@code summary}. Returns the exit code. */
  int processFile(@Nullable Instant statedTime, ObjectNode summary)
      throws IOException, InterruptedException {
    boolean isOnline = fetchEpochs();
    PaymentFileOptions.Content content =
        options.readContent(
            runtime.getHistory().getMembers(),
            Ids.getGatewayBank(caller.getGatewayId()),
            statedTime);
    PaymentSummary.putTotals(summary, content.payments());
    // A lookup decides whether money moves, so it must not depend on the one --replica.
    QueryClient queries = caller.withAllReplicas().createQueryClient(runtime);
    AccountCheck accounts = new AccountCheck(runtime.getHistory().getGenesis(), queries);
    if (!options.isDryRun) {
      options.checkOutputFiles();
    }
    PaymentRun.checkHeapSize(content.payments().size());
    if (isOnline) {
      ResultCommand.checkCredentials(queries, content.payments().getFirst().idempotencyKey());
    }
    accounts.checkPayments(content.payments(), Ids.getGatewayBank(caller.getGatewayId()));
    if (!isOnline) {
      if (content.message() != null) {
        content.message().creationTime().checkLocalSettlementDate();
      }
      return ExitCodes.SUCCESS;
    }
    PaymentRun run;
    try {
      PaymentLookups lookups = new PaymentLookups(queries, waitOptions.getTimeout(), progress);
      run =
          PaymentRun.lookUpPayments(
              content.payments(), content.createdAt(), Map.of(), caller.getGatewayId(), lookups);
      if (content.message() != null) {
        run.checkSettlementDate(content.message().creationTime());
        if (statedTime == null) {
          run.checkMessageTime(content.message().creationTime(), lookups, "--created-at");
        }
      }
      switch (action) {
        case SUBMIT -> run.checkNewOrders(lookups, accounts);
        case CANCEL -> run.excludeAmbiguousIdentifiers().forEach(progress);
      }
    } catch (UnavailableException exception) {
      progress.accept(
          "Nothing was sent, because the file cannot be compared with the log: %s. An earlier run may have paid it; repeat the command."
              .formatted(exception.getMessage()));
      if (!options.isDryRun) {
        writeResults(
            content,
            content.payments().stream().map(PaymentResult::createUnknown).toList(),
            summary);
      }
      return ExitCodes.UNAVAILABLE;
    }
    run.describeAmbiguousReturns().forEach(progress);
    if (options.isDryRun) {
      summary.put(
          "repeated_count", run.listResults().stream().filter(PaymentResult::isRepeated).count());
      return ExitCodes.SUCCESS;
    }
    return sendPayments(content, run, summary);
  }

  /**
   * A new member that this host does not know would be taken for the clearing house. Returns false
   * if a dry run reaches no replica.
   */
  private boolean fetchEpochs() {
    try {
      new QueryClient(runtime, null).listEpochs();
      return true;
    } catch (UnavailableException exception) {
      if (!options.isDryRun) {
        throw exception;
      }
      progress.accept(
          "No replica answers, so this uses the members that this host knows, and does not compare the file with the log.");
      return false;
    }
  }

  private int sendPayments(PaymentFileOptions.Content content, PaymentRun run, ObjectNode summary)
      throws IOException, InterruptedException {
    try (GatewayClient client = caller.createClientBuilder(runtime).open()) {
      List<Submission> submissions =
          run.settlePayments(
              payment ->
                  switch (action) {
                    case SUBMIT -> run.submitPayment(client, payment, content.createdAt());
                    case CANCEL -> client.cancel(payment.idempotencyKey(), content.createdAt());
                  },
              waitOptions,
              progress);
      List<PaymentResult> results = run.listResults();
      writeResults(content, results, summary);
      List<PaymentResult> unknownResults =
          results.stream().filter(row -> !row.isFinal() && !isAcceptedAsSaved(row)).toList();
      if (!unknownResults.isEmpty()) {
        if (unknownResults.stream().anyMatch(row -> row.failure() == null)) {
          progress.accept(OrderCommand.describeUnknownOutcome(client, submissions));
        }
        unknownResults.stream()
            .filter(row -> row.failure() == PaymentResult.Failure.TOO_OLD)
            .findFirst()
            .ifPresent(row -> progress.accept(describeTooOld(content, row)));
        return ExitCodes.UNAVAILABLE;
      }
      SubmissionResult.Kind successKind =
          action == Action.SUBMIT ? SubmissionResult.Kind.APPLIED : SubmissionResult.Kind.CANCELLED;
      return results.stream().allMatch(row -> row.getOutcome() == successKind)
          ? ExitCodes.SUCCESS
          : ExitCodes.INVALID;
    }
  }

  private static String describeTooOld(PaymentFileOptions.Content content, PaymentResult first) {
    boolean lacksTimeZone =
        content.message() != null && !content.message().creationTime().isExact();
    return "Transfer \"%s\", like each with the reason TOO_OLD, is too old to decide and may be paid: the ledger may have forgotten the orders of %s. %s%s"
        .formatted(
            first.payment().id(),
            content.createdAt(),
            lacksTimeZone
                ? "The message has no time zone. If it was first submitted with --created-at, repeat it with that time, and otherwise with the time of its first submission. "
                : "",
            ResultCommand.TOO_OLD_ADVICE);
  }

  private boolean isAcceptedAsSaved(PaymentResult row) {
    return action == Action.SUBMIT && waitOptions.isSettled(row.result());
  }

  private void writeResults(
      PaymentFileOptions.Content content, List<PaymentResult> results, ObjectNode summary) {
    PaymentSummary.putCounts(summary, results);
    try {
      options.writeResults(content, results, summary);
    } catch (IOException exception) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "the transfers may have been sent, but their results cannot be written (%s); repeat the command"
              .formatted(exception));
    }
  }
}
