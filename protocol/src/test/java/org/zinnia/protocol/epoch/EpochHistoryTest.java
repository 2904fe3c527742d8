package org.zinnia.protocol.epoch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.protocol.fixture.Consortium.createBankRange;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.DISPLACED;
import static org.zinnia.protocol.fixture.FourEpochs.EQUIVOCATION;
import static org.zinnia.protocol.fixture.FourEpochs.QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.READMISSION;
import static org.zinnia.protocol.fixture.FourEpochs.RECORDS;
import static org.zinnia.protocol.fixture.FourEpochs.ROOT;
import static org.zinnia.protocol.fixture.FourEpochs.SUPERMAJORITY;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVING;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVORS;
import static org.zinnia.protocol.fixture.FourEpochs.WAIVER;
import static org.zinnia.protocol.fixture.FourEpochs.WINNER;
import static org.zinnia.protocol.fixture.FourEpochs.createHistory;
import static org.zinnia.protocol.fixture.FourEpochs.getLatestKey;
import static org.zinnia.protocol.fixture.Rejections.assertRejected;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.fixture.ChainBlock;
import org.zinnia.protocol.fixture.Consortium;
import org.zinnia.protocol.fixture.FourEpochs;
import org.zinnia.protocol.fixture.Keys;

/** The test vectors hold further valid and forged epoch records. */
class EpochHistoryTest {
  private static final EpochHistory GENESIS = CONSORTIUM.getHistory();
  private static final BankSet HONEST_SIGNERS = BankSet.of(3, 4, 5);
  private static final Decision EXCLUSION =
      CONSORTIUM.createDecision(List.of(EQUIVOCATION), null, WINNER);
  private static final Decision NO_CHANGE = CONSORTIUM.createDecision(List.of(), null, WINNER);

  @Test
  void followsExclusionReadmissionAndRetirement() {
    EpochHistory history = createHistory(3);

    assertThat(
            IntStream.rangeClosed(0, 3).mapToObj(epoch -> history.getCommittee(epoch).getBanks()))
        .containsExactly(
            createBankRange(0, 7), SURVIVORS, createBankRange(0, 7), createBankRange(0, 6));
    assertThat(history.getCommittee(2).getKeys(3))
        .containsExactly(Keys.getNewReplicaKey(3).getPublicKey());
    assertThat(history.getStartHeader(0)).isEqualTo(ROOT.getHeader());
    assertThat(history.getStartHeader(1)).isEqualTo(WINNER.getHeader());
    assertThat(history.findBank(Keys.getReplicaKey(2).getPublicKey())).isEqualTo(2);
    assertThat(history.findBank(Keys.getAdminKey(2).getPublicKey())).isNull();
    assertRejected(() -> history.getCommittee(4), "epoch 4 is unknown");
    assertRejected(() -> history.getCommittee(-1), "epoch -1 is unknown");
  }

  @ParameterizedTest
  @CsvSource({"11, 14, 14", "14, 11, 12"})
  void excludesCulpritsFrom31Replicas(int culpritCount, int signerCount, int expectedQuorum) {
    Consortium consortium = new Consortium("Full size", 31);
    Proof proof =
        consortium.createProof(
            SURVIVING.getCommit(), DISPLACED.getCommit(), null, createBankRange(0, culpritCount));
    Decision decision = consortium.createDecision(List.of(proof), null, WINNER);
    IntFunction<EpochHistory> appendWithSigners =
        count ->
            consortium
                .getHistory()
                .appendRecord(
                    consortium.createRecord(
                        0, decision, createBankRange(31 - count, 31), Keys::getReplicaKey, null));

    assertThat(appendWithSigners.apply(signerCount).getCommittee().getQuorum())
        .isEqualTo(expectedQuorum);
    assertRejected(() -> appendWithSigners.apply(signerCount - 1), "has only");
  }

  @Test
  void rejectsARecordOutOfOrder() {
    assertRejected(() -> GENESIS.appendRecord(RECORDS.get(1)), "closes epoch 1, expected 0");
    assertRejected(
        () -> createHistory(1).appendRecord(RECORDS.get(0)), "closes epoch 0, expected 1");
  }

