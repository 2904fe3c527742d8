package org.zinnia.cli.transfer;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.file.DurableFiles;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** One transfer in the output of {@code transfer cancel}, as JSON and as a line of text. */
record CancelRow(JsonNode json, String line, int exitCode) {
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
        rows.add(new CancelRow(row.get("json"), row.get("line").asString(), ExitCodes.INVALID));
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
            ObjectNode record = JsonNodeFactory.instance.objectNode().put("line", row.line);
            writer.write(record.set("json", row.json) + "\n");
          }
        });
  }
}
