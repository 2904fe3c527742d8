package org.zinnia.protocol.document;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.codec.OmittedIfNull;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.AdminSignature;
import org.zinnia.protocol.epoch.BankChanges;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.release.Release;
import org.zinnia.protocol.release.UpgradeApproval;

/** What the banks' admin keys are asked to sign. It is valid only in {@link #epoch}. */
public sealed interface Proposal {
  int epoch();

  /** Returns the bytes that the admin key of {@code bank} signs. */
  byte[] createSignedBytes(Digest chainId, int bank);

  /** Throws unless the content is valid for the newest epoch of {@code history}. */
  void verifyContent(EpochHistory history);

  /** Returns the banks that must be among the signers. */
  default BankSet getRequiredSigners() {
    return BankSet.EMPTY;
  }

  /**
   * A committee change.
   *
   * @param seatSignatures those of the seat files, one for each seat with an occupant. They show a
   *     signer that the coordinator altered no seat. Null in a file of an earlier version.
   * @param members the member statements of the same seats. They show a signer that the coordinator
   *     did not put in a machine of its own. Null likewise.
   */
  record ChangeSeats(
      int epoch,
      int number,
      List<SeatChange> seats,
      @OmittedIfNull @Nullable List<Signature> seatSignatures,
      @OmittedIfNull @Nullable List<MemberDocument> members,
      @OmittedIfNull @Nullable BankChanges banks)
      implements Proposal {
    /** Returns a change that adds banks or resets admin keys, and keeps the seats. */
    public static ChangeSeats ofBanks(int epoch, int number, BankChanges banks) {
      return new ChangeSeats(epoch, number, List.of(), null, null, banks);
    }

    /** Returns whether a seat has an occupant that its bank or its replica key has not signed. */
    public boolean hasUnsignedSeat() {
      return (seatSignatures == null || members == null) && !listOccupiedSeats().isEmpty();
    }

    public CommitteeChange toChange(List<AdminSignature> signatures) {
      return new CommitteeChange(epoch, number, seats, banks, signatures);
    }

    @Override
    public byte[] createSignedBytes(Digest chainId, int bank) {
      return toChange(List.of()).createSignedBytes(chainId);
    }

    @Override
    public void verifyContent(EpochHistory history) {
      InvalidDataException.require(number >= 0, "number %d is negative", number);
      toChange(List.of()).verifySeats(history);
      toChange(List.of()).verifyTransportKeys(history);
      if (seatSignatures != null) {
        List<SeatChange> occupied = listOccupiedSeats();
        InvalidDataException.require(
            seatSignatures.size() == occupied.size(),
            "%d seat signatures, expected %d",
            seatSignatures.size(),
            occupied.size());
        for (int index = 0; index < occupied.size(); index++) {
          occupied
              .get(index)
              .verifySignature(history.getVerifier(), epoch, seatSignatures.get(index));
        }
      }
      if (members != null) {
        verifyMembers(members, history);
      }
    }

    @Override
    public BankSet getRequiredSigners() {
      return BankSet.of(seats.stream().mapToInt(SeatChange::bank).toArray());
    }

    private void verifyMembers(List<MemberDocument> statements, EpochHistory history) {
      List<SeatChange> occupied = listOccupiedSeats();
      InvalidDataException.require(
          statements.size() == occupied.size(),
          "%d member statements, expected %d",
          statements.size(),
          occupied.size());
      for (int index = 0; index < occupied.size(); index++) {
        SeatChange seat = occupied.get(index);
        Member member = statements.get(index).member();
        InvalidDataException.require(
            member.adminKey().equals(history.getCommittee().getAdminKeys().get(seat.bank()))
                && member.replica().equals(Objects.requireNonNull(seat.occupant()).identity()),
            "the admin key of bank %d has not stated that the replica of its new seat is its own",
            seat.bank());
        statements.get(index).verifyBank(history);
      }
    }

    private List<SeatChange> listOccupiedSeats() {
      return seats.stream().filter(seat -> seat.occupant() != null).toList();
    }
  }

  /** {@code proofs} are not signed. They show a signer that the waiver would take effect. */
  record WaiveSupermajority(int epoch, BankSet seats, List<Proof> proofs) implements Proposal {
    public Waiver toWaiver(List<AdminSignature> signatures) {
      return new Waiver(epoch, seats, signatures);
    }

    @Override
    public byte[] createSignedBytes(Digest chainId, int bank) {
      return toWaiver(List.of()).createSignedBytes(chainId);
    }

    /** Call it on a verified proposal. */
    public BankSet findProvenSeats(Committee committee) {
      return committee.findBanks(Proof.collectKeys(proofs));
    }

