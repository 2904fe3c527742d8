package org.zinnia.cli.transfer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.FieldTable;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.cli.option.WaitOptions;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.codec.InvalidDataException;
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
  static final String NOT_FINAL_ADVICE =
      "The outcome is saved but not final, so a recovery could still change it. Do not pay again; repeat the command.";

  @Mixin CallerOptions caller;

  @Mixin WaitOptions wait;

  @Option(
      names = "--receipt",
      converter = ReceiptFileConverter.class,
      paramLabel = "FILE",
      description = "Write the receipt, for 'zinnia verify'.")
  @Nullable Path receiptFile;

  /** The entry, and what a recovery did to an earlier receipt for it, if anything. */
  record EntryFields(
      int gatewayId,
      long sequence,
      @Nullable String idempotencyKey,
      @Nullable String disposition,
      @Nullable String previousOutcome) {}

  /** Prints the outcome, writes the receipt if requested, and returns the exit code. */
  final int reportResult(
      ClientRuntime runtime,
      EntryFields entry,
      SubmissionResult result,
      SubmissionResult.Kind successKind) {
    return reportResult(runtime, formatResult(entry, result), result, successKind);
  }

  /** The same for a command that has added fields to those of {@link #formatResult}. */
  final int reportResult(
      ClientRuntime runtime,
      ObjectNode json,
      SubmissionResult result,
      SubmissionResult.Kind successKind) {
    printResult(json, FieldTable.formatFields(json));
    writeRequestedReceipt(runtime, result);
    int exitCode = wait.selectExitCode(result, successKind);
    if (exitCode == ExitCodes.INVALID && !json.hasNonNull("idempotency_key")) {
      printProgress(
          "If the gateway has had another journal, this can be another order with the same number. Before you pay again, repeat 'submit' with the same idempotency key.");
    }
    return exitCode;
  }

  final void writeRequestedReceipt(ClientRuntime runtime, SubmissionResult result) {
    Receipt receipt = result.receipt();
    if (receipt != null && receiptFile != null) {
      writeReceipt(receiptFile, ReceiptDocument.of(receipt, runtime.getHistory()));
    }
  }

  /** Describes the replicas' refusal of the caller's credentials. */
  static CommandException describeRefusal(int exitCode, InvalidDataException refusal) {
    return new CommandException(
        exitCode,
        "%s. Nothing was sent now, and an earlier attempt may have executed. If the gateway is revoked, 'zinnia transfer pending' lists its numbers, and 'zinnia transfer get --sender' with this --journal and another key of the bank proves their outcomes"
            .formatted(refusal.getMessage()));
  }

  /** Returns null for {@link Submission#NO_SEQUENCE}. */
  static @Nullable String formatSequence(long sequence) {
    return sequence == Submission.NO_SEQUENCE ? null : Long.toString(sequence);
  }

  static ObjectNode formatResult(EntryFields entry, SubmissionResult result) {
    Receipt receipt = result.receipt();
    ObjectNode json =
        createObject()
            .put("outcome", result.getOutcome().name())
            .put("reason", result.getReason())
            .put("finality", Objects.toString(result.getFinality(), null))
            .put("disposition", entry.disposition)
            .put("previous_outcome", entry.previousOutcome)
            .put("gateway", Ids.formatGatewayId(entry.gatewayId))
            .put("sequence", formatSequence(entry.sequence))
            .put("idempotency_key", entry.idempotencyKey);
    if (receipt != null) {
      json.put("epoch", receipt.blockProof().header().epoch())
          .put("height", receipt.blockProof().header().height())
          .set("operation", RecordMapper.toJson(receipt.content().operation()));
    }
    return json;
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
