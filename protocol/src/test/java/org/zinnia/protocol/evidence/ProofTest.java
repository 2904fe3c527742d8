package org.zinnia.protocol.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.protocol.fixture.FourEpochs.CHECKPOINT;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.DISPLACED;
import static org.zinnia.protocol.fixture.FourEpochs.DISPLACED_TIP;
import static org.zinnia.protocol.fixture.FourEpochs.EQUIVOCATION;
import static org.zinnia.protocol.fixture.FourEpochs.FIRST;
import static org.zinnia.protocol.fixture.FourEpochs.LATER_VIEW;
import static org.zinnia.protocol.fixture.FourEpochs.RECORDS;
import static org.zinnia.protocol.fixture.FourEpochs.REPLAY;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVING;
import static org.zinnia.protocol.fixture.FourEpochs.WINNER;
import static org.zinnia.protocol.fixture.Rejections.assertRejected;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.fixture.ChainBlock;
import org.zinnia.protocol.fixture.Consortium;
import org.zinnia.protocol.hash.Digest;

/** The test vectors hold further valid and forged proofs. */
class ProofTest {
  private static final String NO_CONTRADICTION = "do not contradict";
  private static final Statement LOCK = SURVIVING.getCommit();

  @Test
  void noPairOfAnHonestReplicasStatementsIsEvidence() {
    // It commit-votes SURVIVING, which is abandoned for a chain that is certified in view 2.
    ChainBlock successor = LATER_VIEW.appendEntries(0, 3);
    ChainBlock decision = CONSORTIUM.createDecisionBlock(0, RECORDS.getFirst().decision());
    List<ChainBlock> blocks =
        List.of(FIRST, CHECKPOINT, SURVIVING, successor, decision, successor.appendEntries(1, 1));
    List<Statement> statements = new ArrayList<>();
    blocks.forEach(block -> statements.addAll(List.of(block.getPrepare(), block.getCommit())));
    statements.addAll(
        List.of(
            WINNER.getPrepare(),
            CHECKPOINT.getAttestation(),
            CHECKPOINT.getConfirmation(),
            Statement.forTimeout(0, Instance.MAIN, 1),
            Statement.forTimeout(0, Instance.MAIN, 3),
            Statement.forReport(0, successor.getCommit().rank(), Digest.ZERO)));

    for (Statement first : statements) {
      for (Statement second : statements) {
        assertRejected(() -> verifyPair(first, second, null), NO_CONTRADICTION);
      }
    }
  }

  @Test
  void conflictingCheckpointSignaturesAreNotEvidence() {
    assertRejected(
        () -> verifyPair(SURVIVING.getAttestation(), DISPLACED.getConfirmation(), null),
        NO_CONTRADICTION);
  }

  @Test
  void equivocationNeedsTwoBlockVotes() {
    Statement timeout = DISPLACED.getCommit().withKind(StatementKind.TIMEOUT);

    assertRejected(() -> verifyPair(LOCK, timeout, null), NO_CONTRADICTION);
    assertRejected(() -> verifyPair(timeout, LOCK, null), NO_CONTRADICTION);
    assertThat(verifyPair(DISPLACED.getPrepare(), LOCK, null)).isEqualTo(Offense.EQUIVOCATION);
  }

  @Test
  void lockViolationNeedsTheCommitVoteInAnEarlierView() {
    assertThat(verifyPair(LOCK, LATER_VIEW.getCommit(), null)).isEqualTo(Offense.LOCK_VIOLATION);
    assertRejected(() -> verifyPair(LATER_VIEW.getCommit(), LOCK, null), NO_CONTRADICTION);
  }

  @Test
  void aLockDoesNotBindInTheNextEpoch() {
    assertRejected(
        () -> verifyPair(LOCK, WINNER.appendEntries(1, 2).getPrepare(), null), NO_CONTRADICTION);
    assertRejected(
        () -> verifyPair(LOCK, Statement.forReport(1, Rank.ZERO, Digest.ZERO), null),
        NO_CONTRADICTION);
  }

