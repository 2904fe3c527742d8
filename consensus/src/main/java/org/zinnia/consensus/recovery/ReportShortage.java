package org.zinnia.consensus.recovery;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.ClosingRule;

/**
 * Enough seats have reported, but too few reports are usable, and no block has arrived for a long
 * time. No decision may omit a branch that its reports cite, because one false claim of a loss
 * would let an accomplice drop saved transfers. So only the banks can end this.
 *
 * @param unusableSeats the seats whose report cites a block or a proof that no peer supplies
 */
public record ReportShortage(ClosingRule rule, BankSet usableSeats, BankSet unusableSeats) {
  /**
   * Names the fewest banks that need fresh seats, and a waiver if the limit on fresh seats requires
   * one.
   */
  public String describeNextAction() {
    Committee committee = rule.committee();
    BankSet counted = usableSeats.union(rule.provenSeats());
    int missingCount = committee.getSupermajority() - counted.size();
    boolean needsWaiver = missingCount > Thresholds.getMaximumFreshSeats(committee.getSize());
    BankSet silentSeats = committee.getBanks().subtract(counted).subtract(unusableSeats);
    BankSet freshSeats =
        BankSet.of(
            IntStream.concat(
                    Arrays.stream(unusableSeats.toArray()), Arrays.stream(silentSeats.toArray()))
                .limit(
                    Math.max(
                        0, needsWaiver ? committee.getQuorum() - counted.size() : missingCount))
                .toArray());
    return "The reports of banks %s cite blocks or proofs that no reachable replica supplies. Start a replica that has them%s."
            .formatted(
                unusableSeats, silentSeats.isEmpty() ? "" : ", or those of banks " + silentSeats)
        + " If they are lost, stop the replicas of banks %s and propose fresh seats for them%s."
            .formatted(
                freshSeats,
                needsWaiver
                    ? ", and a waiver for seats "
                        + usableSeats.union(freshSeats).subtract(rule.provenSeats())
                    : "")
        + " Gateways must then send the transfers of those blocks again.";
  }
}
