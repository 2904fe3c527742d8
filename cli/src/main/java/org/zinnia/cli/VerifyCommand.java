package org.zinnia.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "verify",
    description = {
      "Verify a receipt, evidence or a reversal proof offline, and say which key signed what.",
      "Exit code 0: valid. 1: invalid."
    },
    footer = "  zinnia verify evidence.json --genesis genesis.json")
final class VerifyCommand extends BaseCommand {
  @Parameters(paramLabel = "FILE", description = "The file to verify.")
  private Path file;

  @Option(
      names = "--genesis",
      required = true,
      paramLabel = "FILE",
      description = "The genesis file, which is the only trusted input.")
  private Path genesisFile;

  @Override
  public Integer call() throws IOException {
    Genesis genesis = Documents.readGenesis(genesisFile);
    try {
      Document document = Documents.read(file);
      List<String> findings = Documents.verify(document, genesis);
      String type = Documents.getTypeName(document.getClass());
      ObjectNode json =
          createObject()
              .put("valid", true)
              .put("type", type)
              .put("chain_id", genesis.computeChainId().toHex());
      json.setAll(Documents.toJson(document).retain("culprits"));
      findings.forEach(json.putArray("findings")::add);
      printResult(json, Stream.concat(Stream.of("VALID " + type), findings.stream()).toList());
      return ExitCodes.SUCCESS;
    } catch (InvalidDataException exception) {
      printResult(
          createObject().put("valid", false).put("error", exception.getMessage()),
          "INVALID: " + exception.getMessage());
      return ExitCodes.INVALID;
    }
  }
}
