package org.zinnia.cli.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.cli.option.OutputOption;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.document.UnusedSequenceDocument;
import org.zinnia.protocol.document.Verdict;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.EpochHistory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "prove-unused",
    description = {
      "Write a proof, for 'zinnia verify', that a sequence number is unused at the last checkpoint, and whether it can still be used.",
      "Only the status UNUSABLE proves that a payment was not made. The file shows all gateways of the bank.",
      "Exit code 0: the file is written. 1: the number is used. 3: no replica has a proof."
    },
    footer =
        "  zinnia transfer prove-unused 7 --sender 0:1 --output unused.json --genesis genesis.json --gateway 0:2 --key gateway.key")
final class TransferProveUnusedCommand extends BaseCommand {
  private record FetchedDocument(UnusedSequenceDocument document, boolean isStale) {}

  @Parameters(paramLabel = "SEQUENCE", description = "The sequence number that 'submit' printed.")
  private Long sequence;

  @Option(
      names = "--sender",
      paramLabel = "BANK:INDEX",
      description = "The gateway, such as a revoked one of the caller's bank. Default: the caller.")
  private @Nullable String sender;

  @Mixin private OutputOption output;

  @Mixin private CallerOptions caller;

  @Override
  public Integer call() throws IOException {
    InvalidDataException.require(sequence >= 0, "sequence number %d is negative", sequence);
    int gatewayId = sender == null ? caller.getGatewayId() : IdParser.parseGatewayId(sender);
    try (ClientRuntime runtime = caller.createRuntime()) {
      FetchedDocument fetched = fetchDocument(runtime, gatewayId);
      UnusedSequenceDocument document = fetched.document;
      Verdict verdict =
          Documents.createVerdict(document, runtime.getHistory(), runtime.getHistory());
      List<String> lines = new ArrayList<>(verdict.findings().subList(0, 2));
      if (fetched.isStale) {
        lines.add("STALE: the log may have a later checkpoint.");
      }
      lines.add("Wrote " + output.createFile(document) + ".");
      printResult(
          createObject()
              .put("status", String.valueOf(verdict.sequenceStatus()))
              .put("gateway", Ids.formatGatewayId(gatewayId))
              .put("sequence", Long.toString(sequence))
              .put("epoch", document.header().epoch())
              .put("height", document.header().height())
              .put("stale", fetched.isStale)
              .put("file", output.file.toString()),
          lines);
    }
    return ExitCodes.SUCCESS;
  }

  private FetchedDocument fetchDocument(ClientRuntime runtime, int gatewayId) throws IOException {
    QueryClient queries = caller.createQueryClient(runtime);
    QueryClient.UnusedProof proof;
    QueryClient.TransferReading reading;
    try {
      queries.awaitCheckpoint();
      proof = queries.proveUnusedAtCheckpoint(gatewayId, sequence);
      reading =
          proof != null && proof.isPermanent() ? null : queries.getTransfer(gatewayId, sequence);
    } catch (InvalidDataException exception) {
      throw ResultCommand.describeRefusal(ExitCodes.UNAVAILABLE, exception);
    }
    if (reading != null) {
      throw new InvalidDataException(
          "sequence number %d is used, with the outcome %s; 'zinnia transfer get --receipt' writes its receipt, which proves non-payment if it is a final cancel or rejection"
              .formatted(sequence, reading.receipt().outcome()));
    }
    BlockHeader header =
        proof == null ? null : queries.getFinalHeader(proof.checkpoint().statement().getHeight());
    if (proof == null || header == null) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "no replica has a checkpoint of the newest epoch at which gateway %s is registered and sequence number %d is unused"
              .formatted(Ids.formatGatewayId(gatewayId), sequence));
    }
    EpochHistory history = runtime.getHistory();
    return new FetchedDocument(
        new UnusedSequenceDocument(
            history.getChainId(),
            gatewayId,
            sequence,
            header,
            proof.checkpoint(),
            proof.registry(),
            history.getRecords()),
        proof.isStale());
  }
}
