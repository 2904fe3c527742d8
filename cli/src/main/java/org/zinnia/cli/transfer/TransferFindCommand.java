package org.zinnia.cli.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.FieldTable;
import org.zinnia.cli.base.Inputs;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.cli.payment.Payment;
import org.zinnia.cli.transfer.TimeOverlap.HeightRange;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "find",
    description = {
      "Find the final, applied transfers with a reference that the caller's bank sent or received.",
      "Without --from it searches 24 hours. Each result is verified, and more replicas than may be faulty confirm the list."
    },
    footer =
        "  zinnia transfer find eb6305c9-1f7f-49de-aed0-16487c27b42d --genesis genesis.json --gateway 0:1 --key gateway.key")
final class TransferFindCommand extends BaseCommand {
  private static final Duration DEFAULT_RANGE = Duration.ofHours(24);

  /** The payer chooses the reference, and can repeat it. */
  private static final int MAXIMUM_MATCH_COUNT = 10_000;

  @Parameters(paramLabel = "REFERENCE", description = "A UUID, such as a UETR.")
  private String reference;

  @Option(
      names = "--return",
      description = "Find the pacs.004 return of the payment with this UETR.")
  private boolean isReturn;

  @Mixin private TimeRange range;

  @Option(
      names = "--receipts",
      paramLabel = "DIR",
      description = "Write each receipt there, for 'zinnia verify'.")
  private @Nullable Path receiptDirectory;

  @Mixin private CallerOptions caller;

  @Override
  public Integer call() throws IOException, InterruptedException {
    UUID statedReference = Inputs.parseReference("reference", reference);
    UUID expectedReference =
        isReturn ? Payment.deriveReturnReference(statedReference) : statedReference;
    range.checkOrder();
    Instant start =
        range.from != null
            ? range.from
            : Objects.requireNonNullElseGet(
                    range.to, () -> Instant.now().truncatedTo(ChronoUnit.SECONDS))
                .minus(DEFAULT_RANGE);
    try (ClientRuntime runtime = caller.createRuntime()) {
      QueryClient client = caller.createQueryClient(runtime);
      long startHeight = TimeRange.findStartHeight(client, start);
      long finalHeight = client.findFinalHeight();
      long endHeight = Math.min(finalHeight, range.findEndHeight(client, finalHeight));
      List<Receipt> receipts = new ArrayList<>();
      TimeOverlap overlap =
          TimeOverlap.create(runtime, client, start.toEpochMilli(), range.getEndMillis());
      for (HeightRange heights :
          overlap.listCoveringRanges(new HeightRange(startHeight, endHeight), finalHeight)) {
        int previousCount = receipts.size();
        new ComparedScan(client, heights.startHeight(), heights.endHeight(), this::printProgress)
            .visitTransfers(
                caller.listReplicas(runtime),
                caller.countRequiredReplicas(runtime),
                () -> {
                  receipts.subList(previousCount, receipts.size()).clear();
                  return receipt -> addMatch(receipts, receipt, expectedReference, overlap);
                });
      }
      if (receipts.isEmpty()) {
        throw new CommandException(
            ExitCodes.UNAVAILABLE,
            "the range from %s has no final, applied transfer with reference %s; it may be earlier (see --from), pending or rejected"
                .formatted(start, expectedReference));
      }
      ObjectNode json = createObject();
      ArrayNode transfers = json.putArray("transfers");
      List<String> lines = new ArrayList<>();
      for (Receipt receipt : receipts) {
        ObjectNode transfer =
            describeTransfer(receipt).put("receipt_file", writeReceipt(receipt, runtime));
        transfers.add(transfer);
        lines.addAll(FieldTable.formatFields(transfer));
        lines.add("");
      }
      printResult(json, lines);
    }
    return ExitCodes.SUCCESS;
  }

  private static void addMatch(
      List<Receipt> receipts, Receipt receipt, UUID expectedReference, TimeOverlap overlap) {
    if (receipt.content().operation() instanceof Operation.Transfer transfer
        && transfer.reference().equals(expectedReference)
        && overlap.containsTime(receipt.blockProof().header().timestampMillis())) {
      InvalidDataException.require(
          receipts.size() < MAXIMUM_MATCH_COUNT,
          "more than %d transfers have the reference; narrow --from and --to",
          MAXIMUM_MATCH_COUNT);
      receipts.add(receipt);
    }
  }

  private @Nullable String writeReceipt(Receipt receipt, ClientRuntime runtime) throws IOException {
    if (receiptDirectory == null) {
      return null;
    }
    EntryContent content = receipt.content();
    Path file =
        Files.createDirectories(receiptDirectory)
            .resolve(
                "receipt-%d-%d-%d.json"
                    .formatted(
                        Ids.getGatewayBank(content.gatewayId()),
                        Ids.getGatewayIndex(content.gatewayId()),
                        content.sequence()));
    Documents.write(file, ReceiptDocument.of(receipt, runtime.getHistory()));
    return file.toString();
  }

  private static ObjectNode describeTransfer(Receipt receipt) {
    Operation.Transfer transfer = (Operation.Transfer) receipt.content().operation();
    BlockHeader header = receipt.blockProof().header();
    return createObject()
        .put("gateway", Ids.formatGatewayId(receipt.content().gatewayId()))
        .put("sequence", Long.toString(receipt.content().sequence()))
        .put("from", Ids.formatAccountId(transfer.debitAccount()))
        .put("to", Ids.formatAccountId(transfer.creditAccount()))
        .put("amount", Long.toString(transfer.amount()))
        .put("reference", transfer.reference().toString())
        .put("outcome", receipt.outcome().name())
        .put("finality", "FINAL")
        .put("height", header.height())
        .put("time", Instant.ofEpochMilli(header.timestampMillis()).toString());
  }
}
