package org.zinnia.cli.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.FingerprintOption;
import org.zinnia.history.audit.BundleVerifier;
import org.zinnia.history.audit.CaseAudit;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordFile;
import org.zinnia.protocol.document.Verdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.MissingRecordsException;
import org.zinnia.protocol.epoch.RecordSource;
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
      "Exit code 0: valid. 1: invalid, or the files disagree. 3: no verdict without a records file or a fingerprint."
    },
    footer = {
      "  zinnia verify evidence.json --genesis genesis.json",
      "  zinnia verify receipt.json --genesis genesis.json --records epochs.records",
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

  @Option(
      names = "--records",
      paramLabel = "FILE",
      description =
          "The file of 'zinnia trust records', whose newest epoch then counts. Default: the --genesis name plus .records, if it exists.")
  private @Nullable Path recordsFile;

  @Mixin private FingerprintOption fingerprint;
  @Mixin private BundleOptions bundle;

  @Override
  public Integer call() throws IOException {
    List<CaseFile> inputs = new ArrayList<>();
    for (Path file : files) {
      inputs.add(CaseFile.openFile(file));
    }
    long bundleCount = inputs.stream().filter(CaseFile::isBundle).count();
    if (bundleCount != 1 && bundle.hasReversalDirectory()) {
      throw new CommandException(
          ExitCodes.USAGE,
          "--reversals-dir requires an incident bundle, and only one, but %s has %d"
              .formatted(files, bundleCount));
    }
    RecordFile records =
        recordsFile == null ? RecordFile.ofAnchor(genesisFile) : new RecordFile(recordsFile);
    EpochHistory anchor = fingerprint.readAnchor(genesisFile).withRecordSource(records);
    EpochHistory known = anchor;
    if (recordsFile != null || Files.exists(records.path())) {
      EpochHistory loaded = records.loadHistory(anchor, 0);
      // Both use the loaded records, and no other file.
      anchor = anchor.withRecordSource(RecordSource.ofHistory(loaded));
      known = anchor.mergeHistory(loaded);
    }
    FingerprintOption.requireConfirmed(anchor, genesisFile);
    FileVerdict verdict =
        files.size() == 1
            ? verifyFile(inputs.getFirst(), anchor, known, new CaseAudit(known), true)
            : verifyCase(inputs, anchor, mergeRecords(inputs, known));
    printResult(verdict.json(), verdict.lines());
    return verdict.isValid() ? ExitCodes.SUCCESS : ExitCodes.INVALID;
  }

  private FileVerdict verifyCase(List<CaseFile> inputs, EpochHistory anchor, EpochHistory known)
      throws IOException {
    CaseAudit audit = new CaseAudit(known);
    ObjectNode json = createObject().put("type", "case").put("epoch", known.getEpoch());
    ArrayNode results = json.putArray("files");
    List<String> lines = new ArrayList<>();
    int invalidCount = 0;
    // The documents come first, so that a bundle's entries can be compared with their receipts.
    Map<Path, FileVerdict> verdicts = new HashMap<>();
    for (CaseFile input :
        inputs.stream().sorted(Comparator.comparing(CaseFile::isBundle)).toList()) {
      FileVerdict verdict = verifyFile(input, anchor, known, audit, invalidCount == 0);
      invalidCount += verdict.isValid() ? 0 : 1;
      verdicts.put(input.path(), verdict);
    }
    for (Path file : files) {
      FileVerdict verdict = Objects.requireNonNull(verdicts.get(file));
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
    if (audit.getFirstRecordedEpoch() > 0) {
      findings.add(
          "Without a records file, the incidents before epoch %d are unknown."
              .formatted(audit.getFirstRecordedEpoch()));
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
  private static EpochHistory mergeRecords(List<CaseFile> inputs, EpochHistory anchor)
      throws IOException {
    EpochHistory known = anchor;
    for (CaseFile input : inputs) {
      try {
        known = input.mergeEpochs(known);
      } catch (InvalidDataException _) {
        // The verification of this file fails with the same cause, and reports it.
      }
    }
    return known;
  }

  private FileVerdict verifyFile(
      CaseFile input,
      EpochHistory anchor,
      EpochHistory known,
      CaseAudit audit,
      boolean arePreviousValid)
      throws IOException {
    String name = input.path().toString();
    try {
      if (input.isBundle()) {
        BundleVerifier.Result result =
            bundle.verifyBundle(
                input.path(),
                anchor,
                known,
                this::printProgress,
                audit,
                arePreviousValid && audit.getDisagreements().isEmpty());
        return FileVerdict.ofBundle(result, anchor);
      }
      Document document = input.readDocument();
      Verdict verdict = Documents.createVerdict(document, anchor, known);
      audit.addDocument(name, document, verdict);
      return FileVerdict.ofDocument(document, verdict, anchor);
    } catch (MissingRecordsException exception) {
      throw new MissingRecordsException("no verdict for " + name + ": " + exception.getMessage());
    } catch (InvalidDataException exception) {
      return FileVerdict.ofError(exception);
    }
  }
}
