package org.zinnia.cli.transfer;

import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.payment.DuplicatePayments;
import org.zinnia.cli.payment.OrderLookups;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.QueryClient;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "get",
    description = {
      "Show the verified outcome of an idempotency key or an id, through any gateway of the bank. It sends nothing.",
      "Exit code 0: applied. 1: rejected or cancelled, and final. 3: not found, which proves nothing, too old to decide, or not final."
    },
    footer =
        "  zinnia transfer get --idempotency-key invoice-17 --genesis genesis.json --gateway 0:1 --key gateway.key")
final class TransferGetCommand extends ResultCommand {
  private static final long POLL_MILLIS = 250;

  @Option(
      names = "--idempotency-key",
      paramLabel = "TEXT",
      description = "The key of 'submit', or of a results file's row.")
  private @Nullable String idempotencyKey;

  @Parameters(
      paramLabel = "ID",
      arity = "0..1",
      description =
          "A payment id, a ClrSysRef, or the sequence number of an admin entry or of a transfer of version 0.3.0 or earlier.")
  private @Nullable String idText;

  @Option(
      names = "--sender",
      paramLabel = "BANK:INDEX",
      description = "The gateway that sent ID. Default: the caller.")
  private @Nullable String sender;

  @Override
  public Integer call() throws IOException, InterruptedException {
    EntryKey key = parseEntryKey();
    Instant createdAt = creationTime.parseTime();
    try (ClientRuntime runtime = caller.createRuntime()) {
      QueryClient queries = caller.createQueryClient(runtime);
      try {
        return reportTransfer(runtime, queries, key, createdAt);
      } catch (InvalidDataException exception) {
        throw describeRefusal(ExitCodes.UNAVAILABLE, exception);
      }
    }
  }

  private EntryKey parseEntryKey() {
    int gatewayId = sender == null ? caller.getGatewayId() : IdParser.parseGatewayId(sender);
    if (idempotencyKey != null && idText == null) {
      return EntryKey.of(gatewayId, EntryId.fromKey(parseKey(idempotencyKey)));
    }
    if (idText != null && idempotencyKey == null) {
      return EntryKeyParser.parseEntryKey(idText, gatewayId);
    }
    throw new CommandException(ExitCodes.USAGE, "expected either --idempotency-key or ID");
  }

  private int reportTransfer(
      ClientRuntime runtime, QueryClient queries, EntryKey key, @Nullable Instant createdAt)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + wait.getTimeout().toNanos();
    Reading reading = readEntry(queries, key, createdAt);
    SubmissionResult result = reading.result;
    while (result.receipt() != null
        && !wait.isSettled(result)
        && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL_MILLIS);
      // Any replica can show that the receipt is final, so the first cannot withhold that.
      QueryClient.ReceiptStatus status = queries.submitReceipt(result.receipt());
      if (status != null
          && status.inHistory() != null
          && status.inHistory().blockProof().isFinal()) {
        result = new SubmissionResult(status.inHistory(), null, null);
      } else if (result.receipt().getEpoch() < runtime.getHistory().getEpoch()) {
        reading = readEntry(queries, key, createdAt);
        result = reading.result;
      }
    }
    result = DuplicatePayments.lookUpPayment(queries, result);
    ObjectNode json = formatResult(key.id(), idempotencyKey, result);
    if (reading.isTooOld) {
      json.put("reason", "TOO_OLD");
    }
    if (reading.response != null) {
      putRecoveryClaim(json, reading.response);
      json.put("stale", reading.response.getView().getStale());
    }
    int exitCode = reportResult(runtime, json, result, SubmissionResult.Kind.APPLIED);
    Receipt receipt = result.receipt();
    if (key.id().isSequence() && Ids.getGatewayIndex(key.owner()) != 0) {
      printProgress(
          "Only transfers of version 0.3.0 or earlier have a sequence number, and it can belong to another order after a failover. Ask by --idempotency-key before you pay again.");
      boolean isPaid =
          receipt != null
              && receipt.content().operation() instanceof Operation.Transfer
              && exitCode == ExitCodes.SUCCESS;
      return isPaid ? ExitCodes.SUCCESS : ExitCodes.UNAVAILABLE;
    }
    if (reading.isTooOld) {
      printProgress(
          "The order is too old to decide, and may be paid: the ledger may have forgotten it. "
              + TOO_OLD_ADVICE);
    } else if (exitCode == ExitCodes.UNAVAILABLE) {
      printProgress(
          receipt == null
              ? "The log has no such entry yet, or has forgotten it (see --created-at). It may still execute; only a final 'zinnia transfer cancel' makes it safe to pay another way."
              : NOT_FINAL_ADVICE);
    }
    return exitCode;
  }

  /** {@code response} has one replica's claims about the entry. */
  private record Reading(
      SubmissionResult result, boolean isTooOld, Wire.@Nullable GetTransferResponse response) {}

  private Reading readEntry(QueryClient queries, EntryKey key, @Nullable Instant createdAt) {
    if (key.id().isSequence()) {
      QueryClient.TransferReading reading = queries.getTransfer(key.owner(), key.id());
      return reading == null
          ? new Reading(SubmissionResult.UNKNOWN, false, null)
          : new Reading(
              new SubmissionResult(reading.receipt(), null, null), false, reading.response());
    }
    if (key.getBank() != Ids.getGatewayBank(caller.getGatewayId())) {
      PaymentLookup credit =
          OrderLookups.findReceivedOrder(queries, key.getBank(), key.id(), createdAt);
      return new Reading(credit.getResult(), credit.isTooOld(), null);
    }
    PaymentLookup lookup = OrderLookups.findOrder(queries, key.id(), createdAt);
    Receipt receipt = lookup.receipt();
    return new Reading(
        lookup.getResult(),
        lookup.isTooOld(),
        receipt == null ? null : findClaims(queries, receipt));
  }
}
