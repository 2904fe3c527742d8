package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.simulator.world.Host;

/** A replica that is behind must not add more traffic than the data that it lacks. */
class LateReplicaTest {
  private final ScriptedCluster script = new ScriptedCluster(7, BankSet.EMPTY);
  private final List<Long> requestedHeights = new ArrayList<>();
  private int lateBank;

  @Test
  void fetchesNoBlockWhoseProposalAndBatchesItReceivedWhileCatchingUp() {
    fallBehind();
    long reconnectHeight = getTipHeight();
    script.dropMessages((_, _, message) -> message instanceof SyncMessage.HeaderResponse);
    script.runUntil(() -> getTipHeight() > reconnectHeight + 80);
    long tipHeight = getTipHeight();

    script.removeFilters();
    script.dropMessages((sender, _, message) -> recordRequest(sender, message));
    script.runUntil(() -> script.getHeight(lateBank) > tipHeight + 10);

    assertThat(requestedHeights).isNotEmpty().allMatch(height -> height < reconnectHeight + 10);
  }

  @Test
  void fetchesFromTheNearestPeersUntilTheyStopAnswering() {
    script.runUnderLoad(5);
    lateBank = (script.getStatus(0).leader() + 1) % 7;
    // Every certificate has a signer among any three banks.
    BankSet nearBanks = BankSet.of((lateBank + 1) % 7, (lateBank + 2) % 7, (lateBank + 3) % 7);
    // Without an answer to its pings, a peer counts as distant.
    script.dropMessages(
        (sender, receiver, message) ->
            message instanceof OrderingMessage.Pong
                && receiver.getBank() == lateBank
                && !nearBanks.contains(sender.getBank()));
    script.restartBanks(BankSet.of(lateBank));
    script.simulation.runUntilCommitted(40);
    Set<Integer> sources = new HashSet<>();
    boolean[] areNearBanksSilent = {false};
    script.dropMessages(
        (sender, receiver, message) -> {
          if (sender.getBank() == lateBank && message instanceof SyncMessage.BlockRequest) {
            sources.add(receiver.getBank());
          }
          return areNearBanksSilent[0]
              && nearBanks.contains(sender.getBank())
              && (message instanceof SyncMessage.BlockResponse
                  || message instanceof SyncMessage.HeaderResponse);
        });

    for (int count = 0; count < 6; count++) {
      missProposals();
    }
    assertThat(sources).isNotEmpty().allMatch(nearBanks::contains);

    areNearBanksSilent[0] = true;
    missProposals();
    assertThat(sources).anyMatch(bank -> !nearBanks.contains(bank));
  }

  @Test
  void fetchesABatchThatItAcknowledgedBeforeARestart() {
    script.simulation.runUntilCommitted(2);
    lateBank = (script.getStatus(0).leader() + 1) % 7;
    Host origin = script.getHost((lateBank + 1) % 7);
    script.dropMessages((_, _, message) -> message instanceof OrderingMessage.Proposal);
    var transfer = Entries.createTransfer(Ids.createGatewayId(0, 1), 0, 1, 10);
    Entries.submitEntries(origin, List.of(Entries.signEntry(origin, 0, transfer)));
    script.simulation.runFor(400);
    List<Message> answers = new ArrayList<>();
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() == lateBank
                && message instanceof DisseminationMessage.BatchMessage batchMessage
                && (!batchMessage.isRequested() || !answers.add(message)));

    script.restartBanks(BankSet.of(lateBank));
    script.simulation.runFor(2_000);

    assertThat(answers).isNotEmpty();
  }

  @Test
  void getsNoCopyOfABatchOnAFullLinkUntilThatDrains() {
    script.simulation.runUntilCommitted(2);
    lateBank = (script.getStatus(0).leader() + 1) % 7;
    Host origin = script.getHost((lateBank + 1) % 7);
    List<Message> requests = new ArrayList<>();
    List<Message> answers = new ArrayList<>();
    script.dropMessages(
        (_, receiver, message) -> {
          if (message instanceof DisseminationMessage.BatchRequest) {
            requests.add(message);
          }
          return receiver.getBank() == lateBank
              && message instanceof DisseminationMessage.BatchMessage batchMessage
              && (!batchMessage.isRequested() || !answers.add(message));
        });
    script.cluster.getHosts(script.getBanks()).forEach(host -> host.setQueuedBytes(1 << 20));
    var transfer = Entries.createTransfer(Ids.createGatewayId(0, 1), 0, 1, 10);
    Entries.submitEntries(origin, List.of(Entries.signEntry(origin, 0, transfer)));
    script.runUntil(() -> requests.size() > 3);
    script.simulation.runFor(50);
    assertThat(answers).isEmpty();

    script.dropMessages((_, _, message) -> message instanceof DisseminationMessage.BatchRequest);
    script.cluster.getHosts(script.getBanks()).forEach(host -> host.setQueuedBytes(0));
    script.simulation.runFor(20);
    assertThat(answers).isNotEmpty();
  }

  private void fallBehind() {
    script.runUnderLoad(5);
    lateBank = (script.getStatus(0).leader() + 1) % 7;
    script.isolateBanks(BankSet.of(lateBank));
    long height = getTipHeight();
    script.runUntil(() -> getTipHeight() > height + 20);
    script.healNetwork();
  }

  /** Withholds the proposals of a few heights, and waits until the replica has passed them. */
  private void missProposals() {
    long height = getTipHeight() + 5;
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() == lateBank
                && (message instanceof OrderingMessage.ProposalResponse
                    || (message instanceof OrderingMessage.Proposal proposal
                        && proposal.block().header().height() == height)));
    script.runUntil(() -> script.getHeight(lateBank) > height + 10);
  }

  private long getTipHeight() {
    return script.getHeight((lateBank + 1) % 7);
  }

  private boolean recordRequest(Host sender, Message message) {
    if (sender.getBank() == lateBank && message instanceof SyncMessage.BlockRequest request) {
      request.ids().forEach(id -> requestedHeights.add(id.height()));
    }
    return false;
  }
}
