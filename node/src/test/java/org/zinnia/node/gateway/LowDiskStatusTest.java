package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.io.TlsIdentity;
import org.zinnia.node.TestCluster;
import org.zinnia.node.hook.NodeHooks;

@Timeout(180)
class LowDiskStatusTest {
  @TempDir Path directory;

  @Test
  void namesALowDiskToGateways() throws Exception {
    try (var cluster = new TestCluster(directory, 4)) {
      cluster.startNode(0, Map.of("minimum_free_bytes", Long.MAX_VALUE), NodeHooks.NONE);
      for (int index = 1; index < 4; index++) {
        cluster.startNode(index, Map.of(), NodeHooks.NONE);
      }
      cluster.commitTransfer(1, 0);
      cluster.waitUntilActive(0);
      var channel =
          RawStream.createChannel(cluster.network.banks().getFirst(), TlsIdentity.SERVER_NAME);
      try {
        var credentials = new Gateways(cluster.network).getGateway(0);
        var status =
            GatewayServiceGrpc.newBlockingV2Stub(
                    RawStream.createStub(channel, cluster.network, 0, credentials).getChannel())
                .getStatus(Wire.GetStatusRequest.getDefaultInstance());

        assertThat(status.getReason()).contains("minimum_free_bytes");
        assertThat(status.getNextAction()).contains("Free or add disk space");
      } finally {
        channel.shutdownNow();
      }
    }
  }
}
