package org.zinnia.cli.transfer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.FieldTable;
import org.zinnia.cli.base.Inputs;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.cli.option.WaitOptions;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** A command whose result is the outcome of one log entry. */
abstract class ResultCommand extends BaseCommand {
  static final String NOT_FINAL_ADVICE =
      "The outcome is saved but not final, so a recovery could still change it. Do not pay again; repeat the command.";

  static final String TOO_OLD_ADVICE =
      "Beyond the retention, search for it with 'zinnia transfer find --from' or 'zinnia account statement' before you pay again.";

  @Mixin CallerOptions caller;

  @Mixin WaitOptions wait;

  @Mixin CreationTimeOption creationTime;

  @Option(
      names = "--receipt",
      converter = ReceiptFileConverter.class,
      paramLabel = "FILE",
      description = "Write the receipt, for 'zinnia verify'.")
  @Nullable Path receiptFile;

  /** Prints {@code json}, writes the receipt if requested, and returns the exit code. */
  final int reportResult(
      ClientRuntime runtime,
      ObjectNode json,
      SubmissionResult result,
      SubmissionResult.Kind successKind) {
    if (result.getComparison() != null) {
      printProgress(describeComparison(result.getComparison()));
    }
    printResult(json, FieldTable.formatFields(json));
    Receipt receipt = result.receipt();
    if (receipt != null && receiptFile != null) {
      writeReceipt(receiptFile, ReceiptDocument.of(receipt, runtime.getHistory()));
    }
    return wait.selectExitCode(result, successKind);
  }

  /**
   * Throws if the replicas refuse the caller, or none is reachable. A client would retry silently.
   *
   * @param key any idempotency key
   */
  static void checkCredentials(QueryClient queries, String key) {
    try {
      queries.findPayment(key);
    } catch (InvalidDataException exception) {
      throw describeRefusal(ExitCodes.UNAVAILABLE, exception);
    } catch (UnavailableException exception) {
      // An outage can end within the command's timeout.
      queries.getStatus();
    }
  }

  static String parseKey(String text) {
    return Inputs.parseIdentifier("--idempotency-key", text);
  }

  /** Describes the replicas' refusal of the caller's credentials. */
  static CommandException describeRefusal(int exitCode, InvalidDataException refusal) {
    return new CommandException(
        exitCode,
        "%s. Nothing was sent now, and an earlier attempt may have executed. If the gateway is revoked, repeat the command through another gateway of the bank"
            .formatted(refusal.getMessage()));
  }

  /** {@code gateway} is the receipt's, which can be any gateway of the bank. */
  static ObjectNode formatResult(EntryId id, @Nullable String key, SubmissionResult result) {
    Receipt receipt = result.receipt();
    Outcome previous = result.previousOutcome();
    ObjectNode json =
        createObject()
            .put("outcome", result.getOutcome().name())
            .put("reason", result.getReason())
            .put("finality", Objects.toString(result.getFinality(), null))
            .put("disposition", Objects.toString(result.disposition(), null))
            .put(
                "previous_outcome",
                previous == null ? null : previous.isRejected() ? "REJECTED" : previous.name())
            .put("idempotency_key", key);
    putId(json, id);
    if (receipt != null) {
      // An imported key has the receipt of an entry with a sequence number.
      putId(json, receipt.content().id());
      json.put("gateway", Ids.formatGatewayId(receipt.content().gatewayId()))
          .put("epoch", receipt.blockProof().header().epoch())
          .put("height", receipt.blockProof().header().height())
          .set("operation", RecordMapper.toJson(receipt.content().operation()));
    }
    if (result.getComparison() != null) {
      Receipt paying = result.payingReceipt();
      json.put("comparison", result.getComparison().name())
          .set("paid_by", paying == null ? json.nullNode() : describeTransfer(paying));
    }
    return json;
  }

  private static String describeComparison(SubmissionResult.Comparison comparison) {
    return "The reference was paid under another id, so do not pay it again."
        + switch (comparison) {
          case SAME_VALUES -> "";
          case OTHER_VALUES -> " That payment has other accounts or another amount; see paid_by.";
          case NOT_COMPARED ->
              " No replica supplied that payment, which can be beyond the retention, so its accounts and amount were not compared. Search for it with 'zinnia transfer find --from'.";
        };
  }

  /** {@code receipt} must have a transfer. */
  static ObjectNode describeTransfer(Receipt receipt) {
    Operation.Transfer transfer = (Operation.Transfer) receipt.content().operation();
    BlockHeader header = receipt.blockProof().header();
    SubmissionResult result = new SubmissionResult(receipt, null, null);
    ObjectNode json =
        createObject().put("gateway", Ids.formatGatewayId(receipt.content().gatewayId()));
    putId(json, receipt.content().id());
    return json.put("from", Ids.formatAccountId(transfer.debitAccount()))
        .put("to", Ids.formatAccountId(transfer.creditAccount()))
        .put("amount", Long.toString(transfer.amount()))
        .put("reference", transfer.reference().toString())
        .put("outcome", result.getOutcome().name())
        .put("reason", result.getReason())
        .put("finality", String.valueOf(result.getFinality()))
        .put("height", header.height())
        .put("time", Instant.ofEpochMilli(header.timestampMillis()).toString());
  }

  private static void putId(ObjectNode json, EntryId id) {
    json.put(id.isSequence() ? "sequence" : "id", id.toString());
  }

  /**
   * Adds what a recovery did to a receipt that an earlier command may have printed. No process
   * keeps that receipt, so this is one replica's claim.
   */
  final void putRecoveryClaim(ClientRuntime runtime, ObjectNode json, SubmissionResult result)
      throws IOException {
    Receipt receipt = result.receipt();
    if (receipt == null || result.disposition() != null || runtime.getHistory().getEpoch() == 0) {
      return;
    }
    Wire.GetTransferResponse claims = findClaims(caller.createQueryClient(runtime), receipt);
    if (claims != null) {
      putRecoveryClaim(json, claims);
    }
  }

  /** Returns null if no replica makes any. They do not change the verified outcome. */
  final Wire.@Nullable GetTransferResponse findClaims(QueryClient queries, Receipt receipt) {
    try {
      return queries.findClaims(receipt);
    } catch (UnavailableException | InvalidDataException exception) {
      printProgress(
          "No replica says whether a recovery changed this outcome: " + exception.getMessage());
      return null;
    }
  }

  static void putRecoveryClaim(ObjectNode json, Wire.GetTransferResponse response) {
    if (response.getDispositionUnknown()) {
      json.put("disposition", "UNKNOWN");
    } else if (response.getDisposition() != Wire.Disposition.DISPOSITION_UNSPECIFIED) {
      json.put("disposition", response.getDisposition().name().replace("DISPOSITION_", ""))
          .put("previous_outcome", response.getPreviousOutcome().name().replace("OUTCOME_", ""));
    }
  }

  /** The exit code reports the entry, so a file error must not look like a rejection. */
  private void writeReceipt(Path file, ReceiptDocument document) {
    try {
      Documents.write(file, document);
    } catch (IOException exception) {
      printProgress(
          "Cannot write "
              + file
              + " ("
              + exception
              + "). The outcome stands; 'zinnia transfer get' fetches the receipt again.");
    }
  }
}
