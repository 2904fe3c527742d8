package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.world.SimulatedConsortium;

class RoundTripTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);
  private static final Timeouts TIMEOUTS = Timeouts.of(ReplicaConfig.DEFAULT, 0);
  private static final int FAULTY_BANK = LEADERS[3];
  private static final int WITNESS = LEADERS[6];

  private final ScriptedCluster script =
      new ScriptedCluster(
          ScriptedCluster.createOptions(7, BankSet.of(FAULTY_BANK))
              .withConfig(ReplicaConfig.DEFAULT));
  private final List<Long> nonces = new ArrayList<>();

  /**
   * The faulty bank is the nearest peer when a ping is sent, and the most distant one just after
   * it.
   */
  @Test
  void keepsTheUnitWhenOnePeerAnswersOldPings() {
    script.dropMessages(
        (sender, receiver, message) ->
            sender.getBank() == WITNESS
                && receiver.getBank() == FAULTY_BANK
                && message instanceof OrderingMessage.Ping(long nonce)
                && nonces.add(nonce));
    script.runUntil(() -> nonces.size() == 2);
    answerPings(nonces.subList(1, 2));
    script.runUntil(() -> nonces.size() == 12);
    script.simulation.runFor(TIMEOUTS.getPingMillis() - 200);
    script.getHost(LEADERS[0]).pauseReplica(10_000);
    script.runUntil(() -> nonces.size() == 13);
    script.dropMessages((_, _, message) -> message instanceof OrderingMessage.Timeout);

    answerPings(nonces.subList(2, 5));
    script.simulation.runFor(TIMEOUTS.getSilenceMillis() - 50);

    assertThat(script.listVotes(BankSet.of(WITNESS), vote -> vote.kind() == StatementKind.TIMEOUT))
        .isNotEmpty();
  }

  private void answerPings(List<Long> answered) {
    for (long nonce : answered) {
      script
          .getHost(WITNESS)
          .callReplica(
              replica ->
                  replica.onMessage(
                      SimulatedConsortium.getTransportKey(FAULTY_BANK),
                      new OrderingMessage.Pong(nonce)));
    }
  }
}
