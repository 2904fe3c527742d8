package org.zinnia.cli.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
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
import org.zinnia.client.UnavailableException;
import org.zinnia.node.report.ChangedPayment;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.document.ReversalDocument;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "find",
    description = {
      "Find the transfers with a reference that the caller's bank has paid or received. Each result is verified.",
      "With --from or --to it reads the blocks of that time, and also finds the bank's rejected and reverted attempts.",
      "Exit code 0: one is applied and final. 1: the range has only failed attempts. 3: none is found or final, or the replicas cannot tell."
    },
    footer =
        "  zinnia transfer find eb6305c9-1f7f-49de-aed0-16487c27b42d --genesis genesis.json --gateway 0:1 --key gateway.key")
final class TransferFindCommand extends BaseCommand {
  private static final Duration DEFAULT_RANGE = Duration.ofHours(24);

  /** The payer chooses the reference, and can repeat it. */
  private static final int MAXIMUM_MATCH_COUNT = 10_000;

  /**
   * @param isComplete false if some reverted attempts may be missing
   * @param indexFailure why a payment that is saved and not final may be missing, or null
   */
  private record Matches(
      List<Receipt> receipts,
      List<ReversalProof> reversals,
      boolean isComplete,
      @Nullable String indexFailure) {}

  @Parameters(
      paramLabel = "REFERENCE",
      description = "A UUID, such as a UETR, with or without hyphens.")
  private String reference;

  @Option(
      names = "--return",
      description = "Find the pacs.004 return of the payment with this UETR.")
  private boolean isReturn;

  @Mixin private TimeRange range;

  @Option(
      names = "--receipts",
      paramLabel = "DIR",
      description = "Write each receipt or reversal proof there, for 'zinnia verify'.")
  private @Nullable Path receiptDirectory;

  @Mixin private CallerOptions caller;

  @Override
  public Integer call() throws IOException, InterruptedException {
    UUID statedReference =
        Payment.requireReference("reference", Inputs.parseReference("reference", reference));
    UUID expectedReference =
        isReturn ? Payment.deriveReturnReference(statedReference) : statedReference;
    range.checkOrder();
    try (ClientRuntime runtime = caller.createRuntime()) {
      QueryClient client = caller.createQueryClient(runtime);
      Matches matches;
      try {
        matches =
            range.from == null && range.to == null
                ? new Matches(
                    client.findPaymentByReference(expectedReference).receipts(),
                    List.of(),
                    true,
                    null)
                : scanRange(runtime, client, expectedReference);
      } catch (InvalidDataException refusal) {
        throw ResultCommand.describeRefusal(ExitCodes.UNAVAILABLE, refusal);
      }
      if (matches.receipts.isEmpty() && matches.reversals.isEmpty()) {
        throw new CommandException(
            ExitCodes.UNAVAILABLE,
            "no transfer with the reference %s was found, which proves nothing: it may be pending, %s"
                .formatted(
                    expectedReference,
                    range.from == null && range.to == null
                        ? "rejected, or beyond the retention (see --from)"
                        : "or outside the range"));
      }
      return reportMatches(runtime, matches);
    }
  }

  private Matches scanRange(ClientRuntime runtime, QueryClient client, UUID expectedReference)
      throws IOException, InterruptedException {
    Instant start =
        range.from != null ? range.from : Objects.requireNonNull(range.to).minus(DEFAULT_RANGE);
    long startHeight = TimeRange.findStartHeight(client, start);
    long finalHeight = client.findFinalHeight();
    long endHeight = Math.min(finalHeight, range.findEndHeight(client, finalHeight));
    TimeOverlap overlap =
        TimeOverlap.create(runtime, client, start.toEpochMilli(), range.getEndMillis());
    Predicate<Receipt> isMatch =
        receipt ->
            receipt.content().operation() instanceof Operation.Transfer transfer
                && transfer.reference().equals(expectedReference)
                && overlap.containsTime(receipt.blockProof().header().timestampMillis());
    List<Receipt> receipts = new ArrayList<>();
    for (HeightRange heights :
        overlap.listCoveringRanges(new HeightRange(startHeight, endHeight), finalHeight)) {
      int previousCount = receipts.size();
      new ComparedScan(
              client,
              /* includesRejected= */ true,
              heights.startHeight(),
              heights.endHeight(),
              this::printProgress)
          .visitTransfers(
              caller.listReplicas(runtime),
              caller.countRequiredReplicas(runtime),
              () -> {
                receipts.subList(previousCount, receipts.size()).clear();
                return receipt -> {
                  if (isMatch.test(receipt)) {
                    addMatch(receipts, receipt);
                  }
                };
              });
    }
    List<ReversalProof> reversals = new ArrayList<>();
    boolean isComplete =
        runtime.getHistory().getEpoch() == 0
            || new ReversalScan(runtime, caller, client, this::printProgress)
                .visitReversals(
                    () -> proof -> isMatch.test(proof.displacedReceipt()),
                    proof -> addMatch(reversals, proof));
    // The scan ends at the final height, and the index also has the saved payments.
    String indexFailure = null;
    try {
      for (Receipt paid : client.findPaymentByReference(expectedReference).receipts()) {
        BlockHeader header = paid.blockProof().header();
        if (!isMatch.test(paid)) {
          printProgress(
              "Bank %d has paid the reference outside the range, at %s."
                  .formatted(
                      paid.content().getKey().getBank(),
                      Instant.ofEpochMilli(header.timestampMillis())));
        } else if (receipts.stream()
            .noneMatch(
                scanned ->
                    scanned.leafIndex() == paid.leafIndex()
                        && scanned.blockProof().header().equals(header))) {
          addMatch(receipts, paid);
        }
      }
    } catch (UnavailableException exception) {
      indexFailure = exception.getMessage();
    }
    return new Matches(receipts, reversals, isComplete, indexFailure);
  }

