package org.zinnia.testbed.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.Machines;
import org.zinnia.testbed.scenario.Scenario;
import org.zinnia.testbed.scenario.ScenarioParser;

class FaultBoundsTest {
  private static final Machines SEVEN = Machines.createInitial(new ClusterShape(7, 7, 7, 0));
  private static final BankSet SEATS = SEVEN.started();
  private static final BankSet CULPRITS = BankSet.of(1, 3, 5);
  private static final Event FORK =
      new Event.Fork(
          ForkMode.SAME_VIEW,
          CULPRITS,
          List.of(BankSet.of(0, 2), BankSet.of(4, 6)),
          BankSet.EMPTY,
          false);

  @Test
  void countsNineteenMaliciousReplicasByEpoch() throws IOException {
    Scenario scenario = ScenarioParser.parseFile(Path.of("../scenarios/fork-twice.json"));
    List<Event> events = scenario.events().stream().map(Scenario.TimedEvent::event).toList();
    Machines machines = Machines.createInitial(scenario.shape());
    BankSet seats = machines.started();
    BankSet excluded = ((Event.Fork) events.getFirst()).malicious();

    var first = FaultBounds.Epoch.of(seats, machines, List.of(), events.subList(0, 2));
    assertThat(first.isBeyondFinalityBound()).isFalse();
    assertThat(first.mayMissBranch()).isFalse();
    assertThat(first.isProvenBy(excluded)).isTrue();
    assertThat(first.isProvenBy(excluded.subtract(BankSet.of(1)))).isFalse();
    var second =
        FaultBounds.Epoch.of(
            seats.subtract(excluded), machines, events.subList(0, 2), events.subList(2, 4));
    assertThat(second.isBeyondFinalityBound()).isFalse();
    assertThat(second.mayMissBranch()).isFalse();
    assertThat(second.isProvenBy(BankSet.of(2, 7, 10, 13, 17, 20, 24))).isTrue();
    assertThat(second.isProvenBy(BankSet.of(2, 7, 10, 13, 17, 20))).isFalse();
    assertThat(second.isProvenBy(excluded)).isFalse();
    var withoutExclusion = FaultBounds.Epoch.of(seats, machines, List.of(), events);
    assertThat(withoutExclusion.isBeyondFinalityBound()).isTrue();
    assertThat(withoutExclusion.mayMissBranch()).isTrue();
  }

  @Test
  void allowsNoDisplacedReceiptInAnEpochWithoutItsOwnFaults() {
    List<Event> earlier =
        List.of(FORK, new Event.ChangeSeats(Event.SeatAction.READMIT, CULPRITS, BankSet.EMPTY));
    Machines readmitted = SEVEN.addMachines(CULPRITS);

    assertThat(FaultBounds.Epoch.of(SEATS, SEVEN, List.of(), List.of()).mayDisplaceSavedBlock())
        .isFalse();
    assertThat(
            FaultBounds.Epoch.of(SEATS.subtract(CULPRITS), SEVEN, earlier, List.of())
                .mayDisplaceSavedBlock())
        .isFalse();
    assertThat(FaultBounds.Epoch.of(SEATS, readmitted, earlier, List.of()).mayDisplaceSavedBlock())
        .isFalse();
    assertThat(
            FaultBounds.Epoch.of(SEATS, readmitted, earlier, List.of(FORK)).mayDisplaceSavedBlock())
        .isTrue();
  }

  @Test
  void excusesAMissedBranchOnlyForASignerStateThatItsOwnEpochLost() {
    Event wipe = createWipe(BankSet.of(4), /* keepsSignerState= */ false);
    Event dataWipe = createWipe(BankSet.of(4), /* keepsSignerState= */ true);

    assertThat(FaultBounds.Epoch.of(SEATS, SEVEN, List.of(), List.of(FORK, wipe)).mayMissBranch())
        .isTrue();
    assertThat(FaultBounds.Epoch.of(SEATS, SEVEN, List.of(wipe), List.of(FORK)).mayMissBranch())
        .isFalse();
    assertThat(
            FaultBounds.Epoch.of(SEATS, SEVEN, List.of(), List.of(FORK, dataWipe)).mayMissBranch())
        .isFalse();
  }

  @Test
  void findsALostSideOnlyIfAllOfItLosesItsDataAfterTheFork() {
    Event first = createWipe(BankSet.of(4), /* keepsSignerState= */ true);
    Event second = createWipe(BankSet.of(6), /* keepsSignerState= */ true);

    assertThat(
            FaultBounds.Epoch.of(SEATS, SEVEN, List.of(), List.of(FORK, first, second)).lostSide())
        .isEqualTo(BankSet.of(4, 6));
    assertThat(
            FaultBounds.Epoch.of(SEATS, SEVEN, List.of(), List.of(first, FORK, second)).lostSide())
        .isEqualTo(BankSet.EMPTY);
  }

  private static Event createWipe(BankSet banks, boolean keepsSignerState) {
    return new Event.ProcessFault(Event.ProcessAction.WIPE, banks, keepsSignerState);
  }
}
