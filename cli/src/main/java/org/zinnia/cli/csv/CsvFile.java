package org.zinnia.cli.csv;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.zinnia.protocol.file.PendingFile;
import tools.jackson.databind.SequenceWriter;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvSchema;

/** A new UTF-8 CSV file with a header row, safe to open in a spreadsheet. */
public final class CsvFile implements Closeable {
  private static final CsvMapper MAPPER = new CsvMapper();

  /**
   * A spreadsheet evaluates a cell that starts with one of these, also after white space. In many
   * locales it starts a cell at each semicolon or tab.
   */
  private static final Pattern FORMULA_START =
      Pattern.compile("(?U)(?:^|(?<=[^\\s][;\\t])|(?<=;))(?=[\\s\"]*[=+\\-@＝＋－＠])");

  private final PendingFile file;
  private final SequenceWriter writer;

  public CsvFile(Path path, List<String> columns) throws IOException {
    file = new PendingFile(path);
    writer =
        MAPPER
            .writer(CsvSchema.emptySchema().withLineSeparator("\r\n"))
            .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .writeValues(file.getOutput());
    writeRow(columns);
  }

  /** Returns {@code text} with an apostrophe before each part that a spreadsheet would evaluate. */
  public static String escapeFormula(String text) {
    return FORMULA_START.matcher(text).replaceAll("'");
  }

  /** Numbers stay numbers, and text stays text. */
  public void writeRow(List<?> cells) {
    writer.write(
        cells.stream()
            .map(cell -> cell instanceof String text ? escapeFormula(text) : cell)
            .toArray());
  }

  public void publishFile() throws IOException {
    writer.close();
    file.publishFile();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