  @Test
  void acceptsOnlyTheBlockAtHeightOneAlsoThroughADescendant() {
    ChainBlock first = CONSORTIUM.createDecisionBlock(0, NO_CHANGE);
    ChainBlock second = first.appendBlock(0, 2, EXCLUSION, List.of(), false);
    Certificate certificate = CONSORTIUM.createCertificate(second.getCommit(), SUPERMAJORITY);
    var byDescendant =
        new EpochRecord(
            NO_CHANGE, first.createProof(second, certificate), List.of(), List.of(), null);
    var atHeightTwo =
        new EpochRecord(
            EXCLUSION, second.createProof(second, certificate), List.of(), List.of(), null);

    assertThat(GENESIS.appendRecord(byDescendant).getEpoch()).isEqualTo(1);
    assertRejected(() -> GENESIS.appendRecord(atHeightTwo), "at height 1");
  }

  @Test
  void aCountedProofFillsTheThresholdButExcludesNobody() {
    EpochRecord record = createRecordCounting(EQUIVOCATION);

    assertThat(GENESIS.appendRecord(record).getCommittee().getSize()).isEqualTo(7);
  }

  @Test
  void rejectsAnInvalidCountedProof() {
    Proof forged =
        new Proof(EQUIVOCATION.second(), EQUIVOCATION.first(), null, EQUIVOCATION.culprits());

    assertRejected(() -> GENESIS.appendRecord(createRecordCounting(forged)), "did not sign");
  }

  @Test
  void aProvenSeatThatSignsWithItsNewKeyCountsOnce() {
    SeatChange seat = CONSORTIUM.createSeatChange(0, 0, Keys.getNewReplicaKey(0), true);
    Decision decision =
        CONSORTIUM.createDecision(
            List.of(EQUIVOCATION), CONSORTIUM.createChange(0, List.of(seat), QUORUM), WINNER);
    IntFunction<SigningKey> keys =
        bank -> bank == 0 ? Keys.getNewReplicaKey(0) : Keys.getReplicaKey(bank);
    EpochRecord insufficient =
        CONSORTIUM.createRecord(0, decision, BankSet.of(0, 3, 4), keys, null);
    EpochRecord sufficient =
        CONSORTIUM.createRecord(0, decision, HONEST_SIGNERS.add(0), keys, null);

    assertRejected(() -> GENESIS.appendRecord(insufficient), "has only 3 signers");
    assertThat(GENESIS.appendRecord(sufficient).getCommittee().getBanks())
        .isEqualTo(SURVIVORS.add(0));
  }

  @Test
  void aReKeyedSeatMaySignWithEitherKeyAndAReadmittedBankWithNone() {
    Decision decision = RECORDS.get(1).decision();
    EpochRecord withOldKey =
        CONSORTIUM.createRecord(1, decision, SURVIVORS, Keys::getReplicaKey, null);
    EpochRecord withReadmitted =
        CONSORTIUM.createRecord(1, decision, SURVIVORS.add(0), FourEpochs::getLatestKey, null);
    EpochRecord withKeyOfOtherSeat =
        CONSORTIUM.createRecord(
            1, decision, SURVIVORS, bank -> getLatestKey(bank == 4 ? 3 : bank), null);

    assertThat(createHistory(1).appendRecord(withOldKey).getEpoch()).isEqualTo(2);
    assertRejected(() -> createHistory(1).appendRecord(withReadmitted), "banks [0]");
    assertRejected(() -> createHistory(1).appendRecord(withKeyOfOtherSeat), "banks [4]");
  }

  @Test
  void aRetiringSeatStillSignsTheEpochChange() {
    EpochRecord record =
        CONSORTIUM.createRecord(
            2, RECORDS.get(2).decision(), createBankRange(1, 7), FourEpochs::getLatestKey, null);

    assertThat(createHistory(2).appendRecord(record).getCommittee().getBanks())
        .isEqualTo(SUPERMAJORITY);
  }

