package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import javax.sql.ConnectionPoolDataSource;
import org.postgresql.ds.PGConnectionPoolDataSource;

/**
 * A temporary server from Debian's PostgreSQL package. Without that, the test fails in CI, and is
 * skipped elsewhere.
 */
final class PostgresServer implements AutoCloseable {
  private static final Path INSTALLATIONS = Path.of("/usr/lib/postgresql");
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private final Path controlProgram;
  private final Path directory;
  private int port;

  PostgresServer() throws IOException {
    this(false);
  }

  PostgresServer(boolean syncsDisk) throws IOException {
    requireInstallation(Files.isDirectory(INSTALLATIONS), "PostgreSQL is not installed");
    try (var files = Files.find(INSTALLATIONS, 3, (file, _) -> file.endsWith("bin/pg_ctl"))) {
      controlProgram = files.max(Comparator.naturalOrder()).orElse(null);
    }
    requireInstallation(controlProgram != null, "PostgreSQL's server is not installed");
    directory = Files.createTempDirectory(Path.of("/tmp"), "zinnia-postgres-");
    if (IS_ROOT) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("postgres"));
    }
    assertThat(runControlProgram("initdb", "-o", "--no-sync --no-locale -A trust -U bank"))
        .isEmpty();
    String failure;
    int attemptCount = 0;
    // Another process can take the port before the server binds it.
    do {
      try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        port = socket.getLocalPort();
      }
      String options =
          "-c fsync=%b -h 127.0.0.1 -k '' -c dynamic_shared_memory_type=mmap -p %d"
              .formatted(syncsDisk, port);
      failure = runControlProgram("start", "-t", "300", "-l", "server.log", "-o", options);
    } while (!failure.isEmpty() && ++attemptCount < 5);
    assertThat(failure).isEmpty();
  }

  ConnectionPoolDataSource createDataSource(String options) {
    var source = new PGConnectionPoolDataSource();
    source.setUrl("jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=bank&sslmode=disable");
    source.setOptions(options);
    return source;
  }

  @Override
  public void close() throws IOException {
    assertThat(runControlProgram("stop", "-m", "immediate")).isEmpty();
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private static void requireInstallation(boolean isInstalled, String message) {
    assumeTrue(isInstalled || "true".equals(System.getenv("CI")), message);
    assertThat(isInstalled).as(message).isTrue();
  }

  /** Returns the output of a failure, or nothing. PostgreSQL refuses to run as root. */
  private String runControlProgram(String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      command.addAll(List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--init-groups"));
    }
    command.addAll(List.of(controlProgram.toString(), "-D", "data"));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return process.onExit().join().exitValue() == 0 ? "" : command + " failed: " + output;
  }
}
