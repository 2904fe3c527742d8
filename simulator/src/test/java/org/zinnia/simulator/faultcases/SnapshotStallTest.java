package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;

class SnapshotStallTest {
  private static final BankSet TARGET = BankSet.of(0);

  /**
   * A malicious peer offers a valid manifest that no honest peer still holds, and answers each
   * chunk request at once with the first chunk.
   */
  @ParameterizedTest
  @CsvSource({"4, 1, 1", "7, 1, 1"})
  void takesASnapshotAlthoughAPeerRepeatsOneChunkOfAnOldState(
      int replicaCount, int maliciousCount, int maximumDelayMillis) {
    BankSet malicious = ScriptedCluster.createRange(1, 1 + maliciousCount);
    ReplicaConfig config =
        Records.replaceComponent(ReplicaConfig.DEFAULT, "snapshotSyncDistance", 16L);
    var script =
        new ScriptedCluster(
            new ClusterOptions(1, replicaCount, malicious, config, maximumDelayMillis, false));
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 100);
    CertifiedSnapshot old = Objects.requireNonNull(script.getHead(1).checkpoint());
    MemoryDisk disk = script.getHost(1).getDisk();
    BlockId id = old.checkpoint().getBlockId();
    var manifest =
        new SyncMessage.ManifestResponse(
            old.checkpoint(),
            Objects.requireNonNull(disk.getBlock(id)),
            MerkleFrontier.load(disk::getHistoryNodeOrZero, id.height()),
            ScriptedCluster.createManifestPage(old.snapshot().getChunkHashes()));
    var firstChunk =
        new SyncMessage.ChunkResponse(
            old.snapshot().getStateRoot(), 0, List.of(old.snapshot().getChunk(0)));
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > id.height());
    Host host = script.getHost(0);
    var manifestCount = new AtomicInteger();
    script.dropMessages(
        (sender, receiver, message) -> {
          if (sender != host) {
            // The first manifest that arrives is a malicious peer's.
            return message instanceof SyncMessage.ManifestResponse && manifestCount.get() == 0;
          }
          if (receiver.isMalicious() && message instanceof SyncMessage.ManifestRequest) {
            manifestCount.incrementAndGet();
            script.injectMessage(receiver.getBank(), TARGET, manifest);
            return true;
          }
          if (receiver.isMalicious()
              && message instanceof SyncMessage.ChunkRequest request
              && request.stateRoot().equals(firstChunk.stateRoot())) {
            script.injectMessage(receiver.getBank(), TARGET, firstChunk);
            return true;
          }
          return message instanceof SyncMessage.HeaderRequest && manifestCount.get() == 0;
        });
    script.restartWithDisk(0, new MemoryDisk(null));
    script.runUntil(() -> manifestCount.get() > 0);
    long startMillis = script.simulation.getTimeMillis();
    script.simulation.tryRunUntil(() -> script.getHeight(0) > id.height(), 600_000);

    assertThat(script.simulation.getTimeMillis() - startMillis)
        .as("milliseconds to catch up, with %d malicious manifests", manifestCount.get())
        .isLessThan(30_000);
  }
}
