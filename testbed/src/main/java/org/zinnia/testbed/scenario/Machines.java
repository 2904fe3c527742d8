package org.zinnia.testbed.scenario;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.zinnia.protocol.committee.BankSet;

/**
 * The replica numbers of the banks' machines at one point of a scenario. Bank {@code b} starts with
 * number {@code b}, and each readmission or replacement adds the replica count.
 *
 * @param started every machine so far, replaced ones included
 */
public record Machines(ClusterShape shape, BankSet started) {
  public static Machines createInitial(ClusterShape shape) {
    return new Machines(shape, shape.getAllBanks());
  }

  public Machines applyEvent(Event event) {
    return event instanceof Event.ChangeSeats change ? addMachines(change.replicas()) : this;
  }

  /** Gives each of {@code banks} its next machine. */
  public Machines addMachines(BankSet banks) {
    return new Machines(shape, started.union(getNext(banks)));
  }

  /** Returns the machines of {@code bank}, the oldest first. */
  public int[] listMachines(int bank) {
    return started.filter(replica -> shape.getBank(replica) == bank).toArray();
  }

  public int getCurrent(int bank) {
    return bank + (listMachines(bank).length - 1) * shape.replicaCount();
  }

  public BankSet getCurrent(BankSet banks) {
    return BankSet.of(streamCurrent(banks).toArray());
  }

  /** Returns the machines that a readmission or a replacement of {@code banks} would start. */
  public BankSet getNext(BankSet banks) {
    return BankSet.of(
        streamCurrent(banks).map(replica -> replica + shape.replicaCount()).toArray());
  }

  private IntStream streamCurrent(BankSet banks) {
    return Arrays.stream(banks.toArray()).map(this::getCurrent);
  }
}
