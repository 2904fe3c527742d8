package org.zinnia.cli.consortium;

import java.nio.file.Path;
import java.util.function.Supplier;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.MissingRecordsException;

/** Handling of the files that travel between banks to collect signatures. */
public final class SignedFiles {
  private SignedFiles() {}

  /** Returns the result of {@code check}, and adds the name of {@code file} to its error. */
  public static <T> T verifyFile(Path file, Supplier<T> check) {
    try {
      return check.get();
    } catch (MissingRecordsException exception) {
      throw new MissingRecordsException(file + ": " + exception.getMessage());
    } catch (InvalidDataException exception) {
      throw new InvalidDataException(file + ": " + exception.getMessage());
    }
  }
}
