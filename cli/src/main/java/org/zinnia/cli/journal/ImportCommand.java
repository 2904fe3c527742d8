package org.zinnia.cli.journal;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.ThrottledProgress;
import org.zinnia.cli.journal.legacy.JournalReader;
import org.zinnia.cli.journal.legacy.OldOrder;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.cli.option.WaitOptions;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "import",
    description = {
      "Bind the idempotency keys of a bank's old journals and order tables to their entries, so that a repeat pays nothing twice.",
      "Give all of them in one run, as any gateway of the bank that can pay. It pays nothing, changes no journal, and can be repeated.",
      "Exit code 0: all is final. 1: a journal is missing or invalid, or a key had another result. 3: not finished; repeat the command."
    },
    footer = ImportCommand.EXAMPLE)
final class ImportCommand extends BaseCommand {
  static final String EXAMPLE =
      "  zinnia journal import gateway.key.journal standby/journal --gateway 0:1 --key gateway.key --genesis genesis.json";

  @Parameters(paramLabel = "DIRECTORY", description = "A journal of release 0.1.0 to 0.3.0.")
  private @Nullable List<Path> directories;

  @Option(
      names = "--database",
      paramLabel = "FILE",
      description =
          "Also import and convert an order table. FILE has the properties url, driver_jar, user and password. Repeatable.")
  private @Nullable List<Path> databaseFiles;

  @Option(
      names = "--first-sequence",
      paramLabel = "BANK:INDEX=N",
      description =
          "After a refusal: confirms that no order of that gateway below this number will be repeated, unless a given journal has it. Repeatable.")
  private @Nullable Map<String, Long> firstSequences;

  @Option(names = "--dry-run", description = "Check and report, and send or convert nothing.")
  private boolean isDryRun;

  @Mixin private CallerOptions caller;

