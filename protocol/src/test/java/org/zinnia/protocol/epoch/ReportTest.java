package org.zinnia.protocol.epoch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.protocol.fixture.FourEpochs.CHECKPOINT;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.LATER_VIEW;
import static org.zinnia.protocol.fixture.FourEpochs.QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.READMISSION;
import static org.zinnia.protocol.fixture.FourEpochs.RECORDS;
import static org.zinnia.protocol.fixture.FourEpochs.REPLAY;
import static org.zinnia.protocol.fixture.FourEpochs.REPORT;
import static org.zinnia.protocol.fixture.FourEpochs.WINNER;
import static org.zinnia.protocol.fixture.FourEpochs.createHistory;
import static org.zinnia.protocol.fixture.Rejections.assertRejected;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.fixture.ChainBlock;
import org.zinnia.protocol.fixture.Keys;

class ReportTest {
  private static final EpochHistory HISTORY = createHistory(2);
  private static final ClosingRule RULE =
      ClosingRule.forRecord(HISTORY.getCommittee(0), BankSet.EMPTY, List.of(), null);
  private static final Certificate PREPARED =
      CONSORTIUM.createCertificate(WINNER.getPrepare(), QUORUM);
  private static final String WRONG_CERTIFICATE = "cites a certificate that is not";

  @Test
  void justifyRankIsTheHighestCommitVotedRank() {
    Certificate laterView = CONSORTIUM.createCertificate(LATER_VIEW.getPrepare(), QUORUM);

    assertThat(createBody(laterView, PREPARED).createStatement().justifyRank())
        .isEqualTo(new Rank(2, 3));
    assertThat(createBody().createStatement().justifyRank()).isEqualTo(Rank.ZERO);
  }

  @Test
  void listsEveryCitedCertificate() {
    assertThat(REPORT.body().getCertificates())
        .containsExactly(PREPARED, REPORT.body().committedTip());
  }

  @Test
  void rejectsAnotherEpochOrSigner() {
    assertRejected(
        () -> verifyBody(new Report.Body(1, BankSet.EMPTY, null, null, null, List.of())),
        "report is of epoch 1");
    assertRejected(
        () -> new Report(REPORT.body(), 4, REPORT.signature()).verify(HISTORY, RULE),
        "invalid signature");
  }

  @Test
  void rejectsACulpritWithoutASeat() {
    assertRejected(
        () -> verifyBody(new Report.Body(0, BankSet.of(7), null, null, null, List.of())),
        "without a seat");
  }

  @Test
  void rejectsAnInvalidChange() {
    CommitteeChange unsigned = CONSORTIUM.createChange(0, List.of(), BankSet.EMPTY);

    assertRejected(
        () -> verifyBody(new Report.Body(0, BankSet.EMPTY, READMISSION, null, null, List.of())),
        "another epoch");
    assertRejected(
        () -> verifyBody(new Report.Body(0, BankSet.EMPTY, unsigned, null, null, List.of())),
        "0 admin signatures");
  }

  @Test
  void rejectsACitedCertificateOfAnotherKindEpochOrInstance() {
    ChainBlock decision = CONSORTIUM.createDecisionBlock(0, RECORDS.getFirst().decision());

    for (Statement statement :
        List.of(WINNER.getCommit(), REPLAY.getPrepare(), decision.getPrepare())) {
      assertRejected(
          () -> verifyBody(createBody(CONSORTIUM.createCertificate(statement, QUORUM))),
          WRONG_CERTIFICATE);
    }
    assertRejected(
        () -> verifyBody(new Report.Body(0, BankSet.EMPTY, null, PREPARED, null, List.of())),
        WRONG_CERTIFICATE);
  }

  @Test
  void anAttestationNeedsASupermajority() {
    Certificate attested = CONSORTIUM.createCertificate(CHECKPOINT.getAttestation(), QUORUM);

    assertRejected(
        () -> verifyBody(new Report.Body(0, BankSet.EMPTY, null, null, attested, List.of())),
        "only 5 signers");
  }

  private static Report.Body createBody(Certificate... commitVoted) {
    return new Report.Body(0, BankSet.EMPTY, null, null, null, List.of(commitVoted));
  }

  private static void verifyBody(Report.Body body) {
    CONSORTIUM.createReport(body, 3, Keys.getReplicaKey(3)).verify(HISTORY, RULE);
  }
}
