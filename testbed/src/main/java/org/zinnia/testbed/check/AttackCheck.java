package org.zinnia.testbed.check;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Offense;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.adversary.MisbehaviorMode;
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
    SameViewDetector sameViews,
    FaultBounds bounds,
    Verdicts verdicts) {

  void checkEvents(List<Scenario.TimedEvent> events) {
    Iterator<Integer> forkedEpochs = receipts.listForkedEpochs().iterator();
    for (Scenario.TimedEvent timed : events) {
      if (timed.event() instanceof Event.Fork fork) {
        checkAttack(
            fork,
            hasFlag(fork.malicious(), StatusSample.getSideFlag(0))
                && hasFlag(fork.malicious(), StatusSample.getSideFlag(1)),
            "the malicious replicas did not sign both sides");
        checkAttack(fork, forkedEpochs.hasNext(), "gateways hold no conflicting receipts");
        if (forkedEpochs.hasNext()) {
          int epoch = forkedEpochs.next();
          checkResponse(
              fork.mode() == ForkMode.HIDDEN_CERTIFICATE ? findRevealEpoch(epoch, events) : epoch);
          checkMode(fork, epoch, events);
          checkAttack(
              fork,
              !isFrozenWhileSeparated(timed, epoch, events),
              "an honest replica froze before the sides were joined");
        }
      } else if (timed.event() instanceof Event.Stage stage
          && events.stream().anyMatch(other -> other.event() instanceof Event.Upgrade)) {
        BankSet unchanged =
            stage
                .replicas()
                .intersect(input.getHonestReplicas())
                .filter(replica -> !hasFlag(BankSet.of(replica), StatusSample.UPGRADE_FLAG));
        checkAttack(
            stage, unchanged.isEmpty(), "replicas " + unchanged + " never ran the next release");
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

  /** A hidden certificate has its effect in the epoch in which it is revealed. */
  private int findRevealEpoch(int forkEpoch, List<Scenario.TimedEvent> events) {
    long revealMicros =
        events.stream()
            .filter(timed -> timed.event() instanceof Event.Reveal)
            .mapToLong(window::toMicros)
            .findFirst()
            .orElse(0);
    return findRevealEpoch(forkEpoch, revealMicros, streamSamples(input.getHonestReplicas()));
  }

  static int findRevealEpoch(int forkEpoch, long revealMicros, Stream<StatusSample> samples) {
    return samples
        .filter(sample -> sample.timeMicros() < revealMicros && sample.provenFaulty().isEmpty())
        .mapToInt(StatusSample::epoch)
        .reduce(forkEpoch, Math::max);
  }

  /** The other conflict checks cover only the time in which a replica reported a conflict. */
  private void checkResponse(int epoch) {
    verdicts.checkCase(
        Promise.CONFLICT_REFUSES_WRITES,
        streamConflictSamples(epoch).findAny().isPresent(),
        () -> "no honest replica reported the conflict in epoch " + epoch);
    EpochHistory history = exclusions.getHistory();
    BankSet members = history.getCommittee(Math.min(epoch, history.getEpoch())).getBanks();
    BankSet excluded =
        members.subtract(history.getCommittee(Math.min(epoch + 1, history.getEpoch())).getBanks());
    verdicts.checkCase(
        Promise.HONEST_REPLICAS_RECOVER,
        excluded.size() > Thresholds.getFaultBound(members.size()),
        () -> "only replicas " + excluded + " were excluded after the fork in epoch " + epoch);
  }

  private void checkMode(Event.Fork fork, int epoch, List<Scenario.TimedEvent> events) {
    boolean hasForkedView = sameViews.hasForkedView(epoch);
    List<Offense> offenses =
        exclusions.getOffenses().entrySet().stream()
            .filter(entry -> entry.getKey().first().epoch() == epoch)
            .map(Map.Entry::getValue)
            .toList();
    switch (fork.mode()) {
      // No replica can export the blocks of a lost branch.
      case SAME_VIEW ->
          checkAttack(
              fork,
              hasForkedView || bounds.hasLostBranch(epoch),
              "no view has a block on both branches");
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

  /**
   * The sides are separated until the next event that can show one of them the other's branch, or
   * that closes the epoch.
   */
  private boolean isFrozenWhileSeparated(
      Scenario.TimedEvent fork, int epoch, List<Scenario.TimedEvent> events) {
    long endMicros =
        events.stream()
            .filter(
                timed -> timed.atSeconds() >= fork.atSeconds() && mayEndSeparation(timed.event()))
            .mapToLong(window::toMicros)
            .min()
            .orElse(window.finishMicros());
    return streamConflictSamples(epoch)
        .anyMatch(sample -> sample.timeMicros() < endMicros - StatusTimeline.Freeze.MARGIN_MICROS);
  }

  private static boolean mayEndSeparation(Event event) {
    return switch (event) {
      case Event.Heal _,
          Event.Reveal _,
          Event.Partition _,
          Event.Misbehave _,
          Event.ChangeSeats _ ->
          true;
      case Event.ProcessFault fault -> fault.action() == Event.ProcessAction.START;
      default -> false;
    };
  }

  private boolean isProvenBefore(long timeMicros) {
    return streamSamples(input.getHonestReplicas())
        .anyMatch(sample -> sample.timeMicros() < timeMicros && !sample.provenFaulty().isEmpty());
  }

  private boolean hasFlag(BankSet replicas, long flag) {
    return streamSamples(replicas).anyMatch(sample -> (sample.attackFlags() & flag) != 0);
  }

  private Stream<StatusSample> streamConflictSamples(int epoch) {
    return Arrays.stream(input.getHonestReplicas().toArray())
        .boxed()
        .flatMap(replica -> timelines.get(replica).streamConflictSamples(epoch));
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