  private static <T> void addMatch(List<T> matches, T match) {
    if (matches.size() >= MAXIMUM_MATCH_COUNT) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "more than %d transfers have the reference; narrow --from and --to"
              .formatted(MAXIMUM_MATCH_COUNT));
    }
    matches.add(match);
  }

  private int reportMatches(ClientRuntime runtime, Matches matches) throws IOException {
    ObjectNode json = createObject();
    ArrayNode transfers = json.putArray("transfers");
    for (Receipt receipt : matches.receipts) {
      transfers.add(
          ResultCommand.describeTransfer(receipt)
              .put(
                  "receipt_file",
                  writeDocument(
                      formatFileName(receipt.content()),
                      ReceiptDocument.of(receipt, runtime.getHistory()))));
    }
    for (ReversalProof proof : matches.reversals) {
      ObjectNode transfer = ResultCommand.describeTransfer(proof.displacedReceipt());
      transfer.set("previous_outcome", transfer.get("outcome"));
      transfers.add(
          transfer
              .put("outcome", Disposition.REVERTED.name())
              .putNull("finality")
              .put(
                  "reversal_file",
                  writeDocument(
                      ChangedPayment.formatProofFileName(proof.displacedReceipt()),
                      ReversalDocument.of(proof, runtime.getHistory()))));
    }
    List<String> lines = new ArrayList<>();
    for (JsonNode transfer : transfers) {
      lines.addAll(FieldTable.formatFields(transfer));
      lines.add("");
    }
    if (range.from == null
        && range.to == null
        && matches.receipts.stream().anyMatch(receipt -> receipt.content().id().isSequence())) {
      json.put("may_omit_earlier_payments", true);
      lines.add(
          "Releases up to 0.3.0 could pay a reference several times, and this lists only each bank's newest payment. --from lists all of them.");
    }
    printResult(json, lines);
    if (!matches.isComplete) {
      printProgress(
          "Too few replicas confirm the list of reverted attempts, so it may be incomplete.");
    }
    List<Receipt> payments =
        matches.receipts.stream().filter(receipt -> receipt.outcome() == Outcome.APPLIED).toList();
    if (payments.stream().anyMatch(receipt -> receipt.blockProof().isFinal())) {
      return ExitCodes.SUCCESS;
    }
    if (payments.isEmpty() && matches.indexFailure != null) {
      printProgress(
          "A block that is not final can have paid the reference, and the replicas cannot tell: "
              + matches.indexFailure);
      return ExitCodes.UNAVAILABLE;
    }
    printProgress(
        payments.isEmpty()
            ? "Another attempt can be outside the range or still execute. Before you pay again, search from the first attempt until now, with --from alone. Keep the reference, but the ledger refuses its second payment only within the retention."
            : ResultCommand.NOT_FINAL_ADVICE);
    return payments.isEmpty() ? ExitCodes.INVALID : ExitCodes.UNAVAILABLE;
  }

  private static String formatFileName(EntryContent content) {
    return "receipt-%d-%d-%s.json"
        .formatted(
            Ids.getGatewayBank(content.gatewayId()),
            Ids.getGatewayIndex(content.gatewayId()),
            content.id());
  }

  /** Returns the file's path, or null without --receipts. */
  private @Nullable String writeDocument(String name, Document document) throws IOException {
    if (receiptDirectory == null) {
      return null;
    }
    Path file = Files.createDirectories(receiptDirectory).resolve(name);
    Documents.write(file, document);
    return file.toString();
  }
}
