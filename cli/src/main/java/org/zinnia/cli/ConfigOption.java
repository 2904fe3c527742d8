package org.zinnia.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.node.NodeConfig;
import org.zinnia.node.NodeLayout;
import picocli.CommandLine.Option;

/** The option that names the node on this machine. */
final class ConfigOption {
  @Option(names = "--config", paramLabel = "FILE", description = "The node's configuration.")
  Path file = Path.of(NodeLayout.CONFIG_FILE_NAME);

  NodeConfig readConfig() throws IOException {
    return NodeConfig.read(file);
  }
}
