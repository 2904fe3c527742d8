package org.zinnia.testbed.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.record.WallClock;

@Timeout(60)
class EventPlayerTest {
  @Test
  void delaysTheEventsAfterALateWaitUpToTheNextChangeOfSeats() throws Exception {
    List<Scenario.TimedEvent> events =
        List.of(
            new Scenario.TimedEvent(0, new Event.AwaitSigning()),
            new Scenario.TimedEvent(0, new Event.Heal()),
            new Scenario.TimedEvent(
                0, new Event.ChangeSeats(Event.SeatAction.READMIT, BankSet.of(1), BankSet.EMPTY)),
            new Scenario.TimedEvent(5, new Event.Heal()));
    Scenario scenario =
        ScenarioParser.parseFile(Path.of("../scenarios/drill.json")).withEvents(events);
    // The first event begins 10 s late.
    long startMicros = WallClock.getMicros() - scenario.load().getWarmupMicros() - 10_000_000;
    BlockingQueue<Event> followed = new LinkedBlockingQueue<>();

    try (var leader = new EventPlayer(scenario, startMicros, _ -> {});
        var _ = new EventPlayer(leader, followed::add)) {
      for (Scenario.TimedEvent timed : events) {
        assertThat(followed.take()).isEqualTo(timed.event());
      }

      List<Double> times =
          leader.listPlayedEvents().stream().map(Scenario.TimedEvent::atSeconds).toList();
      assertThat(times.get(1)).isGreaterThanOrEqualTo(10);
      assertThat(times).containsExactly(0.0, times.get(1), times.get(1), times.get(1));
    }
  }

  @Test
  void delaysTheTransfersAfterALateWaitForAFork() throws Exception {
    var heal = new Scenario.TimedEvent(1, new Event.Heal());
    Scenario scenario =
        ScenarioParser.parseFile(Path.of("../scenarios/drill.json"))
            .withEvents(List.of(new Scenario.TimedEvent(0, new Event.AwaitFork()), heal));
    long healMicros = scenario.getOffsetMicros(heal);
    // The wait ends 10 s late.
    long startMicros = WallClock.getMicros() - scenario.load().getWarmupMicros() - 10_000_000;

    try (var leader = new EventPlayer(scenario, startMicros, _ -> {});
        var follower = new EventPlayer(leader, _ -> {})) {
      assertThat(follower.awaitTransferOffset(healMicros - 1)).isEqualTo(healMicros - 1);
      assertThat(follower.awaitTransferOffset(healMicros + 1))
          .isGreaterThan(healMicros + 10_000_000)
          .isEqualTo(scenario.getOffsetMicros(leader.listPlayedEvents().getLast()) + 1);
    }
  }
}
