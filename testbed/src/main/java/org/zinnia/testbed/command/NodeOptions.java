package org.zinnia.testbed.command;

import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The option that changes every replica's configuration. */
final class NodeOptions {
  @Option(
      names = "--node-option",
      paramLabel = "KEY=NUMBER",
      showDefaultValue = Visibility.NEVER,
      description = "A value for every node.toml, such as block_interval_ms=50. Repeatable.")
  private Map<String, Long> values = new TreeMap<>();

  Map<String, Object> getValues() {
    return new TreeMap<>(values);
  }
}
