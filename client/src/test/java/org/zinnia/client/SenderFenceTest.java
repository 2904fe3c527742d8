package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.zinnia.client.MockChain.createTransfer;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.testing.ExpectedFailure;

/**
 * The log has a cancel with number 1 and a payment with number 2. A lost order with number 0 is in
 * an abandoned block. Replica 0 is faulty, and reports all three numbers as used.
 */
class SenderFenceTest {
  private static final long NEXT_SEQUENCE = 3;
  private static final int TOKEN = 7;

  @RegisterExtension final MockCluster cluster = new MockCluster();

  private MockChain abandonedBranch;

  @BeforeEach
  void createAbandonedBlock() {
    MockChain chain = cluster.chain;
    abandonedBranch = chain.copyBranch();
    abandonedBranch.executeEntry(chain.signEntry(0, createTransfer(100)));
    chain.executeEntry(chain.signEntry(1, ClientJournal.createCancel("")));
    chain.executeEntry(chain.signEntry(2, createTransfer(2)));
    cluster.replicas.get(0).claimedNextSequence = NEXT_SEQUENCE;
  }

  @Test
  void cancelsANumberThatAReplicaWithoutTheClaimAlsoReports() {
    cluster.replicas.get(1).claimedNextSequence = NEXT_SEQUENCE;
    cluster.replicas.get(1).hidesClaims = true;

    assertFencePreventsReplay();
  }

  /** The honest answers omit number 1, as they do before its cancel executes. */
  @Test
  void cancelsANumberThatOneReplicaReportsWithTheReceiptOfAHigherOne() {
    cluster.replicas.forEach(replica -> replica.hiddenSequenceCount = 2);

    assertFencePreventsReplay();
  }

  @Test
  void cancelsANumberThatAllSurveyAnswersReport() {
    cluster.replicas.forEach(replica -> replica.claimedNextSequence = NEXT_SEQUENCE);
    cluster.replicas.subList(0, 3).forEach(replica -> replica.registryProver = _ -> {});

    assertFencePreventsReplay();
  }

  @Test
  void cancelsANumberThatIsUnusedAtACheckpointBeforeTheClaim() {
    MockChain prefix = cluster.chain.copyBranch();
    prefix.certifyCheckpoint();
    cluster.replicas.forEach(replica -> replica.claimedNextSequence = NEXT_SEQUENCE);
    cluster.replicas.forEach(replica -> replica.registryProver = prefix::addRegistryProof);

    assertFencePreventsReplay();
  }

  @Test
  void reportsNoSequenceWithARegistryUnderAnotherStateRoot() {
    abandonedBranch.certifyCheckpoint();
    for (MockReplica replica : cluster.replicas) {
      replica.registryProver =
          response -> {
            cluster.chain.addRegistryProof(response);
            var checkpoint = response.getCheckpoint();
            abandonedBranch.addRegistryProof(response);
            response.setCheckpoint(checkpoint);
          };
    }

    assertThat(runFence().getNextSequence()).isZero();
  }

  @Test
  @ExpectedFailure("next sequence without a checkpoint")
  void finishesBeforeTheFirstCheckpoint() {
    cluster.replicas.forEach(replica -> replica.registryProver = _ -> {});

    assertThat(runFence().getNextSequence())
        .as("next sequence without a checkpoint")
        .isEqualTo(NEXT_SEQUENCE);
  }

  private void assertFencePreventsReplay() {
    assertThat(runFence().getNextSequence()).isEqualTo(NEXT_SEQUENCE);

    cluster.chain.replayBranch(abandonedBranch);

    assertThat(cluster.chain.listPayments()).containsExactly(createTransfer(2));
  }

  private JournalBehindException runFence() {
    Credentials credentials = MockChain.createCredentials();
    var loss = new JournalBehindException("the database has lost orders", NEXT_SEQUENCE);
    try (var process = new SimulatedProcess(cluster);
        var fence =
            new SenderFence(
                new Caller(process.runtime, credentials), credentials, TOKEN, 0, loss)) {
      return catchThrowableOfType(
          JournalBehindException.class,
          () -> {
            for (int pollCount = 0; pollCount < 1_000; pollCount++) {
              fence.pollClaim();
              cluster.chain.certifyCheckpoint();
              process.scheduleAt(process.getNowMillis() + 20, () -> {});
              process.runFor(20);
            }
          });
    }
  }
}
