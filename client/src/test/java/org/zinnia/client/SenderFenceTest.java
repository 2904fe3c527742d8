package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.zinnia.client.MockChain.createTransfer;

import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.Operation;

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
  void finishesBeforeTheFirstCheckpoint() {
    cluster.replicas.forEach(replica -> replica.registryProver = _ -> {});

    assertThat(runFence().getNextSequence())
        .as("next sequence without a checkpoint")
        .isEqualTo(NEXT_SEQUENCE);
  }

  @Test
  void cancelsAReportedNumberIfNoReplicaHasACheckpoint() {
    cluster.replicas.forEach(replica -> replica.claimedNextSequence = NEXT_SEQUENCE);
    cluster.replicas.forEach(replica -> replica.hasCheckpoint = false);

    assertFencePreventsReplay();
  }

  /** The keys of epoch 0 certify the abandoned branch, in which number 0 is used. */
  @Test
  void cancelsANumberThatOneReplicaProvesAtACheckpointOfAClosedEpoch() {
    for (long sequence = 1; sequence < 10; sequence++) {
      abandonedBranch.executeEntry(abandonedBranch.signEntry(sequence, createTransfer(sequence)));
    }
    abandonedBranch.certifyCheckpoint();
    startNextEpoch();
    cluster.replicas.forEach(replica -> replica.claimedNextSequence = NEXT_SEQUENCE);
    cluster.replicas.get(2).registryProver = abandonedBranch::addRegistryProof;
    cluster.replicas.get(3).hasCheckpoint = false;

    assertFencePreventsReplay();
  }

  @Test
  void needsNoReceiptOfANumberThatAQuorumProvesAtACheckpointOfAClosedEpoch() {
    MockChain prefix = cluster.chain.copyBranch();
    prefix.certifyCheckpoint();
    startNextEpoch();
    for (MockReplica replica : cluster.replicas) {
      replica.claimedNextSequence = NEXT_SEQUENCE;
      replica.registryProver = prefix::addRegistryProof;
      replica.omittedSequence = 2;
    }

    assertFencePreventsReplay();
  }

  @Test
  void needsNoReceiptOfANumberThatALaterCheckpointProves() {
    MockChain prefix = cluster.chain.copyBranch();
    prefix.certifyCheckpoint();
    cluster.chain.executeEntry(cluster.chain.signEntry(3, createTransfer(3)));
    for (MockReplica replica : cluster.replicas) {
      replica.registryProver = prefix::addRegistryProof;
      replica.omittedSequence = 3;
    }

    JournalBehindException loss =
        runFence(
            elapsedMillis -> {
              if (elapsedMillis == 5_000) {
                cluster.replicas.get(1).registryProver = cluster.chain::addRegistryProof;
              }
            });

    assertThat(loss.getNextSequence()).isEqualTo(4);
  }

  /** Until 14 s, the replicas answer one further number in every 2 s. */
  @Test
  void continuesBeyondTheTimeoutWhileFinalReceiptsArrive() {
    for (long sequence = NEXT_SEQUENCE; sequence < 8; sequence++) {
      cluster.chain.executeEntry(cluster.chain.signEntry(sequence, createTransfer(sequence)));
    }
    cluster.replicas.forEach(replica -> replica.hasCheckpoint = false);

    JournalBehindException loss =
        runFence(
            elapsedMillis ->
                cluster.replicas.forEach(
                    replica -> replica.highestAdmittedSequence = elapsedMillis / 2_000));

    assertThat(loss.getNextSequence()).isEqualTo(8);
  }

  @Test
  void reportsNoSequenceWhileANumberHasNeitherAProofNorAReceipt() {
    for (MockReplica replica : cluster.replicas) {
      replica.claimedNextSequence = NEXT_SEQUENCE;
      replica.hasCheckpoint = false;
      replica.omittedSequence = 0;
    }

    assertThat(runFence().getNextSequence()).isZero();
  }

  /** The mock proves a receipt of epoch 0 through a block of epoch 1, here that of a claim. */
  private void startNextEpoch() {
    cluster.chain.recoverFromFork(2);
    var claim = new Operation.Claim(Claims.NO_TOKEN, TOKEN + 1, NEXT_SEQUENCE);
    cluster.chain.executeEntry(cluster.chain.signEntry(Claims.FIRST_SEQUENCE, claim));
  }

  private void assertFencePreventsReplay() {
    assertThat(runFence().getNextSequence()).isEqualTo(NEXT_SEQUENCE);

    cluster.chain.replayBranch(abandonedBranch);

    assertThat(cluster.chain.listPayments()).containsExactly(createTransfer(2));
  }

  private JournalBehindException runFence() {
    return runFence(_ -> {});
  }

  /** Calls {@code beforePoll} with the simulated milliseconds since the start. */
  private JournalBehindException runFence(IntConsumer beforePoll) {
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
              beforePoll.accept(20 * pollCount);
              fence.pollClaim();
              cluster.chain.certifyCheckpoint();
              process.scheduleAt(process.getNowMillis() + 20, () -> {});
              process.runFor(20);
            }
          });
    }
  }
}
