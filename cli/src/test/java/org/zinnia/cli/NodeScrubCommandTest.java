package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.node.operator.ScrubRoute;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordMapper;

class NodeScrubCommandTest {
  /** Exceeds the 30 s timeout of other requests to the operator API. */
  private static final long FILE_READ_SECONDS = 31;

  @TempDir Path directory;

  @Test
  void waitsForASlowFileCheck() throws IOException {
    CommandRun run = runScrub(FILE_READ_SECONDS, 0);

    assertThat(run.exitCode()).as(run.errorOutput()).isZero();
    assertThat(run.output()).contains("up to height 7 is readable");
  }

  @Test
  void claimsNoRepairOfAnUnavailableArchive() throws IOException {
    CommandRun run = runScrub(0, 2);

    assertThat(run.exitCode()).as(run.errorOutput()).isEqualTo(3);
    assertThat(run.output())
        .contains("2 blocks and 0 files are unreadable", "archive that is only unavailable")
        .doesNotContain("repairing");
  }

  private CommandRun runScrub(long fileReadSeconds, long unavailableBlockCount) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        ScrubRoute.PATH,
        exchange -> {
          try (exchange) {
            Record progress = new ScrubRoute.Progress(8, 7, unavailableBlockCount);
            if (Documents.parseJson(exchange.getRequestBody().readAllBytes()).has("after_file")) {
              progress =
                  new CompletableFuture<Record>()
                      .completeOnTimeout(
                          new ScrubRoute.FileProgress("", List.of()),
                          fileReadSeconds,
                          TimeUnit.SECONDS)
                      .join();
            }
            byte[] body =
                Documents.formatJson(RecordMapper.toJson(progress))
                    .getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    try {
      return CommandRun.execute(
          directory, "node scrub --operator 127.0.0.1:" + server.getAddress().getPort());
    } finally {
      server.stop(0);
    }
  }
}
