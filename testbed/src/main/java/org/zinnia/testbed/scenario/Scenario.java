package org.zinnia.testbed.scenario;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.zinnia.protocol.committee.BankSet;

/**
 * One run. Times inside a run count from the start of the load, warm-up included.
 *
 * @param timingScale multiplies the block and batch intervals, for small machines
 * @param isAudited whether one replica's log and incident bundles are verified after the run
 * @param events in ascending order of time
 */
public record Scenario(
    ClusterShape shape,
    WanProfile wan,
    double timingScale,
    LoadProfile load,
    double drainSeconds,
    boolean isAudited,
    List<TimedEvent> events) {

  /** {@code atSeconds} counts from the end of the warm-up. */
  public record TimedEvent(double atSeconds, Event event) {}

  /** Returns the time of {@code event} after the start of the load. */
  public long getOffsetMicros(TimedEvent event) {
    return Math.round((load.warmupSeconds() + event.atSeconds()) * 1e6);
  }

  /** Returns the time after the start of the load at which the drain gives up. */
  public long getDeadlineOffsetMicros() {
    long lastEventMicros = events.isEmpty() ? 0 : getOffsetMicros(events.getLast());
    return Math.max(load.getEndMicros(), lastEventMicros) + Math.round(drainSeconds * 1e6);
  }

  /** Returns about how many transfers {@code gateways} send. */
  public long estimateTransferCount(int[] gateways) {
    double count = 0;
    for (LoadPeriod period : LoadPeriod.splitLoad(this)) {
      count += period.computeRate(gateways) * (period.endSeconds() - period.startSeconds());
    }
    for (TimedEvent timed : events) {
      if (timed.event() instanceof Event.SendFile file
          && Arrays.stream(gateways).anyMatch(gateway -> gateway == file.gateway())) {
        count += file.rowCount();
      }
    }
    return Math.round(count);
  }

  /** Timeouts grow only by the square root of the timing scale, to keep a slow run short. */
  public long scaleTimeout(long timeout) {
    return Math.round((double) timeout * Math.sqrt(timingScale));
  }

  public List<Event.Fork> listForks() {
    return events.stream()
        .map(TimedEvent::event)
        .filter(Event.Fork.class::isInstance)
        .map(Event.Fork.class::cast)
        .toList();
  }

  /** Returns the banks whose feed of saved events is recorded: each one that has a gateway. */
  public BankSet getSavedFeedBanks() {
    return shape.getAllBanks().filter(bank -> load.followsFeeds() && bank < shape.gatewayCount());
  }

  /**
   * Returns the banks whose feed of final events is recorded: one honest bank, and one of each side
   * of a fork. Each is the first that is not hot, if there is one. A run without events has none.
   */
  public BankSet getFinalFeedBanks() {
    BankSet honest = getSavedFeedBanks().subtract(getMaliciousReplicas());
    Comparator<Integer> hotLast =
        Comparator.comparing(bank -> bank < load.hotBanks().shares().size());
    return events.isEmpty()
        ? BankSet.EMPTY
        : Stream.concat(
                Stream.of(honest), listForks().stream().flatMap(fork -> fork.sides().stream()))
            .flatMap(
                banks ->
                    Arrays.stream(banks.intersect(honest).toArray())
                        .boxed()
                        .sorted(hotLast)
                        .limit(1))
            .map(BankSet::of)
            .reduce(BankSet.EMPTY, BankSet::union);
  }

  /** Returns every replica that an event may give an empty or an old disk. */
  public BankSet getReplicasWithLostDisk() {
    BankSet replicas = BankSet.EMPTY;
    for (TimedEvent timed : events) {
      if (timed.event() instanceof Event.ProcessFault fault && fault.losesDisk()) {
        replicas =
            replicas.union(fault.replicas() == null ? shape.getAllBanks() : fault.replicas());
      }
    }
    return replicas;
  }

  public Scenario withEvents(List<TimedEvent> otherEvents) {
    return new Scenario(shape, wan, timingScale, load, drainSeconds, isAudited, otherEvents);
  }

  /** Returns the machines after the last event. */
  public Machines getMachines() {
    Machines machines = Machines.createInitial(shape);
    for (TimedEvent timed : events) {
      machines = machines.applyEvent(timed.event());
    }
    return machines;
  }

  /** Returns every bank that has one of {@link #getMaliciousMachines}. */
  public BankSet getMaliciousReplicas() {
    return BankSet.of(
        Arrays.stream(getMaliciousMachines().toArray()).map(shape::getBank).toArray());
  }

  /** Returns every machine that any event makes malicious. */
  public BankSet getMaliciousMachines() {
    Machines machines = Machines.createInitial(shape);
    BankSet malicious = BankSet.EMPTY;
    for (TimedEvent timed : events) {
      machines = machines.applyEvent(timed.event());
      if (timed.event() instanceof Event.Fork fork) {
        malicious = malicious.union(machines.getCurrent(fork.malicious()));
      } else if (timed.event() instanceof Event.Misbehave misbehave) {
        malicious = malicious.union(machines.getCurrent(misbehave.replicas()));
      }
    }
    return malicious;
  }
}
