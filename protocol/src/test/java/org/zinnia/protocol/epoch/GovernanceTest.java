package org.zinnia.protocol.epoch;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.zinnia.protocol.fixture.Consortium.createBankRange;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.ROOT;
import static org.zinnia.protocol.fixture.FourEpochs.SUPERMAJORITY;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVORS;
import static org.zinnia.protocol.fixture.FourEpochs.createHistory;
import static org.zinnia.protocol.fixture.Rejections.assertRejected;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.fixture.Keys;

class GovernanceTest {
  private static final EpochHistory HISTORY = createHistory(2);
  private static final BankSet ALL_BANKS = createBankRange(0, 7);

  @Test
  void anAdminQuorumCountsEachBankOnceIncludingExcludedOnes() {
    Waiver valid = CONSORTIUM.createWaiver(1, SURVIVORS, QUORUM);
    List<AdminSignature> repeated = new ArrayList<>(valid.signatures());
    repeated.set(0, repeated.get(1));

    assertThatCode(() -> valid.verify(HISTORY)).doesNotThrowAnyException();
    assertRejected(() -> new Waiver(1, SURVIVORS, repeated).verify(HISTORY), "bank 1 signed twice");
    assertRejected(
        () -> CONSORTIUM.createWaiver(1, SURVIVORS, SURVIVORS).verify(HISTORY),
        "4 admin signatures, 5 required");
    assertRejected(
        () -> CONSORTIUM.createWaiver(1, SURVIVORS, QUORUM.add(7)).verify(HISTORY),
        "bank 7 is invalid");
  }

  @Test
  void aWaiverNamesAtLeastOneSeatAndOnlySeats() {
    assertRejected(
        () -> CONSORTIUM.createWaiver(1, BankSet.EMPTY, QUORUM).verify(HISTORY), "non-empty part");
    assertRejected(
        () -> CONSORTIUM.createWaiver(1, QUORUM, QUORUM).verify(HISTORY), "non-empty part");
  }

  @Test
  void aChangeNeedsTheSignatureOfEachChangedBank() {
    CommitteeChange change =
        CONSORTIUM.createChange(0, List.of(new SeatChange(6, null)), SUPERMAJORITY);

    assertRejected(() -> change.verify(HISTORY), "bank 6 has not signed");
  }

  @Test
  void anUnsignedChangeNamesOnlyExistingBanks() {
    var change = new CommitteeChange(0, 0, List.of(new SeatChange(7, null)), List.of());

    assertRejected(() -> change.verifySeats(HISTORY), "there is no bank 7");
  }

  @Test
  void aChangeListsEachSeatOnceAndLeavesOne() {
    List<SeatChange> retirements =
        IntStream.range(0, 7).mapToObj(bank -> new SeatChange(bank, null)).toList();

    assertRejected(
        () -> verifyChange(0, List.of(retirements.get(0), retirements.get(0))), "changed twice");
    assertRejected(() -> verifyChange(0, retirements), "leaves no seat");
  }

  @Test
  void anExcludedKeyIsNeverUsedAgain() {
    SeatChange seat = CONSORTIUM.createSeatChange(1, 0, Keys.getReplicaKey(0), true);

    assertRejected(() -> verifyChange(1, List.of(seat)), "was used before");
  }

  @Test
  void readinessIsBoundToTheEpochAndTheSeat() {
    SeatChange seat = CONSORTIUM.createSeatChange(0, 0, Keys.getNewReplicaKey(0), false);

    assertRejected(() -> verifyChange(1, List.of(seat)), "readiness statement");
    assertRejected(
        () -> verifyChange(0, List.of(new SeatChange(1, seat.occupant()))), "readiness statement");
  }

  @Test
  void rejectsASmallOrderReplicaKey() {
    String neutralElement = "01" + "00".repeat(31);
    var identity =
        new ReplicaIdentity(
            PublicKey.fromHex(neutralElement), Keys.getGatewayKey().getPublicKey(), "", "");
    var occupant =
        new SeatChange.Occupant(
            identity, false, ROOT.getId(), Signature.fromHex(neutralElement + "00".repeat(32)));

    assertRejected(
        () -> verifyChange(0, List.of(new SeatChange(0, occupant))), "readiness statement");
  }

  @Test
  void twoSeatsShareNeitherAReplicaKeyNorATransportKey() {
    SigningKey key = Keys.getNewReplicaKey(0);
    SeatChange first = CONSORTIUM.createSeatChange(0, 0, key, false);
    SeatChange second = replaceTransportKey(CONSORTIUM.createSeatChange(0, 1, key, false), 1);

    assertRejected(() -> verifyChange(0, List.of(first, second)), "share a key");
    assertRejected(() -> verifyChange(0, List.of(replaceTransportKey(first, 1))), "share a key");
  }

  @Test
  void limitsFreshSeatsButNotContinuedOrReadmittedOnes() {
    assertThatCode(() -> verifyChange(0, createSeats(0, 3, true))).doesNotThrowAnyException();
    assertThatCode(() -> verifyChange(0, createSeats(0, 7, false))).doesNotThrowAnyException();
    assertThatCode(() -> verifyChange(1, createSeats(1, 5, true))).doesNotThrowAnyException();
    assertRejected(() -> verifyChange(0, createSeats(0, 4, true)), "4 fresh seats, at most 3");
  }

  private static SeatChange replaceTransportKey(SeatChange seat, int ownerBank) {
    SeatChange.Occupant occupant = seat.occupant();
    PublicKey transportKey = HISTORY.getCommittee(0).getSeats().get(ownerBank).transportKey();
    var identity = new ReplicaIdentity(occupant.identity().replicaKey(), transportKey, "", "");
    return new SeatChange(
        seat.bank(),
        new SeatChange.Occupant(identity, false, occupant.checkpoint(), occupant.readiness()));
  }

  private static List<SeatChange> createSeats(int epoch, int count, boolean isFresh) {
    return IntStream.range(0, count)
        .mapToObj(
            bank -> CONSORTIUM.createSeatChange(epoch, bank, Keys.getNewReplicaKey(bank), isFresh))
        .toList();
  }

  private static void verifyChange(int epoch, List<SeatChange> seats) {
    CONSORTIUM.createChange(epoch, seats, ALL_BANKS).verify(HISTORY);
  }
}
