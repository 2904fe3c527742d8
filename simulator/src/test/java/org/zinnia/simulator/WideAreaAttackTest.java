package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.Forgery;
import org.zinnia.simulator.adversary.MisbehaviorMode;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;

/** Ten faulty replicas of 31 on the round trips of the reference network, whose margin is thin. */
class WideAreaAttackTest {
  private static final int REGION_COUNT = 5;

  /** Between US east, US west, Europe, Asia and South America. Bank b is in region b modulo 5. */
  private static final int[][] ROUND_TRIPS_MILLIS = {
    {20, 70, 80, 220, 120},
    {70, 20, 140, 170, 180},
    {80, 140, 20, 160, 200},
    {220, 170, 160, 20, 300},
    {120, 180, 200, 300, 20}
  };

  private static final int LEADER = 0;

  private static final String SPREAD = "1,3,4,6,9,11,14,16,18,21";
  private static final String BEST_CONNECTED = "5,10,15,20,25,30,2,7,12,17";

  @ParameterizedTest
  @ValueSource(strings = {SPREAD, BEST_CONNECTED})
  void keepsAnHonestLeaderUnderSelectiveBatchesAndAcknowledgements(String faultyBanks) {
    var simulation = startSimulation(faultyBanks);
    long view = simulation.getStatus(LEADER).view();
    assertLeaderIsKept(simulation, new SelectiveAttacker(simulation), 12_000);
    assertThat(simulation.getStatus(LEADER).view()).isEqualTo(view + 31);
  }

