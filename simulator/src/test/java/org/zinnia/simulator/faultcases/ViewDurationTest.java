package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;

/** Two of seven replicas send their votes late, so the other five are in every certificate. */
class ViewDurationTest {
  private static final ReplicaConfig CONFIG =
      Records.replaceComponent(
          Records.replaceComponent(ClusterOptions.DEFAULT_CONFIG, "viewExtensionFactor", 10),
          "idleBlockIntervalMillis",
          150L);
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);
  private static final BankSet SLOW_BANKS = BankSet.of(LEADERS[5], LEADERS[6]);
  private static final long FAST_VIEW = 5;
  private static final int FAST_LEADER = LEADERS[4];

  private final ScriptedCluster script =
      new ScriptedCluster(ScriptedCluster.createOptions(7, BankSet.EMPTY).withConfig(CONFIG));

  @Test
  void extendsTheViewOfAFastLeaderAndGivesASlowOneASingleBlock() {
    startFastView();

    assertThat(measureRemainingViewMillis()).isBetween(15_000L, 16_000L);
    script.runUntil(() -> getView() > FAST_VIEW + 2);
    for (long view : List.of(FAST_VIEW + 1, FAST_VIEW + 2)) {
      assertThat(script.listHonestVotes(vote -> vote.getView() == view))
          .isNotEmpty()
          .allMatch(vote -> vote.statement().isLastInView());
    }
    assertNoTimeoutVote();
    script.assertNothingIsDisplaced();
  }

  @Test
  void doesNotExtendAViewWhileAConnectedReplicaDoesNotVote() {
    script.dropMessages(
        (sender, _, message) ->
            sender.getBank() == LEADERS[6] && message instanceof OrderingMessage.VoteMessage);
    startFastView();

    assertThat(measureRemainingViewMillis()).isBetween(1_500L, 2_500L);
    assertNoTimeoutVote();
  }

  @Test
  void extendsAViewWhileAReplicaIsDown() {
    startFastView();
    script.getHost(LEADERS[6]).crashReplica();

    assertThat(measureRemainingViewMillis()).isBetween(15_000L, 16_000L);
  }

  @Test
  void endsAnExtendedViewBeforeTimeoutVotesCanFailIt() {
    startFastView();
    delayBatchesToLeader(BankSet.of(LEADERS[0]));

    assertThat(measureRemainingViewMillis()).isBetween(4_500L, 6_000L);
    assertThat(script.listHonestVotes(vote -> vote.kind() == StatementKind.TIMEOUT))
        .isNotEmpty()
        .allMatch(vote -> vote.bank() == LEADERS[0]);
  }

  /** The delay is below the limit for censorship, and the leader ignores the timeout votes. */
  @Test
  void timesOutAnExtendedViewThatOrdersBatchesLate() {
    startFastView();
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() == FAST_LEADER && message instanceof OrderingMessage.Timeout);
    delayBatchesToLeader(BankSet.of(LEADERS[0], LEADERS[1], LEADERS[2]));

    assertThat(measureRemainingViewMillis()).isBetween(4_500L, 6_000L);
    script.assertNothingIsDisplaced();
  }

  /** The next leader fetches the batch's block before the batch arrives. */
  @Test
  void doesNotProposeAgainABatchThatArrivesAfterItsFetchedBlock() {
    script.runUntil(() -> getView() == 2);
    delayMessages(
        1_000,
        (_, receiver, message) ->
            receiver.getBank() == LEADERS[2]
                && message instanceof DisseminationMessage.BatchMessage);
    List<Digest> proposedDigests = new ArrayList<>();
    script.dropMessages(
        (_, receiver, message) -> {
          if (receiver.getBank() == LEADERS[0]
              && message instanceof OrderingMessage.Proposal proposal) {
            proposedDigests.addAll(proposal.block().getEntryPayload().batchDigests());
          }
          return false;
        });
    Host origin = script.getHost(LEADERS[0]);
    var content = new EntryContent(Ids.createGatewayId(0, 1), 0, new Operation.Cancel());
    Entries.submitEntries(origin, List.of(Entries.signEntry(origin, 0, content)));
    script.runUntil(() -> getView() == 4);

    assertThat(script.getStatus(LEADERS[2]).fetchedBytes()).isPositive();
    assertThat(proposedDigests).hasSize(1);
  }

  private void startFastView() {
    delayMessages(
        100,
        (sender, _, message) ->
            SLOW_BANKS.contains(sender.getBank())
                && message instanceof OrderingMessage.VoteMessage);
    script.runUntil(() -> getView() == FAST_VIEW);
  }

  /** Each of {@code origins} also submits a batch every 200 ms, for 8 s. */
  private void delayBatchesToLeader(BankSet origins) {
    delayMessages(
        900,
        (_, receiver, message) ->
            receiver.getBank() == FAST_LEADER
                && message instanceof DisseminationMessage.BatchMessage);
    for (int origin : origins.toArray()) {
      Host host = script.getHost(origin);
      for (int index = 0; index < 40; index++) {
        var content =
            new EntryContent(
                Ids.createGatewayId(0, 1), 7L * index + origin, new Operation.Cancel());
        script
            .cluster
            .getScheduler()
            .scheduleAfter(
                200L * index,
                () -> Entries.submitEntries(host, List.of(Entries.signEntry(host, 0, content))));
      }
    }
  }

  private void delayMessages(long delayMillis, ScriptedCluster.MessageMatcher matcher) {
    script.dropMessages(
        (sender, receiver, message) -> {
          boolean isDelayed = matcher.matches(sender, receiver, message);
          if (isDelayed) {
            script
                .cluster
                .getScheduler()
                .scheduleAfter(
                    delayMillis,
                    () ->
                        script.injectMessage(
                            sender.getBank(), BankSet.of(receiver.getBank()), message));
          }
          return isDelayed;
        });
  }

  private long measureRemainingViewMillis() {
    long startMillis = script.cluster.getScheduler().getTimeMillis();
    script.runUntil(() -> getView() > FAST_VIEW);
    return script.cluster.getScheduler().getTimeMillis() - startMillis;
  }

  private long getView() {
    return script.getStatus(LEADERS[0]).view();
  }

  private void assertNoTimeoutVote() {
    assertThat(script.listHonestVotes(vote -> vote.kind() == StatementKind.TIMEOUT)).isEmpty();
  }
}
