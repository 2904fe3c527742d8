package org.zinnia.simulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.MisbehaviorMode;
import org.zinnia.simulator.invariant.Invariant;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.GovernancePlan;
import org.zinnia.simulator.world.Host;

/**
 * A random first epoch change with several committee changes and waivers, during a fork or a
 * partition. Continued and fresh seats include malicious ones, and the replaced machines keep
 * running.
 */
final class GovernanceScenario {
  private static final long CLOSING_TIMEOUT_MILLIS = 20_000;

  private final Simulation simulation;
  private final RandomScenario scenario;
  private final GovernancePlan plan;
  private final Cluster cluster;
  private final GovernanceDriver governanceDriver;
  private final RandomGenerator random;
  private final Committee committee;
  private final BankSet malicious;

  GovernanceScenario(Simulation simulation, RandomScenario scenario, GovernancePlan plan) {
    this.simulation = simulation;
    this.scenario = scenario;
    this.plan = plan;
    cluster = simulation.getCluster();
    governanceDriver = simulation.getGovernanceDriver();
    random = cluster.getRandom();
    committee = cluster.getGenesisHistory().getCommittee();
    malicious = cluster.getOptions().malicious();
  }

  /** Returns, for one run in four, a plan under which final transfers are still promised. */
  static @Nullable GovernancePlan createPlan(RandomGenerator random, int size, BankSet malicious) {
    if (random.nextInt(4) > 0) {
      return null;
    }
    BankSet banks = BankSet.of(IntStream.range(0, size).toArray());
    int limit = Thresholds.getMaximumFreshSeats(size);
    for (int attempt = 0; attempt < 10; attempt++) {
      BankSet candidates = random.nextInt(3) == 0 ? malicious : banks;
      int freshCount =
          RandomChoices.selectElement(random, List.of(0, limit, random.nextInt(limit + 1)));
      GovernancePlan plan =
          new GovernancePlan(
              RandomChoices.selectBanks(random, candidates, freshCount), random.nextInt(3) == 0);
      if (plan.countUnreliableSeats(size, malicious)
          <= Invariant.CHECKPOINT_IS_NEVER_REVERTED.getMaliciousBound(size)) {
        return plan;
      }
    }
    return null;
  }

