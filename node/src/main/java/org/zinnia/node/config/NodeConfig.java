package org.zinnia.node.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.archive.S3Bucket;
import org.zinnia.storage.archive.S3ObjectStore;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.toml.TomlMapper;

/**
 * The content of node.toml, which docs/configuration.md describes. Paths are absolute. Listen
 * addresses are "host:port"; the advertised addresses are in the committee.
 */
public record NodeConfig(
    Path genesisFile,
    Path dataDirectory,
    Path signerDirectory,
    Path transportKeyFile,
    List<Path> replicaKeyFiles,
    @Nullable Path memberFile,
    String peerListenAddress,
    String gatewayListenAddress,
    String operatorListenAddress,
    String congestionControl,
    int workerThreads,
    long batchIntervalMillis,
    long peerTimeoutMillis,
    long minimumFreeBytes,
    long reserveBytes,
    @Nullable ArchiveLocation archive,
    int retainedSegmentCount,
    ReplicaConfig replica) {
  public static final String DEFAULT_OPERATOR_ADDRESS = "127.0.0.1:7402";
  public static final long DEFAULT_BATCH_INTERVAL_MILLIS = 40;
  public static final long DEFAULT_PEER_TIMEOUT_MILLIS = 5_000;

  public static final TomlMapper TOML = new TomlMapper();
  private static final long MAXIMUM_MILLIS = 3_600_000;

  /** Four segments: a full disk must still have room to rewrite the open one when it reopens. */
  private static final long DEFAULT_RESERVE_BYTES = 256 << 20;

  public NodeConfig {
    InvalidDataException.require(
        congestionControl.matches("[a-z0-9_]{0,15}"),
        "congestion_control = \"%s\" is not the name of a TCP algorithm",
        congestionControl);
    InvalidDataException.require(
        !signerDirectory.startsWith(dataDirectory) && !dataDirectory.startsWith(signerDirectory),
        "signer_directory %s and data_directory %s must not contain each other",
        signerDirectory,
        dataDirectory);
  }

  public static NodeConfig read(Path file) throws IOException {
    return read(file, Map.of());
  }

  /** {@code overrides} replace the file's values for the same TOML keys. */
  public static NodeConfig read(Path file, Map<String, ?> overrides) throws IOException {
    try {
      ObjectNode table = TOML.readValue(Files.readAllBytes(file), ObjectNode.class);
      overrides.forEach((key, value) -> table.set(key, TOML.valueToTree(value)));
      NodeConfig config =
          parseTable(table, Objects.requireNonNull(file.toAbsolutePath().getParent()));
      // 'node init' writes both. Without them the file is empty, truncated or not a node's.
      for (String key : List.of("peer_listen_address", "gateway_listen_address")) {
        InvalidDataException.require(
            table.has(key), "%s is missing; 'zinnia node init' writes a complete file", key);
      }
      return config;
    } catch (JacksonException exception) {
      String line =
          exception.getLocation() == null ? "" : " at line " + exception.getLocation().getLineNr();
      throw new InvalidDataException(
          file + ": invalid TOML" + line + ": " + exception.getOriginalMessage());
    } catch (InvalidDataException exception) {
      throw new InvalidDataException(file + ": " + exception.getMessage());
    }
  }

  public static NodeConfig parseTable(JsonNode table, Path baseDirectory) {
    OptionReader options = new OptionReader(table, baseDirectory);
    NodeConfig config =
        new NodeConfig(
            options.readPath("genesis_file", "genesis.json"),
            options.readPath("data_directory", "data"),
            options.readPath("signer_directory", "signer"),
            options.readPath("transport_key_file", "transport.key"),
            options.readPaths("replica_key_files", "replica.key"),
            options.readOptionalPath("member_file"),
            options.readAddress("peer_listen_address", "127.0.0.1:7400"),
            options.readAddress("gateway_listen_address", "127.0.0.1:7401"),
            options.readAddress("operator_listen_address", DEFAULT_OPERATOR_ADDRESS),
            options.readString("congestion_control", "bbr"),
            (int) options.readInteger("worker_threads", getDefaultWorkerCount(), 0, 256),
            options.readInteger(
                "batch_interval_ms", DEFAULT_BATCH_INTERVAL_MILLIS, 1, MAXIMUM_MILLIS),
            options.readInteger(
                "peer_timeout_ms", DEFAULT_PEER_TIMEOUT_MILLIS, 500, MAXIMUM_MILLIS),
            options.readInteger("minimum_free_bytes", 1L << 30, 0, Long.MAX_VALUE),
            options.readInteger("reserve_bytes", DEFAULT_RESERVE_BYTES, 0, 1L << 40),
            readArchive(options),
            (int) options.readInteger("retained_segment_count", 1024, 1, Integer.MAX_VALUE),
            readReplicaConfig(options));
    options.requireAllKeysRead();
    return config;
  }

  private static @Nullable ArchiveLocation readArchive(OptionReader options) {
    Path directory = options.readOptionalPath("archive_directory");
    String url = options.readString("archive_url", "");
    String region = options.readString("archive_region", "us-east-1");
    Path credentialsFile = options.readOptionalPath("archive_credentials_file");
    InvalidDataException.require(
        url.isEmpty() == (credentialsFile == null),
        "archive_url and archive_credentials_file must be set together");
    if (credentialsFile == null) {
      return directory == null ? null : new ArchiveLocation.Directory(directory);
    }
    InvalidDataException.require(
        directory == null, "archive_directory and archive_url exclude each other");
    try {
      return new ArchiveLocation.Bucket(
          new S3ObjectStore(S3Bucket.parseUrl(url, region, credentialsFile)));
    } catch (InvalidDataException exception) {
      throw new InvalidDataException("archive_url: " + exception.getMessage());
    }
  }

  private static ReplicaConfig readReplicaConfig(OptionReader options) {
    options.ignoreRemovedKey("view_extension_factor", "a leader keeps the lead until it fails");
    options.ignoreRemovedKey(
        "progress_timeout_ms", "timeouts follow the measured round trips and timeout_unit_ms");
    ReplicaConfig defaults = ReplicaConfig.DEFAULT;
    return new ReplicaConfig(
        options.readInteger("block_interval_ms", defaults.blockIntervalMillis(), 1, MAXIMUM_MILLIS),
        options.readInteger(
            "idle_block_interval_ms", defaults.idleBlockIntervalMillis(), 1, MAXIMUM_MILLIS),
        options.readInteger("view_duration_ms", defaults.viewDurationMillis(), 0, MAXIMUM_MILLIS),
        options.readInteger("timeout_unit_ms", defaults.timeoutUnitMillis(), 10, MAXIMUM_MILLIS),
        options.readInteger(
            "checkpoint_interval_ms", defaults.checkpointIntervalMillis(), 1, MAXIMUM_MILLIS),
        options.readInteger(
            "gossip_interval_ms", defaults.gossipIntervalMillis(), 1, MAXIMUM_MILLIS),
        options.readInteger("snapshot_sync_distance", defaults.snapshotSyncDistance(), 1, 1L << 62),
        options.readInteger("maximum_pool_bytes", defaults.maximumPoolBytes(), 1 << 20, 1L << 40));
  }

  /**
   * Leaves one core to the core thread. The count is odd, because connections are assigned to
   * workers in rotation and arrive in pairs, of which only one carries batches.
   */
  private static int getDefaultWorkerCount() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    return coreCount < 4 ? 0 : Math.min(15, (coreCount - 2) | 1);
  }
}
