package org.zinnia.cli.transfer;

import java.io.IOException;
import java.io.OutputStreamWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.FieldTable;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.cli.payment.LedgerHorizon;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.node.report.ChangedPayment;
import org.zinnia.node.report.ChangedPayments;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReversalDocument;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.file.PendingFile;
import org.zinnia.protocol.receipt.ReversalProof;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "reversals",
    description = {
      "List the changed payments of the caller's bank as CSV and camt.054, with a reversal proof for each.",
      "They are the reverted entries that the bank sent, and the credits to it that changed.",
      "Each proof is verified, and a majority of the replicas confirms the list."
    },
    footer =
        "  zinnia transfer reversals reversals --genesis genesis.json --gateway 0:1 --key gateway.key")
final class TransferReversalsCommand extends BaseCommand {
  @Parameters(
      paramLabel = "DIR",
      description = "Where to write the lists, and the proofs for 'zinnia verify'.")
  private Path directory;

  @Mixin private CallerOptions caller;

  private record Listing(Set<String> proofFiles, ChangedPayments payments, boolean isComplete) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ClientRuntime runtime = caller.createRuntime()) {
      int epoch = new QueryClient(runtime, null).listEpochs().getEpoch();
      Files.createDirectories(directory);
      Listing listing = collectProofs(runtime);
      ObjectNode json = createObject().put("epoch", epoch);
      listing.proofFiles.forEach(json.putArray("files")::add);
      ObjectNode counts = listing.payments.describeCounts();
      json.set("counts", counts);
      List<String> lines = new ArrayList<>(listing.proofFiles);
      lines.add(
          "Reverted transfers up to epoch %d: %d."
              .formatted(epoch, listing.payments.countTransfers()));
      lines.addAll(FieldTable.formatFields(counts));
      ObjectNode files = writeLists(listing.payments);
      lines.addAll(FieldTable.formatFields(files));
      long appliedCount = counts.path(ChangedPayment.Kind.NOW_APPLIED.name()).asLong();
      if (appliedCount > 0) {
        lines.add(
            "Rejected or cancelled before, and now applied: %d. Check first whether these were paid again."
                .formatted(appliedCount));
      }
      if (listing.payments.hasBookings()) {
        lines.add(ChangedPayments.REVERSAL_NOTE);
      }
      if (counts.path(ChangedPayment.Kind.UNCERTAIN.name()).asLong() > 0) {
        lines.add(ChangedPayments.UNCERTAIN_NOTE);
      }
      if (!listing.isComplete) {
        lines.add(
            "The list is incomplete: too few replicas confirm it, or they lack the blocks or the proofs of a saved branch. Repeat the command when the other replicas are back.");
      }
      printResult(json.put("complete", listing.isComplete).setAll(files), lines);
      return listing.isComplete ? ExitCodes.SUCCESS : ExitCodes.UNAVAILABLE;
    }
  }

  /** Replaces the lists of an earlier run, and returns their names. */
  private ObjectNode writeLists(ChangedPayments payments) throws IOException {
    Path csvPath = directory.resolve(ChangedPayments.CSV_FILE_NAME);
    Path notificationPath = directory.resolve(ChangedPayments.NOTIFICATION_FILE_NAME);
    Files.deleteIfExists(csvPath);
    Files.deleteIfExists(notificationPath);
    try (PendingFile file = new PendingFile(csvPath)) {
      payments.writeCsv(new OutputStreamWriter(file.getOutput(), StandardCharsets.UTF_8));
      file.publishFile();
    }
    if (payments.hasBookings()) {
      try (PendingFile file = new PendingFile(notificationPath)) {
        payments.writeNotification(
            new OutputStreamWriter(file.getOutput(), StandardCharsets.UTF_8));
        file.publishFile();
      }
    }
    return createObject()
        .put("csv_file", csvPath.toString())
        .put("notification_file", payments.hasBookings() ? notificationPath.toString() : null);
  }

  private Listing collectProofs(ClientRuntime runtime) throws IOException, InterruptedException {
    QueryClient client = caller.createQueryClient(runtime);
    Set<String> files = new LinkedHashSet<>();
    Horizon horizon = findHorizon(client);
    ChangedPayments payments =
        new ChangedPayments(
            Ids.getGatewayBank(caller.getGatewayId()),
            runtime.getHistory().getGenesis(),
            Objects.requireNonNullElse(horizon, Horizon.ZERO),
            new AccountCurrencies(runtime.getHistory().getGenesis(), client)::findCurrency);
    boolean isComplete =
        new ReversalScan(runtime, caller, client, this::printProgress)
            .visitReversals(
                () -> {
                  Consumer<ReversalProof> openingTracker = payments.createOpeningTracker();
                  return proof -> {
                    openingTracker.accept(proof);
                    return payments.isEntryOfBank(proof);
                  };
                },
                proof -> {
                  Path file =
                      directory.resolve(
                          ChangedPayment.formatProofFileName(proof.displacedReceipt()));
                  Documents.write(file, ReversalDocument.of(proof, runtime.getHistory()));
                  files.add(file.toString());
                  payments.addProof(proof);
                });
    return new Listing(files, payments, isComplete && horizon != null);
  }

  private @Nullable Horizon findHorizon(QueryClient client) {
    try {
      return LedgerHorizon.fetchHorizon(client);
    } catch (UnavailableException exception) {
      printProgress("It is unknown what the ledger has forgotten: " + exception.getMessage());
      return null;
    }
  }
}
