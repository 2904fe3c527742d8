package org.zinnia.cli.transfer;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.FieldTable;
import org.zinnia.cli.base.Inputs;
import org.zinnia.cli.payment.DebitAccountCheck;
import org.zinnia.cli.payment.PacsMessage;
import org.zinnia.cli.payment.Payment;
import org.zinnia.cli.payment.PaymentResult;
import org.zinnia.cli.payment.PaymentRun;
import org.zinnia.cli.payment.PaymentSummary;
import org.zinnia.cli.payment.ReferenceCheck;
import org.zinnia.cli.payment.Reservations;
import org.zinnia.cli.payment.UndecidedReturns;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.QueryClient;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "submit",
    description = {
      "Submit one transfer or a payment file, and wait for the verified receipts.",
      "A CSV file has the columns id, debit_index, credit_bic, credit_index, amount, currency and optionally reference and not_after. Submitting a file again pays nothing twice.",
      "Exit code 0: all applied. 1: invalid, or one is rejected or cancelled and that is final. 3: an outcome is unknown or not final."
    },
    footer = {
      "  zinnia transfer submit --from 0:7 --to 2:4 --amount 1250 --idempotency-key invoice-17 \\",
      "    --genesis genesis.json --gateway 0:1 --key gateway.key --receipt receipt.json",
      "  zinnia transfer submit payments.csv --genesis genesis.json --gateway 0:1 --key gateway.key"
    })
final class TransferSubmitCommand extends SubmissionCommand {
  /** A short --timeout limits the wait for receipts, and must not prevent the submission. */
  private static final Duration MINIMUM_LOOKUP_TIMEOUT = Duration.ofSeconds(1);

  @ArgGroup(exclusive = false, heading = "One transfer:%n")
  private @Nullable TransferOptions transferOptions;

  @ArgGroup(exclusive = false, heading = "A payment file:%n")
  private @Nullable PaymentFileOptions fileOptions;

  static final class TransferOptions {
    @Option(
        names = "--from",
        required = true,
        paramLabel = "BANK:INDEX",
        description = "The account to debit.")
    private String debitAccount;

    @Option(
        names = "--to",
        required = true,
        paramLabel = "BANK:INDEX",
        description = "The account to credit.")
    private String creditAccount;

    @Option(
        names = "--amount",
        required = true,
        paramLabel = "N",
        description = "The amount in minor units, such as cents.")
    private Long amount;

    @Option(
        names = "--idempotency-key",
        paramLabel = "TEXT",
        description = "Repeating a key never repeats the transfer. Default: a random one.")
    private @Nullable String idempotencyKey;

    @Option(
        names = "--reference",
        paramLabel = "UUID",
        description =
            "Such as a UETR. A gateway pays it once. Default: derived from the idempotency key.")
    private @Nullable String reference;

    @Option(
        names = "--not-after",
        paramLabel = "TIME",
        description =
            "A deadline such as 2027-01-07T18:00+01:00. A transfer that misses it is cancelled. Repeat it with the idempotency key.")
    private @Nullable String notAfter;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (transferOptions != null && fileOptions == null) {
      return submitTransfer(transferOptions);
    }
    if (fileOptions != null && transferOptions == null && receiptFile == null) {
      return submitFile(fileOptions);
    }
    throw new CommandException(
        ExitCodes.USAGE,
        "expected either FILE, or --from, --to and --amount; --receipt is for one transfer");
  }

  private int submitTransfer(TransferOptions options) throws IOException, InterruptedException {
    InvalidDataException.require(options.amount > 0, "--amount %d is not positive", options.amount);
    String key =
        options.idempotencyKey == null
            ? UUID.randomUUID().toString()
            : Inputs.parseIdentifier("--idempotency-key", options.idempotencyKey);
    Operation.Transfer transfer =
        new Operation.Transfer(
            IdParser.parseAccountId(options.debitAccount),
            IdParser.parseAccountId(options.creditAccount),
            options.amount,
            options.reference == null
                ? Payment.deriveReference(caller.getGatewayId(), key)
                : Inputs.parseReference("--reference", options.reference));
    if (options.notAfter != null) {
      transfer = Payment.addDeadline(transfer, "--not-after", options.notAfter);
    }
    if (options.idempotencyKey == null) {
      printProgress("To retry safely, add --idempotency-key " + key);
    }
    try (ClientRuntime runtime = caller.createRuntime();
        GatewayClient client =
            openClient(
                runtime,
                options.idempotencyKey == null ? ExitCodes.INVALID : ExitCodes.UNAVAILABLE)) {
      ReferenceCheck check = createReferenceCheck(client);
      check.checkReservedKeys(Map.of(key, transfer));
      if (options.reference != null) {
        check.reserveReferences(check.checkTransfers(Map.of(key, transfer)));
      }
      return awaitResult(
          runtime, client, client.submit(key, transfer), SubmissionResult.Kind.APPLIED);
    }
  }

