package org.zinnia.cli.consortium;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;

/** Handling of the files that travel between banks to collect signatures. */
public final class SignedFiles {
  private SignedFiles() {}

  /** Returns the result of {@code check}, and adds the name of {@code file} to its error. */
  public static <T> T verifyFile(Path file, Supplier<T> check) {
    try {
      return check.get();
    } catch (InvalidDataException exception) {
      throw new InvalidDataException(file + ": " + exception.getMessage());
    }
  }

  /**
   * Creates {@code outputFile}, or replaces {@code inputFile} if there is none. Returns the written
   * file.
   */
  public static Path writeCopy(Path inputFile, @Nullable Path outputFile, Document signed)
      throws IOException {
    if (outputFile == null) {
      Documents.write(inputFile, signed);
      return inputFile;
    }
    Documents.create(outputFile, signed);
    return outputFile;
  }
}
