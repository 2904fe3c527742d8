package org.zinnia.cli.operations;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.FieldTable;
import org.zinnia.cli.consortium.SeatReleases;
import org.zinnia.cli.option.GenesisOption;
import org.zinnia.cli.option.OperatorOptions;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GovernanceClient;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.io.MonotonicClock;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.operator.ReleaseReport;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.epoch.EpochHistory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "status",
    description = "Show the state of one node, or of every member's replica.",
    footer = {
      "  zinnia status --config bank0/node.toml",
      "  zinnia status --all --genesis genesis.json --watch"
    })
public final class StatusCommand extends BaseCommand {
  private static final long WATCH_INTERVAL_MILLIS = 1_000;

  /** The timeout of the library's calls. A failure that takes less time is no timeout. */
  private static final long CALL_TIMEOUT_MILLIS = 5_000;

  private static final String ROW_FORMAT =
      "%-5s %-14s %5s %10s %10s %10s %-8s %-10s %-10s %-20s %s";

  @Mixin private OperatorOptions operator;

  @Option(
      names = "--all",
      description = "Ask every member's gateway API. Requires --genesis or --config.")
  private boolean asksAllMembers;

  @Option(names = "--genesis", paramLabel = "FILE", description = "The genesis file, for --all.")
  private @Nullable Path genesisFile;

  @Option(names = "--watch", description = "Repeat every second until Ctrl-C.")
  private boolean isWatching;

