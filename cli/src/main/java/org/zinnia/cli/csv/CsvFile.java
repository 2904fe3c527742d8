package org.zinnia.cli.csv;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.zinnia.node.report.CsvWriter;
import org.zinnia.protocol.file.PendingFile;

/** A new UTF-8 file that a {@link CsvWriter} fills. */
public final class CsvFile implements Closeable {
  private final PendingFile file;
  private final CsvWriter writer;

  public CsvFile(Path path, List<String> columns) throws IOException {
    file = new PendingFile(path);
    writer =
        new CsvWriter(new OutputStreamWriter(file.getOutput(), StandardCharsets.UTF_8), columns);
  }

  public void writeRow(List<?> cells) {
    writer.writeRow(cells);
  }

  public void publishFile() throws IOException {
    writer.finishTable();
    file.publishFile();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
