package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.world.FakeSignatures;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.SimulatedConsortium;
import org.zinnia.simulator.world.Trace;

class PeerBudgetTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);
  private static final int SENDER = LEADERS[1];
  private static final int TARGET = LEADERS[6];

  private final ScriptedCluster script =
      new ScriptedCluster(
          ScriptedCluster.createOptions(7, BankSet.of(SENDER)), Trace.Level.MESSAGES);

  @Test
  void dropsProposalsWhoseObsoleteCertificatesExceedTheBudget() {
    script.runUnderLoad(20);
    MemoryDisk disk = script.getHost(TARGET).getDisk();
    Block block = disk.getCommittedBlock(5).block();
    for (long height = 1_000; height < 3_000; height++) {
      // An attacker uses the real certificates of older blocks.
      Statement justified =
          Records.replaceComponent(block.justify().statement(), "rank", new Rank(1, height));
      BlockHeader header = Records.replaceComponent(block.header(), "view", 2L);
      header = Records.replaceComponent(header, "height", height + 1);
      header = Records.replaceComponent(header, "justifyRank", justified.rank());
      Certificate justify = script.simulation.signCertificate(script.getBanks(), justified);
      deliverMessage(
          script.simulation.signProposal(SENDER, new Block(header, block.payload(), justify)));
    }

    assertThat(script.getRejections())
        .allMatch(line -> line.contains("budget CERTIFICATES"))
        .hasSizeBetween(900, 1_000);
  }

  /** None of these messages is invalid, and each makes the receiver check a signature. */
  @ParameterizedTest
  @ValueSource(strings = {"certificate", "answer", "timeout"})
  void limitsTheChecksOfVotesThatCouldBeItsOwn(String carrier) {
    var nonce = new AtomicLong();
    script.dropMessages(
        (sender, _, message) -> {
          if (sender.getBank() == TARGET && message instanceof GossipMessage.Hello hello) {
            nonce.set(hello.nonce());
          }
          return false;
        });
    script.runUnderLoad(50);
    Statement statement =
        Records.replaceComponent(
            script.loadSignerState(TARGET).main().lock().statement(), "epoch", 1);
    Vote forged =
        new Vote(statement, TARGET, script.simulation.signVote(SENDER, statement).signature());
    Message message =
        switch (carrier) {
          case "certificate" ->
              ScriptedCluster.createStatus(0, List.of(forged.toCertificate()), List.of());
          case "answer" -> ScriptedCluster.createStatus(nonce.get(), List.of(), List.of(forged));
          default -> new OrderingMessage.Timeout(forged, forged.toCertificate());
        };

    for (int count = 0; count < 2_000; count++) {
      deliverMessage(message);
    }

    assertThat(script.getRejections())
        .allMatch(line -> line.contains("budget CERTIFICATES"))
        .hasSizeBetween(900, 1_000);
  }

  /** A second signature for a statement is verified at once, and this one is valid. */
  @Test
  void limitsTheChecksOfVotesThatReplaceOthers() {
    script.runUnderLoad(2);

    for (long view = 1_000; view < 3_000; view++) {
      Vote vote = script.simulation.signVote(SENDER, Statement.forTimeout(0, Instance.MAIN, view));
      Signature other = FakeSignatures.createSecondSignature(vote.signature());
      deliverMessage(new OrderingMessage.VoteMessage(new Vote(vote.statement(), SENDER, other)));
      deliverMessage(new OrderingMessage.VoteMessage(vote));
    }

    assertThat(script.getRejections())
        .allMatch(line -> line.contains("budget CERTIFICATES"))
        .hasSizeBetween(900, 1_000);
  }

  /** A check would reject the second signature. */
  @Test
  void checksNoSecondSignatureOfAnAttestation() {
    script.runUnderLoad(2);
    Statement statement = Statement.forAttestation(0, new BlockId(1_000, Digest.ZERO), Digest.ZERO);

    for (int signer : new int[] {SENDER, TARGET}) {
      Signature signature = script.simulation.signVote(signer, statement).signature();
      deliverMessage(new OrderingMessage.VoteMessage(new Vote(statement, SENDER, signature)));
    }

    assertThat(script.getRejections()).isEmpty();
  }

  @Test
  void dropsAcknowledgementsBeyondTheBudgetAndAcceptsThemLater() {
    script.runUnderLoad(2);
    var message =
        new Heartbeat(
            new Heartbeat.State(0, Instance.MAIN, false, false, true, 0, 0, false, 0),
            0,
            Collections.nCopies(512, new Heartbeat.Acknowledgement(Digest.ZERO, 1_000, true)));
    for (int count = 0; count < 1_000; count++) {
      deliverMessage(message);
    }
    int rejectionCount = script.getRejections().size();
    script.simulation.runFor(1_000);
    deliverMessage(message);

    assertThat(script.getRejections()).hasSize(rejectionCount).hasSizeBetween(700, 800);
    script.assertNothingIsDisplaced();
  }

  @Test
  void treatsAPeerAsUnreachableAndThrottlesItWhileItsInvalidMessagesAreIgnored() {
    script.runUnderLoad(2);
    var senderKey = SimulatedConsortium.getTransportKey(SENDER);
    var invalid = new SyncMessage.BlockRequest(Instance.MAIN, List.of());
    for (int count = 0; count < 300; count++) {
      script.simulation.runFor(10);
      deliverMessage(invalid);
    }
    deliverMessage(invalid);

    assertThat(script.getStatus(TARGET).unreachable()).isEqualTo(BankSet.of(SENDER));
    assertThat(script.getHost(TARGET).getReplica().isThrottled(senderKey)).isTrue();
    script.simulation.runFor(3_000);
    assertThat(script.getStatus(TARGET).unreachable()).isEqualTo(BankSet.EMPTY);
    assertThat(script.getHost(TARGET).getReplica().isThrottled(senderKey)).isFalse();
  }

  @Test
  void delaysAnswersBeyondTheBudget() {
    script.runUnderLoad(2);
    var answerCount = new AtomicInteger();
    var request =
        new SyncMessage.HeaderRequest(
            script.getStatus(TARGET).committedTip(), Message.MAXIMUM_HEADER_COUNT);
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() == SENDER
                && message instanceof SyncMessage.HeaderResponse
                && answerCount.incrementAndGet() > 0);
    for (int count = 0; count < 30_000; count++) {
      deliverMessage(request);
      script.simulation.runFor(count % 2);
    }

    assertThat(answerCount).hasValueBetween(1_000, 4_400);
  }

  @Test
  void keepsHonestPeersWithinEveryBudgetDuringARecoveryAndACatchUp() {
    var honest = TwinFork.createCluster();
    TwinFork fork = TwinFork.startFork(honest);
    Entries.saveCancellations(honest, TwinFork.DISPLACED, Ids.createGatewayId(1, 2), 20_000);
    fork.recoverCluster();
    honest.getHost(0).pauseReplica(60_000);
    honest.simulation.runFor(70_000);
    honest.restartWithDisk(1, new MemoryDisk(null));
    honest.runUntilAll(BankSet.of(1), status -> status.isSigning() && status.lowestHeight() == 0);

    assertThat(honest.getRejections()).noneMatch(line -> line.contains("budget"));
  }

  private void deliverMessage(Message message) {
    script
        .getHost(TARGET)
        .callReplica(
            replica -> replica.onMessage(SimulatedConsortium.getTransportKey(SENDER), message));
  }
}
