package org.zinnia.cli.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.GenesisOption;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.document.ReversalDocument;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "receipt",
    description = "Maintain stored receipts.",
    subcommands = ReceiptCommand.Finalize.class,
    footer = "  zinnia receipt finalize receipt.json --genesis genesis.json")
public final class ReceiptCommand extends BaseCommand {

  @Command(
      name = "finalize",
      description = {
        "Add the proof that a stored receipt's block is final, also after its epoch has closed.",
        "In a reversal proof, this applies to the current receipt.",
        "Exit code 0: final. 1: invalid or displaced. 3: no replica can prove either yet."
      },
      footer = "  zinnia receipt finalize receipt.json --genesis genesis.json")
  static final class Finalize extends BaseCommand {
    @Parameters(paramLabel = "FILE", description = "A receipt or a reversal proof.")
    private Path file;

    @Option(
        names = "--output",
        paramLabel = "FILE",
        description = "The file to write. Default: replace FILE.")
    private @Nullable Path outputFile;

    @Mixin private GenesisOption genesis;

    @Override
    public Integer call() throws IOException {
      Document document = Documents.read(file);
      Receipt receipt = selectReceipt(document);
      try (ClientRuntime runtime = genesis.connectRuntime()) {
        Documents.verify(document, runtime.getHistory());
        Receipt finalReceipt = fetchFinalReceipt(receipt, runtime);
        Path target = Objects.requireNonNullElse(outputFile, file);
        Documents.write(target, replaceReceipt(document, finalReceipt, runtime.getHistory()));
        boolean isPermanent = finalReceipt.getEpoch() < runtime.getHistory().getEpoch();
        printResult(
            createObject()
                .put("file", target.toString())
                .put("finality", BlockVerdict.FINAL.name())
                .put("permanent", isPermanent),
            isPermanent
                ? "Wrote %s. It verifies as final in every later epoch.".formatted(target)
                : "Wrote %s. It verifies as final until epoch %d closes; repeat this command then."
                    .formatted(target, finalReceipt.getEpoch()));
        return ExitCodes.SUCCESS;
      }
    }

    private Receipt selectReceipt(Document document) {
      return switch (document) {
        case ReceiptDocument stored -> stored.receipt();
        case ReversalDocument(_, _, ReversalProof(_, _, _, Receipt current), _, _)
            when current != null ->
            current;
        default ->
            throw new InvalidDataException(
                file + " is neither a receipt nor a reversal proof with a current receipt");
      };
    }

    private Receipt fetchFinalReceipt(Receipt receipt, ClientRuntime runtime) {
      if (isFinal(receipt, runtime)) {
        return receipt;
      }
      QueryClient.ReceiptStatus status = new QueryClient(runtime, null).submitReceipt(receipt);
      InvalidDataException.require(
          status == null || status.reversal() == null,
          "the recovery of epoch %d displaced the receipt's block; 'zinnia transfer reversals' writes the proof",
          receipt.getEpoch());
      Receipt proven = status == null ? null : status.inHistory();
      if (proven == null || !isFinal(proven, runtime)) {
        throw new CommandException(
            ExitCodes.UNAVAILABLE,
            "no replica can prove yet that the block at height %d is final; %s is unchanged"
                .formatted(receipt.blockProof().header().height(), file));
      }
      return proven;
    }

    private static boolean isFinal(Receipt receipt, ClientRuntime runtime) {
      return runtime.getHistory().classifyBlockProof(receipt.blockProof()) == BlockVerdict.FINAL;
    }

    private static Document replaceReceipt(
        Document document, Receipt receipt, EpochHistory history) {
      return document instanceof ReversalDocument(_, _, ReversalProof reversal, _, _)
          ? ReversalDocument.of(
              new ReversalProof(
                  reversal.displacedReceipt(), reversal.displacement(), reversal.proofs(), receipt),
              history)
          : ReceiptDocument.of(receipt, history);
    }
  }
}
