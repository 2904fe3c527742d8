package org.zinnia.cli.transfer;

import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.Inputs;
import org.zinnia.cli.payment.Payment;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.entry.Operation;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "submit",
    description = {
      "Submit one transfer or a payment file, and wait for the verified receipts.",
      "A CSV file has the columns id, debit_index, credit_bic, credit_index, amount, currency and optionally reference and not_after. Submitting a file again, through any gateway of the bank, pays nothing twice.",
      "Exit code 0: all applied. 1: invalid, or one is rejected or cancelled and that is final. 3: an outcome is unknown or not final."
    },
    footer = {
      "  zinnia transfer submit --from 0:7 --to 2:4 --amount 1250 --idempotency-key invoice-17 \\",
      "    --created-at 2027-01-07T09:30Z --genesis genesis.json --gateway 0:1 --key gateway.key --receipt receipt.json",
      "  zinnia transfer submit payments.csv --created-at 2027-01-07T09:30Z \\",
      "    --genesis genesis.json --gateway 0:1 --key gateway.key"
    })
final class TransferSubmitCommand extends OrderCommand {
  @ArgGroup(exclusive = false, heading = "One transfer:%n")
  private @Nullable TransferOptions transferOptions;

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
        description =
            "Required. Your name for the order. The bank pays each key once, through whichever gateway.")
    private @Nullable String idempotencyKey;

    @Option(
        names = "--reference",
        paramLabel = "UUID",
        description = "Such as a UETR. The bank pays it once. Default: none.")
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
      return runFile(fileOptions, PaymentFileRun.Action.SUBMIT);
    }
    throw new CommandException(
        ExitCodes.USAGE,
        "expected either FILE, or --from, --to and --amount; --receipt is for one transfer");
  }

  private int submitTransfer(TransferOptions options) throws IOException, InterruptedException {
    InvalidDataException.require(options.amount > 0, "--amount %d is not positive", options.amount);
    if (options.idempotencyKey == null) {
      throw new CommandException(
          ExitCodes.USAGE,
          "--idempotency-key is missing; give the order a unique name and its --created-at, and keep both in every repeat so that it is paid once");
    }
    String key = parseKey(options.idempotencyKey);
    Operation.Transfer transfer =
        new Operation.Transfer(
            IdParser.parseAccountId(options.debitAccount),
            IdParser.parseAccountId(options.creditAccount),
            options.amount,
            options.reference == null
                ? Payment.NO_REFERENCE
                : Payment.requireReference(
                    "--reference", Inputs.parseReference("--reference", options.reference)));
    if (options.notAfter != null) {
      transfer = Payment.addDeadline(transfer, "--not-after", options.notAfter);
    }
    Instant createdAt = creationTime.requireTime();
    Payment.checkDeadline(key, transfer, createdAt);
    try (ClientRuntime runtime = caller.createRuntime();
        GatewayClient client = openClient(runtime, key)) {
      return awaitResult(
          runtime,
          client,
          key,
          client.submit(key, transfer, createdAt),
          SubmissionResult.Kind.APPLIED);
    }
  }
}
