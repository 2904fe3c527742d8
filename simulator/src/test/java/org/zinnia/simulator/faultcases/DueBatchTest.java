package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.DisseminationMessage.BatchMessage;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.adversary.Forgery;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.SimulatedConsortium;

/** Attempts to make a batch due at the voters that an honest leader cannot propose. */
class DueBatchTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);
  private static final int ORIGIN = LEADERS[1];
  private static final int LEADER = LEADERS[2];
  private static final BankSet MALICIOUS = BankSet.of(ORIGIN, LEADERS[4]);
  private static final int BATCHES_PER_QUOTA = 1_024;

  private final ScriptedCluster script =
      new ScriptedCluster(
          ScriptedCluster.createOptions(7, MALICIOUS).withConfig(ReplicaConfig.DEFAULT));
  private final Simulation simulation = script.simulation;
  private final BankSet honest = script.cluster.getHonestBanks();
  private final BankSet voters = honest.subtract(BankSet.of(LEADER));
  private final long leaderView;
  private long nonce;

  DueBatchTest() {
    script.hideDistances();
    script.runUnderLoad(5);
    simulation.moveLeadTo(LEADER);
    simulation.runUntilCommitted(2);
    leaderView = script.getStatus(LEADER).view();
  }

  /** As after a reconnection of a replica that has not yet learned of the commit. */
  @Test
  void ignoresLateAcknowledgementsWhileNoBlockMayRepeatTheBatch() {
    Batch batch = createBatch();
    script.injectMessage(ORIGIN, honest, new BatchMessage(batch));
    simulation.runUntilCommitted(140);
    assertThat(countCommits(batch)).isOne();

    sendAcknowledgements(MALICIOUS.add(LEADERS[0]), honest, List.of(batch));
    simulation.runFor(100);
    script.injectMessage(LEADERS[4], honest, new BatchMessage(batch, true, null));
    simulation.runFor(3_000);

    assertLeaderIsKept();
  }

  /**
   * Each decoy batch has one honest holder, and only the leader sees enough acknowledgements to
   * fetch it. So it never becomes due.
   */
  @Test
  void proposesADueBatchAlthoughFillersFillTheLeadersQuota() {
    script.dropMessages(
        (sender, _, message) -> sender.isMalicious() && message instanceof BatchMessage);
    for (int holder : voters.toArray()) {
      List<Batch> fillers =
          Stream.generate(this::createBatch).limit(BATCHES_PER_QUOTA - 1).toList();
      fillers.forEach(
          filler -> script.injectMessage(ORIGIN, BankSet.of(holder), new BatchMessage(filler)));
      sendAcknowledgements(MALICIOUS, BankSet.of(LEADER), fillers);
    }
    simulation.runFor(2_000);

    Batch batch = sendBatchToVoters();
    simulation.runFor(3_000);

    assertLeaderIsKept();
    assertThat(countCommits(batch)).isOne();
  }

  @Test
  void fetchesADueBatchAlthoughThePreviousLeaderNamesUnknownBatches() {
    script.dropMessages(
        (_, receiver, message) ->
            receiver.isMalicious() && message instanceof DisseminationMessage.BatchRequest);
    sendLateProposals(200);
    Batch batch = sendBatchToVoters();
    sendLateProposals(2_000);

    assertLeaderIsKept();
    assertThat(countCommits(batch)).isOne();
  }

  /** The delay makes most origins' batches arrive after their acknowledgements, as in a backlog. */
  @Test
  void fetchesADueBatchAlthoughUnknownBatchesSuggestABacklog() {
    script.dropMessages(
        (_, receiver, message) ->
            receiver.isMalicious() && message instanceof DisseminationMessage.BatchRequest);
    script.delayMessages(
        120,
        (_, receiver, message) ->
            receiver.getBank() == LEADER
                && message instanceof BatchMessage sent
                && !sent.isRequested());
    for (int step = 0; step < 70; step++) {
      script.cluster.getScheduler().scheduleAfter(50L * step, this::submitBatchesOfVoters);
    }
    simulation.runFor(400);
    sendLateProposals(5);
    Batch batch = sendBatchToVoters();
    simulation.runFor(3_000);

    assertLeaderIsKept();
    assertThat(countCommits(batch)).isOne();
  }

  /** Proposing them at the end of a penalty would make every voter fetch seconds of batches. */
  @Test
  void neverProposesBatchesThatAnOriginKeepsSendingOnlyToTheLeader() {
    simulation.runFor(2_000);
    List<Batch> batches = new ArrayList<>();
    for (int step = 0; step < 130; step++) {
      batches.add(createBatch());
      script.injectMessage(ORIGIN, BankSet.of(LEADER), new BatchMessage(batches.getLast()));
      simulation.runFor(100);
    }

    assertThat(countCommits(batches.getFirst())).isOne();
    assertThat(batches.subList(10, batches.size())).allMatch(batch -> countCommits(batch) == 0);
    assertLeaderIsKept();
  }

  @Test
  void proposesNoWithheldBatchAfterTakingTheLead() {
    int successor = LEADERS[3];
    Batch withheld = createBatch();
    simulation.moveLeadTo(successor);
    script.injectMessage(ORIGIN, BankSet.of(successor), new BatchMessage(withheld));
    Batch shared = createBatch();
    script.injectMessage(ORIGIN, honest, new BatchMessage(shared));
    simulation.runFor(3_000);

    assertThat(countCommits(shared)).isOne();
    assertThat(countCommits(withheld)).isZero();
  }

  /** The faulty origin could have delayed its spread to the leader for as long. */
  @Test
  void blamesNoLeaderForABatchThatMostVotersHadToFetch() {
    Batch batch = spreadBatchWithoutLeader();

    simulation.runFor(3_000);

    assertThat(script.cluster.getHosts(voters))
        .allMatch(host -> host.getReplica().isBatchKnown(batch.getDigest()));
    assertThat(countCommits(batch)).isZero();
    assertLeaderIsKept();
  }

  @Test
  void blamesTheLeaderForABatchWhoseCopiesOvertookItsOrigin() {
    Batch batch = spreadBatchWithoutLeader();
    simulation.runFor(500);

    script.injectMessage(ORIGIN, voters, new BatchMessage(batch));
    simulation.runFor(3_000);

    assertThat(script.getStatus(LEADERS[0]).leader()).isNotEqualTo(LEADER);
  }

  /** Each step sends four proposals for the previous view that name 512 unknown batches each. */
  private void sendLateProposals(long durationMillis) {
    Host host = script.getHost(LEADER);
    BlockHeader template =
        Records.replaceComponent(
            host.getDisk().getCommittedBlock(1).getHeader(), "view", leaderView - 8);
    for (int step = 0; step < durationMillis / 5; step++) {
      for (int count = 0; count < 4; count++) {
        var payload =
            new EntryPayload(
                Stream.generate(() -> new Digest(nonce++, 1, 1, 1)).limit(512).toList(),
                new byte[0]);
        BlockHeader header = Records.replaceComponent(template, "height", nonce);
        header = Records.replaceComponent(header, "payloadDigest", payload.computeDigest());
        Message proposal = simulation.signProposal(ORIGIN, new Block(header, payload, null));
        host.callReplica(
            replica -> replica.onMessage(SimulatedConsortium.getTransportKey(ORIGIN), proposal));
      }
      simulation.runFor(5);
    }
  }

  private void submitBatchesOfVoters() {
    for (Host host : script.cluster.getHosts(voters)) {
      host.callReplica(
          replica -> replica.submitBatch(Forgery.createJunkBatch(0, host.getBank(), 1, nonce++)));
    }
  }

  /** One voter gets it from its origin, and the others fetch it. */
  private Batch spreadBatchWithoutLeader() {
    Batch batch = createBatch();
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() == LEADER
                && message instanceof BatchMessage sent
                && sent.batch().getDigest().equals(batch.getDigest()));
    script.injectMessage(ORIGIN, BankSet.of(LEADERS[0]), new BatchMessage(batch));
    sendAcknowledgements(MALICIOUS, voters, List.of(batch));
    return batch;
  }

  private Batch sendBatchToVoters() {
    Batch batch = createBatch();
    script.injectMessage(ORIGIN, voters, new BatchMessage(batch));
    sendAcknowledgements(MALICIOUS, voters, List.of(batch));
    return batch;
  }

  private void sendAcknowledgements(BankSet senders, BankSet receivers, List<Batch> batches) {
    var heartbeat =
        new Heartbeat(
            new Heartbeat.State(
                0, Instance.MAIN, false, false, true, Integer.MAX_VALUE, 0, false, 0),
            0,
            batches.stream()
                .map(batch -> new Heartbeat.Acknowledgement(batch.getDigest(), 20_000, true))
                .toList());
    for (int sender : senders.toArray()) {
      script.injectMessage(sender, receivers, heartbeat);
    }
  }

  private Batch createBatch() {
    return Forgery.createJunkBatch(0, ORIGIN, 1, nonce++);
  }

  private long countCommits(Batch batch) {
    return LongStream.rangeClosed(1, script.getHeight(LEADER))
        .mapToObj(script.getHost(LEADER).getDisk()::getCommittedBlock)
        .filter(block -> block.block().getEntryPayload().batchDigests().contains(batch.getDigest()))
        .count();
  }

  private void assertLeaderIsKept() {
    assertThat(
            script.listHonestVotes(
                vote -> vote.kind() == StatementKind.TIMEOUT && vote.getView() >= leaderView))
        .isEmpty();
  }
}
