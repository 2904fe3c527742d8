package org.zinnia.cli.consortium;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.AdminKeyOption;
import org.zinnia.cli.option.GenesisOption;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GovernanceClient;
import org.zinnia.client.QueryClient;
import org.zinnia.client.grpc.Limits;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A command that signs log entries with a bank's admin key and waits for their receipts. */
public abstract class AdminEntryCommand extends BaseCommand {
  public static final String EXIT_CODES =
      "Exit code 0: applied. 1: rejected. 3: the outcome is unknown; it is safe to repeat the command.";

  @Mixin private AdminKeyOption adminKey;

  @Mixin private GenesisOption genesis;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for a receipt.")
  private int timeoutSeconds = 30;

  private String lastRefusal = "";

  /** Prints each outcome and returns the exit code. */
  public final int submitOperations(int bank, List<? extends Operation> operations)
      throws IOException, InterruptedException {
    SigningKey key = adminKey.readKey();
    try (ClientRuntime runtime = genesis.connectRuntime()) {
      EpochHistory history = runtime.getHistory();
      InvalidDataException.require(
          bank >= 0 && bank < history.getGenesis().members().size(), "there is no bank %d", bank);
      int adminId = Ids.createAdminId(bank);
      long firstSequence =
          new QueryClient(runtime, new Credentials(adminId, key)).findNextSequence(adminId);
      List<Entry> entries =
          IntStream.range(0, operations.size())
              .mapToObj(
                  index -> new EntryContent(adminId, firstSequence + index, operations.get(index)))
              .map(content -> Entry.sign(history.getChainId(), history.getEpoch(), content, key))
              .toList();
      return reportOutcomes(entries, collectReceipts(new GovernanceClient(runtime), entries));
    }
  }

  /** Stops at the first request that times out. */
  private Map<EntryContent, Receipt> collectReceipts(GovernanceClient client, List<Entry> entries)
      throws InterruptedException {
    Map<EntryContent, Receipt> receipts = new HashMap<>();
    for (int start = 0;
        start < entries.size() && receipts.size() >= start;
        start += Limits.MAXIMUM_ADMIN_ENTRY_COUNT) {
      if (start > 0) {
        printProgress(start + " of " + entries.size() + " entries are saved.");
      }
      List<Entry> request =
          entries.subList(
              start, Math.min(entries.size(), start + Limits.MAXIMUM_ADMIN_ENTRY_COUNT));
      receipts.putAll(
          client.submitAdminEntries(
              request, Duration.ofSeconds(timeoutSeconds), refusal -> lastRefusal = refusal));
    }
    return receipts;
  }

  private int reportOutcomes(List<Entry> entries, Map<EntryContent, Receipt> receipts) {
    ObjectNode json = createObject();
    ArrayNode results = json.putArray("entries");
    List<String> lines = new ArrayList<>();
    int exitCode = ExitCodes.SUCCESS;
    for (Entry entry : entries) {
      Receipt receipt = receipts.get(entry.content());
      String outcome = receipt == null ? "UNKNOWN" : receipt.outcome().name();
      ObjectNode operation = RecordMapper.toJson(entry.content().operation());
      results
          .addObject()
          .put("outcome", outcome)
          .put("sequence", Long.toString(entry.content().sequence()))
          .set("operation", operation);
      lines.add(
          outcome
              + ": "
              + operation.valueStream().map(JsonNode::asString).collect(Collectors.joining(" ")));
      exitCode =
          Math.max(
              exitCode,
              receipt == null
                  ? ExitCodes.UNAVAILABLE
                  : receipt.outcome() == Outcome.APPLIED ? ExitCodes.SUCCESS : ExitCodes.INVALID);
    }
    if (exitCode == ExitCodes.UNAVAILABLE) {
      printProgress(
          "No receipt within "
              + timeoutSeconds
              + " s. It is safe to repeat the command. "
              + lastRefusal);
    }
    printResult(json, lines);
    return exitCode;
  }
}
