package org.zinnia.cli.operations;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import org.zinnia.cli.consortium.SeatReleases;
import org.zinnia.cli.option.GenesisOption;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.UnavailableException;
import org.zinnia.node.Node;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.node.runner.NodeLayout;
import org.zinnia.node.upgrade.NodeSupervisor;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.epoch.EpochHistory;

/** {@code zinnia node start}, in this process and in that of another release. */
record NodeProgram(NodeConfig config, Path configFile, boolean isObserver, boolean isChild)
    implements NodeSupervisor.Program {
  /** Makes the command a {@link ChildProcess}. */
  static final String CHILD_OPTION = "--child";

  static Path getLauncher(Path releaseDirectory) {
    return releaseDirectory.resolve("bin/zinnia");
  }

  @Override
  public Node startNode() throws IOException {
    return isChild
        ? Node.startSuccessor(config, NodeHooks.NONE)
        : Node.start(config, NodeHooks.NONE);
  }

  @Override
  public boolean hasSeatsRunning(IntPredicate isProtocolVersion) throws IOException {
    EpochHistory history =
        NodeLayout.readTrustedHistory(config, Documents.readAnchor(config.genesisFile()));
    try (ClientRuntime runtime = GenesisOption.connectRuntime(history)) {
      return SeatReleases.surveySeats(runtime).hasCorrectSeat(isProtocolVersion);
    } catch (UnavailableException _) {
      return false;
    }
  }

  @Override
  public List<String> createChildCommand(Path directory) {
    List<String> command = new ArrayList<>();
    Collections.addAll(command, getLauncher(directory).toString(), "node", "start", CHILD_OPTION);
    Collections.addAll(command, "--config", configFile.toAbsolutePath().toString());
    if (isObserver) {
      command.add("--observer");
    }
    return command;
  }
}
