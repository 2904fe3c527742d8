package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.world.Host;

/** The sides of a fork do not meet. Replica 6 gets one certificate of the side that finalizes. */
class PresentedCertificateTest {
  private static final BankSet MALICIOUS = ScriptedCluster.createRange(0, 4);
  private static final BankSet TARGET = BankSet.of(6);

  private final ScriptedCluster script = new ScriptedCluster(7, MALICIOUS);
  private final TwinFork fork = TwinFork.startFork(script, BankSet.of(4, 5), TARGET);

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void freezesOnAConflictingConfirmation(boolean isCheckpoint, boolean isAboveTip) {
    stallSecondSide(8_000);
    var head = script.getHead(4);
    Certificate confirmed =
        isCheckpoint ? head.checkpoint().checkpoint() : head.blockConfirmation();
    long height = confirmed.getRank().height();
    assertThat(script.getHeight(6)).isLessThan(height);
    script.runUntil(() -> isAboveTip || script.getHeight(6) > height);

    script.getHost(6).callReplica(replica -> replica.submitCertificate(confirmed));

    script.runUntilAll(TARGET, status -> status.state() == ReplicaState.CONFLICT);
    script.simulation.runFor(1_000);
    script.restartBanks(TARGET);
    assertThat(script.getStatus(6).state()).isEqualTo(ReplicaState.CONFLICT);
    script.cluster.getHosts().stream().filter(Host::isMalicious).forEach(Host::crashReplica);
    script.healNetwork();
    script.runUntilWritable(fork.firstSide().union(TARGET), 1);
    assertThat(script.getStatus(6).provenFaulty().size()).isGreaterThan(2);
    assertThat(script.getHost(6).getDisk().getCommittedId(height))
        .isEqualTo(confirmed.getBlockId());
  }

  @Test
  void provesAForkFromACommitFarAboveItsTip() {
    stallSecondSide(200_000);
    long height = script.getHeight(6);
    script.runUntil(() -> script.getHeight(6) > height);
    Certificate committed = script.getHead(4).commitCertificate();
    assertThat(committed.getRank().height()).isGreaterThan(script.getHeight(6) + 100);
    assertThat(committed.getRank().view()).isGreaterThan(script.getStatus(6).view());

    script.getHost(6).callReplica(replica -> replica.submitCertificate(committed));

    script.runUntilAll(TARGET, status -> status.reason().contains("The log may have forked"));
    assertThat(script.getStatus(6).isWritable()).isFalse();
    script.restartBanks(TARGET);
    script.runUntilAll(
        TARGET,
        status -> status.state() == ReplicaState.CONFLICT && status.provenFaulty().size() > 2);
    assertThat(MALICIOUS.containsAll(script.getStatus(6).provenFaulty())).isTrue();
  }

  @Test
  void reportsAPossibleForkAfterOneStatusFromFarAboveItsTip() {
    stallSecondSide(200_000);

    var message =
        ScriptedCluster.createStatus(0, List.of(script.getHead(4).commitCertificate()), List.of());
    script
        .getHost(6)
        .callReplica(replica -> replica.onMessage(script.getHost(0).getTransportKey(), message));

    script.runUntilAll(TARGET, status -> status.reason().contains("The log may have forked"));
    assertThat(script.getStatus(6).isWritable()).isFalse();
  }

  private void stallSecondSide(long durationMillis) {
    long endMillis = script.simulation.getTimeMillis() + durationMillis;
    script.dropMessages(
        (sender, _, message) ->
            sender.getBank() == 6
                && ScriptedCluster.hasVote(message, _ -> true)
                && script.simulation.getTimeMillis() < endMillis);
    script.simulation.runFor(durationMillis);
  }
}
