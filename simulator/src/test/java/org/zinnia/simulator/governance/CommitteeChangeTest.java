package org.zinnia.simulator.governance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.simulator.Clusters.EIGHT_HONEST;
import static org.zinnia.simulator.Clusters.FOURTEEN;
import static org.zinnia.simulator.Clusters.NINE_HONEST;

import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.simulator.Clusters;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.adversary.MisbehaviorMode;
import org.zinnia.simulator.world.Host;

/** Readmission, replacement, re-keying and retirement under load. */
class CommitteeChangeTest {
  private static final long MAXIMUM_PAUSE_MILLIS = 10_000;

  /** The system property {@code seeds} widens the search. */
  static LongStream generateSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 3));
  }

  static LongStream generateSeedsForFullSize() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("generateSeedsForFullSize")
  void readmitsFourteenExcludedBanksFromObservers(long seed) {
    var simulation = Clusters.startCluster(seed, 31, FOURTEEN);
    var ceremonies = new GovernanceSteps(simulation);
    forkCluster(simulation);
    simulation.healNetwork();
    ceremonies.runUntilSigning(simulation.getCluster().getHonestHosts(), 1);
    BankSet excluded = simulation.getStatus(0).provenFaulty();
    assertThat(excluded).isEqualTo(FOURTEEN);
    var observers = ceremonies.startObservers(excluded);
    ceremonies.runUntilCaughtUp(observers, simulation.getHost(0));

    ceremonies.submitChange(simulation.getHost(0), 0, ceremonies.createSeats(observers, true));

    assertThat(ceremonies.runUntilSigning(simulation.getCluster().getHonestHosts(), 2))
        .isLessThan(MAXIMUM_PAUSE_MILLIS);
    assertCheckpointsAdvance(simulation);
    assertThat(simulation.finishRun()).isNotEmpty();
    assertCommittee(simulation, 2, 31);
  }

  @ParameterizedTest
  @MethodSource("generateSeedsForFullSize")
  void replacesFourteenSilentReplicasByFreshSeats(long seed) {
    var simulation = Clusters.startCluster(seed, 31, FOURTEEN);
    var ceremonies = new GovernanceSteps(simulation);
    assertCheckpointsAdvance(simulation);
    Clusters.setMode(simulation, MisbehaviorMode.SILENT);
    simulation.runUntil(
        () -> simulation.getStatus(0).state() == ReplicaState.NO_QUORUM,
        GovernanceSteps.TIMEOUT_MILLIS);
    var observers = ceremonies.startObservers(FOURTEEN);
    ceremonies.runUntilCaughtUp(observers, simulation.getHost(0));

    ceremonies.submitChange(simulation.getHost(0), 0, ceremonies.createSeats(observers, true));

    assertThat(ceremonies.runUntilSigning(simulation.getCluster().getHonestHosts(), 1))
        .isLessThan(MAXIMUM_PAUSE_MILLIS);
    assertCheckpointsAdvance(simulation);
    assertThat(simulation.finishRun()).isEmpty();
    assertCommittee(simulation, 1, 31);
  }

  @ParameterizedTest
  @MethodSource("generateSeedsForFullSize")
  void keepsEverySavedTransferWhenFifteenSeatsAreContinuedAndTenAreFaulty(long seed) {
    var simulation = Clusters.startCluster(seed, 31, GovernanceSteps.createRange(21, 31));
    var ceremonies = new GovernanceSteps(simulation);
    var rekeyed = simulation.getCluster().getHosts(GovernanceSteps.createRange(0, 15));
    rekeyed.forEach(ceremonies::addReplicaKey);
    simulation.runUntilCommitted(5);
    Clusters.setMode(simulation, MisbehaviorMode.SPLIT_RECOVERY);

    var change =
        ceremonies.submitChange(simulation.getHost(20), 0, ceremonies.createSeats(rekeyed, false));

    ceremonies.runUntilSigning(simulation.getCluster().getHonestHosts(), 1);
    assertThat(simulation.finishRun()).isEmpty();
    assertSeated(simulation, change);
  }

  @ParameterizedTest
  @MethodSource("generateSeedsForFullSize")
  void countsEachSeatOnceWhenElevenProvenKeysAreRekeyedInTheClosingEpoch(long seed) {
    var malicious = GovernanceSteps.createRange(20, 31);
    var simulation = Clusters.startCluster(seed, 31, malicious);
    var cluster = simulation.getCluster();
    var ceremonies = new GovernanceSteps(simulation);
    var observers = ceremonies.startObservers(malicious);
    ceremonies.runUntilCaughtUp(observers, simulation.getHost(0));
    simulation
        .getNetwork()
        .partitionHosts(observers, cluster.getHosts(ceremonies.getAllBanks()), false);
    var firstSide = GovernanceSteps.createRange(0, 10);
    var secondSide = GovernanceSteps.createRange(10, 20);
    simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.SAME_VIEW, malicious, firstSide, secondSide, BankSet.EMPTY));
    simulation.runUntil(simulation.getMonitor()::hasForked, GovernanceSteps.TIMEOUT_MILLIS);
    var stopped = cluster.getHosts(GovernanceSteps.createRange(13, 20));
    stopped.forEach(Host::crashReplica);
    simulation.healNetwork();
    simulation.runUntil(
        () -> simulation.getStatus(0).provenFaulty().equals(malicious),
        GovernanceSteps.TIMEOUT_MILLIS);

    var change =
        ceremonies.submitChange(simulation.getHost(0), 0, ceremonies.createSeats(observers, true));

    // 13 honest, 11 proven and 11 new keys are 35 keys, but only 24 of the 25 required seats.
    simulation.runFor(8_000);
    assertThat(simulation.getMonitor().getEpochChangeCount()).isZero();
    stopped.getFirst().startReplica();
    ceremonies.runUntilSigning(observers, 1);
    assertThat(simulation.finishRun()).isNotNull();
    assertCommittee(simulation, 1, 31);
    assertSeated(simulation, change);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void retiresSeatsAndAdmitsThemAgain(long seed) {
    var simulation = Clusters.startCluster(seed, 7, BankSet.EMPTY);
    var cluster = simulation.getCluster();
    var ceremonies = new GovernanceSteps(simulation);

    ceremonies.submitChange(
        simulation.getHost(0), 0, List.of(new SeatChange(5, null), new SeatChange(6, null)));
    ceremonies.runUntilSigning(cluster.getHosts(GovernanceSteps.createRange(0, 5)), 1);
    assertCommittee(simulation, 1, 5);

    var returning = List.of(simulation.getHost(5), simulation.getHost(6));
    returning.forEach(ceremonies::addReplicaKey);
    ceremonies.runUntilCaughtUp(returning, simulation.getHost(0));
    ceremonies.submitChange(simulation.getHost(1), 0, ceremonies.createSeats(returning, false));
    ceremonies.runUntilSigning(cluster.getHosts(), 2);
    assertThat(simulation.finishRun()).isEmpty();
    assertCommittee(simulation, 2, 7);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void supersedesAChangeWhoseFreshSeatsNeverStart(long seed) {
    var simulation = Clusters.startCluster(seed, 7, BankSet.of(5, 6));
    var ceremonies = new GovernanceSteps(simulation);
    Clusters.setMode(simulation, MisbehaviorMode.SILENT);
    var lost = ceremonies.startObservers(BankSet.of(5, 6));
    var lostSeats = ceremonies.createSeats(lost, true);
    lost.forEach(Host::crashReplica);
    ceremonies.submitChange(simulation.getHost(0), 0, lostSeats);
    simulation.runFor(10_000);
    assertThat(simulation.getStatus(1).state()).isEqualTo(ReplicaState.RECONFIGURING);

    var observers = ceremonies.startObservers(BankSet.of(5, 6));
    ceremonies.runUntilCaughtUp(observers, simulation.getHost(0));
    var change =
        ceremonies.submitChange(simulation.getHost(1), 1, ceremonies.createSeats(observers, true));

    ceremonies.runUntilSigning(observers, 1);
    assertThat(simulation.finishRun()).isEmpty();
    assertSeated(simulation, change);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void finishesAChangeAcrossAPowerLossOfEveryMachine(long seed) {
    var simulation = Clusters.startCluster(seed, 7, BankSet.of(4, 5, 6));
    var ceremonies = new GovernanceSteps(simulation);
    Clusters.setMode(simulation, MisbehaviorMode.SILENT);
    var observers = ceremonies.startObservers(BankSet.of(4, 5, 6));
    ceremonies.runUntilCaughtUp(observers, simulation.getHost(0));
    var change =
        ceremonies.submitChange(simulation.getHost(0), 0, ceremonies.createSeats(observers, true));
    simulation.runUntil(
        () -> simulation.getStatus(0).state() == ReplicaState.RECONFIGURING,
        GovernanceSteps.TIMEOUT_MILLIS);
    simulation.runFor(100 + simulation.getCluster().getRandom().nextInt(1_500));

    var hosts = simulation.getCluster().getHonestHosts();
    hosts.forEach(Host::crashReplica);
    hosts.forEach(Host::startReplica);

    ceremonies.runUntilSigning(hosts, 1);
    assertThat(simulation.finishRun()).isEmpty();
    assertSeated(simulation, change);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void appliesARotatedAdminKeyToChangesFromTheNextEpoch(long seed) {
    var simulation = Clusters.startCluster(seed, 4, BankSet.EMPTY);
    var hosts = simulation.getCluster().getHosts();
    var ceremonies = new GovernanceSteps(simulation);
    SigningKey newKey = ceremonies.createKey();
    IntFunction<SigningKey> newKeys =
        bank -> bank == 2 ? newKey : GovernanceSteps.getGenesisAdminKey(bank);
    BankSet banks = ceremonies.getAllBanks();
    ceremonies.rotateAdminKey(2, newKey.getPublicKey());

    assertRefused(
        simulation,
        ceremonies.signChange(0, 0, List.of(), banks, newKeys),
        "admin signature of bank 2");
    ceremonies.submitChange(simulation.getHost(0), 0, List.of());
    ceremonies.runUntilSigning(hosts, 1);

    ceremonies.addReplicaKey(simulation.getHost(2));
    ceremonies.runUntilCaughtUp(hosts, simulation.getHost(0));
    var seats = ceremonies.createSeats(List.of(simulation.getHost(2)), false);
    assertRefused(
        simulation, ceremonies.signChange(1, 0, seats, banks), "admin signature of bank 2");
    var change = ceremonies.signChange(1, 0, seats, banks, newKeys);
    simulation.getHost(0).callReplica(replica -> replica.submitCommitteeChange(change));
    ceremonies.runUntilSigning(hosts, 2);
    assertThat(simulation.finishRun()).isEmpty();
    assertSeated(simulation, change);
  }

  @Test
  void keepsTwoChangesThatDifferOnlyInTheirBanks() {
    var simulation = Clusters.startCluster(1, 7, BankSet.EMPTY);
    var ceremonies = new GovernanceSteps(simulation);
    simulation.runUntilCommitted(5);
    var changes = List.of(ceremonies.signNewMember("Bank A"), ceremonies.signNewMember("Bank B"));

    simulation.getHost(0).callReplica(replica -> replica.submitCommitteeChange(changes.get(0)));
    simulation.getHost(1).callReplica(replica -> replica.submitCommitteeChange(changes.get(1)));

    ceremonies.runUntilSigning(simulation.getCluster().getHosts(), 1);
    assertThat(
            simulation
                .getHost(0)
                .getReplica()
                .getHead()
                .history()
                .getRecords()
                .getFirst()
                .countedChanges())
        .containsExactlyInAnyOrderElementsOf(changes);
    assertThat(simulation.finishRun()).isEmpty();
  }

  /** With two of seven down, blocks commit, but no later checkpoint is certified. */
  @ParameterizedTest
  @MethodSource("generateSeeds")
  void givesAnObserverTheLastCheckpointAlthoughManyUncertifiedOnesFollow(long seed) {
    var simulation = Clusters.startCluster(seed, 7, BankSet.EMPTY);
    var ceremonies = new GovernanceSteps(simulation);
    simulation.runUntilCommitted(50);
    simulation.getCluster().getHosts(BankSet.of(5, 6)).forEach(Host::crashReplica);
    simulation.runUntilCommitted(400);

    var observers = ceremonies.startObservers(BankSet.of(5));

    ceremonies.runUntilCaughtUp(observers, simulation.getHost(0));
    assertThat(observers.getFirst().getReplica().getStatus().checkpointHeight())
        .isPositive()
        .isEqualTo(simulation.getStatus(0).checkpointHeight());
  }

  @Test
  void refusesInvalidChangesWithoutFreezing() {
    var simulation = Clusters.startCluster(1, 7, BankSet.EMPTY);
    var ceremonies = new GovernanceSteps(simulation);
    BankSet banks = ceremonies.getAllBanks();
    var retirement = List.of(new SeatChange(6, null));
    var freshSeats =
        ceremonies.createSeats(ceremonies.startObservers(GovernanceSteps.createRange(0, 4)), true);
    var usedKey = ceremonies.createSeats(List.of(simulation.getHost(3)), false);

    assertRefused(
        simulation,
        ceremonies.signChange(0, 0, retirement, GovernanceSteps.createRange(3, 7)),
        "4 admin signatures, 5 required");
    assertRefused(
        simulation,
        ceremonies.signChange(0, 0, retirement, GovernanceSteps.createRange(0, 6)),
        "bank 6 has not signed");
    assertRefused(
        simulation, ceremonies.signChange(1, 0, retirement, banks), "the current epoch is 0");
    assertRefused(
        simulation, ceremonies.signChange(0, 0, freshSeats, banks), "4 fresh seats, at most 3");
    assertRefused(simulation, ceremonies.signChange(0, 0, usedKey, banks), "was used before");

    assertThat(simulation.finishRun()).isEmpty();
    assertCommittee(simulation, 0, 7);
  }

  private static void forkCluster(Simulation simulation) {
    simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.SAME_VIEW, FOURTEEN, NINE_HONEST, EIGHT_HONEST, BankSet.EMPTY));
    simulation.runUntil(simulation.getMonitor()::hasForked, GovernanceSteps.TIMEOUT_MILLIS);
    simulation.runFor(2_000);
  }

  /** A checkpoint needs a supermajority, so this shows that the new seats sign. */
  private static void assertCheckpointsAdvance(Simulation simulation) {
    long height = simulation.getStatus(0).committedTip().height();
    simulation.runUntil(
        () -> simulation.getStatus(0).checkpointHeight() > height, GovernanceSteps.TIMEOUT_MILLIS);
  }

  private static void assertCommittee(Simulation simulation, int epoch, int size) {
    ReplicaStatus status = simulation.getStatus(0);
    assertThat(status.epoch()).isEqualTo(epoch);
    assertThat(status.committee().getSize()).isEqualTo(size);
    assertThat(status.provenFaulty()).isEqualTo(BankSet.EMPTY);
  }

  private static void assertSeated(Simulation simulation, CommitteeChange change) {
    var seats = simulation.getStatus(0).committee().getSeats();
    for (SeatChange seat : change.seats()) {
      assertThat(seats)
          .containsEntry(seat.bank(), Objects.requireNonNull(seat.occupant()).identity());
    }
  }

  private static void assertRefused(Simulation simulation, CommitteeChange change, String reason) {
    assertThatThrownBy(
            () ->
                simulation.getHost(0).callReplica(replica -> replica.submitCommitteeChange(change)))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining(reason);
  }
}