  /** Every voter would have to fetch 160,000 entries, or as many as the leader risks, from it. */
  @ParameterizedTest
  @CsvSource({"2, 8000, 0", "40, 100, 0", "2, 8000, 10"})
  void keepsAnHonestLeaderThatGetsABurstOfWithheldBatches(
      int batchCount, int entryCount, int voterCount) {
    var simulation = startSimulation(BEST_CONNECTED);
    var attacker = new SelectiveAttacker(simulation);
    attacker.sendBurst(batchCount, entryCount, voterCount);
    assertLeaderIsKept(simulation, attacker, 2_500);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4, 5, 6, 7, 8, 9, 10})
  void keepsAnHonestLeaderThatGetsTwoLargeWithheldBatchesWithOtherSeeds(long seed) {
    var simulation = startSimulation(seed, 31, BEST_CONNECTED);
    var attacker = new SelectiveAttacker(simulation);
    attacker.sendBurst(2, 8000, 0);
    assertLeaderIsKept(simulation, attacker, 2_500);
  }

  /** Their executed entries have raised the quota for batches that are not due to its limit. */
  @Test
  void keepsAnHonestLeaderThatGetsWithheldBatchesFromBusyOrigins() {
    var simulation = startSimulation(BEST_CONNECTED);
    runFaultyOrigins(simulation, 10_000);
    var attacker = new SelectiveAttacker(simulation);
    attacker.sendBurst(8, 500, 0);
    new BatchBandwidthModel(simulation, 400);
    assertLeaderIsKept(simulation, attacker, 2_500);
  }

  /**
   * The voters see too few acknowledgements to authenticate these batches, so they can serve each
   * other only through copy notices. Two distant recipients and the leader halve a batch's cost.
   */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 2"})
  void keepsAnHonestLeaderThatAloneGetsTheFaultyAcknowledgements(long seed, int recipientCount) {
    var simulation = startSimulation(seed, 31, BEST_CONNECTED);
    runFaultyOrigins(simulation, 5_000);
    var attacker = new SelectiveAttacker(simulation);
    attacker.sendAcknowledgedBurst(
        8, 500, BankSet.of(Arrays.copyOf(new int[] {3, 8}, recipientCount)), BankSet.of(LEADER));
    new BatchBandwidthModel(simulation, 400);
    assertLeaderIsKept(simulation, attacker, 2_500);
  }

  /** Most acknowledgements of that origin's batches then come from replicas that lack them. */
  @Test
  void keepsAnHonestLeaderWhenFillersFillTheQuotasOfMostReplicas() {
    var simulation = startSimulation(BEST_CONNECTED);
    var attacker = new SelectiveAttacker(simulation);
    attacker.sendFillerBatches(
        simulation.getCluster().getHonestBanks().subtract(BankSet.of(8, 13, 19, 23, 28)));
    simulation.runFor(1_500);
    assertLeaderIsKept(simulation, attacker, 2_500);
  }

  /** Without limits, the copies of these batches saturate the links of the honest replicas. */
  @Test
  void keepsAnHonestLeaderUnderWithheldJunkAtPeakLoad() {
    var simulation = startSimulation(BEST_CONNECTED);
    var cluster = simulation.getCluster();
    cluster.getHosts().forEach(host -> host.setSignaturesPerSecond(200_000));
    long view = simulation.getStatus(LEADER).view();
    BankSet faulty = cluster.getOptions().malicious();
    var bandwidth = new BatchBandwidthModel(simulation, 400);
    var timed = new TimedAttack(simulation);

    simulation.setMisbehavior(
        faulty,
        new AdversaryCommand.Misbehave(MisbehaviorMode.WITHHELD_JUNK).withAccomplices(faulty));
    timed.checkDuring(() -> runPeakLoad(simulation, 4_500));

    assertThat(simulation.getStatus(LEADER).view()).isIn(view, view + 31);
    assertThat(timed.getLongestWaitMillis()).isBetween(1L, 1_200L);
    assertThat(bandwidth.getCopiedEntryCount()).isGreaterThan(10 * 8_160);
  }

  /** Thirteen replicas check 20,000 entries a second, which is below the heavy origins' rate. */
  @Test
  void carriesTheHonestLoadOfSlowReplicasUnderWithheldJunk() {
    assertThat(commitUnderWithheldJunk(20_000, 1_100))
        .as("committed entries of 99,000")
        .isGreaterThan(88_000);
  }

  /** The check of one junk batch takes 820 ms. */
  @Test
  void carriesTheHonestLoadOfVerySlowReplicasUnderWithheldJunk() {
    assertThat(commitUnderWithheldJunk(10_000, 550))
        .as("committed entries of 49,500")
        .isGreaterThan(44_000);
  }

  /** Returns how many entries of the nine honest origins commit in 10 s. */
  private static long commitUnderWithheldJunk(int signaturesPerSecond, int originRate) {
    var simulation = startSimulation(1, 13, "2,5,7,10");
    var cluster = simulation.getCluster();
    cluster.getHosts().forEach(host -> host.setSignaturesPerSecond(signaturesPerSecond));
    new BatchBandwidthModel(simulation, 100_000);
    List<OriginLoad> loads =
        cluster.getHonestHosts().stream()
            .map(host -> new OriginLoad(simulation, host.getBank(), originRate, 1))
            .toList();
    BankSet faulty = cluster.getOptions().malicious();
    simulation.setMisbehavior(
        faulty,
        new AdversaryCommand.Misbehave(MisbehaviorMode.WITHHELD_JUNK).withAccomplices(faulty));

    simulation.runFor(10_000);
    return loads.stream().mapToLong(OriginLoad::getCommittedCount).sum();
  }

  @Test
  void carriesALargeBank() {
    assertThat(submitFromLargeBank(MisbehaviorMode.NONE)).isGreaterThan(27_000);
  }

  @Test
  void carriesALargeBankWhileFaultyOriginsSendJunk() {
    assertThat(submitFromLargeBank(MisbehaviorMode.UNEQUAL_JUNK))
        .as("submitted entries of 30,000")
        .isGreaterThan(27_000);
  }

  /**
   * One honest origin offers 10,000 entries a second. Returns how many its window admits in 3 s.
   */
  private static long submitFromLargeBank(MisbehaviorMode mode) {
    var simulation = startSimulation(BEST_CONNECTED);
    BankSet faulty = simulation.getCluster().getOptions().malicious();
    simulation.setMisbehavior(faulty, new AdversaryCommand.Misbehave(mode).withAccomplices(faulty));
    simulation.runFor(500);
    new BatchBandwidthModel(simulation, 100_000);
    var load = new OriginLoad(simulation, 1, 10_000, 1);
    simulation.runFor(3_000);
    return load.getSubmittedCount();
  }

  /** Each faulty origin commits valid entries, which raises its limits. */
  private static void runFaultyOrigins(Simulation simulation, int entriesPerSecond) {
    List<OriginLoad> loads =
        Arrays.stream(simulation.getCluster().getOptions().malicious().toArray())
            .mapToObj(bank -> new OriginLoad(simulation, bank, entriesPerSecond, 1))
            .toList();
    simulation.runFor(1_800);
    loads.forEach(load -> load.setRate(0));
    simulation.runFor(200);
  }

  /** The honest origins submit 60,000 entries a second. They are skipped, which saves time. */
  private static void runPeakLoad(Simulation simulation, int durationMillis) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
      for (Host host : simulation.getCluster().getHonestHosts()) {
        Batch batch = Forgery.createJunkBatch(0, host.getBank(), 286, elapsedMillis);
        host.getReplica().getGatewayKeys().checkSignatures(batch);
        host.callReplica(replica -> assertThat(replica.submitBatch(batch)).isTrue());
      }
      simulation.runFor(100);
    }
  }

  private static void assertLeaderIsKept(
      Simulation simulation, SelectiveAttacker attacker, long durationMillis) {
    long view = simulation.getStatus(LEADER).view();
    var timed = new TimedAttack(simulation);

    timed.checkDuring(() -> attacker.attackFor(durationMillis));

    assertThat(simulation.getStatus(LEADER).view()).isIn(view, view + 31);
    assertThat(timed.getLongestWaitMillis()).isBetween(1L, 1_500L);
  }

  private static Simulation startSimulation(String faultyBanks) {
    return startSimulation(1, 31, faultyBanks);
  }

  private static Simulation startSimulation(long seed, int seatCount, String faultyBanks) {
    BankSet faulty =
        BankSet.of(Arrays.stream(faultyBanks.split(",")).mapToInt(Integer::parseInt).toArray());
    var simulation =
        new Simulation(
            new ClusterOptions(seed, seatCount, faulty, ReplicaConfig.DEFAULT, 150, false));
    for (Host sender : simulation.getCluster().getHosts()) {
      for (Host receiver : simulation.getCluster().getHosts()) {
        int[] roundTrips = ROUND_TRIPS_MILLIS[sender.getBank() % REGION_COUNT];
        simulation
            .getNetwork()
            .setDelay(sender, receiver, roundTrips[receiver.getBank() % REGION_COUNT] / 2);
      }
    }
    simulation.getCluster().setTransferRate(2);
    simulation.runUntilCommitted(3);
    simulation.moveLeadTo(LEADER);
    simulation.runUntilCommitted(10);
    // Until then a new leader takes only due batches.
    simulation.runFor(1_500);
    return simulation;
  }
}
