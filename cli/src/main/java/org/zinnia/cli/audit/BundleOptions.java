package org.zinnia.cli.audit;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.FileTrees;
import org.zinnia.cli.base.ThrottledProgress;
import org.zinnia.history.audit.BundleVerifier;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.EpochHistory;
import picocli.CommandLine.Option;

/** The options that apply to an incident bundle, and its verification. */
final class BundleOptions {
  @Option(
      names = "--reversals-dir",
      paramLabel = "DIR",
      description = "For an incident bundle: write each bank's reverted entries to DIR/bank-N.csv.")
  private @Nullable Path reversalDirectory;

  @Option(
      names = "--scratch-dir",
      paramLabel = "DIR",
      description = "For an incident bundle: where to keep a copy of its blocks during the check.")
  private Path scratchRoot = Path.of(System.getProperty("java.io.tmpdir"));

  boolean hasReversalDirectory() {
    return reversalDirectory != null;
  }

  /** The CSV files appear only if the bundle is valid and its figures are confirmed. */
  BundleVerifier.Result verifyBundle(
      Path file, EpochHistory anchor, EpochHistory known, Consumer<String> progress)
      throws IOException {
    Path scratchDirectory = Files.createTempDirectory(scratchRoot, "zinnia-verify-");
    try (InputStream input = Files.newInputStream(file);
        ReversalFiles reversals = new ReversalFiles(reversalDirectory, anchor.getMembers())) {
      BundleVerifier.Result result =
          BundleVerifier.verifyBundle(
              input, anchor, known, scratchDirectory, new ThrottledProgress(progress), reversals);
      if (result.isConfirmed()) {
        reversals.publishFiles();
      } else if (reversalDirectory != null) {
        throw new InvalidDataException(
            "the bundle's figures rest on a closed epoch's keys, so no file is written to "
                + reversalDirectory
                + "; export the bundle again");
      }
      return result;
    } finally {
      FileTrees.deleteTree(scratchDirectory);
    }
  }
}
