package org.zinnia.protocol.vectors;

import static org.zinnia.protocol.fixture.FourEpochs.CHECKPOINT;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.CULPRITS;
import static org.zinnia.protocol.fixture.FourEpochs.DISPLACED;
import static org.zinnia.protocol.fixture.FourEpochs.DISPLACED_TIP;
import static org.zinnia.protocol.fixture.FourEpochs.EPOCH_2_BLOCK;
import static org.zinnia.protocol.fixture.FourEpochs.EQUIVOCATION;
import static org.zinnia.protocol.fixture.FourEpochs.LATER_VIEW;
import static org.zinnia.protocol.fixture.FourEpochs.RECORDS;
import static org.zinnia.protocol.fixture.FourEpochs.REPLAY;
import static org.zinnia.protocol.fixture.FourEpochs.ROOT;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVING;
import static org.zinnia.protocol.fixture.FourEpochs.WINNER;
import static org.zinnia.protocol.fixture.FourEpochs.createHistory;
import static org.zinnia.protocol.vectors.DocumentVector.createInvalid;
import static org.zinnia.protocol.vectors.DocumentVector.createValid;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.EvidenceDocument;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.fixture.ChainBlock;
import org.zinnia.protocol.fixture.Keys;
import org.zinnia.protocol.hash.Digest;

final class EvidenceVectors {
  private static final String NO_CONTRADICTION = "do not contradict";
  private static final Statement LOCK = SURVIVING.getCommit();

  private static final DocumentVector ONE_HEIGHT =
      createValid("evidence-equivocation-one-height", createDocument(EQUIVOCATION));
  private static final DocumentVector TWO_HEIGHTS =
      createValid(
          "evidence-equivocation-two-heights",
          createDocument(LOCK, DISPLACED_TIP.getPrepare(), DISPLACED_TIP.createDivergence(3)));

  private EvidenceVectors() {}

  static Stream<DocumentVector> createVectors() {
    return Stream.of(createValidVectors(), createRuleConformingVectors(), createForgedVectors())
        .flatMap(List::stream);
  }

  private static List<DocumentVector> createValidVectors() {
    Statement first = EPOCH_2_BLOCK.getPrepare();
    Statement second = REPLAY.appendEntries(2, 1).getPrepare();
    var readmittedCulprit = CONSORTIUM.createCulprit(first, second, Keys.getNewReplicaKey(1));
    return List.of(
        ONE_HEIGHT,
        TWO_HEIGHTS,
        createValid(
            "evidence-lock-violation-by-vote", createDocument(LOCK, LATER_VIEW.getPrepare(), null)),
        createValid(
            "evidence-lock-violation-by-report",
            createDocument(LOCK, createReportStatement(CHECKPOINT), null)),
        createValid(
            "evidence-readmitted-key",
            EvidenceDocument.of(
                List.of(new Proof(first, second, null, List.of(readmittedCulprit))),
                createHistory(2))));
  }

  /** Correctly signed pairs that the signing rules permit. */
  private static List<DocumentVector> createRuleConformingVectors() {
    Statement decisionVote =
        CONSORTIUM.createDecisionBlock(0, RECORDS.getFirst().decision()).getCommit();
    return List.of(
        createInvalid(
            "evidence-same-block",
            createDocument(SURVIVING.getPrepare(), LOCK, null),
            NO_CONTRADICTION),
        createInvalid(
            "evidence-one-chain",
            createDocument(LOCK, WINNER.getPrepare(), WINNER.createDivergence(3)),
            "on one chain"),
        createInvalid(
            "evidence-abandoned-prepare-vote",
            createDocument(SURVIVING.getPrepare(), LATER_VIEW.getPrepare(), null),
            NO_CONTRADICTION),
        createInvalid(
            "evidence-justify-rank-equals-lock",
            createDocument(CHECKPOINT.getCommit(), LATER_VIEW.getPrepare(), null),
            NO_CONTRADICTION),
        createInvalid(
            "evidence-report-equals-lock",
            createDocument(LOCK, createReportStatement(SURVIVING), null),
            NO_CONTRADICTION),
        createInvalid(
            "evidence-timeout",
            createDocument(LOCK, Statement.forTimeout(0, Instance.MAIN, 2), null),
            NO_CONTRADICTION),
        createInvalid(
            "evidence-two-epochs",
            createDocument(LOCK, CHECKPOINT.appendEntries(1, 1).getCommit(), null),
            NO_CONTRADICTION),
        createInvalid(
            "evidence-report-of-next-epoch",
            createDocument(LOCK, Statement.forReport(1, Rank.ZERO, Digest.ZERO), null),
            NO_CONTRADICTION),
        createInvalid(
            "evidence-two-instances",
            createDocument(decisionVote, createReportStatement(ROOT), null),
            NO_CONTRADICTION));
  }

  private static List<DocumentVector> createForgedVectors() {
    Proof.Culprit culprit = EQUIVOCATION.culprits().getFirst();
    var honestCulprit =
        new Proof.Culprit(
            Keys.getReplicaKey(3).getPublicKey(),
            CONSORTIUM.signStatement(LOCK, Keys.getReplicaKey(3)),
            culprit.secondSignature());
    return List.of(
        createInvalid(
            "evidence-appended-honest-key",
            createDocument(List.of(culprit, honestCulprit)),
            "did not sign the second"),
        createInvalid(
            "evidence-repeated-key",
            createDocument(List.of(culprit, culprit)),
            "names a key twice"),
        createInvalid(
            "evidence-key-without-seat",
            createDocument(
                CONSORTIUM.createProof(LOCK, DISPLACED.getCommit(), null, BankSet.of(7))),
            "no replica of this chain"),
        createInvalid(
            "evidence-header-of-another-block",
            createDocument(LOCK, WINNER.getPrepare(), DISPLACED_TIP.createDivergence(3)),
            "not the block of the second"),
        ONE_HEIGHT.corruptHex(
            "evidence-changed-signature",
            "/proofs/0/culprits/2/first_signature",
            "did not sign the first"),
        ONE_HEIGHT.replaceValue(
            "evidence-changed-culprit-bank", "/culprits/2/bank", "3", "culprits lists bank"),
        TWO_HEIGHTS.corruptHex(
            "evidence-changed-ancestor-hash",
            "/proofs/0/divergence/ancestor_hash",
            "does not match the history root"),
        TWO_HEIGHTS.replaceValue(
            "evidence-missing-divergence", "/proofs/0/divergence", "null", NO_CONTRADICTION));
  }

  private static Statement createReportStatement(ChainBlock lock) {
    return Statement.forReport(0, lock.getHeader().getRank(0), Keys.hashLabel("report body"));
  }

  private static Document createDocument(
      Statement first, Statement second, Proof.@Nullable Divergence divergence) {
    return createDocument(CONSORTIUM.createProof(first, second, divergence, CULPRITS));
  }

  private static Document createDocument(List<Proof.Culprit> culprits) {
    return createDocument(new Proof(EQUIVOCATION.first(), EQUIVOCATION.second(), null, culprits));
  }

  private static Document createDocument(Proof proof) {
    return EvidenceDocument.of(List.of(proof), CONSORTIUM.getHistory());
  }
}
