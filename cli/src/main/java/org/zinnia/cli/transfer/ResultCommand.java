package org.zinnia.cli.transfer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.FieldTable;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.Receipt;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** A command whose result is the outcome of one log entry. */
abstract class ResultCommand extends BaseCommand {
  @Mixin CallerOptions caller;

  @Option(
      names = "--receipt",
      paramLabel = "FILE",
      description = "Write the receipt, for 'zinnia verify'.")
  @Nullable Path receiptFile;

  /** The entry, and what a recovery did to an earlier receipt for it, if anything. */
  record EntryFields(
      long sequence,
      @Nullable String idempotencyKey,
      @Nullable String disposition,
      @Nullable String previousOutcome) {}

  /** Prints the outcome, writes the receipt if requested, and returns the exit code. */
  final int reportResult(
      ClientRuntime runtime,
      EntryFields entry,
      @Nullable Receipt receipt,
      SubmissionResult.Kind successKind) {
    SubmissionResult result = new SubmissionResult(receipt, null, null);
    ObjectNode json =
        createObject()
            .put("outcome", result.getOutcome().name())
            .put("reason", result.getReason())
            .put("finality", Objects.toString(result.getFinality(), null))
            .put("disposition", entry.disposition)
            .put("previous_outcome", entry.previousOutcome)
            .put("gateway", Ids.formatGatewayId(caller.getGatewayId()))
            .put("sequence", Long.toString(entry.sequence))
            .put("idempotency_key", entry.idempotencyKey);
    if (receipt != null) {
      json.put("epoch", receipt.blockProof().header().epoch())
          .put("height", receipt.blockProof().header().height())
          .set("operation", RecordMapper.toJson(receipt.content().operation()));
    }
    printResult(json, FieldTable.formatFields(json));
    if (receipt == null) {
      return ExitCodes.UNAVAILABLE;
    }
    if (receiptFile != null) {
      writeReceipt(receiptFile, ReceiptDocument.of(receipt, runtime.getHistory()));
    }
    return result.getOutcome() == successKind ? ExitCodes.SUCCESS : ExitCodes.INVALID;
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
