package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.consensus.api.Environment.LinkCounts;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.DisseminationMessage.BatchMessage;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.MisbehaviorMode;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.MessageFilter;
import org.zinnia.testing.ExpectedFailure;

/** What limits an origin of valid entries, among seven seats with round trips of 200 ms. */
class OriginCapacityTest {
  private static final int LEADER = 0;
  private static final int ORIGIN = 1;
  private static final BankSet FAULTY = BankSet.of(5, 6);

  private Simulation simulation = startSimulation(FAULTY);

  @Test
  void carriesAnOriginFarAboveTheRateOfHeavyOrigins() {
    new BatchBandwidthModel(simulation, 100_000);
    var load = new OriginLoad(simulation, ORIGIN, 200_000, 64);

    simulation.runFor(3_000);

    assertThat(load.getSubmittedCount()).isGreaterThan(570_000);
  }

  @Test
  void carriesALightOriginWhileValidEntriesOfFaultyOnesSaturateTheChecks() {
    new BatchBandwidthModel(simulation, 100_000);
    simulation.getCluster().getHosts().forEach(host -> host.setSignaturesPerSecond(30_000));
    var load = new OriginLoad(simulation, ORIGIN, 5_000, 1);
    for (int bank : FAULTY.toArray()) {
      new OriginLoad(simulation, bank, 25_000, 1);
    }

    simulation.runFor(5_000);

    assertThat(load.getCommittedCount()).isGreaterThan(20_000);
    assertThat(load.listLatenciesMillis().getLast()).isLessThan(1_000);
    assertThat(simulation.getStatus(ORIGIN).leader()).isEqualTo(LEADER);
  }

