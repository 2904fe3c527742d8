package org.zinnia.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.node.runner.NodeLayout;
import org.zinnia.protocol.epoch.AdminSignature;
import org.zinnia.protocol.epoch.CommitteeChange;

class TrustedEpochsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void startsInTheNewestEpochWithoutItsDataDirectoryAndWithoutPeers(boolean keepsSignerState)
      throws IOException {
    try (var cluster = new TestCluster(directory, 4)) {
      cluster.startAllNodes();
      byte[] message =
          new CommitteeChange(0, 0, List.of(), List.of())
              .createSignedBytes(cluster.getHost(0).getHead().history().getChainId());
      var change =
          new CommitteeChange(
              0,
              0,
              List.of(),
              IntStream.range(0, 4)
                  .mapToObj(
                      bank ->
                          new AdminSignature(
                              bank, cluster.network.banks().get(bank).adminKey().sign(message)))
                  .toList());
      cluster.getHost(0).runOnCore(replica -> replica.submitCommitteeChange(change)).join();
      TestNetwork.waitUntil(
          "a checkpoint of epoch 1",
          () -> {
            CertifiedSnapshot checkpoint = cluster.getHost(0).getHead().checkpoint();
            return checkpoint != null && checkpoint.checkpoint().statement().epoch() == 1;
          });
      IntStream.range(0, 4).forEach(cluster::stopNode);
      NodeConfig config = cluster.readConfig(0);
      Files.move(config.dataDirectory(), directory.resolve("lost"));
      NodeLayout.prepareRejoin(config, keepsSignerState);

      cluster.startNode(0, Map.of(), NodeHooks.NONE);

      assertThat(cluster.getHost(0).getStatus().epoch()).isOne();
      assertThat(cluster.getHost(0).getStatus().committedTip().height()).isZero();
    }
  }
}
