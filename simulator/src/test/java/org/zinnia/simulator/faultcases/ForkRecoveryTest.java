package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.Clusters;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;

class ForkRecoveryTest {
  @Test
  void refusesWritesAndRecoversFromFourteenTwins() {
    var script = new ScriptedCluster(31, Clusters.FOURTEEN);
    BankSet honest = script.cluster.getHonestBanks();
    script.cluster.setTransferRate(2);
    TwinFork.startFork(script, Clusters.NINE_HONEST, Clusters.EIGHT_HONEST);
    script.simulation.runFor(3_000);
    script.healNetwork();
    script.runUntilAll(honest, ReplicaStatus::isStale);

    for (Host host : script.cluster.getHonestHosts()) {
      Group entry = Entries.signEntry(host, 0, HiddenLock.TRANSFER);
      assertThat(host.getReplica().submitBatch(Batch.of(0, host.getBank(), List.of(entry))))
          .isFalse();
      assertThat(host.getReplica().readAccount(Ids.createAccountId(0, 0)).isStale()).isTrue();
    }
    assertThat(script.simulation.finishRun()).isNotEmpty();
    assertThat(script.getStatus(0).provenFaulty().size()).isGreaterThanOrEqualTo(11);
    assertThat(script.getStatus(0).committee().getBanks().containsAll(honest)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversFromASecondForkInTheNextEpoch(boolean withholdsSignatures) {
    BankSet firstCulprits = ScriptedCluster.createRange(20, 31);
    BankSet secondCulprits = ScriptedCluster.createRange(12, 20);
    var script = new ScriptedCluster(31, firstCulprits.union(secondCulprits));
    script.runUnderLoad(2);
    runFork(script, 0, firstCulprits, 10, withholdsSignatures);
    runFork(script, 1, secondCulprits, 6, withholdsSignatures);
    if (withholdsSignatures) {
      assertThat(script.getStatus(0).signatureGapHeight())
          .isLessThanOrEqualTo(script.getDecision(0).winner().height());
      script.removeFilters();
    }

    assertThat(script.simulation.finishRun()).isNotEmpty();
    BlockId winner = script.getDecision(1).winner().computeId();
    for (Host host : script.cluster.getHonestHosts()) {
      assertThat(Branch.isCommitted(host.getDisk(), winner)).isTrue();
    }
    assertThat(script.getStatus(0).committee().getBanks())
        .isEqualTo(script.cluster.getHonestBanks());
  }

  @Test
  void namesOnlyTheRealSignersOfACertificateWithAppendedSignatures() {
    var script = TwinFork.createCluster();
    TwinFork.startFork(script);
    int receiver = presentConflictingCertificate(script);

    assertThat(script.getStatus(receiver).provenFaulty())
        .isEqualTo(script.cluster.getOptions().malicious());
    assertThat(script.simulation.finishRun()).isNotNull();
  }

  /** Each simulated process has its own clock offset of up to an hour. */
  @Test
  void acceptsAProofOnEitherBranchAndAThousandBlocksBehind() {
    var options = ScriptedCluster.createOptions(7, BankSet.of(4, 5, 6));
    var script =
        new ScriptedCluster(
            options.withConfig(new ReplicaConfig(10, 10, 1_500, 300, 2_000, 400, 4_096, 1 << 20)));
    script.simulation.runUntilCommitted(1_000);
    TwinFork.startFork(script);
    script.healNetwork();
    script.dropMessages((_, _, _) -> true);
    int relay = presentConflictingCertificate(script);
    script.restartWithDisk(3, new MemoryDisk(null));
    Proof proof = script.getHead(relay).proofs().getFirst();
    BankSet honest = script.cluster.getHonestBanks();
    script.injectMessage(relay, honest, new GossipMessage.ProofMessage(proof));
    script.runUntilAll(honest, status -> status.provenFaulty().equals(options.malicious()));

    assertThat(script.getHeight(3)).isZero();
    assertThat(script.getRejections()).isEmpty();
  }

  @Test
  void servesNoDisplacedEntryAfterMissingTwoEpochChanges() {
    var script = new ScriptedCluster(13, ScriptedCluster.createRange(7, 13));
    BankSet running = ScriptedCluster.createRange(0, 6);
    Host lagging = script.getHost(6);
    script.simulation.runUntilCommitted(2);
    lagging.crashReplica();
    TwinFork fork = TwinFork.startFork(script, BankSet.of(0, 1, 2), BankSet.of(3, 4, 5));
    Receipt displaced = Entries.saveEntry(script, 3, HiddenLock.TRANSFER);
    BlockId displacedId = displaced.blockProof().header().computeId();
    fork.recoverCluster();
    script.freezeEpoch();
    script.runUntilWritable(running, 2);

    List<Host> offering = Stream.concat(fork.twins().stream(), Stream.of(lagging)).toList();
    script
        .simulation
        .getNetwork()
        .partitionHosts(offering, script.cluster.getHosts(running), false);
    offering.forEach(Host::startReplica);
    script.runUntil(() -> Branch.isCommitted(lagging.getDisk(), displacedId));
    script.simulation.runFor(3_000);
    script.healNetwork();
    script.runUntil(
        () -> {
          ReplicaStatus status = lagging.getReplica().getStatus();
          if (status.state() != ReplicaState.SYNCING && !status.isStale()) {
            assertThat(Branch.isCommitted(lagging.getDisk(), displacedId)).isFalse();
          }
          return status.isWritable();
        });

    assertThat(Entries.awaitReversalProof(script, 6, displaced).getDisposition())
        .isEqualTo(Disposition.REPLAYED);
    script.assertNothingIsDisplaced();
  }

  /** The two sides are the lowest {@code 2 * sideSize} banks. */
  private static void runFork(
      ScriptedCluster script,
      int epoch,
      BankSet culprits,
      int sideSize,
      boolean withholdsSignatures) {
    BankSet firstSide = ScriptedCluster.createRange(0, sideSize);
    BankSet secondSide = ScriptedCluster.createRange(sideSize, 2 * sideSize);
    script.simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.CROSS_VIEW, culprits, firstSide, secondSide, BankSet.EMPTY));
    script.runUntil(() -> script.simulation.getMonitor().hasForked(epoch));
    script.simulation.runFor(3_000);
    script.healNetwork();
    if (withholdsSignatures) {
      script.dropMessages(
          (_, _, message) ->
              script.cluster.getNewestHistory().getEpoch() > 0
                  && message instanceof SyncMessage.BlockResponse response
                  && response.blocks().stream()
                      .map(FullBlock::getHeader)
                      .anyMatch(
                          header -> header.instance() == Instance.MAIN && header.epoch() == 0));
    }
    script.runUntilWritable(firstSide.union(secondSide), epoch + 1);
    script.cluster.getHosts(culprits).forEach(Host::crashReplica);
  }

  /**
   * Adds an invalid signature for each missing bank to the lower of the two sides' commit
   * certificates, presents it to the other side, and returns the receiving bank.
   */
  private static int presentConflictingCertificate(ScriptedCluster script) {
    Certificate first = Objects.requireNonNull(script.getHead(TwinFork.WINNER).commitCertificate());
    Certificate second =
        Objects.requireNonNull(script.getHead(TwinFork.DISPLACED).commitCertificate());
    boolean isFirstLower = first.getRank().isBelow(second.getRank());
    Certificate lower = isFirstLower ? first : second;
    int receiver = isFirstLower ? TwinFork.DISPLACED : TwinFork.WINNER;
    assertThat(lower.signers().contains(receiver)).isFalse();
    Certificate extended =
        Certificate.of(
            lower.statement(),
            script.getBanks(),
            bank ->
                lower.signers().contains(bank)
                    ? lower.getSignature(bank)
                    : lower.signatures().getFirst());
    script.getHost(receiver).callReplica(replica -> replica.submitCertificate(extended));
    script.runUntil(() -> !script.getHead(receiver).proofs().isEmpty());
    return receiver;
  }
}
