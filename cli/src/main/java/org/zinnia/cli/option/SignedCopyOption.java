package org.zinnia.cli.option;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.file.UpdateLock;
import picocli.CommandLine.Option;

/** The option that says where a document goes once it has one more signature. */
public final class SignedCopyOption {
  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Create this signed copy instead of changing FILE.")
  private @Nullable Path outputFile;

  /** Runs {@code command}, which reads {@code inputFile} and calls {@link #writeCopy}. */
  public int runExclusively(Path inputFile, UpdateLock.Update<Integer> command) throws IOException {
    return outputFile == null
        ? UpdateLock.runMultiUserUpdate(inputFile.toRealPath(), command)
        : command.updateFile();
  }

  /** Creates the copy, or replaces {@code inputFile} if there is none. Returns the written file. */
  public Path writeCopy(Path inputFile, Document signed) throws IOException {
    if (outputFile == null) {
      Documents.write(inputFile, signed);
      return inputFile;
    }
    Documents.create(outputFile, signed);
    return outputFile;
  }
}
