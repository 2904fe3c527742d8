package org.zinnia.cli.audit;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.FileTrees;
import org.zinnia.cli.base.ThrottledProgress;
import org.zinnia.history.audit.BundleVerifier;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.document.RecordMapper;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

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

  /** The CSV files appear only if the bundle is valid. */
  BundleVerifier.Result verifyBundle(Path file, Genesis genesis, Consumer<String> progress)
      throws IOException {
    Path scratchDirectory = Files.createTempDirectory(scratchRoot, "zinnia-verify-");
    try (InputStream input = Files.newInputStream(file);
        ReversalFiles reversals = new ReversalFiles(reversalDirectory, genesis)) {
      BundleVerifier.Result result =
          BundleVerifier.verifyBundle(
              input, genesis, scratchDirectory, new ThrottledProgress(progress), reversals);
      reversals.publishFiles();
      return result;
    } finally {
      FileTrees.deleteTree(scratchDirectory);
    }
  }

  /** Adds the verified figures to {@code json} and returns them as text. */
  static List<String> describeResult(
      BundleVerifier.Result result, Genesis genesis, ObjectNode json) {
    ArrayNode culprits = json.put("incident", result.manifest().incident()).putArray("culprits");
    result.culprits().forEach(culprit -> culprits.add(RecordMapper.toJson(culprit)));
    json.set("summary", RecordMapper.toJson(result.manifest().summary()))
        .put("checksum", result.checksum().toHex());
    result.findings().forEach(json.putArray("findings")::add);
    List<String> lines = new ArrayList<>(result.findings());
    lines.addAll(
        IncidentText.formatNetChanges(
            result.manifest().summary(), bank -> genesis.members().get(bank).name()));
    lines.add("Checksum: " + result.checksum().toHex());
    return lines;
  }
}
