package org.zinnia.cli.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.history.audit.BundleFile;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "verify",
    description = {
      "Verify a receipt, evidence, a reversal proof or an incident bundle offline, and say which key signed what.",
      "Exit code 0: valid. 1: invalid."
    },
    footer = "  zinnia verify evidence.json --genesis genesis.json")
public final class VerifyCommand extends BaseCommand {
  @Parameters(paramLabel = "FILE", description = "The file to verify.")
  private Path file;

  @Option(
      names = "--genesis",
      required = true,
      paramLabel = "FILE",
      description = "The genesis file, which is the only trusted input.")
  private Path genesisFile;

  @Mixin private BundleOptions bundle;

  @Override
  public Integer call() throws IOException {
    Genesis genesis = Documents.readGenesis(genesisFile);
    boolean isBundle = Files.isRegularFile(file) && BundleFile.isBundle(file);
    if (!isBundle && bundle.hasReversalDirectory()) {
      throw new CommandException(
          ExitCodes.USAGE, "--reversals-dir requires an incident bundle, and " + file + " is none");
    }
    try {
      ObjectNode json =
          createObject().put("valid", true).put("chain_id", genesis.computeChainId().toHex());
      List<String> findings =
          isBundle
              ? BundleOptions.describeResult(
                  bundle.verifyBundle(file, genesis, this::printProgress),
                  genesis,
                  json.put("type", "incident"))
              : verifyDocument(genesis, json);
      printResult(
          json,
          Stream.concat(Stream.of("VALID " + json.path("type").asString()), findings.stream())
              .toList());
      return ExitCodes.SUCCESS;
    } catch (InvalidDataException exception) {
      printResult(
          createObject().put("valid", false).put("error", exception.getMessage()),
          "INVALID: " + exception.getMessage());
      return ExitCodes.INVALID;
    }
  }

  /** Adds the result to {@code json} and returns it as text. */
  private List<String> verifyDocument(Genesis genesis, ObjectNode json) throws IOException {
    Document document = Documents.read(file);
    List<String> findings = Documents.verify(document, genesis);
    json.setAll(Documents.toJson(document).retain("type", "culprits"));
    findings.forEach(json.putArray("findings")::add);
    return findings;
  }
}
