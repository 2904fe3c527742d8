package org.zinnia.protocol.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.FIRST;
import static org.zinnia.protocol.fixture.FourEpochs.QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.RECORDS;
import static org.zinnia.protocol.fixture.FourEpochs.REPLAY;
import static org.zinnia.protocol.fixture.FourEpochs.ROOT;
import static org.zinnia.protocol.fixture.FourEpochs.SUPERMAJORITY;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVING;
import static org.zinnia.protocol.fixture.FourEpochs.WINNER;
import static org.zinnia.protocol.fixture.FourEpochs.createHistory;
import static org.zinnia.protocol.fixture.Rejections.assertRejected;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.fixture.ChainBlock;
import org.zinnia.protocol.hash.Digest;

/** The test vectors hold further proofs of closed epochs. */
class BlockProofTest {
  private static final EpochHistory HISTORY = createHistory(1);

  @Test
  void needsNoPathIfTheBlockOrItsCertifiedDescendantIsTheWinner() {
    ChainBlock aboveWinner = WINNER.appendEntries(0, 1);

    assertThat(HISTORY.verifyBlockProof(createProof(SURVIVING, WINNER)))
        .isEqualTo(BlockVerdict.FINAL);
    assertThat(HISTORY.verifyBlockProof(createProof(WINNER, aboveWinner)))
        .isEqualTo(BlockVerdict.FINAL);
    assertThat(HISTORY.verifyBlockProof(createProof(SURVIVING, aboveWinner)))
        .isEqualTo(BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH);
  }

  @Test
  void encodesAWinnerPathBesideADescendant() {
    BlockProof proof = createProof(FIRST, SURVIVING).withWinnerPath(WINNER.getHistoryPath(1));
    byte[] bytes = proof.encode();

    assertThat(ByteReader.decode(bytes, BlockProof::read)).isEqualTo(proof);
    bytes[proof.header().encode().length] |= 4;
    assertRejected(() -> ByteReader.decode(bytes, BlockProof::read), "unknown parts=7");
  }

  @Test
  void rejectsACertificateOfAnotherEpochThanItsHeader() {
    Statement statement =
        Statement.forAttestation(0, REPLAY.getId(), Digest.ZERO).withKind(StatementKind.CONFIRM);
    BlockProof proof =
        SURVIVING.createProof(REPLAY, CONSORTIUM.createCertificate(statement, SUPERMAJORITY));

    assertRejected(() -> HISTORY.verifyBlockProof(proof), "under a header of epoch 1");
  }

  @Test
  void rejectsABlockOrACertificateOfTheEpochChangeInstance() {
    ChainBlock decision = CONSORTIUM.createDecisionBlock(0, RECORDS.getFirst().decision());
    Certificate confirmation =
        CONSORTIUM.createCertificate(decision.getConfirmation(), SUPERMAJORITY);
    BlockProof confirmed = decision.createProof(decision, confirmation);

    assertRejected(
        () -> HISTORY.verifyBlockProof(RECORDS.getFirst().blockProof()),
        "certificate is of instance");
    assertRejected(() -> HISTORY.verifyBlockProof(confirmed), "not of instance MAIN");
    assertRejected(
        () ->
            confirmed.verify(
                CONSORTIUM.getVerifier(), Instance.EPOCH_CHANGE, HISTORY.getCommittee(0)),
        "does not commit a block");
  }

  @Test
  void rejectsAHistoryThatMixesInstances() {
    ChainBlock decision = CONSORTIUM.createDecisionBlock(0, RECORDS.getFirst().decision());

    for (ChainBlock mixed :
        List.of(
            new ChainBlock(FIRST.block(), decision.parent()),
            new ChainBlock(decision.block(), ROOT))) {
      ChainBlock tip = mixed.appendEntries(0, 1);
      BlockProof proof =
          mixed
              .parent()
              .createProof(tip, CONSORTIUM.createCertificate(tip.getConfirmation(), SUPERMAJORITY));
      assertRejected(() -> HISTORY.verifyBlockProof(proof), "not of instance MAIN");
    }
  }

  private static BlockProof createProof(ChainBlock block, ChainBlock certified) {
    return block.createProof(
        certified, CONSORTIUM.createCertificate(certified.getCommit(), QUORUM));
  }
}
