package org.zinnia.testbed.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.EvidenceDocument;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.testbed.check.CheckResult;
import tools.jackson.databind.node.ObjectNode;

/** Writes the reports, the genesis and the evidence of a checked run. */
public final class ReportWriter {
  private ReportWriter() {}

  public static void writeFiles(CheckResult result, Path outputDirectory) throws IOException {
    Path evidenceDirectory = Files.createDirectories(outputDirectory.resolve("evidence"));
    Documents.writeGenesis(outputDirectory.resolve("genesis.json"), result.history().getGenesis());
    List<Proof> proofs =
        result.proofs().stream()
            .sorted(Comparator.comparingInt(proof -> -proof.culprits().size()))
            .toList();
    Set<PublicKey> namedKeys = new HashSet<>();
    int fileCount = 0;
    for (Proof proof : proofs) {
      // Replicas find many proofs against the same keys.
      if (namedKeys.addAll(Proof.collectKeys(List.of(proof)))) {
        Documents.write(
            evidenceDirectory.resolve("proof-" + ++fileCount + ".json"),
            EvidenceDocument.of(List.of(proof), result.history()));
      }
    }
    ObjectNode json = JsonReport.createJson(result);
    Files.writeString(outputDirectory.resolve("report.json"), Documents.formatJson(json));
    Files.writeString(outputDirectory.resolve("report.html"), HtmlReport.renderPage(result, json));
  }
}
