package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.TestConsortium.GENESIS;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.grpc.Wire;

@Timeout(120)
class MemberStatusTest {
  @TempDir Path directory;

  @Test
  void showsTheStateOfAReplicaWhoseFirstCallTimesOut() throws IOException {
    try (var banks = new TestConsortium(directory)) {
      banks.startChain();
      try (GatewayProxy proxy = banks.restartBehindProxy("bank1")) {
        TestConsortium.waitUntil(() -> !readState(banks).equals("UNREACHABLE"));
        var isDelayed = new AtomicBoolean();
        proxy.editor =
            message -> {
              if (message instanceof Wire.GetStatusRequest && !isDelayed.getAndSet(true)) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(6));
              }
              return message;
            };

        assertThat(readState(banks)).isNotEqualTo("UNREACHABLE");
        assertThat(isDelayed).isTrue();
      }
    }
  }

  /** The kernel of a paused replica accepts the connection, and the handshake times out. */
  @Test
  void explainsThatAPausedReplicaDoesNotAnswer() throws IOException {
    try (var banks = new TestConsortium(directory);
        var listener = new ServerSocket()) {
      banks.startChain();
      banks.stopNode("bank1");
      HostAndPort address = HostAndPort.fromString(banks.getAddress("bank1", 1));
      listener.bind(new InetSocketAddress(address.getHost(), address.getPort()));

      assertThat(banks.runJson(0, "status --all" + GENESIS).at("/members/1/reason").asString())
          .startsWith("No answer within");
    }
  }

  private static String readState(TestConsortium banks) {
    return banks.runJson(0, "status --all" + GENESIS).at("/members/1/state").asString();
  }
}