  @Mixin private WaitOptions wait;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (directories == null && databaseFiles == null && firstSequences == null) {
      throw new CommandException(
          ExitCodes.USAGE,
          "expected a DIRECTORY or --database, or --first-sequence if all journals are lost; a bank without keys needs only 'zinnia journal complete-import'");
    }
    int bank = Ids.getGatewayBank(caller.getGatewayId());
    if (caller.getGatewayId() == Ids.createAdminId(bank)) {
      throw new CommandException(
          ExitCodes.USAGE, "--gateway is the admin identity, expected a gateway that can pay");
    }
    Consumer<String> progress = new ThrottledProgress(this::printProgress);
    try (ClientRuntime runtime = caller.createRuntime()) {
      List<OldOrder> orders = readOrders(runtime.getHistory().getChainId(), bank);
      QueryClient queries = caller.withAllReplicas().createQueryClient(runtime);
      OldLog log = new OldLog(queries, bank, progress);
      ImportPlan plan = new ImportPlan(orders, log);
      requireAllOrders(log, plan);
      if (isDryRun) {
        return reportImport(plan, List.of(), "Nothing was sent.");
      }
      queries.awaitCheckpoint();
      boolean isComplete = queries.listGateways().getImportComplete();
      // An import that names the admin identity names no entry, and so is a cancel.
      Operation cancel =
          isComplete ? new Operation.Cancel() : new Operation.Import(Ids.createAdminId(bank), 0);
      try (GatewayClient client = caller.createClientBuilder(runtime).open()) {
        ImportSender sender = new ImportSender(client, cancel, plan, wait, progress);
        sender.sendPlan();
        Instant createdAt =
            Collections.min(List.of(log.getCheckpointTime(), sender.getEarliestTime()));
        for (OrderDatabase database : listDatabases()) {
          database.convertTables(createdAt);
        }
        sender.sendMarker();
        return reportImport(
            plan,
            sender.getFindings(),
            isComplete
                ? "All of it is final. The bank has completed its import before, so it can pay the unpaid orders at any time."
                : "All of it is final. Next, the bank's admin runs 'zinnia journal complete-import %d'."
                    .formatted(bank));
      }
    }
  }

  private List<OrderDatabase> listDatabases() {
    return databaseFiles == null
        ? List.of()
        : databaseFiles.stream().map(OrderDatabase::new).toList();
  }

  private List<OldOrder> readOrders(Digest chainId, int bank) throws IOException {
    List<OldOrder> orders = new ArrayList<>();
    for (Path directory : Objects.requireNonNullElse(directories, List.<Path>of())) {
      orders.addAll(JournalReader.readOrders(directory, chainId, bank));
    }
    for (OrderDatabase database : listDatabases()) {
      orders.addAll(database.readOrders(chainId, bank));
    }
    return orders;
  }

  /** An import is permanent, so a forgotten journal's payment could no longer win its key. */
  private void requireAllOrders(OldLog log, ImportPlan plan) {
    Map<Integer, Long> confirmed = new HashMap<>();
    if (firstSequences != null) {
      firstSequences.forEach(
          (gateway, sequence) -> confirmed.put(IdParser.parseGatewayId(gateway), sequence));
    }
    Map<Integer, MissingOrders.Gap> gaps =
        MissingOrders.findGaps(log, plan.getExplainedEntries(), confirmed);
    if (gaps.isEmpty()) {
      return;
    }
    StringJoiner descriptions = new StringJoiner("; ");
    StringJoiner options = new StringJoiner(" ");
    gaps.forEach(
        (gatewayId, gap) -> {
          descriptions.add(
              "%s, and up to %d earlier ones"
                  .formatted(Finding.describeEntry(gap.entry()), gap.lowerCount()));
          options.add(
              "--first-sequence %s=%d"
                  .formatted(
                      Ids.formatGatewayId(gatewayId), gap.entry().key().id().getSequence() + 1));
        });
    throw new CommandException(
        ExitCodes.INVALID,
        "the log has orders that no given journal or order table has: %s. Nothing was sent. Add every journal and order table, also a standby's. If those orders had no key, or their keys have expired or are lost, make sure that none will be repeated, and add %s"
            .formatted(descriptions, options));
  }

  private int reportImport(ImportPlan plan, List<Finding> ledgerFindings, String lastLine) {
    List<Finding> findings = new ArrayList<>(plan.getFindings());
    findings.addAll(ledgerFindings);
    long paidCount = plan.getImports().values().stream().filter(OldLog.Entry::isApplied).count();
    long failedCount = plan.getImports().size() - paidCount;
    long unpaidCount =
        findings.stream()
            .filter(
                finding ->
                    finding.kind() == Finding.Kind.UNPAID
                        || finding.kind() == Finding.Kind.REFERENCE_SHARED)
            .count();
    ObjectNode json =
        createObject()
            .put("finished", !isDryRun)
            .put("applied_count", paidCount)
            .put("failed_count", failedCount)
            .put("cancelled_count", plan.getCancels().size())
            .put("unpaid_count", unpaidCount)
            .put("failed_reference_count", plan.getFailedReferences().size());
    ArrayNode array = json.putArray("findings");
    List<String> lines = new ArrayList<>();
    for (Finding finding : findings) {
      array
          .addObject()
          .put("kind", finding.kind().name())
          .put("id", Objects.toString(finding.id(), null))
          .put("idempotency_key", finding.key())
          .put("detail", finding.detail());
      lines.add(finding.formatLine());
    }
    lines.add(
        "Keys in the log: %d applied, %d rejected or cancelled. Other orders: %d cancelled, %d unpaid."
            .formatted(paidCount, failedCount, plan.getCancels().size(), unpaidCount));
    if (!plan.getFailedReferences().isEmpty()) {
      lines.add(
          "References of failed orders, which no message can use as a UETR: %d."
              .formatted(plan.getFailedReferences().size()));
    }
    lines.add(lastLine);
    printResult(json, lines);
    return findings.stream().anyMatch(finding -> finding.kind() == Finding.Kind.ALREADY_USED)
        ? ExitCodes.INVALID
        : ExitCodes.SUCCESS;
  }
}
