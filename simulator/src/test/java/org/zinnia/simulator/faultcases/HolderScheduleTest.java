package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;

/** The winner takes several requests, and its two holders differ in distance. */
class HolderScheduleTest {
  private static final BankSet HONEST = BankSet.of(0, 1, 2, 3);
  private static final int DISTANT_HOLDER = 1;
  private static final int ENTRY_COUNT = 90_000;

  private record Request(int holder, List<BlockId> ids) {}

  private final ScriptedCluster script = TwinFork.createCluster();

  @Test
  void leavesEarlierBlocksToTheNearHolderAndRepeatsWhatTheDistantOneWithholds() {
    delayPongs();
    script.simulation.runFor(3_000);
    TwinFork fork = TwinFork.startFork(script);
    Entries.saveCancellations(script, TwinFork.WINNER, Ids.createGatewayId(1, 1), ENTRY_COUNT);
    fork.healFork();
    delayPongs();
    List<Request> requests = new ArrayList<>();
    script.dropMessages(
        (sender, receiver, message) -> {
          if (sender.getBank() == TwinFork.DISPLACED
              && message instanceof SyncMessage.ContentRequest request) {
            requests.add(new Request(receiver.getBank(), request.ids()));
          }
          return sender.getBank() == DISTANT_HOLDER
              && message instanceof SyncMessage.ContentResponse;
        });

    script.runUntilWritable(HONEST, 1);

    Request distant =
        requests.stream().filter(request -> request.holder == DISTANT_HOLDER).findFirst().get();
    long height = distant.ids.getFirst().height();
    assertThat(requests.subList(requests.indexOf(distant), requests.size()))
        .anyMatch(later -> later.ids.getLast().height() < height)
        .contains(new Request(TwinFork.WINNER, distant.ids));
  }

  private void delayPongs() {
    script.delayMessages(
        100,
        (sender, _, message) ->
            sender.getBank() == DISTANT_HOLDER && message instanceof OrderingMessage.Pong);
  }
}
