package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.simulator.world.MemoryDisk;

/** When a replica takes a snapshot, and when it fetches blocks instead. */
class SnapshotChoiceTest {
  private static final BankSet TARGET = BankSet.of(0);

  /** No checkpoint follows, so only the end of the attempt lets the replica continue. */
  @ParameterizedTest
  @ValueSource(classes = {SyncMessage.ManifestResponse.class, SyncMessage.ChunkResponse.class})
  void fetchesBlocksIfNoPeerServesTheState(Class<?> withheldType) {
    var script = startCluster(4, BankSet.EMPTY, 4);
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 20);
    Set<Integer> withholdingBanks = new HashSet<>();
    script.dropMessages(
        (_, _, message) -> ScriptedCluster.hasVote(message, vote -> vote.kind().isCheckpoint()));
    script.dropMessages(
        (sender, _, message) -> {
          if (withheldType.isInstance(message)) {
            withholdingBanks.add(sender.getBank());
            return true;
          }
          return message instanceof SyncMessage.HeaderRequest && withholdingBanks.isEmpty();
        });
    long height = script.getHeight(0);

    script.restartWithDisk(0, new MemoryDisk(null));
    script.runUntil(
        () -> {
          assertThat(script.getStatus(0).lowestHeight()).isZero();
          return script.getHeight(0) > height;
        });

    assertThat(withholdingBanks).containsExactlyInAnyOrder(1, 2, 3);
  }

  @ParameterizedTest
  @CsvSource({"70, false", "140, true"})
  void takesASnapshotOnALongChainOnlyIfMuchWorkIsMissing(
      int missingBlockCount, boolean expectsSnapshot) {
    // The limit is one full block, or 64 empty ones, and only whole multiples count.
    var script = startCluster(7, BankSet.EMPTY, 1);
    script.simulation.runFor(100_000);
    script.runUntil(() -> script.getHeight(0) > 400);
    script.getHost(0).crashReplica();
    long height = script.getHeight(1) + missingBlockCount;
    script.runUntil(() -> script.getStatus(1).checkpointHeight() > height);
    var hasRequestedManifest = new AtomicBoolean();
    long blocksResumeMillis = script.simulation.getTimeMillis() + 1_000;
    script.dropMessages(
        (_, _, message) -> {
          hasRequestedManifest.compareAndSet(false, message instanceof SyncMessage.ManifestRequest);
          return message instanceof SyncMessage.BlockRequest
              && script.simulation.getTimeMillis() < blocksResumeMillis;
        });

    script.getHost(0).startReplica();
    script.runUntil(() -> script.getHeight(0) > height);

    assertThat(hasRequestedManifest.get()).isEqualTo(expectsSnapshot);
    script.assertNothingIsDisplaced();
  }

  @Test
  void regainsItsOldHistoryWithoutReadingItAfterASnapshot() {
    var script = startCluster(7, BankSet.EMPTY, 4);
    script.runUntil(() -> script.getHeight(0) > 100);
    MemoryDisk disk = script.getHost(0).getDisk();
    script.runUntil(
        () -> disk.loadSnapshot() != null && disk.loadSnapshot().snapshot().getHeight() > 90);
    disk.damageRecord(disk.getCommittedId(3));
    script.simulation.runUntilCommitted(5);
    script.getHost(0).crashReplica();
    long height = 2 * script.getHeight(1) + 20;
    script.runUntil(() -> script.getStatus(1).checkpointHeight() > height);

    script.getHost(0).startReplica();
    script.runUntil(() -> disk.getLowestHeight() > 0);
    script.runUntil(() -> disk.getLowestHeight() == 0);

    assertThat(disk.isIntact(disk.getCommittedId(3))).as("a read would have repaired it").isFalse();
    script.assertNothingIsDisplaced();
  }

  /** The keys of epoch 0 certify a genuine block of that epoch with the root of another state. */
  @Test
  void ignoresAManifestThatOnlyAClosedEpochCertifies() {
    var script = startCluster(4, BankSet.of(3), 4);
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 0);
    LedgerSnapshot otherState = script.getHead(3).checkpoint().snapshot();
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 100);
    BlockId id = script.getHead(3).checkpoint().checkpoint().getBlockId();
    script.freezeEpoch();
    script.runUntilWritable(script.getBanks(), 1);
    script.runUntil(() -> script.getHead(1).checkpoint().checkpoint().statement().epoch() == 1);
    MemoryDisk disk = script.getHost(3).getDisk();
    Statement forged =
        Statement.forAttestation(0, id, otherState.getStateRoot()).withKind(StatementKind.CONFIRM);
    var manifest =
        new SyncMessage.ManifestResponse(
            script.simulation.signCertificate(script.getBanks(), forged),
            disk.getBlock(id),
            MerkleFrontier.load(disk::getHistoryNodeOrZero, id.height()),
            ScriptedCluster.createManifestPage(otherState.getChunkHashes()));
    var isOffered = new AtomicBoolean();
    List<Digest> requestedRoots = new ArrayList<>();
    script.dropMessages(
        (_, receiver, message) -> {
          if (message instanceof SyncMessage.ChunkRequest request) {
            requestedRoots.add(request.stateRoot());
          }
          if (message instanceof SyncMessage.ManifestRequest && receiver.getBank() == 3) {
            isOffered.set(true);
            script.injectMessage(3, TARGET, manifest);
            return true;
          }
          return (!isOffered.get() && message instanceof SyncMessage.ManifestRequest)
              || (message instanceof SyncMessage.HeaderRequest && requestedRoots.isEmpty());
        });

    script.restartWithDisk(0, new MemoryDisk(null));
    script.runUntilAll(TARGET, status -> status.lowestHeight() > 0);

    assertThat(isOffered.get()).isTrue();
    assertThat(requestedRoots).isNotEmpty().doesNotContain(otherState.getStateRoot());
  }

  private static ScriptedCluster startCluster(
      int replicaCount, BankSet malicious, long snapshotSyncDistance) {
    var options = ScriptedCluster.createOptions(replicaCount, malicious);
    return new ScriptedCluster(
        options.withConfig(
            Records.replaceComponent(
                options.config(), "snapshotSyncDistance", snapshotSyncDistance)));
  }
}
