package org.zinnia.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.io.SocketAddresses;
import org.zinnia.protocol.codec.InvalidDataException;

class NodeConfigTest {
  private static final String GATEWAY_ADDRESS = "gateway_listen_address = 'localhost:81'\n";

  @TempDir Path directory;

  @Test
  void resolvesPathsAgainstTheFileAndAppliesOverrides() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("node.toml"),
            "data_directory = 'a/../b'\nblock_interval_ms = 70\nworker_threads = 3\npeer_listen_address = '[::1]:80'\n"
                + GATEWAY_ADDRESS);

    var config = NodeConfig.read(file, Map.of("worker_threads", 0));

    assertThat(config.dataDirectory()).isEqualTo(directory.resolve("b"));
    assertThat(config.replica().blockIntervalMillis()).isEqualTo(70);
    assertThat(config.workerThreads()).isZero();
    assertThat(config.batchIntervalMillis()).isEqualTo(40);
    assertThat(
            SocketAddresses.resolveAddress(config.peerListenAddress())
                .getAddress()
                .isLoopbackAddress())
        .isTrue();
  }

  @Test
  void usesDefaultsForAllButTheListenAddresses() throws IOException {
    var config =
        NodeConfig.read(
            Files.writeString(
                directory.resolve("node.toml"),
                GATEWAY_ADDRESS + "peer_listen_address = 'localhost:80'"));

    assertThat(config.replica()).isEqualTo(ReplicaConfig.DEFAULT);
    assertThat(config.reserveBytes()).isEqualTo(256 << 20);
  }

  @Test
  void loadsAFileWithRemovedKeys() throws IOException {
    String content =
        GATEWAY_ADDRESS
            + "peer_listen_address = 'localhost:80'\nview_extension_factor = 1\nprogress_timeout_ms = 4000";

    NodeConfig config = NodeConfig.read(Files.writeString(directory.resolve("node.toml"), content));

    assertThat(config.replica()).isEqualTo(ReplicaConfig.DEFAULT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      worker_thread = 1                    | unknown keys [worker_thread]
      [timing]                             | unknown keys [timing]
      worker_threads = -1                  | worker_threads = -1 is not an integer from 0
      batch_interval_ms = 1.5              | batch_interval_ms = 1.5 is not an integer
      batch_interval_ms = "10"             | is not an integer
      replica_key_files = "replica.key"    | is not an array
      peer_listen_address = "localhost"    | peer_listen_address: address
      peer_listen_address = "a:99999"      | not of the form host:port
      signer_directory = "data/signer"     | must not contain each other
      congestion_control = "no such name"  | congestion_control
      worker_threads =                     | invalid TOML
      archive_directory = ""               | archive_directory is an empty path
      member_file = "a\\u0000b"             | member_file is not a valid path
      archive_url = "https://a/bucket"     | must be set together
      ``                                   | peer_listen_address is missing
      peer_listen_address = "a:1"          | gateway_listen_address is missing
      """)
  void namesTheCauseOfAnInvalidFile(String content, String expectedMessage) throws IOException {
    Path file = Files.writeString(directory.resolve("node.toml"), content);

    assertThatThrownBy(() -> NodeConfig.read(file))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageStartingWith(file.toString())
        .hasMessageContaining(expectedMessage);
  }
}