    /**
     * A waiver restricts the later ones of its epoch, so one that cannot take effect is refused.
     */
    @Override
    public void verifyContent(EpochHistory history) {
      Committee committee = history.getCommittee();
      toWaiver(List.of()).verifySeats(committee);
      proofs.forEach(proof -> proof.verify(history.getVerifier()));
      BankSet proven = findProvenSeats(committee);
      InvalidDataException.require(
          seats.intersect(proven).isEmpty(),
          "seats %s are proven faulty and cannot sign",
          seats.intersect(proven));
      InvalidDataException.require(
          committee.isSufficient(seats.union(proven)),
          "the waiver names %d seats and %d are proven faulty; together they must number %d",
          seats.size(),
          proven.size(),
          committee.getQuorum());
    }
  }

  /** An upgrade of the peer protocol. See {@link UpgradeApproval}. */
  record Upgrade(int epoch, int protocolVersion, BankSet omittedSeats) implements Proposal {
    public UpgradeApproval toApproval(List<AdminSignature> signatures) {
      return new UpgradeApproval(epoch, protocolVersion, omittedSeats, signatures);
    }

    @Override
    public byte[] createSignedBytes(Digest chainId, int bank) {
      return toApproval(List.of()).createSignedBytes(chainId);
    }

    @Override
    public void verifyContent(EpochHistory history) {
      Release.requireVersion(protocolVersion);
      Committee committee = history.getCommittee();
      InvalidDataException.require(
          committee.getBanks().containsAll(omittedSeats),
          "banks %s have no seat",
          omittedSeats.subtract(committee.getBanks()));
      InvalidDataException.require(
          committee.isSufficient(committee.getBanks().subtract(omittedSeats)),
          "%d seats are left out, but the log stops without more than %d",
          omittedSeats.size(),
          Thresholds.getFaultBound(committee.getSize()));
    }
  }

  /** A proposal of which each signature makes one log entry of its bank's admin identity. */
  interface LedgerProposal {
    int epoch();

    Operation approval();

    /**
     * The sequence number is a 61-bit hash of the terms, plus the epoch, because approvals expire.
     * An offline signer therefore needs no state, and a bank that approves the same terms again in
     * one epoch repeats the same entry.
     */
    default EntryContent createContent(int bank) {
      return new EntryContent(
          Ids.createAdminId(bank),
          (Digest.compute(approval().encode()).word0() >>> 3) + epoch(),
          approval());
    }
  }

  /** A suspension, a resumption, a limit, a retention, or the start of deadlines. */
  record Decide(int epoch, Operation approval) implements Proposal, LedgerProposal {
    @Override
    public byte[] createSignedBytes(Digest chainId, int bank) {
      return Entry.createSignedBytes(chainId, epoch, createContent(bank));
    }

    /** Any other operation would make the signers execute it for their own banks. */
    @Override
    public void verifyContent(EpochHistory history) {
      switch (approval) {
        case Operation.ApproveSuspension suspension -> requireBank(suspension.bank(), history);
        case Operation.ApproveCreditLimit change -> {
          requireBank(Ids.getAccountBank(change.accountId()), history);
          InvalidDataException.require(
              change.creditLimit() >= 0, "the credit limit %d is negative", change.creditLimit());
        }
        case Operation.ApproveDeadlines unused -> {}
        case Operation.ApproveAccountLimit(int bank, int pageCount) -> {
          requireBank(bank, history);
          InvalidDataException.require(
              Operation.ApproveAccountLimit.isValidPageCount(pageCount),
              "page_count=%d is out of range",
              pageCount);
        }
        case Operation.ApproveRetention change ->
            InvalidDataException.require(
                change.retention().isValid(), "%s is out of range", change.retention());
        default ->
            throw new InvalidDataException(approval + " is not a decision of the consortium");
      }
    }

    private static void requireBank(int bank, EpochHistory history) {
      InvalidDataException.require(
          bank >= 0 && bank < history.getBankCount(), "there is no bank %d", bank);
    }
  }

  record OpenFundingAccount(int epoch, long accountId, int currency, long creditLimit)
      implements Proposal, LedgerProposal {
    @Override
    public Operation approval() {
      return new Operation.ApproveFundingAccount(accountId, currency, creditLimit);
    }

    @Override
    public byte[] createSignedBytes(Digest chainId, int bank) {
      return Entry.createSignedBytes(chainId, epoch, createContent(bank));
    }

    @Override
    public void verifyContent(EpochHistory history) {
      InvalidDataException.require(
          Integer.compareUnsigned(Ids.getAccountBank(accountId), history.getBankCount()) < 0,
          "account %s belongs to no bank",
          Ids.formatAccountId(accountId));
      InvalidDataException.require(
          Currency.isValidCode(currency), "the currency is not three capital letters");
      InvalidDataException.require(
          creditLimit > 0, "the credit limit %d is not positive", creditLimit);
    }
  }
}