  @Test
  void proofsAloneDoNotCertifyADecision() {
    EpochRecord record = createRecord(createDecisionProving(SUPERMAJORITY), BankSet.EMPTY, null);

    assertRejected(() -> GENESIS.appendRecord(record), "has only 0 signers");
  }

  @Test
  void rejectsADecisionThatLeavesNoSeat() {
    EpochRecord record = createRecord(createDecisionProving(createBankRange(0, 7)), QUORUM, null);

    assertRejected(() -> GENESIS.appendRecord(record), "leaves no seat");
  }

  @Test
  void rejectsADecisionWhoseUncountedChangeLacksAdminSignatures() {
    var change = new CommitteeChange(0, 0, List.of(new SeatChange(6, null)), List.of());
    EpochRecord counted =
        createRecord(CONSORTIUM.createDecision(List.of(), change, WINNER), SUPERMAJORITY, null);
    var uncounted =
        new EpochRecord(counted.decision(), counted.blockProof(), List.of(), List.of(), null);

    assertRejected(() -> GENESIS.appendRecord(uncounted), "0 admin signatures");
  }

  @Test
  void rejectsADecisionWithoutAnAdminKeyForEachBank() {
    var decision =
        new Decision(List.of(), List.of(), null, WINNER.getHeader(), List.of(), List.of());

    assertRejected(
        () -> GENESIS.appendRecord(createRecord(decision, SUPERMAJORITY, null)),
        "0 admin keys, expected 7");
  }

  @Test
  void rejectsGovernanceDocumentsOfAnEarlierEpoch() {
    EpochRecord valid = RECORDS.get(2);
    Waiver oldWaiver = CONSORTIUM.createWaiver(0, QUORUM, QUORUM);
    var withOldWaiver =
        new EpochRecord(valid.decision(), valid.blockProof(), List.of(), List.of(), oldWaiver);
    var withOldChange =
        new EpochRecord(
            valid.decision(), valid.blockProof(), List.of(), List.of(READMISSION), WAIVER);

    assertRejected(() -> createHistory(2).appendRecord(withOldWaiver), "waiver of epoch 0");
    assertRejected(() -> createHistory(2).appendRecord(withOldChange), "change of epoch 1");
  }

  @Test
  void provenSeatsCompleteTheQuorumOfAWaiver() {
    BankSet seats = BankSet.of(3, 4);
    Waiver waiver = CONSORTIUM.createWaiver(0, seats, QUORUM);

    assertThat(GENESIS.appendRecord(createRecord(EXCLUSION, seats, waiver)).getEpoch())
        .isEqualTo(1);
    assertRejected(
        () -> GENESIS.appendRecord(createRecord(NO_CHANGE, seats, waiver)), "has only 2 signers");
  }

  @Test
  void theNextEpochUsesTheAdminKeysOfTheDecision() {
    List<PublicKey> adminKeys = new ArrayList<>(NO_CHANGE.adminKeys());
    adminKeys.set(0, Keys.getKey("rotated admin").getPublicKey());
    var decision =
        new Decision(List.of(), List.of(), null, WINNER.getHeader(), List.of(), adminKeys);
    EpochHistory history = GENESIS.appendRecord(createRecord(decision, SUPERMAJORITY, null));

    assertRejected(
        () -> CONSORTIUM.createWaiver(1, QUORUM, QUORUM).verify(history),
        "admin signature of bank 0");
  }

  private static Decision createDecisionProving(BankSet banks) {
    Proof proof = CONSORTIUM.createProof(EQUIVOCATION.first(), EQUIVOCATION.second(), null, banks);
    return CONSORTIUM.createDecision(List.of(proof), null, WINNER);
  }

  private static EpochRecord createRecordCounting(Proof proof) {
    BlockProof blockProof = createRecord(NO_CHANGE, HONEST_SIGNERS, null).blockProof();
    return new EpochRecord(NO_CHANGE, blockProof, List.of(proof), List.of(), null);
  }

  private static EpochRecord createRecord(
      Decision decision, BankSet signers, @Nullable Waiver waiver) {
    return CONSORTIUM.createRecord(0, decision, signers, Keys::getReplicaKey, waiver);
  }
}
