package org.zinnia.protocol.document;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.SeatChange;

/** Says in plain language what a verified proposal does and whose signatures it lacks. */
public record ProposalText(ProposalDocument document, EpochHistory history) {
  public List<String> listSentences() {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Proposal %s for epoch %d of \"%s\"."
            .formatted(
                document.computeId().toHex(), history.getEpoch(), history.getGenesis().name()));
    switch (document.proposal()) {
      case Proposal.ChangeSeats change -> describeChange(change, lines);
      case Proposal.WaiveSupermajority waiver -> describeWaiver(waiver, lines);
      case Proposal.OpenFundingAccount funding -> describeFundingAccount(funding, lines);
    }
    describeSignatures(lines);
    return lines;
  }

  private void describeChange(Proposal.ChangeSeats change, List<String> lines) {
    Committee committee = history.getCommittee();
    int size = change.toChange(List.of()).applyTo(committee).size();
    lines.add(
        "Committee change number %d. It pauses writes and starts epoch %d."
            .formatted(change.number(), change.epoch() + 1));
    if (change.seats().isEmpty()) {
      lines.add("No seat changes. Rotated admin keys sign proposals from the new epoch on.");
    }
    for (SeatChange seat : change.seats()) {
      SeatChange.Occupant occupant = seat.occupant();
      boolean hasSeat = committee.getBanks().contains(seat.bank());
      if (occupant == null) {
        lines.add(
            "  Retire %s. It keeps its accounts, gateways and admin key."
                .formatted(describeBank(seat.bank())));
        continue;
      }
      ReplicaIdentity identity = occupant.identity();
      String action =
          !hasSeat
              ? "Readmit %s."
              : occupant.isFresh()
                  ? "Replace the replica of %s by a clean machine (a fresh seat)."
                  : "Re-key %s, which keeps its signer state (a continued seat).";
      lines.add("  " + action.formatted(describeBank(seat.bank())));
      lines.add("    replica key   " + identity.replicaKey().toHex());
      lines.add("    transport key " + identity.transportKey().toHex());
      lines.add(
          "    peer address %s, gateway address %s, ready at height %d"
              .formatted(
                  identity.peerAddress(),
                  identity.gatewayAddress(),
                  occupant.checkpoint().height()));
    }
    if (change.hasUnsignedSeat()) {
      lines.add(
          "Unconfirmed: the new replicas have not signed their transport keys, addresses and kinds of seat.");
    }
    if (!change.seats().stream().allMatch(SeatChange::hasFreshOccupant)) {
      lines.add("It takes no effect if the epoch closes with a proven culprit.");
    }
    lines.add(
        "The committee goes from %d to %d seats. It then needs %d to commit and tolerates %d faulty."
            .formatted(
                committee.getSize(),
                size,
                Thresholds.getQuorum(size),
                Thresholds.getFaultBound(size)));
  }

  private void describeWaiver(Proposal.WaiveSupermajority waiver, List<String> lines) {
    Committee committee = history.getCommittee();
    BankSet proven = waiver.findProvenSeats(committee);
    lines.add(
        "Waiver. The %d seats %s may close the epoch, if all of them sign, without the usual %d."
            .formatted(waiver.seats().size(), waiver.seats(), committee.getSupermajority()));
    lines.add(
        "Proven faulty: %s. No longer awaited: %s."
            .formatted(proven, committee.getBanks().subtract(proven).subtract(waiver.seats())));
    lines.add(
        "With more than %d faulty replicas, the recovery may then miss a saved transfer."
            .formatted(Thresholds.getFaultBound(committee.getSize())));
    lines.add(
        "A waiver cannot be withdrawn. A further one for this epoch must share %d named or proven seats with it."
            .formatted(Thresholds.getMaximumFreshSeats(committee.getSize()) + 1));
  }

  private void describeFundingAccount(Proposal.OpenFundingAccount funding, List<String> lines) {
    lines.add(
        "Open the funding account %s of %s."
            .formatted(
                Ids.formatAccountId(funding.accountId()),
                describeBank(Ids.getAccountBank(funding.accountId()))));
    lines.add(
        "That bank can then pay out up to %s that the account does not hold. The limit never changes."
            .formatted(
                Findings.describeAmount(
                    BigInteger.valueOf(funding.creditLimit()), funding.currency())));
  }

  private void describeSignatures(List<String> lines) {
    BankSet signers = document.getConfirmedSigners(history);
    lines.add(
        "Signed by %d banks, %d required: %s."
            .formatted(signers.size(), ProposalDocument.getRequiredCount(history), signers));
    for (ProposalDocument.Approval approval : document.approvals()) {
      if (!approval.key().equals(history.getCommittee().getAdminKeys().get(approval.bank()))) {
        lines.add(
            "Unconfirmed: key %s counts only if bank %d has rotated to it in this epoch."
                .formatted(approval.key().toHex(), approval.bank()));
      }
    }
    BankSet missing = document.proposal().getRequiredSigners().subtract(signers);
    if (!missing.isEmpty()) {
      lines.add("Banks %s must sign, because their seats change.".formatted(missing));
    }
    if (!document.isComplete(history)) {
      lines.add("It cannot be submitted yet.");
    } else if (signers.size() >= ProposalDocument.getRequiredCount(history)) {
      lines.add("It can be submitted.");
    } else {
      lines.add("Whether it has enough signatures depends on the unconfirmed keys.");
    }
  }

  private String describeBank(int bank) {
    return "bank %d (%s)".formatted(bank, history.getGenesis().members().get(bank).name());
  }
}