  @Test
  void votesForAnotherChainAreNotEvidence() {
    CertificateVerifier otherChain = new Consortium("Same keys", 7).getVerifier();

    assertRejected(() -> EQUIVOCATION.verify(otherChain), "did not sign the first");
  }

  @Test
  void divergenceNeedsOneEpochInstanceAndView() {
    Proof.Divergence divergence = DISPLACED_TIP.createDivergence(3);
    Statement decisionVote =
        new Statement(
            LOCK.kind(),
            0,
            Instance.EPOCH_CHANGE,
            LOCK.rank(),
            LOCK.blockHash(),
            Rank.ZERO,
            false,
            Digest.ZERO);

    for (Statement first :
        List.of(
            LATER_VIEW.getPrepare(), CHECKPOINT.appendEntries(1, 1).getPrepare(), decisionVote)) {
      assertRejected(
          () -> verifyPair(first, DISPLACED_TIP.getPrepare(), divergence),
          "not block votes of one view");
    }
  }

  @Test
  void aHeaderWithAForgedHistoryRootIsNotTheSignedBlock() {
    // The forged header has the parent and the content of WINNER over the displaced history.
    BlockHeader header = WINNER.getHeader();
    BlockHeader forged =
        new BlockHeader(
            header.chainId(),
            0,
            Instance.MAIN,
            header.view(),
            header.height(),
            header.parentHash(),
            header.justifyRank(),
            header.justifyHash(),
            header.payloadDigest(),
            header.resultsRoot(),
            header.resultCount(),
            DISPLACED_TIP.getHeader().historyRoot(),
            header.entryCount(),
            header.checkpointHeight(),
            header.flags(),
            header.timestampMillis(),
            header.horizon());
    var divergence =
        new Proof.Divergence(forged, DISPLACED.getId().hash(), DISPLACED_TIP.getHistoryPath(3));

    assertRejected(
        () -> verifyPair(LOCK, WINNER.getPrepare(), divergence), "not the block of the second");
  }

  @Test
  void aPathOfAnotherHeightOrTreeSizeDoesNotVerify() {
    var otherHeight = WINNER.createDivergence(2);
    var otherSize =
        new Proof.Divergence(
            WINNER.getHeader(), DISPLACED.getId().hash(), REPLAY.getHistoryPath(3));

    assertRejected(
        () -> verifyPair(LOCK, WINNER.getPrepare(), otherHeight),
        "does not match the history root");
    assertRejected(() -> verifyPair(LOCK, WINNER.getPrepare(), otherSize), "too long");
    assertRejected(
        () -> verifyPair(WINNER.getPrepare(), LOCK, SURVIVING.createDivergence(2)), "leafIndex=4");
  }

  @Test
  void twoSignaturesOfOneVoteAreNotEquivocation() {
    var culprits = List.of(EQUIVOCATION.culprits().getFirst());

    // The verdict precedes the signature checks, so it is the same for any signature bytes.
    assertRejected(
        () -> new Proof(LOCK, LOCK, null, culprits).verify(CONSORTIUM.getVerifier()),
        NO_CONTRADICTION);
  }

  @Test
  void rejectsAProofWithoutKeys() {
    Proof proof = new Proof(EQUIVOCATION.first(), EQUIVOCATION.second(), null, List.of());

    assertRejected(() -> proof.verify(CONSORTIUM.getVerifier()), "names no key");
  }

  @Test
  void rejectsASmallOrderKey() {
    // With the neutral element as key and as R, and S = 0, the group equation holds for any
    // message.
    String neutralElement = "01" + "00".repeat(31);
    Signature signature = Signature.fromHex(neutralElement + "00".repeat(32));
    var culprit = new Proof.Culprit(PublicKey.fromHex(neutralElement), signature, signature);
    Proof proof = new Proof(EQUIVOCATION.first(), EQUIVOCATION.second(), null, List.of(culprit));

    assertRejected(() -> proof.verify(CONSORTIUM.getVerifier()), "not a valid public key");
  }

  private static Offense verifyPair(
      Statement first, Statement second, Proof.@Nullable Divergence divergence) {
    return CONSORTIUM
        .createProof(first, second, divergence, BankSet.of(3))
        .verify(CONSORTIUM.getVerifier());
  }
}
