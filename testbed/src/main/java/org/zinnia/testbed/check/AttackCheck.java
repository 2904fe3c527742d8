package org.zinnia.testbed.check;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.evidence.Offense;
import org.zinnia.testbed.adversary.MisbehaviorMode;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.Scenario;

/**
 * Shows from the records that each attack took place, so that a run cannot pass by doing nothing.
 */
record AttackCheck(
    CheckInput input,
    RunWindow window,
    List<StatusTimeline> timelines,
    ExclusionCheck exclusions,
    ReceiptCheck receipts,
    boolean hasForkedView,
    Verdicts verdicts) {

  void checkEvents(List<Scenario.TimedEvent> events) {
    for (Scenario.TimedEvent timed : events) {
      if (timed.event() instanceof Event.Fork fork) {
        checkFork(fork, events);
      } else if (timed.event() instanceof Event.Misbehave misbehave
          && misbehave.mode() != MisbehaviorMode.NONE) {
        long flag = StatusSample.getModeFlag(misbehave.mode());
        checkAttack(
            misbehave,
            hasFlag(misbehave.replicas(), flag),
            "no message was dropped, changed or injected");
      }
    }
  }

  private void checkFork(Event.Fork fork, List<Scenario.TimedEvent> events) {
    checkAttack(
        fork,
        hasFlag(fork.malicious(), StatusSample.getSideFlag(0))
            && hasFlag(fork.malicious(), StatusSample.getSideFlag(1)),
        "the malicious replicas did not sign both sides");
    checkAttack(fork, receipts.hasConflictingReceipts(), "gateways hold no conflicting receipts");
    BankSet excluded = exclusions.getExcludedReplicas();
    verdicts.checkCase(
        Promise.HONEST_REPLICAS_RECOVER,
        excluded.size() > input.getFaultBound(),
        () -> "only replicas " + excluded + " were excluded after the fork");
    Collection<Offense> offenses = exclusions.getOffenses().values();
    switch (fork.mode()) {
      case SAME_VIEW -> checkAttack(fork, hasForkedView, "no view has a block on both branches");
      case CROSS_VIEW ->
          checkAttack(
              fork,
              !hasForkedView && !offenses.contains(Offense.EQUIVOCATION),
              "one view has conflicting votes");
      case HIDDEN_CERTIFICATE ->
          events.stream()
              .filter(timed -> timed.event() instanceof Event.Reveal)
              .findFirst()
              .ifPresent(
                  reveal ->
                      checkAttack(
                          fork,
                          !isProvenBefore(window.toMicros(reveal)),
                          "a proof existed before the reveal"));
    }
  }

  private boolean isProvenBefore(long timeMicros) {
    return streamSamples(input.getHonestReplicas())
        .anyMatch(sample -> sample.timeMicros() < timeMicros && !sample.provenFaulty().isEmpty());
  }

  private boolean hasFlag(BankSet replicas, long flag) {
    return streamSamples(replicas).anyMatch(sample -> (sample.attackFlags() & flag) != 0);
  }

  private Stream<StatusSample> streamSamples(BankSet replicas) {
    return Arrays.stream(replicas.toArray())
        .boxed()
        .flatMap(replica -> timelines.get(replica).getSamples().stream());
  }

  private void checkAttack(Event event, boolean hasHappened, String problem) {
    verdicts.checkCase(
        Promise.ATTACKS_HAPPENED, hasHappened, () -> event.formatDescription() + ": " + problem);
  }
}
