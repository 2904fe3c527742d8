package org.zinnia.testbed.demo;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.adversary.MisbehaviorMode;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.LoadProfile;
import org.zinnia.testbed.scenario.Scenario;
import org.zinnia.testbed.scenario.ScenarioParser;
import org.zinnia.testbed.scenario.WanProfile;

/** The fork by 14 of 31 replicas, with a load and a pace that suit the machine. */
public final class DemoScenario {
  static final BankSet MALICIOUS = BankSet.of(1, 3, 4, 6, 9, 11, 14, 16, 18, 21, 23, 25, 28, 30);
  private static final List<BankSet> SIDES =
      List.of(
          BankSet.of(0, 5, 8, 12, 15, 19, 22, 26, 29), BankSet.of(2, 7, 10, 13, 17, 20, 24, 27));
  private static final double REPEAT_SHARE = 0.01;
  private static final int REPLICA_COUNT = 31;
  private static final int FULL_SPEED_CORE_COUNT = 32;

  private DemoScenario() {}

  public static Scenario createScenario(int coreCount) throws IOException {
    int usedCoreCount = Math.min(coreCount, FULL_SPEED_CORE_COUNT);
    double timingScale = (double) FULL_SPEED_CORE_COUNT / usedCoreCount;
    double rate = usedCoreCount * 31.25;
    double pace = Math.sqrt(timingScale);
    double forkSeconds = 5;
    double healSeconds = forkSeconds + Math.rint(10 + 15 * pace);
    // Small balances make the two branches spend the same money, whatever the rate.
    ClusterShape shape =
        new ClusterShape(
            REPLICA_COUNT,
            REPLICA_COUNT * usedCoreCount,
            1000 * usedCoreCount,
            50L * usedCoreCount + 1000);
    return new Scenario(
        shape,
        WanProfile.load("reference", Path.of("")),
        timingScale,
        LoadProfile.createSteady(
                rate,
                healSeconds + Math.rint(15 + 10 * pace),
                Math.rint(15 + 5 * pace),
                /* followsFeeds= */ true)
            .withRepeatShare(REPEAT_SHARE),
        ScenarioParser.DEFAULT_DRAIN_SECONDS * pace,
        /* isAudited= */ false,
        List.of(
            new Scenario.TimedEvent(
                forkSeconds,
                new Event.Fork(
                    ForkMode.SAME_VIEW, MALICIOUS, SIDES, BankSet.EMPTY, /* isDisjoint= */ false)),
            new Scenario.TimedEvent(healSeconds, new Event.Heal()),
            new Scenario.TimedEvent(
                healSeconds, new Event.Misbehave(MisbehaviorMode.SILENT, MALICIOUS, 0))));
  }
}
