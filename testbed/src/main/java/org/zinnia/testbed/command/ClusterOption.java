package org.zinnia.testbed.command;

import java.nio.file.Path;
import org.zinnia.testbed.layout.ClusterDirectory;
import picocli.CommandLine.Option;

/** The option that names a cluster. */
final class ClusterOption {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The cluster's directory.")
  private Path directory;

  ClusterDirectory getCluster() {
    return new ClusterDirectory(directory);
  }
}
