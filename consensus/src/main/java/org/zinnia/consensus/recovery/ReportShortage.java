package org.zinnia.consensus.recovery;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.ClosingRule;
import org.zinnia.protocol.epoch.SeatChange;

/**
 * An epoch change has had too few usable reports, or too few voters, for a long time. No decision
 * may omit a branch that its reports cite, because one false claim of a loss would let an
 * accomplice drop saved transfers. So if the other seats or the missing blocks do not return, only
 * the banks can end this.
 *
 * @param usableSeats the seats with a usable report or, before anyone reports, the frozen ones. If
 *     {@code isDeciding}, the seats that still vote.
 * @param unusableSeats the seats whose report cites a block or a proof that no peer supplies
 */
public record ReportShortage(
    ClosingRule rule,
    BankSet usableSeats,
    BankSet unusableSeats,
    BankSet unreachableSeats,
    boolean isDeciding) {
  public String describeNextAction() {
    BankSet awaited =
        rule.committee().getBanks().subtract(getCountedSeats()).subtract(unusableSeats);
    List<String> sentences = new ArrayList<>();
    if (!unusableSeats.isEmpty()) {
      sentences.add(
          "The reports of banks %s cite blocks or proofs that no reachable replica supplies. Start a replica that has them."
              .formatted(unusableSeats));
    }
    if (!awaited.isEmpty()) {
      sentences.add(
          "Recovery is automatic once %d seats have %s or are proven. Still awaited: banks %s. Ask them to start or reconnect their replicas."
              .formatted(
                  rule.committee().getSupermajority(), isDeciding ? "voted" : "reported", awaited));
    }
    sentences.add(describeNextAction(awaited));
    return String.join(" ", sentences);
  }

  /**
   * Names the fewest banks that need fresh seats, and a waiver if the limit on fresh seats requires
   * one.
   */
  private String describeNextAction(BankSet awaited) {
    Committee committee = rule.committee();
    BankSet counted = getCountedSeats();
    BankSet signedSeats =
        BankSet.of(rule.rekeyedSeats().stream().mapToInt(SeatChange::bank).toArray())
            .intersect(committee.getBanks());
    int surplusCount =
        Math.max(0, Thresholds.getMaximumFreshSeats(committee.getSize()) - signedSeats.size());
    // A seat that a change already makes fresh can get another machine within the limit.
    int[] candidates =
        IntStream.concat(
                Arrays.stream(signedSeats.subtract(counted).toArray()),
                Stream.of(
                        unusableSeats,
                        awaited.intersect(unreachableSeats),
                        awaited.subtract(unreachableSeats))
                    .flatMapToInt(seats -> Arrays.stream(seats.subtract(signedSeats).toArray()))
                    .limit(surplusCount))
            .toArray();
    boolean needsWaiver = counted.size() + candidates.length < committee.getSupermajority();
    int freshCount =
        Math.max(
            0,
            (needsWaiver ? committee.getQuorum() : committee.getSupermajority()) - counted.size());
    if (freshCount > candidates.length) {
      return "Fresh seats and a waiver suffice only once %d more seats have reported."
          .formatted(freshCount - candidates.length);
    }
    BankSet freshSeats = BankSet.of(Arrays.copyOf(candidates, freshCount));
    BankSet choices = signedSeats.isEmpty() ? awaited.union(unusableSeats) : freshSeats;
    boolean hasChoice = freshCount > 0 && choices.size() > freshCount;
    List<String> steps = new ArrayList<>();
    if (freshCount > 0) {
      String banks =
          hasChoice
              ? "any %d of banks %s, preferably those that cannot return,"
                  .formatted(freshCount, choices)
              : "banks " + freshSeats;
      steps.add(
          unusableSeats.isEmpty() && unreachableSeats.containsAll(hasChoice ? choices : freshSeats)
              ? "propose fresh seats for " + banks + " and keep their old replicas stopped"
              : "stop the replicas of " + banks + " and propose fresh seats for them");
    }
    if (needsWaiver) {
      BankSet seats = hasChoice ? usableSeats : usableSeats.union(freshSeats);
      steps.add(
          "propose a waiver for seats "
              + seats.subtract(rule.provenSeats())
              + (hasChoice ? " together with the fresh ones" : ""));
    }
    return "If that is not possible, " + String.join(", and ", steps) + ".";
  }

  private BankSet getCountedSeats() {
    return usableSeats.union(rule.provenSeats());
  }
}
