package org.zinnia.cli.csv;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.math.BigInteger;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MappingIterator;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;
import tools.jackson.dataformat.csv.CsvSchema;

/**
 * Reads a CSV file whose first row names its columns. An unknown column is an error, because it can
 * be a misspelled optional one.
 *
 * @param statedDelimiter null selects the one of {@link #DELIMITERS} that the header uses
 */
public record CsvTable(
    List<String> requiredColumns,
    List<String> optionalColumns,
    @Nullable Character statedDelimiter) {
  /** No column name contains any of them. The first wins a tie, as in a comma and then a tab. */
  private static final String DELIMITERS = ",;\t";

  private static final int CHUNK_ROW_COUNT = 8_192;
  private static final Pattern INTEGER = Pattern.compile("-?[0-9]{1,30}");

  private static final CsvMapper MAPPER =
      CsvMapper.builder().enable(CsvReadFeature.WRAP_AS_ARRAY).build();

  /** The cells of one row in the order of the columns, without surrounding white space. */
  public record Row(Map<String, String> cells, char delimiter) {
    public String getText(String column) {
      String text = cells.getOrDefault(column, "");
      InvalidDataException.require(!text.isEmpty(), "%s is empty", column);
      return text;
    }

    /** Only digits are accepted, because "1.000" and "1,000" mean different amounts by country. */
    public long getInteger(String column, long minimum, long maximum) {
      String text = getText(column);
      InvalidDataException.require(
          INTEGER.matcher(text).matches(),
          "%s is \"%s\"; expected a whole number in plain digits, without separators, decimals or an exponent",
          column,
          text);
      BigInteger value = new BigInteger(text);
      InvalidDataException.require(
          value.bitLength() < Long.SIZE
              && value.longValue() >= minimum
              && value.longValue() <= maximum,
          "%s is %s; expected %d to %d",
          column,
          text,
          minimum,
          maximum);
      return value.longValue();
    }

    public long getOptionalInteger(String column, long minimum, long maximum, long defaultValue) {
      return cells.getOrDefault(column, "").isEmpty()
          ? defaultValue
          : getInteger(column, minimum, maximum);
    }
  }

  /** The cells of a data row, and its number as a spreadsheet shows it. */
  private record NumberedRow(int number, List<String> cells) {}

  /** Skips rows without any value. Errors name the row as a spreadsheet numbers it. */
  public void visitRows(Path file, Consumer<Row> visitor) throws IOException {
    visitRows(file.toString(), MoreFiles.asByteSource(file), row -> row, visitor);
  }

  /**
   * Like the other overload, for the {@code source} that errors call {@code name}. {@code parser}
   * runs on several threads, and {@code visitor} in the order of the rows. The error is that of the
   * first invalid row.
   */
  public <T> void visitRows(
      String name, ByteSource source, Function<Row, T> parser, Consumer<T> visitor)
      throws IOException {
    char delimiter = statedDelimiter == null ? detectDelimiter(source) : statedDelimiter;
    int rowNumber = 1;
    boolean hasDataRow = false;
    List<String> header = new ArrayList<>();
    List<NumberedRow> chunk = new ArrayList<>();
    Function<List<String>, T> cellParser =
        cells -> {
          checkEnclosedRows(cells, delimiter);
          return parser.apply(parseRow(header, cells, delimiter));
        };
    try (Reader input = openReader(source);
        MappingIterator<String[]> rows =
            MAPPER
                .readerFor(String[].class)
                .with(CsvSchema.emptySchema().withColumnSeparator(delimiter))
                .readValues(input)) {
      for (; rows.hasNextValue(); rowNumber++) {
        List<String> cells = Arrays.asList(rows.nextValue());
        cells.replaceAll(String::strip);
        // Excel reads the delimiter from a first line such as "sep=;".
        if (cells.stream().allMatch(String::isEmpty)
            || (rowNumber == 1 && cells.getFirst().equals("sep="))) {
          continue;
        }
        if (header.isEmpty()) {
          runForRow(name, rowNumber, () -> header.addAll(parseHeader(cells)));
        } else {
          chunk.add(new NumberedRow(rowNumber, cells));
          hasDataRow = true;
        }
        if (chunk.size() == CHUNK_ROW_COUNT) {
          visitChunk(name, chunk, cellParser, visitor);
        }
      }
    } catch (JacksonException exception) {
      visitChunk(name, chunk, cellParser, visitor);
      throw new InvalidDataException(
          name + ", row " + rowNumber + ": invalid CSV: " + exception.getOriginalMessage());
    }
    visitChunk(name, chunk, cellParser, visitor);
    InvalidDataException.require(
        hasDataRow, "%s has no data row; expected the columns %s", name, requiredColumns);
  }

  /** Empties {@code chunk}. */
  private static <T> void visitChunk(
      String name, List<NumberedRow> chunk, Function<List<String>, T> parser, Consumer<T> visitor) {
    List<Runnable> visits =
        chunk.parallelStream().map(row -> prepareVisit(row.cells, parser, visitor)).toList();
    for (int index = 0; index < visits.size(); index++) {
      runForRow(name, chunk.get(index).number, visits.get(index));
    }
    chunk.clear();
  }

  /** The result throws the parser's error, so that it stays in the order of the rows. */
  private static <T> Runnable prepareVisit(
      List<String> cells, Function<List<String>, T> parser, Consumer<T> visitor) {
    try {
      T value = parser.apply(cells);
      return () -> visitor.accept(value);
    } catch (RuntimeException exception) {
      return () -> {
        throw exception;
      };
    }
  }

  private static void runForRow(String name, int rowNumber, Runnable action) {
    try {
      action.run();
    } catch (InvalidDataException exception) {
      throw new InvalidDataException(name + ", row " + rowNumber + ": " + exception.getMessage());
    }
  }

  private static char detectDelimiter(ByteSource source) throws IOException {
    try (BufferedReader input = new BufferedReader(openReader(source))) {
      String header =
          input
              .lines()
              .filter(line -> line.chars().anyMatch(Character::isLetter))
              .findFirst()
              .orElse("");
      return Collections.max(
          Lists.charactersOf(DELIMITERS),
          Comparator.comparingInt(candidate -> CharMatcher.is(candidate).countIn(header)));
    }
  }

  /**
   * Every column that is interpreted accepts only ASCII, so a byte that is not UTF-8 is either
   * refused there or is in an ignored column.
   */
  private static Reader openReader(ByteSource source) throws IOException {
    BOMInputStream input =
        BOMInputStream.builder()
            .setInputStream(source.openStream())
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    return new InputStreamReader(
        input, Charset.forName(Objects.requireNonNullElse(input.getBOMCharsetName(), "UTF-8")));
  }

  /** Two stray quotation marks make one cell of all the rows between them. */
  private void checkEnclosedRows(List<String> cells, char delimiter) {
    for (String cell : cells) {
      if (cell.indexOf(delimiter) < 0) {
        continue;
      }
      InvalidDataException.require(
          cell.lines()
              .skip(1)
              .noneMatch(
                  line ->
                      line.chars().filter(character -> character == delimiter).count()
                          >= requiredColumns.size() - 1),
          "a quotation mark in this row is closed only in a later row; remove it, or write it twice inside a quoted cell");
    }
  }

  private List<String> parseHeader(List<String> cells) {
    InvalidDataException.require(
        !cells.getFirst().startsWith("<"),
        "this is XML, not CSV; the name of an ISO 20022 message must end in .xml");
    List<String> header =
        cells.stream().map(name -> name.toLowerCase(Locale.ROOT).replace(' ', '_')).toList();
    InvalidDataException.require(
        header.containsAll(requiredColumns),
        "the header is %s; expected the columns %s in the first row, separated by %s",
        cells,
        requiredColumns,
        statedDelimiter == null ? "commas, semicolons or tabs" : "\"" + statedDelimiter + "\"");
    for (String name : header) {
      InvalidDataException.require(
          name.isEmpty() || requiredColumns.contains(name) || optionalColumns.contains(name),
          "unknown column \"%s\"; the optional columns are %s",
          name,
          optionalColumns);
      InvalidDataException.require(
          name.isEmpty() || Collections.frequency(header, name) == 1,
          "column \"%s\" appears twice",
          name);
    }
    return header;
  }

  /**
   * Spreadsheets add empty columns without a name. A value in one means that cells have shifted.
   */
  private static Row parseRow(List<String> header, List<String> cells, char delimiter) {
    InvalidDataException.require(
        cells.size() == header.size(),
        "%d cells, but the header has %d",
        cells.size(),
        header.size());
    Map<String, String> values = new LinkedHashMap<>();
    for (int index = 0; index < cells.size(); index++) {
      InvalidDataException.require(
          !header.get(index).isEmpty() || cells.get(index).isEmpty(),
          "\"%s\" is in a column without a name",
          cells.get(index));
      values.put(header.get(index), cells.get(index));
    }
    return new Row(values, delimiter);
  }
}