  void runScript() {
    List<SeatChange> freshSeats = addCleanMachines(plan.freshSeats());
    BankSet otherBanks = committee.getBanks().subtract(plan.freshSeats());
    boolean exceedsLimit =
        plan.freshSeats().size() == Thresholds.getMaximumFreshSeats(committee.getSize())
            && random.nextBoolean();
    List<SeatChange> excessSeats = addCleanMachines(exceedsLimit ? otherBanks : BankSet.EMPTY);
    List<SeatChange> continuedSeats =
        cluster
            .getHosts(
                selectSomeBanks(
                    random.nextBoolean() ? otherBanks : otherBanks.intersect(malicious)))
            .stream()
            .map(host -> governanceDriver.rekeyReplica(host, 0))
            .toList();
    simulation.runFor(random.nextInt(1_000, 4_000));
    splitCluster();
    if (exceedsLimit) {
      submitTooManyFreshSeats(freshSeats, excessSeats);
    }
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      List<SeatChange> seats = new ArrayList<>(freshSeats);
      seats.addAll(random.nextBoolean() ? continuedSeats : List.of());
      seats.removeIf(_ -> random.nextInt(6) == 0);
      governanceDriver.submitChange(0, seats);
      simulation.runFor(random.nextInt(random.nextBoolean() ? 100 : 3_000));
    }
    if (plan.hasWaiver()) {
      submitWaivers();
    }
    scenario.injectFaults(random.nextInt(4));
    simulation.healNetwork();
    scenario.injectFaults(random.nextInt(4));
    simulation.tryRunUntil(() -> cluster.getNewestHistory().getEpoch() > 0, CLOSING_TIMEOUT_MILLIS);
    // Unproven or re-keyed malicious seats could stop this or the next epoch change by silence.
    if (malicious.size() > committee.getSize() - committee.getSupermajority()
        && (!plan.hasWaiver() || canFork())) {
      simulation.setMisbehavior(malicious, new AdversaryCommand.Misbehave(MisbehaviorMode.NONE, 0));
    }
  }

  /** Lets the old machines commit blocks that the clean machines, or half of all, do not see. */
  private void splitCluster() {
    List<Host> oldHosts = cluster.getHosts(committee.getBanks());
    List<Host> newHosts = cluster.getHosts().stream().skip(oldHosts.size()).toList();
    if (canFork() || random.nextBoolean()) {
      simulation.getNetwork().partitionHosts(newHosts, oldHosts, false);
    }
    if (canFork()) {
      scenario.startFork(/* allowsTwins= */ false);
      simulation.tryRunUntil(simulation.getMonitor()::hasForked, CLOSING_TIMEOUT_MILLIS);
    } else if (!malicious.isEmpty()) {
      scenario.changeMisbehavior(malicious);
    }
    simulation.runFor(random.nextInt(5_000));
    if (random.nextInt(3) == 0) {
      simulation.healNetwork();
    }
  }

  /**
   * One replica gets a change with all planned seats, and must then refuse any further fresh seat.
   * Another replica accepts the second change before the first arrives. Either set of fresh seats
   * can then sign, so this exceeds the plan's bounds unless all seats are honest.
   */
  private void submitTooManyFreshSeats(List<SeatChange> freshSeats, List<SeatChange> excessSeats) {
    List<Host> hosts = cluster.getHosts();
    Host host = hosts.getLast();
    int limit = freshSeats.size();
    List<SeatChange> rivalSeats = excessSeats.subList(0, Math.min(limit, excessSeats.size()));
    if (malicious.isEmpty()) {
      governanceDriver.setRivalFreshSeats(
          BankSet.of(rivalSeats.stream().mapToInt(SeatChange::bank).toArray()));
    }
    for (List<SeatChange> seats : List.of(freshSeats, rivalSeats)) {
      CommitteeChange change = governanceDriver.signChange(0, seats);
      try {
        host.callReplica(replica -> replica.submitCommitteeChange(change));
      } catch (InvalidDataException refusal) {
        cluster.getTrace().recordEvent(host, "refused a change: " + refusal.getMessage());
      }
      host = malicious.isEmpty() ? hosts.get(hosts.size() - 2) : host;
    }
    simulation.runFor(random.nextInt(1_000, 5_000));
  }

  /**
   * The last waiver names honest seats if they suffice. An earlier one differs as much as it may.
   */
  private void submitWaivers() {
    int quorum = committee.getQuorum();
    BankSet honest = committee.getBanks().subtract(malicious);
    BankSet named = canFork() ? malicious : BankSet.EMPTY;
    named = named.union(RandomChoices.selectBanks(random, honest, quorum - named.size()));
    if (random.nextBoolean()) {
      int swapCount = quorum - Thresholds.getMaximumFreshSeats(committee.getSize()) - 1;
      BankSet added =
          RandomChoices.selectBanks(random, committee.getBanks().subtract(named), swapCount);
      governanceDriver.submitWaiver(
          0, named.subtract(RandomChoices.selectBanks(random, named, added.size())).union(added));
      simulation.runFor(random.nextInt(4_000));
    }
    governanceDriver.submitWaiver(0, named);
    simulation.runFor(random.nextInt(4_000));
  }

  private List<SeatChange> addCleanMachines(BankSet banks) {
    return Arrays.stream(banks.toArray())
        .mapToObj(bank -> governanceDriver.addCleanMachine(bank, 0))
        .toList();
  }

  private BankSet selectSomeBanks(BankSet candidates) {
    return RandomChoices.selectBanks(random, candidates, random.nextInt(2 * candidates.size() + 1));
  }

  private boolean canFork() {
    return malicious.size() > Thresholds.getFaultBound(committee.getSize());
  }
}
