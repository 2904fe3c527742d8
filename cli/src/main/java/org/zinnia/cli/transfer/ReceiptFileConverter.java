package org.zinnia.cli.transfer;

import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Refuses a {@code --receipt} that names another kind of file, while nothing has been sent. */
final class ReceiptFileConverter implements ITypeConverter<Path> {
  @Override
  public Path convert(String value) {
    Path file = Path.of(value);
    try {
      Documents.resolveOutput(file, ReceiptDocument.class);
      return file;
    } catch (IOException exception) {
      throw new TypeConversionException(file + " exists, and is not a readable receipt file");
    }
  }
}
