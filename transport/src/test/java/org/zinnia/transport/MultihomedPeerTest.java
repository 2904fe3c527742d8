package org.zinnia.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.zinnia.transport.api.Lane;

@EnabledOnOs(OS.LINUX)
class MultihomedPeerTest {
  @Test
  void dialsEveryAddressOfAHostName() throws IOException {
    var banks = List.of(TestIdentity.generate(), TestIdentity.generate());
    var genesis =
        TestIdentity.createGenesis(
            "test", banks.stream().map(MultihomedPeerTest::replaceHost).toList());
    var messages = List.of(ByteBuffer.allocate(8));

    try (var first = new TestEndpoint(genesis, banks.getFirst(), null, 0);
        var second = new TestEndpoint(genesis, banks.getLast(), null, 0)) {
      first.waitForDatagramPath(second);
      first.sendMessages(second, Lane.CONTROL, messages);

      assertThat(second.takeMessages(1)).isEqualTo(messages);
    }
  }

  private static TestIdentity replaceHost(TestIdentity bank) {
    return new TestIdentity(
        bank.adminKey(),
        bank.replicaKey(),
        bank.transportKey(),
        bank.peerAddress().replace("127.0.0.1", TestResolverProvider.MULTIHOMED_HOST));
  }
}
