package org.zinnia.testbed.scenario;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MappingIterator;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;

/**
 * Streams the rows of a CSV trace, and rejects a row that is outside the cluster or out of order.
 */
public final class TraceReader implements Closeable {
  private static final List<String> HEADER =
      List.of("time_us", "gateway", "debit_account", "credit_account", "amount");

  private final Path file;
  private final ClusterShape shape;
  private final MappingIterator<String[]> rows;
  private final List<String> columns;
  private long rowNumber;
  private long previousMicros;

  public TraceReader(Path file, ClusterShape shape) throws IOException {
    this.file = file;
    this.shape = shape;
    InvalidDataException.require(Files.isRegularFile(file), "trace %s does not exist", file);
    rows =
        new CsvMapper()
            .readerFor(String[].class)
            .with(CsvReadFeature.WRAP_AS_ARRAY)
            .with(CsvReadFeature.SKIP_EMPTY_LINES)
            .with(CsvReadFeature.TRIM_SPACES)
            .readValues(Files.newBufferedReader(file));
    String[] header = readRow();
    columns =
        header == null
            ? List.of()
            : Arrays.stream(header).map(name -> name.toLowerCase(Locale.ROOT)).toList();
    if (!columns.containsAll(HEADER)) {
      rows.close();
      throw new InvalidDataException(
          file + " must start with the header " + String.join(",", HEADER));
    }
  }

  /** Returns null after the last row. */
  public @Nullable TransferRequest readRequest() {
    String[] row = readRow();
    if (row == null) {
      return null;
    }
    if (row.length != columns.size()) {
      throw createError("has " + row.length + " columns, expected " + columns.size());
    }
    previousMicros = parseColumn(row, 0, previousMicros, 1L << 40);
    return new TransferRequest(
        previousMicros,
        (int) parseColumn(row, 1, 0, shape.gatewayCount() - 1),
        (int) parseColumn(row, 2, 0, shape.accountCount() - 1),
        (int) parseColumn(row, 3, 0, shape.accountCount() - 1),
        parseColumn(row, 4, 1, Long.MAX_VALUE));
  }

  @Override
  public void close() {
    rows.close();
  }

  private String @Nullable [] readRow() {
    rowNumber++;
    try {
      return rows.hasNextValue() ? rows.nextValue() : null;
    } catch (JacksonException exception) {
      throw createError("is not CSV: " + exception.getOriginalMessage());
    }
  }

  private long parseColumn(String[] row, int column, long minimum, long maximum) {
    String text = row[columns.indexOf(HEADER.get(column))];
    long value;
    try {
      value = Long.parseLong(text);
    } catch (NumberFormatException exception) {
      value = -1;
    }
    if (value < minimum || value > maximum) {
      throw createError(
          "has "
              + HEADER.get(column)
              + "="
              + text
              + "; expected an integer from "
              + minimum
              + " to "
              + maximum);
    }
    return value;
  }

  private InvalidDataException createError(String problem) {
    return new InvalidDataException(file + " row " + rowNumber + " " + problem);
  }
}
