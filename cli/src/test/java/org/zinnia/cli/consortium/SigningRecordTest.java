package org.zinnia.cli.consortium;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.document.Proposal;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.SeatChange;

/** Seven seats: at most three are fresh, and two waivers must share four. */
class SigningRecordTest {
  private static final PublicKey KEY = SoftwareSigningKey.generate().getPublicKey();
  private static final ReplicaIdentity REPLICA = new ReplicaIdentity(KEY, KEY, "a:1", "a:2");
  private static final EpochHistory HISTORY =
      new EpochHistory(
          new Genesis(
              "test",
              Collections.nCopies(7, new Member("Bank", "BANKZZZZ", KEY, REPLICA)),
              List.of(),
              List.of()),
          LibraryVerifier.INSTANCE);

  @TempDir Path directory;
  private SigningRecord record;

  @BeforeEach
  void createKeyFile() throws IOException {
    record = new SigningRecord(Files.createFile(directory.resolve("admin.key")), HISTORY);
  }

  @Test
  void limitsFreshSeatsOverAllChangesOfAnEpoch() throws IOException {
    record.recordProposal(createChange(0, 1));
    assertThatThrownBy(() -> record.recordProposal(createChange(1, 2)))
        .hasMessageContaining("also has the earlier fresh seats [0, 1]");
    record.recordProposal(createChange(0, 1, 2));
    record.recordProposal(createChange(0, 1));

    assertThatThrownBy(() -> record.recordProposal(createChange(3)))
        .hasMessageContaining("4 fresh seats, at most 3");
    record.recordProposal(createChange(1));
  }

  /** Each of seven keys signs the single fresh seats that it is offered, at most three of four. */
  @Test
  void limitsFreshSeatsOverChangesThatDifferentQuorumsSign() throws IOException {
    int[] signatureCounts = new int[4];
    for (int signer = 0; signer < 7; signer++) {
      var signerRecord =
          new SigningRecord(Files.createFile(directory.resolve(signer + ".key")), HISTORY);
      for (int seat = 0; seat < 4; seat++) {
        if (seat != signer % 4 && tryRecordChange(signerRecord, seat)) {
          signatureCounts[seat]++;
        }
      }
    }

    assertThat(Arrays.stream(signatureCounts).filter(count -> count >= 5))
        .as("fresh seats with a quorum")
        .hasSizeLessThanOrEqualTo(3);
  }

  @Test
  void requiresAnOverlapWithEachEarlierWaiverAndReadsTheRecordOfTheFirstVersion()
      throws IOException {
    Files.writeString(
        directory.resolve("admin.key.waiver-" + HISTORY.getChainId().toHex() + "-0"),
        "[0, 1, 2, 3, 4]");
    record.recordProposal(createWaiver(1, 2, 3, 4, 5));

    assertThatThrownBy(() -> record.recordProposal(createWaiver(2, 3, 4, 5, 6)))
        .hasMessageContaining("shares 3");
    assertThatThrownBy(() -> record.recordProposal(createWaiver(0, 1, 2, 3, 6)))
        .hasMessageContaining("shares 3");
    record.recordProposal(createWaiver(1, 2, 3, 4, 6));
  }

  private static boolean tryRecordChange(SigningRecord signerRecord, int... banks)
      throws IOException {
    try {
      signerRecord.recordProposal(createChange(banks));
      return true;
    } catch (InvalidDataException _) {
      return false;
    }
  }

  private static Proposal createChange(int... banks) {
    var occupant =
        new SeatChange.Occupant(
            REPLICA,
            true,
            HISTORY.getStartHeader(0).computeId(),
            Signature.of(new byte[Signature.LENGTH]));
    var seats = Arrays.stream(banks).mapToObj(bank -> new SeatChange(bank, occupant));
    return new Proposal.ChangeSeats(0, 0, seats.toList(), null, null, null);
  }

  private static Proposal createWaiver(int... banks) {
    return new Proposal.WaiveSupermajority(0, BankSet.of(banks), List.of());
  }
}
