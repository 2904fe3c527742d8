package org.zinnia.protocol.document;

import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.epoch.BankChanges;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.SeatChange;

/** Says in plain language what a verified proposal does and whose signatures it lacks. */
public record ProposalText(ProposalDocument document, EpochHistory history) {
  private static final long MAXIMUM_PAGE_BYTES = 9 * 1024;

  public List<String> listSentences() {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Proposal %s for epoch %d of \"%s\"."
            .formatted(
                document.computeId().toHex(), history.getEpoch(), history.getGenesis().name()));
    switch (document.proposal()) {
      case Proposal.ChangeSeats change -> describeChange(change, lines);
      case Proposal.WaiveSupermajority waiver -> describeWaiver(waiver, lines);
      case Proposal.Upgrade upgrade -> describeUpgrade(upgrade, lines);
      case Proposal.OpenFundingAccount funding -> describeFundingAccount(funding, lines);
      case Proposal.Decide decision -> describeDecision(decision.approval(), lines);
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
    if (change.banks() != null) {
      describeBanks(change.banks(), lines);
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
              ? "Give a seat to %s, which has none now."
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

  private void describeBanks(BankChanges changes, List<String> lines) {
    int bank = history.getBankCount();
    for (Member member : changes.newMembers()) {
      lines.add(
          "  Add bank %d (%s), BIC %s, without a seat."
              .formatted(bank++, member.name(), member.bic()));
      lines.add("    admin key " + member.adminKey().toHex());
    }
    for (BankChanges.KeyReset reset : changes.keyResets()) {
      lines.add(
          "  Reset the admin key of %s. %s"
              .formatted(
                  describeBank(reset.bank()),
                  reset.consent() == null
                      ? "It has no seat, so no key of that bank has confirmed this."
                      : "Its seat's replica key has signed this."));
      lines.add("    admin key " + reset.key().toHex());
    }
    lines.add(
        "Whoever holds a key above controls that bank's accounts; confirm it with the bank over another channel.");
    lines.add(
        "An admin quorum is then %d of %d banks. Gateways of version 0.1.0 stop working."
            .formatted(Thresholds.getQuorum(bank), bank));
  }

  private void describeDecision(Operation approval, List<String> lines) {
    switch (approval) {
      case Operation.ApproveSuspension(int bank, boolean isSuspended, long versionMillis) -> {
        lines.add(
            (isSuspended
                    ? "Suspend %s. Its transfers stop; it keeps its seat and can receive."
                    : "Resume %s. Its waiting transfers execute, unless it has cancelled them.")
                .formatted(describeBank(bank)));
        lines.add(describeVersion(versionMillis));
      }
      case Operation.ApproveCreditLimit(long accountId, long creditLimit, long versionMillis) -> {
        lines.add(
            "Set the credit limit of account %s of %s to %d minor units."
                .formatted(
                    Ids.formatAccountId(accountId),
                    describeBank(Ids.getAccountBank(accountId)),
                    creditLimit));
        lines.add(describeVersion(versionMillis));
      }
      case Operation.ApproveRetention(Retention retention, long versionMillis) -> {
        lines.add(describeRetention(retention));
        lines.add(
            "If these values are in force already, it also lets the ledger forget the keys of blocks that false clocks have dated in the future.");
        lines.add(describeVersion(versionMillis));
      }
      case Operation.ApproveAccountLimit(int bank, int pageCount) ->
          lines.add(
              "Allow %s up to %d accounts, for good. They take up to %d MB of memory at every replica."
                  .formatted(
                      describeBank(bank),
                      (long) pageCount * Operation.ApproveAccountLimit.ACCOUNTS_PER_PAGE,
                      pageCount * MAXIMUM_PAGE_BYTES / 1_000_000));
      default ->
          lines.add(
              "Allow transfers with a deadline, for good. The event feed of a version 0.1.0 gateway fails when its bank receives one.");
    }
  }

  public static String describeRetention(Retention retention) {
    return "The ledger remembers each payment id and reference for %s, and until %d later entries have executed. A later repeat can be paid again."
        .formatted(
            Duration.ofMillis(retention.minimumMillis())
                .toString()
                .substring(2)
                .toLowerCase(Locale.ROOT),
            retention.minimumEntryCount());
  }

  private static String describeVersion(long versionMillis) {
    return "It is dated %s, and replaces any such decision with an earlier date."
        .formatted(Instant.ofEpochMilli(versionMillis));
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

  private void describeUpgrade(Proposal.Upgrade upgrade, List<String> lines) {
    lines.add(
        "Upgrade to protocol version %d. Writes pause for a few seconds while every node switches to its staged release. It cannot be undone."
            .formatted(upgrade.protocolVersion()));
    BankSet omitted = upgrade.omittedSeats();
    if (omitted.isEmpty()) {
      return;
    }
    Committee committee = history.getCommittee();
    lines.add(
        "Seats %s are left out. Until they have upgraded, they count toward the %d faults that the log tolerates."
            .formatted(omitted, Thresholds.getFaultBound(committee.getSize())));
    if (committee.getSize() - omitted.size() < committee.getSupermajority()) {
      lines.add(
          "No transfer becomes final meanwhile, because that needs %d seats."
              .formatted(committee.getSupermajority()));
    }
  }

  private void describeFundingAccount(Proposal.OpenFundingAccount funding, List<String> lines) {
    lines.add(
        "Open the funding account %s of %s."
            .formatted(
                Ids.formatAccountId(funding.accountId()),
                describeBank(Ids.getAccountBank(funding.accountId()))));
    lines.add(
        "That bank can then pay out up to %s that the account does not hold."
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
    return "bank %d (%s)".formatted(bank, history.getMembers().get(bank).name());
  }
}
