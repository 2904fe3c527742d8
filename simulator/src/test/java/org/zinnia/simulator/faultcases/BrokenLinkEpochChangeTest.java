package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.FreezeNotice;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.MisbehaviorMode;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.SimulatedConsortium;

/** All four seats must sign, and two of them have no link to each other. */
class BrokenLinkEpochChangeTest {
  @ParameterizedTest
  @CsvSource({"0, 1, false", "2, 3, false", "0, 2, true", "1, 3, true"})
  void closesTheEpoch(int firstBank, int secondBank, boolean isOneWay) {
    var script = new ScriptedCluster(4, BankSet.EMPTY);
    script.runUnderLoad(5);
    List<Host> first = List.of(script.getHost(firstBank));
    List<Host> second = List.of(script.getHost(secondBank));
    if (isOneWay) {
      script.simulation.getNetwork().partitionOneWay(first, second);
    } else {
      script.simulation.getNetwork().partitionHosts(first, second, false);
    }

    script.freezeEpoch();

    script.runUntilWritable(script.getBanks(), 1);
    script.assertNothingIsDisplaced();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void closesTheEpochWhileOnlyTheReplacedMachineOfAFreshSeatIsReachable(int bank) {
    var script = new ScriptedCluster(4, BankSet.EMPTY);
    script.runUnderLoad(5);
    Host oldHost = script.getHost(3);
    oldHost.setReplicaKeys(List.of());
    script.restartBanks(BankSet.of(3));
    var seat = script.simulation.getGovernanceDriver().addCleanMachine(3, 0);
    script
        .simulation
        .getNetwork()
        .partitionHosts(
            List.of(script.getHost(bank)), List.of(script.cluster.getHosts().getLast()), false);

    script.simulation.getGovernanceDriver().submitChange(0, List.of(seat));

    script.runUntilWritable(BankSet.of(0, 1, 2), 1);
    script.assertNothingIsDisplaced();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void relaysTheFreshReportOfASeatWhoseOldReportIsUnusable(int bank) {
    var script = new ScriptedCluster(4, BankSet.of(3));
    script.runUnderLoad(5);
    script.simulation.setMisbehavior(
        BankSet.of(3), new AdversaryCommand.Misbehave(MisbehaviorMode.SILENT));
    script.freezeEpoch();
    BankSet honestBanks = BankSet.of(0, 1, 2);
    script.runUntilAll(honestBanks, ReplicaStatus::isStale);
    var prepare = Objects.requireNonNull(script.loadSignerState(0).main().lock()).statement();
    var unknown = Records.replaceComponent(prepare, "rank", new Rank(1L << 40, 1L << 40));
    var body =
        new Report.Body(
            0,
            BankSet.EMPTY,
            null,
            null,
            null,
            List.of(script.simulation.signCertificate(BankSet.of(1, 2, 3), unknown)));
    script.injectMessage(
        3,
        honestBanks,
        new GossipMessage.ReportMessage(
            new Report(
                body, 3, script.simulation.signVote(3, body.createStatement()).signature())));
    script.simulation.runFor(20_000);
    assertThat(script.getStatus(0).nextAction()).contains("no reachable replica supplies");
    var seat = script.simulation.getGovernanceDriver().addCleanMachine(3, 0);
    script
        .simulation
        .getNetwork()
        .partitionHosts(
            List.of(script.getHost(bank)), List.of(script.cluster.getHosts().getLast()), false);

    script.simulation.getGovernanceDriver().submitChange(0, List.of(seat));

    script.runUntilWritable(honestBanks, 1);
  }

  @Test
  void reportsOnlyOnANoticeThatTheUnreachableSeatHasSigned() {
    var script = new ScriptedCluster(4, BankSet.of(2));
    script.runUnderLoad(5);
    script.isolateBanks(BankSet.of(3));
    script.freezeEpoch();
    script.runUntilAll(BankSet.of(0, 1, 2), ReplicaStatus::isStale);

    relayNotice(script, 2, 0);
    relayNotice(script, 3, 1);
    assertThat(script.loadSignerState(0).report()).isNull();

    relayNotice(script, 3, 0);
    assertThat(script.loadSignerState(0).report()).isNotNull();
  }

  @Test
  void closesTheEpochAfterARestartBehindTheBrokenLink() {
    var script = new ScriptedCluster(4, BankSet.EMPTY);
    script.runUnderLoad(5);
    script
        .simulation
        .getNetwork()
        .partitionHosts(List.of(script.getHost(2)), List.of(script.getHost(3)), false);
    script.freezeEpoch();
    script.runUntilAll(script.getBanks(), ReplicaStatus::isStale);
    script.simulation.runFor(1_000);

    script.restartBanks(BankSet.of(3));
    script.simulation.runFor(60_000);

    assertThat(script.getStatus(0).epoch())
        .as("the epoch after a restart behind a broken link")
        .isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000, 2_500})
  void closesTheEpochAfterRestartsOnBothSidesOfTheBrokenLink(int delayMillis) {
    var script = new ScriptedCluster(4, BankSet.EMPTY);
    script.runUnderLoad(5);
    script
        .simulation
        .getNetwork()
        .partitionHosts(List.of(script.getHost(2)), List.of(script.getHost(3)), false);
    script.freezeEpoch();
    script.runUntilAll(script.getBanks(), ReplicaStatus::isStale);
    script.simulation.runFor(delayMillis);

    script.restartBanks(BankSet.of(2, 3));

    script.runUntilWritable(script.getBanks(), 1);
    script.assertNothingIsDisplaced();
  }

  /** One seat can replay the notices, so they do not show that the signer state is current. */
  @Test
  void signsNothingAfterARestartWithoutTheAnswersOfAQuorum() {
    var script = new ScriptedCluster(4, BankSet.EMPTY);
    script.runUnderLoad(5);
    script
        .simulation
        .getNetwork()
        .partitionHosts(
            List.of(script.getHost(1), script.getHost(2)), List.of(script.getHost(3)), false);
    script.freezeEpoch();
    script.runUntilAll(script.getBanks(), ReplicaStatus::isStale);
    script.simulation.runFor(1_000);

    script.restartBanks(BankSet.of(3));
    script.simulation.runFor(20_000);

    assertThat(script.getStatus(3).isSigning()).isFalse();
    assertThat(script.loadSignerState(3).report()).isNull();
  }

  /** Sends replica 0 a notice for seat 3 and epoch 0. */
  private static void relayNotice(ScriptedCluster script, int signingBank, int signedEpoch) {
    byte[] message =
        FreezeNotice.createSignedBytes(
            script.cluster.getGenesisHistory().getChainId(), signedEpoch, Digest.ZERO);
    var notice = new FreezeNotice(3, SimulatedConsortium.getReplicaKey(signingBank).sign(message));
    script.injectMessage(
        2,
        BankSet.of(0),
        new GossipMessage.RelayResponse(0, List.of(notice), List.of(), List.of()));
    script.simulation.runFor(3_000);
  }
}
