package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.TestNetwork.waitUntil;

import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.node.DiskCopyFork;
import org.zinnia.node.TestCluster;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

@Timeout(300)
class ReleasedClientTest {
  @TempDir Path directory;
  @TempDir Path gatewayDirectory;

  @Test
  void paysAndReadsItsFeedThroughAFork() throws Exception {
    var library = new ReleasedLibrary(gatewayDirectory);
    try (var cluster = new TestCluster(directory, 4)) {
      KeyFiles.write(
          gatewayDirectory.resolve("gateway.key"), cluster.network.banks().getFirst().gatewayKey());
      String genesis = HexFormat.of().formatHex(cluster.network.genesis().encode());
      var fork = new DiskCopyFork(cluster, directory);
      fork.startFirstBranch();

      assertThat(library.runGateway(gatewayDirectory.toString(), genesis, "before"))
          .containsExactly("saved APPLIED", "booked 5");

      long height = cluster.getHost(0).getStatus().committedTip().height();
      fork.stopFirstBranch();
      fork.startSecondBranch();
      // The longer branch wins.
      for (int sequence = 0;
          cluster.getHost(1).getStatus().committedTip().height() < height + 20;
          sequence++) {
        long entryCount = sequence + 1L;
        cluster.submitEntry(
            1, new EntryContent(Ids.createGatewayId(2, 1), sequence, new Operation.Cancel()));
        waitUntil(
            "the second branch", () -> cluster.getHost(1).getStatus().entryCount() == entryCount);
      }
      fork.revealFirstBranch();
      for (int index : List.of(0, 1)) {
        waitUntil("epoch 1", () -> cluster.getHost(index).getStatus().epoch() == 1);
        cluster.waitUntilActive(index);
      }

      assertThat(library.runGateway(gatewayDirectory.toString(), genesis, "after"))
          .containsExactly(
              "reversal REPLAYED",
              "final APPLIED",
              "final APPLIED",
              "withdrawn 5",
              "booked 5",
              "booked 6");
    }
  }
}
