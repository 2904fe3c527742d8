package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.simulator.gateway.FeedConsumer;
import org.zinnia.simulator.gateway.Payer;
import org.zinnia.simulator.world.Trace;

class ClientScenarioTest {
  private static final int MAXIMUM_SEED = 2_000;

  @Test
  void reachesEveryActionOfThePayerEveryIncidentOfTheFeedAndEveryPaymentFault() {
    Set<String> remaining =
        new TreeSet<>(
            List.of(
                "COPIED_GROUP",
                "WITHHELD_GROUP",
                "FULL_GROUP",
                "INDEX_LOST",
                "FALSE_CLOCK",
                "IDS_FORGOTTEN",
                "FORGOTTEN_ID_REUSED",
                "SKIPPED_WRONG_HORIZON",
                "SKIPPED_NOT_AUTHORIZED",
                "REPLAY_SKIPPED_ID_USED",
                "REPLAY_REJECTED_DUPLICATE_REPAYMENT",
                "REPLAY_SKIPPED_REFERENCE_UNPAID"));
    Stream.of(Payer.Action.values()).map(action -> "PAYER_" + action).forEach(remaining::add);
    Stream.of(
            FeedConsumer.Incident.FAILOVER,
            FeedConsumer.Incident.REVERSAL,
            FeedConsumer.Incident.OMISSION)
        .map(incident -> "FEED_" + incident)
        .forEach(remaining::add);

    for (long seed = 1_000; seed < MAXIMUM_SEED && !remaining.isEmpty(); seed++) {
      var options = RandomScenario.createOptions(seed, 4, 2);
      if (options.hasLibraryClients()) {
        var result = RunResult.executeRun(options, Trace.Level.OFF, _ -> {});
        assertThat(result.report()).as(result.formatCommand()).isEmpty();
        remaining.removeAll(result.coverage().keySet());
      }
    }

    assertThat(remaining).isEmpty();
  }
}
