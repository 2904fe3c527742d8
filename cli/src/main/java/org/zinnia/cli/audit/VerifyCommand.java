package org.zinnia.cli.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.history.audit.BundleFile;
import org.zinnia.history.audit.BundleManifest;
import org.zinnia.history.audit.BundleVerifier;
import org.zinnia.history.audit.CaseAudit;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.Verdict;
import org.zinnia.protocol.epoch.EpochHistory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "verify",
    description = {
      "Verify a receipt, evidence, a reversal proof, an unused sequence number or an incident bundle offline, and say which key signed what.",
      "Several files are one case: each is judged against the newest epoch record in any of them.",
      "Exit code 0: valid. 1: invalid, or the files disagree."
    },
    footer = {
      "  zinnia verify evidence.json --genesis genesis.json",
      "  zinnia verify incident-0.bundle receipts/*.json --genesis anchor.json"
    })
public final class VerifyCommand extends BaseCommand {
  @Parameters(paramLabel = "FILE", arity = "1..*", description = "The files to verify.")
  private List<Path> files;

  @Option(
      names = "--genesis",
      required = true,
      paramLabel = "FILE",
      description = "The genesis file or a trust anchor, which is the only trusted input.")
  private Path genesisFile;

  @Mixin private BundleOptions bundle;

  @Override
  public Integer call() throws IOException {
    int bundleCount = 0;
    for (Path file : files) {
      bundleCount += isBundle(file) ? 1 : 0;
    }
    if (bundleCount != 1 && bundle.hasReversalDirectory()) {
      throw new CommandException(
          ExitCodes.USAGE,
          "--reversals-dir requires an incident bundle, and only one, but %s has %d"
              .formatted(files, bundleCount));
    }
    EpochHistory anchor = Documents.readAnchor(genesisFile);
    FileVerdict verdict =
        files.size() == 1
            ? verifyFile(files.getFirst(), anchor, anchor, new CaseAudit(anchor))
            : verifyCase(anchor);
    printResult(verdict.json(), verdict.lines());
    return verdict.isValid() ? ExitCodes.SUCCESS : ExitCodes.INVALID;
  }

  private FileVerdict verifyCase(EpochHistory anchor) throws IOException {
    EpochHistory known = mergeRecords(anchor);
    CaseAudit audit = new CaseAudit(known);
    ObjectNode json = createObject().put("type", "case").put("epoch", known.getEpoch());
    ArrayNode results = json.putArray("files");
    List<String> lines = new ArrayList<>();
    int invalidCount = 0;
    for (Path file : files) {
      FileVerdict verdict = verifyFile(file, anchor, known, audit);
      invalidCount += verdict.isValid() ? 0 : 1;
      results.addObject().put("file", file.toString()).setAll(verdict.json());
      Collections.addAll(lines, "", file + ":");
      verdict.lines().forEach(line -> lines.add("  " + line));
    }
    List<String> findings = new ArrayList<>(audit.getDisagreements());
    findings.addAll(audit.describeClosedReceipts());
    findings.addAll(audit.describeLaterUses());
    findings.addAll(audit.describeCurrencies());
    if (!audit.listMissingIncidents().isEmpty()) {
      findings.add(
          "The case has no valid bundle for the incidents %s."
              .formatted(audit.listMissingIncidents()));
    }
    boolean agrees = audit.getDisagreements().isEmpty();
    json.put("valid", invalidCount == 0 && agrees).put("agree", agrees);
    audit.listMissingIncidents().forEach(json.putArray("missing_incidents")::add);
    findings.forEach(json.putArray("findings")::add);
    lines.addAll(0, findings);
    lines.addFirst(
        "%s case: %d of %d files are valid in epoch %d, and those %s."
            .formatted(
                invalidCount == 0 && agrees ? "VALID" : "INVALID",
                files.size() - invalidCount,
                files.size(),
                known.getEpoch(),
                agrees ? "agree" : "disagree"));
    return new FileVerdict(json, lines);
  }

  /** Returns the longest history of the files. Of two that contradict each other, the first. */
  private EpochHistory mergeRecords(EpochHistory anchor) throws IOException {
    EpochHistory known = anchor;
    for (Path file : files) {
      try {
        known =
            known.mergeRecords(
                isBundle(file)
                    ? BundleManifest.readFile(file).epochRecords()
                    : Documents.read(file).epochRecords());
      } catch (InvalidDataException _) {
        // The verification of this file fails with the same cause, and reports it.
      }
    }
    return known;
  }

  private FileVerdict verifyFile(
      Path file, EpochHistory anchor, EpochHistory known, CaseAudit audit) throws IOException {
    try {
      if (isBundle(file)) {
        BundleVerifier.Result result =
            bundle.verifyBundle(file, anchor, known, this::printProgress);
        audit.addBundle(file.toString(), result.manifest());
        return FileVerdict.ofBundle(result, anchor);
      }
      Document document = Documents.read(file);
      Verdict verdict = Documents.createVerdict(document, anchor, known);
      audit.addDocument(file.toString(), document, verdict);
      return FileVerdict.ofDocument(document, verdict, anchor);
    } catch (InvalidDataException exception) {
      return FileVerdict.ofError(exception);
    }
  }

  private static boolean isBundle(Path file) throws IOException {
    return Files.isRegularFile(file) && BundleFile.isBundle(file);
  }
}
