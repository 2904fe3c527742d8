package org.zinnia.cli.operations;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.GenesisOption;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GovernanceClient;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "check-upgrade",
    description = {
      "Check that a supermajority of the seats can pass the upgrade to payment ids, before any node stops.",
      "A seat is ready if it has a file from 'zinnia node index --output', and its node is active and signing.",
      "Exit code 0: enough seats are ready. 3: too few."
    },
    footer = "  zinnia node check-upgrade ready-*.json --genesis genesis.json")
final class NodeCheckUpgradeCommand extends BaseCommand {
  @Parameters(paramLabel = "FILE", arity = "1..*", description = "One file from each bank.")
  private List<Path> files;

  @Mixin private GenesisOption genesis;

  @Override
  public Integer call() throws IOException {
    try (ClientRuntime runtime = genesis.connectRuntime()) {
      Map<PublicKey, Long> indexedHeights = new HashMap<>();
      for (Path file : files) {
        UpgradeReadiness statement = UpgradeReadiness.readFile(file, runtime.getHistory());
        indexedHeights.merge(statement.transportKey(), statement.height(), Math::max);
      }
      Committee committee = runtime.getHistory().getCommittee();
      return reportSeats(
          committee,
          indexedHeights,
          new GovernanceClient(runtime).collectStatuses(committee.getSeats()));
    }
  }

  private int reportSeats(
      Committee committee,
      Map<PublicKey, Long> indexedHeights,
      Map<Integer, Wire.GetStatusResponse> statuses) {
    ObjectNode json = createObject();
    ArrayNode seats = json.putArray("seats");
    List<String> lines = new ArrayList<>();
    int readyCount = 0;
    for (Map.Entry<Integer, ReplicaIdentity> seat : committee.getSeats().entrySet()) {
      Long height = indexedHeights.get(seat.getValue().transportKey());
      Wire.GetStatusResponse status = statuses.get(seat.getKey());
      boolean isReady = false;
      String detail;
      if (height == null) {
        detail = "no file is signed by this seat's transport key";
      } else if (status == null) {
        detail = "its node does not answer";
      } else if (status.getView().getEpoch() != committee.getEpoch()
          || !status.getWritable()
          || !status.getSigning()) {
        detail = "its node is not active and signing: " + status.getReason();
      } else {
        isReady = true;
        readyCount++;
        detail =
            "%d blocks remain to be indexed"
                .formatted(Math.max(0, status.getView().getHeight() - height));
      }
      seats.addObject().put("bank", seat.getKey()).put("ready", isReady).put("detail", detail);
      lines.add(
          "Bank %d is %s: %s".formatted(seat.getKey(), isReady ? "ready" : "NOT ready", detail));
    }
    int requiredCount = committee.getSupermajority();
    boolean isReady = readyCount >= requiredCount;
    lines.add(
        "%d of %d seats are ready, and the upgrade needs %d.%s"
            .formatted(
                readyCount, committee.getSize(), requiredCount, isReady ? "" : " Stop no node."));
    printResult(
        json.put("ready", isReady)
            .put("ready_count", readyCount)
            .put("required_count", requiredCount),
        lines);
    return isReady ? ExitCodes.SUCCESS : ExitCodes.UNAVAILABLE;
  }
}
