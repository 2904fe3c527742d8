package org.zinnia.cli.transfer;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.file.DurableFiles;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * One transfer in the output of {@code transfer cancel}, as JSON and as a line of text.
 *
 * @param isProvisional whether it was stored without a result, which the next run must look up
 */
record CancelRow(JsonNode json, String line, int exitCode, boolean isProvisional) {
  /** The file of {@link #writeUncancelledRows} in the journal's directory. */
  static final String FILE_NAME = "uncancelled-transfers";

  CancelRow(JsonNode json, String line, int exitCode) {
    this(json, line, exitCode, /* isProvisional= */ false);
  }

  /** Returns the row to report if the journal has no result for {@code submission} later. */
  static CancelRow createProvisionalRow(int gatewayId, Submission submission)
      throws InterruptedException {
    var fields =
        new ResultCommand.EntryFields(
            gatewayId, submission.getSequence(), submission.getIdempotencyKey(), null, null);
    String error =
        Objects.requireNonNullElse(
            TransferCancelCommand.findRefusal(submission),
            "May be paid: an earlier command ended before it reported this transfer: "
                + TransferPendingCommand.formatLine(submission, SubmissionResult.UNKNOWN));
    ObjectNode json = ResultCommand.formatResult(fields, SubmissionResult.UNKNOWN);
    return new CancelRow(
        json.put("error", error), error, ExitCodes.INVALID, /* isProvisional= */ true);
  }

  /** Returns those of {@code oldRows} whose orders {@code newRows} lacks, then {@code newRows}. */
  static List<CancelRow> mergeRows(List<CancelRow> oldRows, List<CancelRow> newRows) {
    Set<String> newOrders =
        newRows.stream().map(CancelRow::getOrderIdentity).collect(Collectors.toSet());
    List<CancelRow> rows = new ArrayList<>(oldRows);
    rows.removeIf(row -> newOrders.contains(row.getOrderIdentity()));
    rows.addAll(newRows);
    return rows;
  }

  @Nullable String getIdempotencyKey() {
    return json.hasNonNull("idempotency_key") ? json.get("idempotency_key").asString() : null;
  }

  /** Returns a value that is equal for all rows of one order. */
  String getOrderIdentity() {
    return json.hasNonNull("idempotency_key")
        ? "key " + json.get("idempotency_key")
        : "sequence " + json.path("sequence");
  }

  /** Returns the rows that {@link #writeUncancelledRows} has stored in {@code file}. */
  static List<CancelRow> readUncancelledRows(Path file) throws IOException {
    List<CancelRow> rows = new ArrayList<>();
    if (!Files.exists(file)) {
      return rows;
    }
    try {
      for (String record : Files.readAllLines(file, StandardCharsets.ISO_8859_1)) {
        JsonNode row = Documents.parseJson(record.getBytes(StandardCharsets.ISO_8859_1));
        InvalidDataException.require(
            row.path("json").isObject() && row.path("line").isString(),
            "a row lacks the field json or line");
        rows.add(
            new CancelRow(
                row.get("json"),
                row.get("line").asString(),
                ExitCodes.INVALID,
                row.path("provisional").asBoolean(false)));
      }
    } catch (InvalidDataException exception) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "nothing was cancelled: %s is corrupt (%s); it has transfers that an earlier run reported as not cancelled, so check those and remove the file"
              .formatted(file, exception.getMessage()));
    }
    return rows;
  }

  /** Replaces {@code file} with those of {@code rows} that have exit code 1, one on each line. */
  static void writeUncancelledRows(Path file, List<CancelRow> rows) throws IOException {
    List<CancelRow> uncancelledRows =
        rows.stream().filter(row -> row.exitCode == ExitCodes.INVALID).toList();
    if (uncancelledRows.isEmpty()) {
      Files.deleteIfExists(file);
      return;
    }
    DurableFiles.replaceTextFile(
        file,
        writer -> {
          for (CancelRow row : uncancelledRows) {
            ObjectNode record =
                JsonNodeFactory.instance
                    .objectNode()
                    .put("line", row.line)
                    .put("provisional", row.isProvisional);
            writer.write(record.set("json", row.json) + "\n");
          }
        });
  }
}
