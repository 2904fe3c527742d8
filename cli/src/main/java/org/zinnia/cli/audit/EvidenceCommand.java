package org.zinnia.cli.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.GenesisOption;
import org.zinnia.cli.option.OperatorOptions;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Attribution;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.EvidenceDocument;
import org.zinnia.protocol.document.EvidenceSubmission;
import org.zinnia.protocol.document.Findings;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "evidence",
    description = "List, export and submit proofs of misbehavior.",
    subcommands = {
      EvidenceCommand.ListCulprits.class,
      EvidenceCommand.Export.class,
      EvidenceCommand.Submit.class
    },
    footer = "  zinnia evidence export evidence.json --config bank0/node.toml")
public final class EvidenceCommand extends BaseCommand {
  private static final String RESOURCE = "/v1/evidence";

  /**
   * Uses one node's operator API or, for an auditor who runs no node, the members' gateway APIs.
   */
  abstract static class EvidenceVerb extends BaseCommand {
    @Mixin OperatorOptions operator;

    @Option(
        names = "--genesis",
        paramLabel = "FILE",
        description = "Use the members' gateway APIs instead of an operator API.")
    private @Nullable Path genesisFile;

    /** Returns null if the operator API is to be used. */
    final @Nullable ClientRuntime createRuntime() throws IOException {
      if (genesisFile != null && operator.isSpecified()) {
        throw new CommandException(ExitCodes.USAGE, "--genesis excludes --operator and --config");
      }
      return genesisFile == null ? null : GenesisOption.createRuntime(genesisFile);
    }

    final EvidenceDocument fetchEvidence() throws IOException, InterruptedException {
      try (ClientRuntime runtime = createRuntime()) {
        if (runtime == null) {
          return Documents.parse(operator.getResource(RESOURCE), EvidenceDocument.class);
        }
        QueryClient client = new QueryClient(runtime, null);
        return EvidenceDocument.of(client.listProofs(), client.listEpochs());
      }
    }

    final void printCulprits(ObjectNode json, String heading, EvidenceDocument evidence)
        throws IOException {
      Attribution culprits = attributeCulprits(evidence);
      FileVerdict.addCulprits(json, culprits);
      List<String> lines = new ArrayList<>(List.of(heading));
      culprits.confirmed().forEach(culprit -> lines.add("  " + Findings.describeCulprit(culprit)));
      culprits
          .unconfirmed()
          .forEach(culprit -> lines.add("  " + Findings.describeUnconfirmedCulprit(culprit)));
      printResult(json.put("proof_count", evidence.proofs().size()), lines);
    }

    /** An operator trusts its own node's epoch records, and an auditor only its anchor. */
    private Attribution attributeCulprits(EvidenceDocument evidence) throws IOException {
      if (genesisFile == null) {
        return new Attribution(evidence.culprits(), List.of());
      }
      EpochHistory anchor = Documents.readAnchor(genesisFile);
      if (evidence.epochStart() == null && anchor.getFirstEpoch() == 0) {
        return Attribution.of(evidence.culprits(), evidence.mergeEpochs(anchor), anchor);
      }
      try (ClientRuntime runtime = GenesisOption.createRuntime(genesisFile)) {
        EpochHistory history = new QueryClient(runtime, null).listEpochs();
        // The prefix has the anchor's epochs, and can fetch the records that the anchor omits.
        return Attribution.of(
            evidence.culprits(),
            evidence.mergeEpochs(history),
            history.getPrefix(anchor.getEpoch()));
      }
    }
  }

  @Command(
      name = "list",
      description = "List the replicas that are proven faulty.",
      footer = "  zinnia evidence list --config bank0/node.toml")
  static final class ListCulprits extends EvidenceVerb {
    @Override
    public Integer call() throws IOException, InterruptedException {
      EvidenceDocument evidence = fetchEvidence();
      printCulprits(
          createObject(), "Replica keys proven faulty: " + evidence.culprits().size(), evidence);
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "export",
      description = "Write all proofs to a file that 'zinnia verify' checks offline.",
      footer = "  zinnia evidence export evidence.json --genesis genesis.json")
  static final class Export extends EvidenceVerb {
    @Parameters(paramLabel = "FILE", description = "The file to write.")
    private Path file;

    @Override
    public Integer call() throws IOException, InterruptedException {
      EvidenceDocument evidence = fetchEvidence();
      InvalidDataException.require(
          !evidence.culprits().isEmpty(),
          "no replica is proven faulty, so there is nothing to export");
      Documents.write(file, evidence);
      printCulprits(
          createObject().put("file", file.toString()),
          "Wrote " + file + " with proofs against:",
          evidence);
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "submit",
      description =
          "Present evidence, a reversal proof or a receipt. A receipt that conflicts with the open epoch stops writes. A conflicting saved receipt yields proofs.",
      footer = "  zinnia evidence submit receipt.json --config bank0/node.toml")
  static final class Submit extends EvidenceVerb {
    @Parameters(paramLabel = "FILE", description = "The file to present.")
    private Path file;

    @Override
    public Integer call() throws IOException, InterruptedException {
      Document document = Documents.read(file);
      try (ClientRuntime runtime = createRuntime()) {
        if (runtime == null) {
          int nodeEpoch =
              Documents.parseJson(operator.getResource("/v1/status")).path("epoch").asInt(0);
          operator.postResource(
              RESOURCE, Documents.format(EvidenceSubmission.omitKnownRecords(document, nodeEpoch)));
        } else {
          submitToMembers(runtime, document);
        }
      }
      EvidenceDocument evidence = fetchEvidence();
      printCulprits(
          createObject().put("accepted", true),
          "Accepted. Replica keys proven faulty so far: " + evidence.culprits().size(),
          evidence);
      return ExitCodes.SUCCESS;
    }

    private static void submitToMembers(ClientRuntime runtime, Document document) {
      QueryClient client = new QueryClient(runtime, null);
      boolean needsRecords = document.epochStart() != null;
      Documents.verify(document, needsRecords ? client.listEpochs() : runtime.getHistory());
      if (!(document instanceof ReceiptDocument)) {
        Documents.extractProofs(document).forEach(client::submitProof);
      }
      Receipt receipt = ReceiptDocument.findSavedReceipt(document);
      if (receipt != null) {
        client.submitReceipt(receipt);
      }
    }
  }
}
