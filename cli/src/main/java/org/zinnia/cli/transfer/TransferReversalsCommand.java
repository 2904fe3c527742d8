package org.zinnia.cli.transfer;

import java.io.IOException;
import java.io.OutputStreamWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.FieldTable;
import org.zinnia.cli.base.ThrottledProgress;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.EventFeed;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.node.report.ChangedPayment;
import org.zinnia.node.report.ChangedPayments;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReversalDocument;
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

  private interface ProofVisitor {
    void visitProof(ReversalProof proof) throws IOException;
  }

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
    ChangedPayments payments =
        new ChangedPayments(
            Ids.getGatewayBank(caller.getGatewayId()),
            runtime.getHistory().getGenesis(),
            new AccountCurrencies(runtime.getHistory().getGenesis(), client)::findCurrency);
    ReversalTally tally = new ReversalTally(caller.countMajority(runtime));
    List<Integer> banks = caller.listReplicas(runtime);
    List<RuntimeException> failures = new ArrayList<>();
    boolean isOwnListIncomplete = false;
    for (int index = 0; index < banks.size() && !tally.isComplete(); index++) {
      int bank = banks.get(index);
      Consumer<ReversalProof> openingTracker = payments.createOpeningTracker();
      ProofVisitor visitor =
          proof -> {
            openingTracker.accept(proof);
            if (payments.isEntryOfBank(proof) && tally.addProof(bank, proof)) {
              Path file =
                  directory.resolve(ChangedPayment.formatProofFileName(proof.displacedReceipt()));
              Documents.write(file, ReversalDocument.of(proof, runtime.getHistory()));
              files.add(file.toString());
              payments.addProof(proof);
            }
          };
      try {
        if (visitProofs(client.atBank(bank), visitor)) {
          tally.completeList(bank);
        } else {
          isOwnListIncomplete |= bank == Ids.getGatewayBank(caller.getGatewayId());
        }
      } catch (UnavailableException | CommandException exception) {
        failures.add(exception);
      }
    }
    if (failures.size() == banks.size()) {
      throw failures.getFirst();
    }
    return new Listing(files, payments, tally.isComplete() && !isOwnListIncomplete);
  }

  /**
   * Returns whether the replica's list is complete. A final feed has only the reverted entries and
   * the openings, and delivers them before its first block.
   */
  private boolean visitProofs(QueryClient client, ProofVisitor visitor)
      throws IOException, InterruptedException {
    ThrottledProgress progress = new ThrottledProgress(this::printProgress);
    long proofCount = 0;
    try (FeedScan feed = new FeedScan(client.watchEventsWithOpenings(), 0)) {
      EventFeed.Batch batch;
      do {
        batch = feed.readBatch();
        if (batch.isStale()) {
          throw new CommandException(
              ExitCodes.UNAVAILABLE,
              "the replica has not finished its epoch change, or is cut off; repeat the command when it is ACTIVE");
        }
        for (ReversalProof proof : batch.reversals()) {
          try {
            visitor.visitProof(proof);
          } catch (UnavailableException | CommandException exception) {
            // This is no failure of the replica, and the next one's list would not repeat the
            // entry.
            throw new IOException(exception.getMessage(), exception);
          }
        }
        proofCount += batch.reversals().size();
        progress.accept("Read " + proofCount + " proofs from replica " + batch.replicaBank());
      } while (batch.hasMoreReversals() && batch.completeHeight() == 0);
      return !batch.hasMoreReversals();
    }
  }
}
