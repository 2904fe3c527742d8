package org.zinnia.cli.consortium;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.GenesisOption;
import org.zinnia.cli.option.OperatorOptions;
import org.zinnia.cli.option.OutputOption;
import org.zinnia.client.ClientRuntime;
import org.zinnia.node.operator.ReadinessRoute;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.MemberDocument;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.document.SeatDocument;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "ready",
    description = {
      "Wait until a running node has caught up, and have it sign its readiness with its new replica key.",
      "The seat file goes into 'zinnia proposal create committee-change'."
    },
    footer =
        "  zinnia member ready alpha-new.json --fresh --config new/node.toml --genesis genesis.json --output seat.json")
final class MemberReadyCommand extends BaseCommand {
  private static final long POLL_MILLIS = 500;

  @Parameters(paramLabel = "MEMBER", description = "The member file with the new replica key.")
  private Path memberFile;

  @Option(names = "--fresh", description = "The node is a clean machine with a new transport key.")
  private boolean isFresh;

  @Option(names = "--continued", description = "The node keeps the seat's signer state and blocks.")
  private boolean isContinued;

  @Mixin private OperatorOptions operator;
  @Mixin private GenesisOption genesis;

  @Mixin private OutputOption output;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the node to catch up.")
  private int timeoutSeconds = 60;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (isFresh == isContinued) {
      throw new CommandException(ExitCodes.USAGE, "expected either --fresh or --continued");
    }
    MemberDocument statement = Documents.read(memberFile, MemberDocument.class);
    try (ClientRuntime runtime = genesis.connectRuntime()) {
      statement.verifyBank(runtime.getHistory());
      MemberFiles.checkAddresses(statement.member().replica());
      SeatStatuses statuses = SeatStatuses.surveySeats(runtime);
      int epoch = statuses.getEpoch();
      waitUntilCaughtUp(
          new Target(
              epoch,
              runtime.getHistory().getStartHeader(epoch).height(),
              statuses.getCheckpointHeight(),
              statuses.getRequiredHeight()));
      byte[] request =
          Documents.formatJson(RecordMapper.toJson(new ReadinessRoute.Request(statement, isFresh)))
              .getBytes(StandardCharsets.UTF_8);
      SeatDocument seat =
          Documents.parse(operator.postResource(ReadinessRoute.PATH, request), SeatDocument.class);
      List<String> findings = seat.verify(runtime.getHistory());
      output.createFile(seat);
      printResult(
          createObject()
              .put("file", output.file.toString())
              .put("bank", seat.bank())
              .put("epoch", seat.epoch())
              .put("checkpoint_height", seat.occupant().checkpoint().height()),
          findings);
    }
    return ExitCodes.SUCCESS;
  }

  private void waitUntilCaughtUp(Target target) throws IOException, InterruptedException {
    for (long waitedMillis = 0; ; waitedMillis += POLL_MILLIS) {
      String progress = describeLag(target);
      if (progress == null) {
        return;
      }
      if (waitedMillis >= 1000L * timeoutSeconds) {
        throw new CommandException(
            ExitCodes.UNAVAILABLE, "after " + timeoutSeconds + " s " + progress);
      }
      if (waitedMillis % (10 * POLL_MILLIS) == 0) {
        printProgress("Waiting: " + progress + ".");
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Returns null if the node has caught up. One that is starting or loading has not. */
  private @Nullable String describeLag(Target target) throws IOException, InterruptedException {
    JsonNode status;
    try {
      status = Documents.parseJson(operator.getResource("/v1/status"));
    } catch (CommandException exception) {
      if (exception.getExitCode() != ExitCodes.UNAVAILABLE) {
        throw exception;
      }
      return "the node has no status: " + exception.getMessage();
    }
    String lag = target.describeLag(status);
    return lag == null && isFresh && !status.at("/payment_index/complete").asBoolean(true)
        ? "the node's payment index lacks %d blocks"
            .formatted(status.at("/payment_index/blocks_remaining").asLong(0))
        : lag;
  }

  /** The committee's state. {@code startHeight} is that of the block that the epoch extends. */
  record Target(int epoch, long startHeight, long checkpointHeight, long requiredHeight) {
    /**
     * Returns null if the node with {@code status} has caught up. A node may accept a closed
     * epoch's checkpoint only from a quorum, which the committee can lack until this node has its
     * seat. So in that case it suffices that the node has executed the closed epoch's winner.
     */
    @Nullable String describeLag(JsonNode status) {
      int nodeEpoch = status.path("epoch").asInt(0);
      long nodeCheckpointHeight = status.at("/checkpoint/height").asLong(0);
      if (status.path("height").asLong(0) < requiredHeight) {
        return "the node is at height %d, and the committee at height %d"
            .formatted(status.path("height").asLong(0), requiredHeight);
      }
      boolean coversClosedCheckpoint =
          checkpointHeight <= startHeight
              && status.path("height").asLong(0) >= startHeight
              && !status.at("/recovery/phase").asString("").equals("RECONCILING");
      return nodeEpoch >= epoch
              && (nodeCheckpointHeight >= checkpointHeight || coversClosedCheckpoint)
          ? null
          : "the node is at epoch %d and checkpoint %d, and the committee at epoch %d and checkpoint %d"
              .formatted(nodeEpoch, nodeCheckpointHeight, epoch, checkpointHeight);
    }
  }
}
