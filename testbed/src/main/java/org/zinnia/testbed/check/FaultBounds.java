package org.zinnia.testbed.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.simulator.invariant.Invariant;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.Machines;
import org.zinnia.testbed.scenario.Scenario;

/**
 * Says which guarantees apply to each closed epoch. Only the machines that have its seats count,
 * and only the disks that are lost while it is open.
 */
final class FaultBounds {
  /**
   * The seats of one epoch, by what the events did to them.
   *
   * @param forkingSeats those of {@code faultySeats} that took part in a fork
   * @param unreliableSeats those that lost their signer state, or got a fresh machine
   * @param lostSide the honest side of a fork, if all of it lost its data
   */
  record Epoch(
      BankSet seats,
      BankSet faultySeats,
      BankSet forkingSeats,
      BankSet unreliableSeats,
      BankSet lostSide) {

    /**
     * @param seated the machines at the start of the epoch
     * @param earlierEvents the events before that
     * @param events those from then until it closed
     */
    static Epoch of(BankSet seats, Machines seated, List<Event> earlierEvents, List<Event> events) {
      Machines machines = Machines.createInitial(seated.shape());
      BankSet faulty = BankSet.EMPTY;
      BankSet forking = BankSet.EMPTY;
      for (List<Event> part : List.of(earlierEvents, events)) {
        for (Event event : part) {
          machines = machines.applyEvent(event);
          if (event instanceof Event.Fork fork) {
            forking = forking.union(machines.getCurrent(fork.malicious()));
          } else if (event instanceof Event.Misbehave misbehave) {
            faulty = faulty.union(machines.getCurrent(misbehave.replicas()));
          }
        }
      }
      BankSet unreliable = BankSet.EMPTY;
      BankSet withoutData = BankSet.EMPTY;
      List<BankSet> sides = new ArrayList<>();
      for (Event event : events) {
        if (event instanceof Event.Fork fork) {
          sides = fork.sides();
          withoutData = BankSet.EMPTY;
        } else if (event instanceof Event.ChangeSeats change) {
          unreliable = unreliable.union(change.replicas());
        } else if (event instanceof Event.ProcessFault fault && fault.losesDisk()) {
          BankSet victims = fault.replicas() == null ? seats : fault.replicas();
          withoutData = withoutData.union(victims);
          unreliable = unreliable.union(fault.keepsSignerState() ? BankSet.EMPTY : victims);
        }
      }
      return new Epoch(
          seats,
          selectSeats(seats, seated, faulty.union(forking)),
          selectSeats(seats, seated, forking),
          seats.intersect(unreliable),
          sides.stream().filter(withoutData::containsAll).reduce(BankSet.EMPTY, BankSet::union));
    }

    private static BankSet selectSeats(BankSet seats, Machines seated, BankSet machines) {
      return seats.filter(bank -> machines.contains(seated.getCurrent(bank)));
    }

    /** Returns whether two quorums can share only faulty seats, or a decision can omit a block. */
    boolean mayDisplaceSavedBlock() {
      return faultySeats.size() > Thresholds.getFaultBound(seats.size()) || mayMissBranch();
    }

    /** Returns whether two supermajorities can share only the seats of a fork. */
    boolean isBeyondFinalityBound() {
      return forkingSeats.size()
          > Invariant.CHECKPOINT_IS_NEVER_REVERTED.getMaliciousBound(seats.size());
    }

    /** Returns whether a quorum and a sufficient set of reports can share no reliable seat. */
    boolean mayMissBranch() {
      return faultySeats.union(unreliableSeats).size()
          > Thresholds.getMaximumFreshSeats(seats.size());
    }

    /** Returns whether {@code culprits} are faulty seats, and more than the epoch tolerates. */
    boolean isProvenBy(BankSet culprits) {
      return culprits.size() > Thresholds.getFaultBound(seats.size())
          && faultySeats.containsAll(culprits);
    }
  }

  private final List<Epoch> epochs = new ArrayList<>();

  FaultBounds(
      CheckInput input, EpochHistory history, RunWindow window, List<StatusTimeline> timelines) {
    Scenario scenario = input.scenario();
    List<Scenario.TimedEvent> timedEvents = scenario == null ? List.of() : scenario.events();
    List<Event> events = timedEvents.stream().map(Scenario.TimedEvent::event).toList();
    Machines seated = Machines.createInitial(input.shape());
    int firstIndex = 0;
    for (int epoch = 0; epoch < history.getEpoch(); epoch++) {
      long endMicros = findEndMicros(epoch, input.getHonestReplicas(), timelines);
      int endIndex =
          (int) timedEvents.stream().filter(timed -> window.toMicros(timed) <= endMicros).count();
      epochs.add(
          Epoch.of(
              history.getCommittee(epoch).getBanks(),
              seated,
              events.subList(0, firstIndex),
              events.subList(firstIndex, endIndex)));
      firstIndex = endIndex;
      CommitteeChange change = history.getRecords().get(epoch).decision().change();
      if (change != null) {
        seated =
            seated.addMachines(
                BankSet.of(change.seats().stream().mapToInt(SeatChange::bank).toArray()));
      }
    }
  }

  /** Returns whether {@code epoch} is closed, and its recovery may displace a saved block. */
  boolean mayDisplaceSavedBlock(int epoch) {
    return testEpoch(epoch, Epoch::mayDisplaceSavedBlock);
  }

  /** Returns whether {@code epoch} is closed, and its recovery may displace a final block. */
  boolean isBeyondFinalityBound(int epoch) {
    return testEpoch(epoch, Epoch::isBeyondFinalityBound);
  }

  /** Returns whether {@code epoch} is closed, and its decision may omit a saved block. */
  boolean mayMissBranch(int epoch) {
    return testEpoch(epoch, Epoch::mayMissBranch);
  }

  /** Returns whether {@code epoch} is closed, and no honest replica holds one of its branches. */
  boolean hasLostBranch(int epoch) {
    return testEpoch(epoch, closed -> closed.mayMissBranch() && !closed.lostSide.isEmpty());
  }

  /** Returns whether the replica of {@code bank} has followed a branch that is lost. */
  boolean wasOnLostBranch(int bank, int epoch) {
    return testEpoch(epoch, closed -> closed.mayMissBranch() && closed.lostSide.contains(bank));
  }

  /** Returns whether {@code culprits} prove a fork of {@code epoch}, which is closed. */
  boolean provesFork(int epoch, BankSet culprits) {
    return testEpoch(epoch, closed -> closed.isProvenBy(culprits));
  }

  private boolean testEpoch(int epoch, Predicate<Epoch> condition) {
    return epoch >= 0 && epoch < epochs.size() && condition.test(epochs.get(epoch));
  }

  private static long findEndMicros(int epoch, BankSet replicas, List<StatusTimeline> timelines) {
    return Arrays.stream(replicas.toArray())
        .boxed()
        .flatMap(replica -> timelines.get(replica).getSamples().stream())
        .filter(sample -> sample.epoch() > epoch)
        .mapToLong(StatusSample::timeMicros)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
