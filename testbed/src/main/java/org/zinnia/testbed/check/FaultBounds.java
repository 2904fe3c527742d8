package org.zinnia.testbed.check;

import java.util.Arrays;
import java.util.List;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.simulator.invariant.Invariant;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.Scenario;

/**
 * Says which guarantees apply to each epoch. Only its own seats count, and only the events that
 * precede its end.
 */
final class FaultBounds {
  /** The seats of one epoch, and the events that started before it closed. */
  record Epoch(BankSet seats, List<Event> events) {
    /** Returns whether two supermajorities can share only the replicas of one fork. */
    boolean isBeyondFinalityBound() {
      int bound = Invariant.CHECKPOINT_IS_NEVER_REVERTED.getMaliciousBound(seats.size());
      return events.stream()
          .anyMatch(
              event ->
                  event instanceof Event.Fork fork
                      && seats.intersect(fork.malicious()).size() > bound);
    }

    /** Returns whether a quorum and a sufficient set of reports can share no reliable seat. */
    boolean mayMissBranch(BankSet replicasWithLostDisk) {
      BankSet unreliable = replicasWithLostDisk;
      for (Event event : events) {
        if (event instanceof Event.Fork fork) {
          unreliable = unreliable.union(fork.malicious());
        } else if (event instanceof Event.Misbehave misbehave) {
          unreliable = unreliable.union(misbehave.replicas());
        }
      }
      return seats.intersect(unreliable).size() > Thresholds.getMaximumFreshSeats(seats.size());
    }
  }

  private final boolean[] isBeyondFinalityBound;
  private final boolean[] mayMissBranch;

  FaultBounds(
      CheckInput input, EpochHistory history, RunWindow window, List<StatusTimeline> timelines) {
    isBeyondFinalityBound = new boolean[history.getEpoch()];
    mayMissBranch = new boolean[history.getEpoch()];
    Scenario scenario = input.scenario();
    for (int index = 0; scenario != null && index < history.getEpoch(); index++) {
      long endMicros = findEndMicros(index, input.getHonestReplicas(), timelines);
      Epoch epoch =
          new Epoch(
              history.getCommittee(index).getBanks(),
              scenario.events().stream()
                  .filter(timed -> window.toMicros(timed) <= endMicros)
                  .map(Scenario.TimedEvent::event)
                  .toList());
      isBeyondFinalityBound[index] = epoch.isBeyondFinalityBound();
      mayMissBranch[index] = epoch.mayMissBranch(scenario.getReplicasWithLostDisk());
    }
  }

  /** Returns whether {@code epoch} is closed, and its recovery may displace a final block. */
  boolean isBeyondFinalityBound(int epoch) {
    return isClosed(epoch) && isBeyondFinalityBound[epoch];
  }

  /** Returns whether {@code epoch} is closed, and its decision may omit a saved block. */
  boolean mayMissBranch(int epoch) {
    return isClosed(epoch) && mayMissBranch[epoch];
  }

  private boolean isClosed(int epoch) {
    return epoch >= 0 && epoch < mayMissBranch.length;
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
