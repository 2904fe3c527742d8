package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;

class NeighborFetchTest {
  private static final int REPLICA_COUNT = 7;

  private final ScriptedCluster script = new ScriptedCluster(REPLICA_COUNT, BankSet.EMPTY);
  private final int[] leaders = ScriptedCluster.listLeaders(REPLICA_COUNT, 0);
  private final int leader = leaders[0];
  private final int voter = leaders[5];
  private final int origin = leaders[6];

  @Test
  void votesWithBatchesFromNeighborsWhileTheOriginAndTheLeaderSendNone() {
    script.runUnderLoad(2);
    // A block that is prepared without the voter gets no late vote.
    script.getHost(leaders[3]).crashReplica();
    script.getHost(leaders[4]).crashReplica();

    assertThat(runViewWithWithheldBatches()).isEmpty();

    // The last block's certificate can end the view before the fetched batches arrive.
    assertThat(listPrepareVotes(voter))
        .hasSizeGreaterThan(9)
        .containsAll(
            listPrepareVotes(leader).stream().filter(vote -> !vote.isLastInView()).toList());
  }

  @Test
  void requestsNoBlockIfTheOthersFormAQuorumWithoutTheVoter() {
    script.runUnderLoad(2);

    assertThat(runViewWithWithheldBatches()).isEmpty();

    long height = script.getHeight(leader);
    script.simulation.runUntil(() -> script.getHeight(voter) >= height, 500);
  }

  @Test
  void doesNotAskAPeerThatAnswersPingsWithAnotherNonce() {
    int faultyBank = leaders[4];
    script.rewriteMessages(
        BankSet.of(faultyBank),
        message ->
            message instanceof OrderingMessage.Pong(long nonce)
                ? new OrderingMessage.Pong(~nonce)
                : message);
    List<Integer> askedBanks = new ArrayList<>();
    script.dropMessages(
        (sender, receiver, message) -> {
          if (message instanceof DisseminationMessage.BatchRequest) {
            askedBanks.add(receiver.getBank());
          }
          return sender.getBank() == origin && message.isBulk() && receiver.getBank() != leader;
        });
    script.runUnderLoad(15);

    assertThat(askedBanks).isNotEmpty().doesNotContain(faultyBank);
  }

  /** Returns the voter's block requests. The view must end without a timeout. */
  private List<Message> runViewWithWithheldBatches() {
    List<Message> blockRequests = new ArrayList<>();
    script.dropMessages(
        (sender, receiver, message) -> {
          if (sender.getBank() == voter && message instanceof SyncMessage.BlockRequest) {
            blockRequests.add(message);
          }
          return receiver.getBank() == voter
              && message.isBulk()
              && BankSet.of(origin, leader).contains(sender.getBank());
        });
    script.runUntilAll(BankSet.of(voter), status -> status.view() > 1);
    assertThat(script.listHonestVotes(vote -> vote.kind() == StatementKind.TIMEOUT)).isEmpty();
    return blockRequests;
  }

  private List<Statement> listPrepareVotes(int bank) {
    return script
        .listVotes(
            BankSet.of(bank),
            vote -> vote.kind() == StatementKind.PREPARE && vote.rank().view() == 1)
        .stream()
        .map(Vote::statement)
        .toList();
  }
}
