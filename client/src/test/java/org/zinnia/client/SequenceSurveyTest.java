package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.Operation;

/** The gateway has used the numbers 0 to 3. Replica N has executed 4 - N of them. */
class SequenceSurveyTest {
  private static final long COMMIT_DELAY_MILLIS = 1_000;

  @RegisterExtension final MockCluster cluster = new MockCluster();

  private SimulatedProcess process;

  @BeforeEach
  void submitTransfers() {
    process = new SimulatedProcess(cluster);
    try (var client = process.openClient(builder -> builder.setFirstSequence(0))) {
      for (int amount = 1; amount <= 4; amount++) {
        process.awaitSaved(client.submit(createTransfer(amount)));
      }
    }
    for (int bank = 0; bank < 4; bank++) {
      cluster.replicas.get(bank).claimedNextSequence = 4L - bank;
    }
  }

  @AfterEach
  void closeProcess() {
    process.close();
  }

  /** Only replica 0 reports number 3, and a quorum can omit that replica. */
  @Test
  void waitsForTheCommitsOfReplicasAtDifferentHeights() {
    assertThat(surveyBeforeCommit().join().nextSequence()).isBetween(3L, 4L);
  }

  @Test
  void waitsForTheCommitOfANumberThatAllReplicasReport() {
    cluster.replicas.forEach(replica -> replica.claimedNextSequence = 4L);

    assertThat(surveyBeforeCommit().join().nextSequence()).isEqualTo(4);
  }

  @Test
  void waitsForTheCommitsOfAMinimalQuorum() {
    cluster.replicas.get(3).isSyncing = true;

    assertThat(surveyBeforeCommit().join().nextSequence()).isEqualTo(4);
  }

  @Test
  void ignoresAFalseNumberWhileItWaitsForCommits() {
    cluster.replicas.get(1).claimedNextSequence = 1L << 40;

    assertThat(surveyBeforeCommit().join().nextSequence()).isEqualTo(4);
  }

  @Test
  void doesNotRetryAFalseNumberOnceAQuorumIsProven() {
    cluster.replicas.get(0).claimedNextSequence = 1L << 40;
    cluster.replicas.get(1).claimedNextSequence = 4L;

    var survey = startSurvey();
    process.runUntil(survey::isDone);

    assertThat(survey.join().nextSequence()).isEqualTo(4);
    // Each GetTransfer call decrements the count.
    assertThat(cluster.replicas.get(0).uncommittedReadCount).hasValue(-1);
  }

  @Test
  void ignoresAnAnswerThatReportsTheNumberOfAClaim() {
    var claim = new Operation.Claim(Claims.NO_TOKEN, 7, 4);
    cluster.chain.executeEntry(cluster.chain.signEntry(Claims.FIRST_SEQUENCE, claim));
    cluster.replicas.forEach(replica -> replica.claimedNextSequence = 4L);
    cluster.replicas.get(0).claimedNextSequence = Claims.FIRST_SEQUENCE + 1;

    var survey = startSurvey();
    process.runUntil(survey::isDone);

    assertThat(survey.join().nextSequence()).isEqualTo(4);
    assertThat(survey.join().isUsed(4)).isFalse();
  }

  @Test
  void failsAtTheTimeoutIfTheQuorumNeedsAFalseNumber() {
    cluster.replicas.get(0).claimedNextSequence = 1L << 40;
    cluster.replicas.get(3).isSyncing = true;
    long startMillis = process.getNowMillis();

    var survey = startSurvey();
    process.runUntil(survey::isDone);

    assertThat(survey.exceptionNow()).isInstanceOf(UnavailableException.class);
    assertThat(process.getNowMillis() - startMillis).isLessThan(5_500);
  }

  /** The gateway uses further numbers meanwhile, which never commit. */
  private CompletableFuture<SequenceSurvey.Result> surveyBeforeCommit() {
    cluster.replicas.forEach(replica -> replica.withholdsReceipts = true);
    var survey = startSurvey();
    process.scheduleAt(
        process.getNowMillis() + COMMIT_DELAY_MILLIS,
        () -> {
          for (MockReplica replica : cluster.replicas) {
            replica.withholdsReceipts = false;
            replica.claimedNextSequence = 5L;
          }
        });
    process.runUntil(survey::isDone);
    return survey;
  }

  private CompletableFuture<SequenceSurvey.Result> startSurvey() {
    return SequenceSurvey.surveyQuorum(
        new Caller(process.runtime, MockChain.createCredentials()), MockChain.GATEWAY_ID, 0);
  }
}
