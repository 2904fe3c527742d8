package org.zinnia.cli.option;

import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.runner.NodeLayout;
import picocli.CommandLine.Option;

/** The option that names the node on this machine. */
public final class ConfigOption {
  @Option(names = "--config", paramLabel = "FILE", description = "The node's configuration.")
  public Path file = Path.of(NodeLayout.CONFIG_FILE_NAME);

  public NodeConfig readConfig() throws IOException {
    return NodeConfig.read(file);
  }
}