  /** The batches that are in flight at the freeze get no acknowledgements. */
  @Test
  void keepsTheWindowThroughALongEpochChange() {
    BankSet culprits = FAULTY.add(4);
    simulation = startSimulation(culprits);
    var load = new OriginLoad(simulation, ORIGIN, 5_000, 64);
    simulation.runFor(1_000);
    load.setRate(0);
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) ->
                message instanceof OrderingMessage.Proposal
                    ? MessageFilter.Verdict.DROP
                    : MessageFilter.Verdict.DELIVER);
    Proof proof = simulation.signEquivocation(culprits);
    simulation.getHost(ORIGIN).callReplica(replica -> replica.submitProof(proof));
    simulation.runFor(4_000);
    assertThat(simulation.getHost(ORIGIN).getReplica().getSubmissionCapacity()).isLessThan(1_000);

    simulation.getNetwork().removeFilters();
    simulation.runUntil(() -> simulation.getStatus(ORIGIN).epoch() == 1, 30_000);
    simulation.runFor(100);

    assertThat(simulation.getHost(ORIGIN).getReplica().getSubmissionCapacity())
        .isGreaterThan(8_000);
  }

  /** With syncs of 80 ms, a prepare round takes about 450 ms. */
  @Test
  void raisesTheRateOfAnOriginWhilePrepareRoundsAreSlow() {
    var load = new OriginLoad(simulation, ORIGIN, 100_000, 64);
    BooleanSupplier delaySyncs =
        () -> {
          simulation.getCluster().getHosts().forEach(host -> host.getDisk().stallNextSync(80));
          return false;
        };
    simulation.tryRunUntil(delaySyncs, 4_000);
    load.resetCounts();

    simulation.tryRunUntil(delaySyncs, 2_000);

    assertThat(load.getCommittedCount()).isGreaterThan(180_000);
  }

  /** One block in each interval of 50 ms holds 327,000 entries a second. */
  @Test
  void proposesNearlyFullBlocksAboveTheRateOfOneBlockInEachInterval() {
    for (int bank = 0; bank < 5; bank++) {
      new OriginLoad(simulation, bank, 70_000, 64);
    }
    simulation.runFor(2_500);
    ReplicaStatus start = simulation.getStatus(LEADER);

    simulation.runFor(1_000);

    ReplicaStatus end = simulation.getStatus(LEADER);
    long entryCount = end.entryCount() - start.entryCount();
    assertThat(entryCount).isGreaterThan(320_000);
    assertThat(entryCount / (end.committedTip().height() - start.committedTip().height()))
        .isGreaterThan(12_000);
  }

  /** The voters check 20,000 entries a second. The third slow seat is a correct one. */
  @ParameterizedTest
  @CsvSource({"1000, 3", "8000, 2", "8000, 3"})
  void doesNotExtendTheDeadlineForAnOverloadAndSlowSeats(int originRate, int slowSeatCount) {
    slowDownSeats(slowSeatCount);
    new BatchBandwidthModel(simulation, 100_000);
    simulation.getCluster().getHosts().forEach(host -> host.setSignaturesPerSecond(20_000));
    for (int bank = 0; bank < 5; bank++) {
      new OriginLoad(simulation, bank, originRate, 1);
    }
    simulation.runFor(3_000);

    pauseProposals(2_000);

    assertThat(simulation.getStatus(ORIGIN).leader()).isNotEqualTo(LEADER);
  }

  /** The voters check 3,000 entries a second, so junk delays the honest acknowledgements. */
  @ParameterizedTest
  @EnumSource(names = {"JUNK_BATCHES", "WITHHELD_JUNK"})
  void doesNotExtendTheDeadlineForAnOverloadByJunk(MisbehaviorMode mode) {
    slowDownSeats(3);
    new BatchBandwidthModel(simulation, 100_000);
    simulation.getCluster().getHosts().forEach(host -> host.setSignaturesPerSecond(3_000));
    for (int bank = 0; bank < 5; bank++) {
      new OriginLoad(simulation, bank, 200, 1);
    }
    simulation.setMisbehavior(FAULTY, new AdversaryCommand.Misbehave(mode).withAccomplices(FAULTY));
    simulation.runFor(3_000);
    assertThat(simulation.getStatus(ORIGIN).leader()).isEqualTo(LEADER);

    pauseProposals(2_000);

    assertThat(simulation.getStatus(ORIGIN).leader()).isNotEqualTo(LEADER);
  }

  /** One junk batch takes a voter 0.8 s, and a replica that has checked it earlier times out. */
  @Test
  @ExpectedFailure("the honest leader")
  void keepsAnHonestLeaderUnderUnequalJunkOnVerySlowMachines() {
    new BatchBandwidthModel(simulation, 100_000);
    simulation.getCluster().getHosts().forEach(host -> host.setSignaturesPerSecond(3_000));
    for (int bank = 0; bank < 5; bank++) {
      new OriginLoad(simulation, bank, 200, 1);
    }

    simulation.setMisbehavior(
        FAULTY,
        new AdversaryCommand.Misbehave(MisbehaviorMode.UNEQUAL_JUNK).withAccomplices(FAULTY));
    simulation.runFor(4_000);

    assertThat(simulation.getStatus(ORIGIN).leader()).as("the honest leader").isEqualTo(LEADER);
  }

  @Test
  void sendsFullBatchesWhileTheWindowLimitsAnOrigin() {
    new BatchBandwidthModel(simulation, 100_000);
    simulation.getCluster().getHosts().forEach(host -> host.setSignaturesPerSecond(30_000));
    for (int bank = 0; bank < 4; bank++) {
      new OriginLoad(simulation, bank, 15_000, 1);
    }
    simulation.runFor(3_000);
    long startHeight = simulation.getStatus(LEADER).committedTip().height();

    simulation.runFor(6_000);

    MemoryDisk disk = simulation.getHost(LEADER).getDisk();
    IntSummaryStatistics entryCounts =
        LongStream.rangeClosed(startHeight + 1, disk.getCommittedTip().height())
            .boxed()
            .flatMap(height -> disk.getCommittedBlock(height).batches().stream())
            .collect(Collectors.summarizingInt(Batch::getEntryCount));
    assertThat(entryCounts.getSum()).isGreaterThan(162_000);
    assertThat(entryCounts.getAverage()).isGreaterThan(490);
  }

  /** The faulty seats and one more are not most of the links. */
  @ParameterizedTest
  @CsvSource({"3, 1, 1000, 1500", "1, 2, 1950, 2050", "6, 0, 1950, 2050"})
  void lowersTheRateToAFloorOnlyWhileMostLinksAreCongestedAndOneHasABacklog(
      int queuedCount, int backloggedCount, long minimumCount, long maximumCount) {
    var load = new OriginLoad(simulation, ORIGIN, 1_000, 1);
    simulation.runFor(5_000);
    simulation.getHost(ORIGIN).setLinkCounts(new LinkCounts(queuedCount, backloggedCount));
    simulation.runFor(15_000);
    load.resetCounts();

    simulation.runFor(2_000);
    assertThat(load.getSubmittedCount()).isBetween(minimumCount, maximumCount);

    simulation.getHost(ORIGIN).setLinkCounts(new LinkCounts(0, 0));
    simulation.runFor(6_000);
    load.resetCounts();
    simulation.runFor(2_000);
    assertThat(load.getSubmittedCount()).isGreaterThanOrEqualTo(1_950);
  }

  @Test
  void fetchesEachBatchOfABrokenLinkFromOneHolder() {
    List<BatchMessage> droppedBatches = new ArrayList<>();
    List<BatchMessage> copies = new ArrayList<>();
    simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, message) -> {
              if (receiver.getBank() != 2 || !(message instanceof BatchMessage sent)) {
                return MessageFilter.Verdict.DELIVER;
              }
              (sent.isRequested() ? copies : droppedBatches).add(sent);
              return sent.isRequested()
                  ? MessageFilter.Verdict.DELIVER
                  : MessageFilter.Verdict.DROP;
            });
    for (Host host : simulation.getCluster().getHosts()) {
      if (host.getBank() != LEADER) {
        simulation.getNetwork().setDelay(host, simulation.getHost(2), 10);
        simulation.getNetwork().setDelay(simulation.getHost(2), host, 10);
      }
    }
    new OriginLoad(simulation, ORIGIN, 1_000, 1);
    simulation.runFor(2_000);
    droppedBatches.clear();
    copies.clear();

    simulation.runFor(4_000);

    assertThat(droppedBatches).hasSize(100);
    assertThat(copies).hasSizeBetween(95, 110);
  }

  /** Pauses the last {@code seatCount} seats for 70 ms in every 120 ms. */
  private void slowDownSeats(int seatCount) {
    for (int bank = 7 - seatCount; bank < 7; bank++) {
      simulation.getHost(bank).pauseReplica(70);
    }
    simulation.getCluster().getScheduler().scheduleAfter(120, () -> slowDownSeats(seatCount));
  }

  private void pauseProposals(int pauseMillis) {
    long endMillis = simulation.getTimeMillis() + pauseMillis;
    simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) ->
                sender.getBank() == LEADER
                        && message instanceof OrderingMessage.Proposal
                        && simulation.getTimeMillis() < endMillis
                    ? MessageFilter.Verdict.HOLD
                    : MessageFilter.Verdict.DELIVER);
    simulation.runFor(pauseMillis);
    simulation.getNetwork().releaseHeldMessages();
    simulation.runFor(1_000);
  }

  private static Simulation startSimulation(BankSet faulty) {
    var simulation =
        new Simulation(new ClusterOptions(1, 7, faulty, ReplicaConfig.DEFAULT, 100, false));
    for (Host sender : simulation.getCluster().getHosts()) {
      for (Host receiver : simulation.getCluster().getHosts()) {
        simulation.getNetwork().setDelay(sender, receiver, 100);
      }
    }
    simulation.runUntilCommitted(3);
    simulation.moveLeadTo(LEADER);
    simulation.runFor(2_000);
    return simulation;
  }
}