  private int submitFile(PaymentFileOptions options) throws IOException, InterruptedException {
    try (ClientRuntime runtime = caller.createRuntime()) {
      PaymentFileOptions.Content content =
          options.readContent(fetchMembers(runtime, options.isDryRun), caller.getGatewayId());
      ObjectNode summary = createObject();
      PaymentSummary.putTotals(summary, content.payments());
      int exitCode = ExitCodes.SUCCESS;
      if (options.isDryRun) {
        checkPayments(runtime, content.payments());
      } else {
        options.checkOutputFiles();
        PaymentRun.checkHeapSize(content.payments().size());
        exitCode = submitPayments(runtime, options, content, summary);
      }
      printResult(summary, FieldTable.formatFields(summary));
      return exitCode;
    }
  }

  /** A new member that this host does not know would be taken for the clearing house. */
  private List<Member> fetchMembers(ClientRuntime runtime, boolean isDryRun) {
    try {
      return new QueryClient(runtime, null).listEpochs().getMembers();
    } catch (UnavailableException exception) {
      if (!isDryRun) {
        throw exception;
      }
      printProgress("No replica answers, so this uses the members that this host knows.");
      return runtime.getHistory().getMembers();
    }
  }

  private void checkPayments(ClientRuntime runtime, List<Payment> payments) throws IOException {
    DebitAccountCheck.checkPayments(
        payments,
        Ids.getGatewayBank(caller.getGatewayId()),
        runtime.getHistory().getGenesis(),
        caller.createQueryClient(runtime));
  }

  private Duration getLookupTimeout() {
    return Comparators.max(wait.getTimeout(), MINIMUM_LOOKUP_TIMEOUT);
  }

  private Reservations createReservations(GatewayClient client) {
    return new Reservations(client, wait, this::printProgress);
  }

  private ReferenceCheck createReferenceCheck(GatewayClient client) {
    return new ReferenceCheck(client, createReservations(client), getLookupTimeout());
  }

  private void checkStatedReferences(GatewayClient client, List<Payment> payments)
      throws InterruptedException {
    int gatewayId = caller.getGatewayId();
    Map<String, Operation.Transfer> transfersByKey = new LinkedHashMap<>();
    payments.forEach(payment -> transfersByKey.put(payment.idempotencyKey(), payment.transfer()));
    ReferenceCheck check = createReferenceCheck(client);
    check.checkReservedKeys(transfersByKey);
    transfersByKey
        .entrySet()
        .removeIf(
            entry ->
                entry
                    .getValue()
                    .reference()
                    .equals(Payment.deriveReference(gatewayId, entry.getKey())));
    Map<UUID, String> newKeys = check.checkTransfers(transfersByKey);
    if (!newKeys.isEmpty()) {
      PaymentRun.checkKeys(client, payments);
      check.reserveReferences(newKeys);
    }
  }

  private int submitPayments(
      ClientRuntime runtime,
      PaymentFileOptions options,
      PaymentFileOptions.Content content,
      ObjectNode summary)
      throws IOException, InterruptedException {
    try (GatewayClient client = openClient(runtime, ExitCodes.UNAVAILABLE)) {
      checkPayments(runtime, content.payments());
      PacsMessage message = content.message();
      if (message == null) {
        checkStatedReferences(client, content.payments());
      }
      UndecidedReturns undecidedReturns = createUndecidedReturns(client);
      List<String> keys = content.payments().stream().map(Payment::idempotencyKey).toList();
      undecidedReturns.addPayments(content.payments());
      PaymentRun run =
          new PaymentRun(
              client,
              content.payments(),
              message == null
                  ? _ -> Map.of()
                  : new UetrSearch(
                      runtime,
                      caller.withAllReplicas().createQueryClient(runtime),
                      caller.withAllReplicas(),
                      message.creationTime(),
                      new AtomicLong(-1),
                      this::printProgress),
              createReservations(client),
              getLookupTimeout(),
              this::printProgress);
      wait.awaitSubmissions(run.listSubmissions(), this::printProgress);
      List<PaymentResult> results = run.listResults();
      PaymentSummary.putCounts(summary, results);
      try {
        options.writeResults(content, results, summary);
      } catch (IOException exception) {
        throw new CommandException(
            ExitCodes.UNAVAILABLE,
            "the transfers were sent, but their results cannot be written ("
                + exception
                + "); submit the same file again");
      }
      if (!results.stream()
          .allMatch(
              row ->
                  row instanceof PaymentResult.Submitted submitted
                      ? wait.isSettled(submitted.result())
                      : row.isFinal())) {
        printProgress(
            "Some outcomes are unknown or not final. %s Do not pay those another way. Submit the same file again, with the same ids and journal."
                .formatted(client.getStatus().lastError()));
        return ExitCodes.UNAVAILABLE;
      }
      undecidedReturns.removeDecidedKeys(keys);
      return results.stream().allMatch(row -> row.getOutcome() == SubmissionResult.Kind.APPLIED)
          ? ExitCodes.SUCCESS
          : ExitCodes.INVALID;
    }
  }
}
