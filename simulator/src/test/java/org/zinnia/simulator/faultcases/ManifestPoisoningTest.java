package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.Trace;

class ManifestPoisoningTest {
  private static final int MALICIOUS_BANK = 1;
  private static final BankSet TARGET = BankSet.of(0);

  /**
   * One peer's manifest lists the parents of the chunk hashes. They have the certified root, but no
   * honest chunk matches them.
   */
  @ParameterizedTest
  @CsvSource({"7, 30", "31, 150"})
  void rejectsAManifestOfInteriorNodes(int replicaCount, int maximumDelayMillis) {
    ReplicaConfig config =
        Records.replaceComponent(ReplicaConfig.DEFAULT, "snapshotSyncDistance", 16L);
    var script =
        new ScriptedCluster(
            new ClusterOptions(
                1, replicaCount, BankSet.of(MALICIOUS_BANK), config, maximumDelayMillis, false),
            Trace.Level.EVENTS);
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 20);
    long height = script.getHeight(0);
    Host host = script.getHost(0);
    var manifestCount = new AtomicInteger();
    var validChunk = new AtomicReference<SyncMessage.ChunkResponse>();
    script.dropMessages(
        (sender, receiver, message) -> {
          if (message instanceof SyncMessage.ManifestResponse manifest && sender.isMalicious()) {
            LedgerSnapshot snapshot =
                Objects.requireNonNull(script.getHead(MALICIOUS_BANK).checkpoint()).snapshot();
            List<Digest> parents = hashPairs(manifest.firstPage().chunkHashes());
            // The chunk count is odd, so the last chunk is its own parent.
            validChunk.set(
                new SyncMessage.ChunkResponse(
                    manifest.checkpoint().statement().dataDigest(),
                    parents.size() - 1,
                    List.of(snapshot.getChunk(snapshot.getChunkCount() - 1))));
            manifestCount.incrementAndGet();
            script.injectMessage(
                MALICIOUS_BANK,
                TARGET,
                Records.replaceComponent(
                    manifest, "firstPage", ScriptedCluster.createManifestPage(parents)));
            return true;
          }
          if (message instanceof SyncMessage.ChunkResponse && sender.isMalicious()) {
            script.injectMessage(MALICIOUS_BANK, TARGET, validChunk.get());
            return true;
          }
          // The malicious manifest is the first that arrives.
          return manifestCount.get() == 0
              && ((receiver == host && message instanceof SyncMessage.ManifestResponse)
                  || (sender == host && message instanceof SyncMessage.HeaderRequest));
        });
    script.restartWithDisk(0, new MemoryDisk(null));
    script.runUntil(() -> manifestCount.get() > 0);
    long startMillis = script.simulation.getTimeMillis();
    script.simulation.tryRunUntil(() -> script.getHeight(0) > height, 600_000);
    long elapsedMillis = script.simulation.getTimeMillis() - startMillis;

    assertThat(script.getRejections())
        .as("rejected honest answers; the catch-up ran for %d ms", elapsedMillis)
        .noneMatch(line -> line.contains("ChunkResponse"));
    assertThat(elapsedMillis).isLessThan(30_000);
  }

  private static List<Digest> hashPairs(List<Digest> nodes) {
    List<Digest> parents = new ArrayList<>();
    for (int index = 0; index < nodes.size(); index += 2) {
      parents.add(
          index + 1 < nodes.size()
              ? Merkle.hashNode(nodes.get(index), nodes.get(index + 1))
              : nodes.get(index));
    }
    return parents;
  }
}
