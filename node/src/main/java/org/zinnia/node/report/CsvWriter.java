package org.zinnia.node.report;

import java.io.Writer;
import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.SequenceWriter;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvSchema;

/** Writes CSV with a header row, safe to open in a spreadsheet. */
public final class CsvWriter {
  private static final CsvMapper MAPPER = new CsvMapper();

  /**
   * A spreadsheet evaluates a cell that starts with one of these, also after white space. In many
   * locales it starts a cell at each semicolon or tab.
   */
  private static final Pattern FORMULA_START =
      Pattern.compile("(?U)(?:^|(?<=[^\\s][;\\t])|(?<=;))(?=[\\s\"]*[=+\\-@＝＋－＠])");

  private final SequenceWriter writer;

  public CsvWriter(Writer output, List<String> columns) {
    writer =
        MAPPER
            .writer(CsvSchema.emptySchema().withLineSeparator("\r\n"))
            .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .without(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .writeValues(output);
    writeRow(columns);
  }

  /** Returns {@code text} with an apostrophe before each part that a spreadsheet would evaluate. */
  public static String escapeFormula(String text) {
    boolean isPlain =
        !text.isEmpty()
            && Character.isLetterOrDigit(text.charAt(0))
            && text.indexOf(';') < 0
            && text.indexOf('\t') < 0;
    return isPlain ? text : FORMULA_START.matcher(text).replaceAll("'");
  }

  /** Numbers stay numbers, and text stays text. */
  public void writeRow(List<?> cells) {
    writer.write(
        cells.stream()
            .map(cell -> cell instanceof String text ? escapeFormula(text) : cell)
            .toArray());
  }

  /** Flushes the output, and leaves it open. */
  public void finishTable() {
    writer.close();
  }
}
