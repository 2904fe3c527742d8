package org.zinnia.cli.consortium;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.document.Proposal;
import org.zinnia.protocol.document.ProposalDocument;
import org.zinnia.protocol.document.ProposalText;
import org.zinnia.protocol.document.SeatDocument;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.SeatChange;

/** A valid proposal, which may still lack signatures, and the history up to its epoch. */
public record VerifiedProposal(ProposalDocument document, EpochHistory history) {
  /** Reads signed copies of one proposal and combines their signatures. */
  public static VerifiedProposal readCopies(List<Path> files, EpochHistory genesisHistory)
      throws IOException {
    VerifiedProposal first = readFile(files.getFirst(), genesisHistory);
    ProposalDocument merged = first.document;
    for (Path file : files.subList(1, files.size())) {
      ProposalDocument copy = readFile(file, genesisHistory).document;
      InvalidDataException.require(
          copy.computeId().equals(merged.computeId()),
          "%s is another proposal than %s",
          file,
          files.getFirst());
      merged = merged.addApprovals(copy.approvals());
    }
    return new VerifiedProposal(merged, first.history);
  }

  /** Throws unless {@code proposal} is valid for the newest epoch of {@code history}. */
  public static VerifiedProposal create(Proposal proposal, EpochHistory history) {
    proposal.verifyContent(history);
    return new VerifiedProposal(ProposalDocument.of(proposal, history), history);
  }

  /** {@code claimedBank} is needed only for a key that was rotated in during this epoch. */
  public VerifiedProposal addApproval(Path keyFile, @Nullable Integer claimedBank)
      throws IOException {
    SigningKey key = KeyFiles.read(keyFile);
    List<PublicKey> adminKeys = history.getCommittee().getAdminKeys();
    // Earlier ledger rules let two banks have one admin key.
    int bank =
        claimedBank != null
                && claimedBank >= 0
                && claimedBank < adminKeys.size()
                && adminKeys.get(claimedBank).equals(key.getPublicKey())
            ? claimedBank
            : adminKeys.indexOf(key.getPublicKey());
    if (bank < 0 && document.proposal() instanceof Proposal.LedgerProposal) {
      InvalidDataException.require(
          claimedBank != null && claimedBank >= 0 && claimedBank < adminKeys.size(),
          "%s was no bank's admin key when epoch %d began; if it was rotated in since, name the bank with --bank",
          keyFile,
          history.getEpoch());
      bank = Objects.requireNonNull(claimedBank);
    }
    InvalidDataException.require(
        bank >= 0,
        "%s was no bank's admin key when epoch %d began; after a rotation the earlier key signs until the next epoch",
        keyFile,
        history.getEpoch());
    InvalidDataException.require(
        claimedBank == null || claimedBank == bank,
        "%s is the admin key of bank %d",
        keyFile,
        bank);
    InvalidDataException.require(
        !(document.proposal() instanceof Proposal.ChangeSeats change && change.hasUnsignedSeat()),
        "the proposal lacks the signatures of its seat files, so they may be altered; create it again from new seat files");
    if (document.proposal() instanceof Proposal.ChangeSeats change) {
      for (SeatChange seat : change.seats()) {
        if (seat.occupant() != null) {
          MemberFiles.checkAddresses(seat.occupant().identity());
        }
      }
    }
    new SigningRecord(keyFile, history).recordProposal(document.proposal());
    return new VerifiedProposal(document.addApproval(bank, key), history);
  }

  /** Throws unless the proposal has exactly the seat of {@code seatFile}. */
  public void requireSeat(Path seatFile) throws IOException {
    SeatChange seat = Documents.read(seatFile, SeatDocument.class).toSeatChange();
    InvalidDataException.require(
        document.proposal() instanceof Proposal.ChangeSeats change && change.seats().contains(seat),
        "the proposal does not give bank %d the seat of %s",
        seat.bank(),
        seatFile);
  }

  public List<String> listSentences() {
    return new ProposalText(document, history).listSentences();
  }

  private static VerifiedProposal readFile(Path file, EpochHistory genesisHistory)
      throws IOException {
    ProposalDocument document = Documents.read(file, ProposalDocument.class);
    return new VerifiedProposal(
        document, SignedFiles.verifyFile(file, () -> document.verifyHistory(genesisHistory)));
  }
}
