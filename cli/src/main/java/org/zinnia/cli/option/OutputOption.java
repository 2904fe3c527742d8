package org.zinnia.cli.option;

import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import picocli.CommandLine.Option;

/** The option that names a new file. */
public final class OutputOption {
  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The file to create.")
  public Path file;

  /** Returns the file. It never replaces an existing one. */
  public Path createFile(Document document) throws IOException {
    Documents.create(file, document);
    return file;
  }
}
