package org.zinnia.cli.audit;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.FileTrees;
import org.zinnia.cli.base.ThrottledProgress;
import org.zinnia.history.audit.BundleVerifier;
import org.zinnia.history.audit.CaseAudit;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;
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

  /**
   * The CSV files appear only if the other files of the case and the bundle are valid, and its
   * figures are confirmed.
   */
  BundleVerifier.Result verifyBundle(
      Path file,
      EpochHistory anchor,
      EpochHistory known,
      Consumer<String> progress,
      CaseAudit audit,
      boolean isCaseValid)
      throws IOException {
    Path scratchDirectory = Files.createTempDirectory(scratchRoot, "zinnia-verify-");
    try (InputStream input = Files.newInputStream(file);
        ReversalFiles reversals = new ReversalFiles(reversalDirectory, anchor.getMembers())) {
      Set<Digest> revertedResults = new HashSet<>();
      BundleVerifier.Result result =
          BundleVerifier.verifyBundle(
              input,
              anchor,
              known,
              scratchDirectory,
              new ThrottledProgress(progress),
              reversals.andThen(
                  reversal -> {
                    ResultReader.Result previous = reversal.entry().previous();
                    Digest resultHash = previous.getContent().hashResult(previous.getOutcome());
                    if (audit.hasClosedResult(resultHash)) {
                      revertedResults.add(resultHash);
                    }
                  }));
      if (!result.isConfirmed() && reversalDirectory != null) {
        throw new InvalidDataException(
            "the bundle's figures rest on a closed epoch's keys, so no file is written to "
                + reversalDirectory
                + "; export the bundle again");
      }
      if (isCaseValid) {
        reversals.publishFiles();
      }
      audit.addBundle(file.toString(), result, revertedResults);
      return result;
    } finally {
      FileTrees.deleteTree(scratchDirectory);
    }
  }
}
