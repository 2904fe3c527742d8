package org.zinnia.testbed.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.Scenario;
import org.zinnia.testbed.scenario.ScenarioParser;

class FaultBoundsTest {
  @Test
  void countsNineteenMaliciousReplicasByEpoch() throws IOException {
    Scenario scenario = ScenarioParser.parseFile(Path.of("../scenarios/fork-twice.json"));
    List<Event> events = scenario.events().stream().map(Scenario.TimedEvent::event).toList();
    BankSet seats = scenario.shape().getAllBanks();
    BankSet excluded = ((Event.Fork) events.getFirst()).malicious();

    var first = new FaultBounds.Epoch(seats, events.subList(0, 2));
    assertThat(first.isBeyondFinalityBound()).isFalse();
    assertThat(first.mayMissBranch(BankSet.EMPTY)).isFalse();
    assertThat(first.mayMissBranch(BankSet.of(0, 5, 8, 12))).isTrue();
    var second = new FaultBounds.Epoch(seats.subtract(excluded), events);
    assertThat(second.isBeyondFinalityBound()).isFalse();
    assertThat(second.mayMissBranch(BankSet.EMPTY)).isFalse();
    var withoutExclusion = new FaultBounds.Epoch(seats, events);
    assertThat(withoutExclusion.isBeyondFinalityBound()).isTrue();
    assertThat(withoutExclusion.mayMissBranch(BankSet.EMPTY)).isTrue();
  }
}
