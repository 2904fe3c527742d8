package org.zinnia.testbed.record;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The files of a run. No two machines write the same name, so their directories merge by copying.
 */
public record RecordDirectory(Path directory) {
  public Path getGatewayFile(String shardName) {
    return directory.resolve("gateways-" + shardName + ".records");
  }

  public Path getLatencyFile(String shardName) {
    return directory.resolve("gateways-" + shardName + ".hlog");
  }

  public Path getShardUsageFile(int shardIndex) {
    return directory.resolve("shard-" + shardIndex + ".usage");
  }

  public Path getUsageFile(int replica) {
    return directory.resolve("replica-" + replica + ".usage");
  }

  public Path getMetricsFile(int replica) {
    return directory.resolve("replica-" + replica + ".metrics");
  }

  public Path getTraceFile(int replica) {
    return directory.resolve("replica-" + replica + ".trace");
  }

  public StatusFile getStatusFile(int replica) {
    return new StatusFile(directory.resolve("replica-" + replica + ".status"));
  }

  public Path getChainFile(int replica) {
    return directory.resolve("replica-" + replica + ".chain");
  }

  public Path getBlockFile(int replica) {
    return directory.resolve("replica-" + replica + ".blocks");
  }

  public Path getAuditFile() {
    return directory.resolve("audit.json");
  }

  public List<Path> listGatewayFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(".records")).sorted().toList();
    }
  }
}
