package org.zinnia.cli.consortium;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.Proposal;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.file.DurableFiles;

/**
 * The waivers and fresh seats that an admin key has signed in one epoch, as one file for each
 * beside the key file. A partition can hide a document from the replicas, but not from the keys
 * that signed it.
 */
record SigningRecord(Path keyFile, EpochHistory history) {
  /**
   * Durably records the proposal, or throws if the key's earlier ones forbid it. Call it before
   * signing.
   */
  void recordProposal(Proposal proposal) throws IOException {
    Committee committee = history.getCommittee();
    if (proposal instanceof Proposal.WaiveSupermajority waiver) {
      BankSet provenSeats = waiver.findProvenSeats(committee);
      appendSeats(
          "waiver",
          waiver.seats(),
          earlier ->
              earlier.forEach(
                  seats ->
                      waiver.toWaiver(List.of()).verifyOverlap(committee, seats, provenSeats)));
    } else if (proposal instanceof Proposal.ChangeSeats seatChange) {
      CommitteeChange change = seatChange.toChange(List.of());
      if (!change.findFreshSeats(committee).isEmpty()) {
        appendSeats(
            "fresh",
            change.findFreshSeats(committee),
            earlier -> {
              change.verifyFreshSeatLimit(
                  committee, earlier.stream().reduce(BankSet.EMPTY, BankSet::union));
              verifyAcrossQuorums(change.findFreshSeats(committee), earlier);
            });
      }
    }
  }

  /**
   * Keeps the limit on fresh seats over the changes that other quorums sign too. Any two quorums
   * share an honest key, so a large set must contain every other set or be within it, and the
   * largest then contains all. Without a large one, each honest key's sets together must be small.
   */
  private void verifyAcrossQuorums(BankSet seats, List<BankSet> earlier) {
    BankSet smallSeats = isSmall(seats) ? seats : BankSet.EMPTY;
    boolean isNested = true;
    for (BankSet other : earlier) {
      if (isSmall(seats) && isSmall(other)) {
        smallSeats = smallSeats.union(other);
      } else {
        isNested &= seats.containsAll(other) || other.containsAll(seats);
      }
    }
    InvalidDataException.require(
        isNested && isSmall(smallSeats),
        "the fresh seats %s could exceed the epoch's limit together with changes that other keys sign; propose one change that also has the earlier fresh seats %s",
        seats,
        earlier.stream().reduce(BankSet.EMPTY, BankSet::union));
  }

  /**
   * Each fresh seat needs {@code q - f} of the {@code q} honest keys. Returns whether the limit
   * holds if each of those signs as many seats as {@code seats} has.
   */
  private boolean isSmall(BankSet seats) {
    int quorum = Thresholds.getQuorum(history.getBankCount());
    return seats.size() * quorum / (quorum - Thresholds.getFaultBound(history.getBankCount()))
        <= Thresholds.getMaximumFreshSeats(history.getCommittee().getSize());
  }

  /** Files are only created, so of two concurrent commands one sees the other's record. */
  private void appendSeats(String kind, BankSet seats, Consumer<List<BankSet>> check)
      throws IOException {
    String prefix =
        "%s.%s-%s-%d"
            .formatted(
                keyFile.toRealPath(), kind, history.getChainId().toHex(), history.getEpoch());
    List<BankSet> earlier = new ArrayList<>();
    while (!earlier.contains(seats)) {
      Path file = Path.of(earlier.isEmpty() ? prefix : prefix + "." + earlier.size());
      if (!Files.exists(file)) {
        try {
          check.accept(earlier);
          DurableFiles.createFile(file, seats.toString().getBytes(StandardCharsets.UTF_8));
        } catch (InvalidDataException violation) {
          throw new InvalidDataException(
              "this key must not sign, as %s* records: %s"
                  .formatted(prefix, violation.getMessage()));
        } catch (FileAlreadyExistsException _) {
          // Another command was first. Its record is read below.
        }
      }
      earlier.add(readSeats(file));
    }
  }

  private static BankSet readSeats(Path file) throws IOException {
    try {
      return RecordMapper.fromJson(Documents.parseJson(Files.readAllBytes(file)), BankSet.class);
    } catch (InvalidDataException exception) {
      throw new InvalidDataException(file + " is damaged: " + exception.getMessage());
    }
  }
}
