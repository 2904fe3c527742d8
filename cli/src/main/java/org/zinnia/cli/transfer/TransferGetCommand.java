package org.zinnia.cli.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.FieldTable;
import org.zinnia.cli.payment.Reservations;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.client.journal.SequenceAssignments;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.entry.Abort;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "get",
    description = {
      "Show the verified outcome of one of the gateway's sequence numbers.",
      "Exit code 0: applied. 1: rejected or cancelled, and final. 3: the outcome is unknown or not final, or the journal gave the number to another order."
    },
    footer = "  zinnia transfer get 0 --genesis genesis.json --gateway 0:1 --key gateway.key")
final class TransferGetCommand extends ResultCommand {
  private static final long POLL_MILLIS = 250;

  @Parameters(paramLabel = "SEQUENCE", description = "The sequence number that 'submit' printed.")
  private Long sequence;

  @Option(
      names = "--sender",
      paramLabel = "BANK:INDEX",
      description =
          "The gateway that sent it, such as a revoked one of the caller's bank. Default: the caller.")
  private @Nullable String sender;

  @Option(
      names = "--journal",
      paramLabel = "DIR",
      description =
          "The journal that assigned the number. It is only read, and may be in use. Default: the key file's name with .journal, if that exists and the caller is the sender.")
  private @Nullable Path journalDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    InvalidDataException.require(sequence >= 0, "sequence number %d is negative", sequence);
    int gatewayId = sender == null ? caller.getGatewayId() : IdParser.parseGatewayId(sender);
    try (ClientRuntime runtime = caller.createRuntime()) {
      QueryClient queries = caller.createQueryClient(runtime);
      try {
        return reportTransfer(runtime, queries, gatewayId);
      } catch (InvalidDataException exception) {
        throw describeRefusal(ExitCodes.UNAVAILABLE, exception);
      }
    }
  }

  private int reportTransfer(ClientRuntime runtime, QueryClient queries, int gatewayId)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + wait.getTimeout().toNanos();
    QueryClient.TransferReading reading = queries.getTransfer(gatewayId, sequence);
    SubmissionResult result = createResult(reading);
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
        reading = queries.getTransfer(gatewayId, sequence);
        result = createResult(reading);
      }
    }
    Wire.GetTransferResponse response =
        reading == null ? Wire.GetTransferResponse.getDefaultInstance() : reading.response();
    EntryFields entry =
        response.getDisposition() == Wire.Disposition.DISPOSITION_UNSPECIFIED
            ? new EntryFields(gatewayId, sequence, null, null, null)
            : new EntryFields(
                gatewayId,
                sequence,
                null,
                response.getDisposition().name().replace("DISPOSITION_", ""),
                response.getPreviousOutcome().name().replace("OUTCOME_", ""));
    QueryClient.UnusedProof proof =
        reading == null && gatewayId != caller.getGatewayId()
            ? queries.proveUnused(gatewayId, sequence)
            : null;
    if (proof != null) {
      return reportUnused(entry, proof);
    }
    ObjectNode json = formatResult(entry, result);
    if (reading != null) {
      json.put("stale", response.getView().getStale());
    }
    JournalEntry order =
        result.receipt() == null ? null : findConflictingOrder(runtime, result.receipt().content());
    if (order != null) {
      return reportConflict(runtime, order, json, result);
    }
    int exitCode = reportResult(runtime, json, result, SubmissionResult.Kind.APPLIED);
    if (exitCode == ExitCodes.UNAVAILABLE && result.receipt() != null) {
      printProgress(NOT_FINAL_ADVICE);
    }
    if (result.receipt() != null
        && (Abort.fromOperation(result.receipt().content().operation()) != null
            || result.receipt().content().operation() instanceof Operation.Reservation)) {
      printProgress(
          "This number has no transfer. An order that had it may be paid under another one, so do not pay again; repeat its 'submit' with the same idempotency key.");
      return ExitCodes.UNAVAILABLE;
    }
    return exitCode;
  }

  private Path getJournalDirectory() {
    return Objects.requireNonNullElseGet(journalDirectory, caller::getDefaultJournal);
  }

  /** The command needs no journal, so only an unreadable --journal is an error. */
  private @Nullable JournalEntry findConflictingOrder(
      ClientRuntime runtime, EntryContent executed) {
    if (journalDirectory == null && executed.gatewayId() != caller.getGatewayId()) {
      if (Ids.getGatewayIndex(executed.gatewayId()) != 0) {
        printProgress(
            "Warning: after a failover, this entry can be another order than the one that had the number. Pass the sender's --journal to compare them.");
      }
      return null;
    }
    if (journalDirectory == null && Files.notExists(getJournalDirectory())) {
      return null;
    }
    try {
      return SequenceAssignments.findConflictingOrder(
          getJournalDirectory(), runtime.getHistory().getChainId(), executed);
    } catch (IOException exception) {
      String message =
          exception.getMessage() + ". The log's entry was not compared with the journal's order";
      if (journalDirectory != null) {
        throw new CommandException(ExitCodes.UNAVAILABLE, message);
      }
      printProgress("Warning: " + message + ".");
      return null;
    }
  }

  /** The outcome of {@code order} is unknown, so {@code logEntry} is printed as a nested object. */
  private int reportConflict(
      ClientRuntime runtime, JournalEntry order, ObjectNode logEntry, SubmissionResult result) {
    EntryFields fields =
        new EntryFields(order.content().gatewayId(), sequence, order.idempotencyKey(), null, null);
    ObjectNode json = formatResult(fields, SubmissionResult.UNKNOWN);
    json.set("log_entry", logEntry);
    printResult(json, FieldTable.formatFields(json));
    writeRequestedReceipt(runtime, result);
    printProgress(
        "The journal in %s gave sequence number %d to an order whose outcome log_entry does not show: that entry can be another order. Do not pay again; %s."
            .formatted(getJournalDirectory(), sequence, describeNextStep(order.content())));
    return ExitCodes.UNAVAILABLE;
  }

  private String describeNextStep(EntryContent order) {
    if (order.gatewayId() == caller.getGatewayId()
        || !(order.operation() instanceof Operation.Transfer transfer)) {
      return "repeat 'submit' with the same gateway and idempotency key";
    }
    return transfer.reference().equals(Reservations.NIL_UUID)
        ? "it has no reference, so only the journals of that gateway's other hosts can show whether it is paid"
        : "another gateway does not know its key, so search with 'zinnia transfer find %s'"
            .formatted(transfer.reference());
  }

  /** There is no receipt, since nothing executed. */
  private int reportUnused(EntryFields entry, QueryClient.UnusedProof proof) {
    Statement checkpoint = proof.checkpoint().statement();
    ObjectNode json =
        formatResult(entry, SubmissionResult.UNKNOWN)
            .put("outcome", SubmissionResult.Kind.REJECTED.name())
            .put("reason", "GATEWAY_REVOKED")
            .put("finality", SubmissionResult.Finality.FINAL.name())
            .put("epoch", checkpoint.epoch())
            .put("height", checkpoint.getHeight())
            .put("stale", proof.isStale());
    printResult(json, FieldTable.formatFields(json));
    printProgress(
        "At this checkpoint the gateway is revoked and the number unused, so it can never execute. It has no receipt; 'zinnia transfer prove-unused' writes the proof.");
    return ExitCodes.INVALID;
  }

  private static SubmissionResult createResult(QueryClient.@Nullable TransferReading reading) {
    return new SubmissionResult(reading == null ? null : reading.receipt(), null, null);
  }
}