  /** On a busy machine, class loading and the TLS handshake can exceed the first timeout. */
  private int attemptCount = 3;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ClientRuntime runtime =
        asksAllMembers ? GenesisOption.createRuntime(selectAnchorFile()) : null) {
      while (true) {
        try {
          int exitCode = runtime == null ? printNodeStatus() : printMemberStatuses(runtime);
          if (!isWatching) {
            return exitCode;
          }
        } catch (CommandException exception) {
          if (!isWatching) {
            throw exception;
          }
          printProgress(String.valueOf(exception.getMessage()));
        }
        attemptCount = 1;
        Thread.sleep(WATCH_INTERVAL_MILLIS);
        printProgress("");
      }
    }
  }

  private Path selectAnchorFile() throws IOException {
    if (genesisFile != null) {
      return genesisFile;
    }
    NodeConfig config = operator.readConfig();
    if (config == null) {
      throw new CommandException(ExitCodes.USAGE, "--all requires --genesis or --config");
    }
    return config.genesisFile();
  }

  private int printNodeStatus() throws IOException, InterruptedException {
    JsonNode status = Documents.parseJson(operator.getResource("/v1/status"));
    printResult(status, FieldTable.formatFields(status));
    return ExitCodes.SUCCESS;
  }

  /** A newer epoch can have other banks and addresses, so it makes the command ask again. */
  private ArrayNode fetchCurrentStatuses(ClientRuntime runtime) {
    int knownEpoch = runtime.getHistory().getEpoch();
    ArrayNode members = fetchMemberStatuses(runtime);
    if (members.valueStream().noneMatch(member -> member.path("epoch").asInt(0) > knownEpoch)) {
      return members;
    }
    try {
      new QueryClient(runtime, null).listEpochs();
    } catch (UnavailableException | InvalidDataException exception) {
      // A status is needed most when replicas fail. Any records that were verified remain.
    }
    return runtime.getHistory().getEpoch() > knownEpoch ? fetchMemberStatuses(runtime) : members;
  }

  private ArrayNode fetchMemberStatuses(ClientRuntime runtime) {
    ArrayNode members = createObject().arrayNode();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, runtime.getHistory().getBankCount())
          .mapToObj(
              bank ->
                  CompletableFuture.supplyAsync(() -> fetchMemberStatus(runtime, bank), executor))
          .toList()
          .forEach(member -> members.add(member.join()));
    }
    return members;
  }

  private int printMemberStatuses(ClientRuntime runtime) {
    ArrayNode members = fetchCurrentStatuses(runtime);
    List<String> lines = new ArrayList<>();
    lines.add(
        ROW_FORMAT.formatted(
            "BANK",
            "STATE",
            "EPOCH",
            "HEIGHT",
            "FINAL",
            "CHECKPOINT",
            "SIGNING",
            "RELEASE",
            "STAGED",
            "NAME",
            "REASON"));
    for (JsonNode member : members) {
      lines.add(
          ROW_FORMAT
              .formatted(
                  Stream.of(
                          "bank",
                          "state",
                          "epoch",
                          "height",
                          "final_height",
                          "checkpoint_height",
                          "signing",
                          "running_release/name",
                          "staged_release/name",
                          "name",
                          "reason")
                      .map(field -> member.at("/" + field).asString("-"))
                      .toArray())
              .stripTrailing());
    }
    if (runtime.findEpochConflict() != null) {
      members
          .valueStream()
          .filter(member -> member.path("epoch").asInt(0) > 0)
          .map(
              member ->
                  "Bank %s follows the decision %s."
                      .formatted(
                          member.path("bank").asString(), member.path("decision_hash").asString()))
          .forEach(lines::add);
    }
    printResult(createObject().set("members", members), lines);
    return members.valueStream().anyMatch(member -> member.has("height"))
        ? ExitCodes.SUCCESS
        : ExitCodes.UNAVAILABLE;
  }

  /** Repeats a call that has timed out. Its connection is still being established, or ready. */
  private Wire.GetStatusResponse fetchStatusWithRetries(
      ClientRuntime runtime, int bank, ReplicaIdentity replica) {
    long firstMillis = MonotonicClock.getMillis();
    for (int attempt = 1; ; attempt++) {
      try {
        return fetchStatus(runtime, bank, replica);
      } catch (UnavailableException exception) {
        long endMillis = MonotonicClock.getMillis();
        if (endMillis - firstMillis < CALL_TIMEOUT_MILLIS) {
          throw exception;
        }
        // The timeout of the TLS handshake can end a later attempt early.
        if (attempt == attemptCount) {
          throw new UnavailableException(
              "No answer within %d s. The replica can be stopped, cut off or overloaded."
                  .formatted((endMillis - firstMillis) / 1_000));
        }
      }
    }
  }

  /**
   * Two successors of an epoch stop all queries, and the banks then need the statuses to choose
   * one.
   */
  private static Wire.GetStatusResponse fetchStatus(
      ClientRuntime runtime, int bank, ReplicaIdentity replica) {
    try {
      return new QueryClient(runtime, null).atBank(bank).getStatus();
    } catch (UnavailableException | InvalidDataException exception) {
      Wire.GetStatusResponse status =
          runtime.findEpochConflict() == null
              ? null
              : new GovernanceClient(runtime).collectStatuses(Map.of(bank, replica)).get(bank);
      if (status == null) {
        throw exception;
      }
      return status;
    }
  }

  private ObjectNode fetchMemberStatus(ClientRuntime runtime, int bank) {
    EpochHistory history = runtime.getHistory();
    ObjectNode json =
        createObject().put("bank", bank).put("name", history.getMembers().get(bank).name());
    ReplicaIdentity replica = null;
    for (int epoch = history.getEpoch(); epoch >= 0 && replica == null; epoch--) {
      replica = history.getCommittee(epoch).getSeats().get(bank);
    }
    if (replica == null) {
      return json.put("state", "NO_SEAT").put("reason", "This bank has never had a replica.");
    }
    try {
      Wire.GetStatusResponse status = fetchStatusWithRetries(runtime, bank, replica);
      ReleaseReport.addReleases(json, SeatReleases.decodeReleases(status));
      return json.put("state", status.getView().getState().name().replace("REPLICA_STATE_", ""))
          .put("since", Instant.ofEpochMilli(status.getSinceMillis()).toString())
          .put("reason", status.getReason())
          .put("next_action", status.getNextAction())
          .put("writable", status.getWritable())
          .put("stale", status.getView().getStale())
          .put("signing", status.getSigning())
          .put("epoch", status.getView().getEpoch())
          .put(
              "decision_hash",
              HexFormat.of().formatHex(status.getView().getDecisionHash().toByteArray()))
          .put("height", status.getView().getHeight())
          .put("final_height", status.getFinalHeight())
          .put("finality_delayed", status.getView().getFinalityDelayed())
          .put("checkpoint_height", status.getCheckpointHeight());
    } catch (UnavailableException | InvalidDataException exception) {
      return json.put("state", "UNREACHABLE").put("reason", exception.getMessage());
    }
  }
}
