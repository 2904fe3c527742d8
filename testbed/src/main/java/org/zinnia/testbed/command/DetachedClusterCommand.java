package org.zinnia.testbed.command;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.record.StatusSample;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A command about the replicas of this machine that outlive the command that started them. */
abstract class DetachedClusterCommand extends BaseCommand {
  @Mixin private ClusterOption clusterOption;
  @Mixin private HostOption hostOption;

  @Option(
      names = "--replica",
      split = ",",
      paramLabel = "NUMBER",
      showDefaultValue = Visibility.NEVER,
      description = "Only these replicas. Default: all of this machine.")
  private List<Integer> selectedReplicas = new ArrayList<>();

  final ClusterDirectory getCluster() {
    return clusterOption.getCluster();
  }

  final int[] listReplicas() throws IOException {
    BankSet local = hostOption.findReplicas(getCluster().readSpecification());
    if (!selectedReplicas.stream().allMatch(local::contains)) {
      throw new CommandException(
          ExitCodes.USAGE, "--replica is " + selectedReplicas + ", but this machine has " + local);
    }
    return local
        .filter(replica -> selectedReplicas.isEmpty() || selectedReplicas.contains(replica))
        .toArray();
  }

  /** Returns the newest sample of the replica's running process, or null. */
  final @Nullable StatusSample readStatus(int replica) throws IOException {
    Optional<ProcessHandle> process = getCluster().getProcessFile(replica).findProcess();
    StatusSample sample = getCluster().getRecords().getStatusFile(replica).readLastSample();
    return process.isPresent() && sample != null && sample.isOfProcess(process.get())
        ? sample
        : null;
  }

  /** Prints a table, and returns whether every replica is running. */
  final boolean printStatuses() throws IOException {
    ClusterSpecification specification = getCluster().readSpecification();
    String format = "%-8s %-14s %-8s %6s %10s  %-22s %s";
    List<String> lines =
        new ArrayList<>(
            List.of(
                format.formatted(
                    "REPLICA", "STATE", "PID", "EPOCH", "HEIGHT", "GATEWAY API", "OPERATOR API")));
    ObjectNode json = createObject();
    ArrayNode rows = json.putArray("replicas");
    boolean isRunning = true;
    for (int replica : listReplicas()) {
      StatusSample status = readStatus(replica);
      String gatewayAddress =
          specification.getAddress(replica, ClusterSpecification.Endpoint.GATEWAY);
      String operatorUrl =
          "http://" + specification.getAddress(replica, ClusterSpecification.Endpoint.OPERATOR);
      String state = status == null ? "STOPPED" : status.state().name();
      ObjectNode row =
          rows.addObject()
              .put("replica", replica)
              .put("state", state)
              .put("gateway_address", gatewayAddress)
              .put("operator_url", operatorUrl)
              .put("config", getCluster().getConfigFile(replica).toString());
      if (status != null) {
        row.put("pid", status.processId())
            .put("epoch", status.epoch())
            .put("height", status.height())
            .put("signing", status.isSigning());
      }
      lines.add(
          format.formatted(
              replica,
              state,
              row.path("pid").asString("-"),
              row.path("epoch").asString("-"),
              row.path("height").asString("-"),
              gatewayAddress,
              operatorUrl));
      isRunning &= status != null;
    }
    printResult(json, lines);
    return isRunning;
  }
}
