package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.consensus.message.DisseminationMessage.BatchMessage;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;

/**
 * A censoring leader withholds each proposal from two honest replicas, to keep all behind a commit.
 */
class LaggingVoterTest {
  private static final int LEADER = 6;
  private static final BankSet MALICIOUS = BankSet.of(5, LEADER);
  private static final int DELAY_MILLIS = 100;

  private static final Timeouts TIMEOUTS = Timeouts.of(ReplicaConfig.DEFAULT, 2 * DELAY_MILLIS);

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 50})
  void replacesACensoringLeaderThatKeepsVotersBehindItsCommits(int blocksPerRotation) {
    assertThat(
            measureWaitMillis(blocksPerRotation, script -> script.getStatus(0).leader() != LEADER))
        .isLessThan(TIMEOUTS.computeCommitBoundMillis(0));
  }

  /** The second malicious seat leads next, and withholds its last block as its view ends. */
  @Test
  void commitsWithinTheBoundAfterTwoSuchLeaders() {
    for (int blocksPerRotation = 4; blocksPerRotation <= 8; blocksPerRotation++) {
      assertThat(
              measureWaitMillis(
                  blocksPerRotation,
                  script -> Entries.findReceipt(script.getHost(0), HiddenLock.TRANSFER) != null))
          .as("milliseconds until the commit")
          .isLessThan(TIMEOUTS.computeCommitBoundMillis(MALICIOUS.size()));
    }
  }

  /** Returns the simulated time from the submission of a transfer until {@code condition} holds. */
  private static long measureWaitMillis(
      int blocksPerRotation, Predicate<ScriptedCluster> condition) {
    var script =
        new ScriptedCluster(
            new ClusterOptions(1, 7, MALICIOUS, ReplicaConfig.DEFAULT, DELAY_MILLIS, false));
    for (Host sender : script.cluster.getHosts()) {
      script
          .cluster
          .getHosts()
          .forEach(
              receiver -> script.simulation.getNetwork().setDelay(sender, receiver, DELAY_MILLIS));
    }
    Host leader = script.getHost(LEADER);
    leader.crashReplica();
    // It proposes every 10 ms.
    leader.setConfig(new ReplicaConfig(10, 10, 10_000, 300, 5_000, 250, 4_096, 16 << 20));
    leader.startReplica();
    script.simulation.runUntilCommitted(5);
    script.simulation.moveLeadTo(LEADER);
    script.dropMessages(
        (sender, receiver, message) ->
            switch (message) {
              case OrderingMessage.Proposal proposal ->
                  sender.isMalicious()
                      && !receiver.isMalicious()
                      && (proposal.block().header().height() / blocksPerRotation * 2
                                  + receiver.getBank())
                              % 5
                          < 2;
              case OrderingMessage.ProposalResponse _, SyncMessage _ -> sender.isMalicious();
              case OrderingMessage.Timeout _ -> sender.isMalicious();
              case BatchMessage _ -> receiver.isMalicious();
              default -> false;
            });
    long startHeight = script.getHeight(LEADER);
    script.simulation.runFor(2_000);
    assertThat(script.getStatus(0).leader()).isEqualTo(LEADER);
    assertThat(script.getHeight(LEADER)).isGreaterThan(startHeight);
    Host origin = script.getHost(0);
    long startMillis = script.simulation.getTimeMillis();

    Entries.submitEntries(origin, List.of(Entries.signEntry(origin, 0, HiddenLock.TRANSFER)));
    script.runUntil(() -> condition.test(script));
    return script.simulation.getTimeMillis() - startMillis;
  }
}
