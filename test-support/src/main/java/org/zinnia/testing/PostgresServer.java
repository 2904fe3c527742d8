package org.zinnia.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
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
import java.util.List;
import javax.sql.ConnectionPoolDataSource;
import org.postgresql.ds.PGConnectionPoolDataSource;

/**
 * A temporary server from Debian's PostgreSQL package. Without that, the test fails in CI, and is
 * skipped elsewhere.
 */
public final class PostgresServer implements AutoCloseable {
  private static final Path INSTALLATIONS = Path.of("/usr/lib/postgresql");
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private final Path controlProgram;
  private final Path directory;
  private int port;

  public PostgresServer() throws IOException {
    this(false);
  }

  public PostgresServer(boolean syncsDisk) throws IOException {
    requireInstallation(Files.isDirectory(INSTALLATIONS), "PostgreSQL is not installed");
    try (var files = Files.find(INSTALLATIONS, 3, (file, _) -> file.endsWith("bin/pg_ctl"))) {
      List<Path> programs = files.sorted().toList();
      requireInstallation(!programs.isEmpty(), "PostgreSQL's server is not installed");
      controlProgram = programs.getLast();
    }
    directory = Files.createTempDirectory(Path.of("/tmp"), "zinnia-postgres-");
    if (IS_ROOT) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("postgres"));
    }
    assertEquals("", runControlProgram("initdb", "-o", "--no-sync --no-locale -A trust -U bank"));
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
    assertEquals("", failure);
  }

  public ConnectionPoolDataSource createDataSource(String options) {
    var source = new PGConnectionPoolDataSource();
    source.setUrl("jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=bank&sslmode=disable");
    source.setOptions(options);
    return source;
  }

  @Override
  public void close() throws IOException {
    assertEquals("", runControlProgram("stop", "-m", "immediate"));
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private static void requireInstallation(boolean isInstalled, String message) {
    assumeTrue(isInstalled || "true".equals(System.getenv("CI")), message);
    assertTrue(isInstalled, message);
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
