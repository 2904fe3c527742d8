package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.gateway.GatewayNetwork;
import org.zinnia.simulator.gateway.LookupProbe;

/** One replica misses the last blocks of epoch 0, and epoch 1 commits no block at first. */
class EpochStartReadTest {
  private static final int LATE_BANK = 6;
  private static final BankSet OTHERS = ScriptedCluster.createRange(0, LATE_BANK);

  private final ScriptedCluster script = new ScriptedCluster(7, BankSet.EMPTY);

  @Test
  void confirmsNoLookupBelowTheStartingBlock() {
    changeEpochWithoutLateBank();
    // The closed epoch's certificates would raise the late replica's readable height.
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() == LATE_BANK
                && ScriptedCluster.hasCertificate(
                    message,
                    statement -> statement.epoch() == 0 && statement.instance() == Instance.MAIN)
                && message instanceof GossipMessage.Status);
    var probe = new LookupProbe(new GatewayNetwork(script.cluster));
    reconnectLateBank();
    script.simulation.runFor(5_000);
    assertThat(script.getHost(LATE_BANK).createReader().getReadableHeight())
        .isLessThan(getStartHeight());

    script.removeFilters();
    script.runUntil(() -> script.getHeight(LATE_BANK) > getStartHeight());
    script.simulation.runFor(5_000);

    assertThat(probe.getMissedPayments()).isEmpty();
  }

  @Test
  void adoptsTheFinalCertificateOfTheClosedEpoch() {
    changeEpochWithoutLateBank();
    long finalHeight = script.getHost(0).createReader().getFinalHeight();
    assertThat(finalHeight).isGreaterThan(script.getStatus(0).checkpointHeight());

    reconnectLateBank();
    script.simulation.runFor(5_000);

    assertThat(script.getHost(LATE_BANK).createReader().getFinalHeight())
        .isGreaterThanOrEqualTo(finalHeight);
  }

  @Test
  void adoptsNoConfirmationOfTheClosedEpochAboveItsWinner() {
    script.runUnderLoad(5);
    script.dropMessages(
        (_, _, message) ->
            ScriptedCluster.hasVote(
                message, vote -> vote.epoch() > 0 && vote.kind().isCheckpoint()));
    script.freezeEpoch();
    script.runUntilWritable(script.getBanks(), 1);
    script.runUntil(() -> script.getHeight(0) > getStartHeight());
    Statement forged =
        Statement.forAttestation(0, script.getStatus(0).committedTip(), Digest.ZERO)
            .withKind(StatementKind.CONFIRM);

    script.simulation.sendCertificate(
        1, BankSet.of(0), script.simulation.signCertificate(script.getBanks(), forged));
    script.simulation.runFor(1_000);

    assertThat(script.getHost(0).createReader().getFinalHeight())
        .isLessThanOrEqualTo(getStartHeight());
  }

  private void changeEpochWithoutLateBank() {
    script.runUnderLoad(5);
    script.getHost(LATE_BANK).crashReplica();
    long checkpointHeight = script.getStatus(0).checkpointHeight();
    script.runUntil(() -> script.getStatus(0).checkpointHeight() > checkpointHeight);
    script.runUntil(() -> script.getHeight(0) > script.getStatus(0).checkpointHeight() + 10);
    script.dropMessages(
        (_, _, message) ->
            ScriptedCluster.hasVote(
                message, vote -> vote.epoch() > 0 && vote.kind() == StatementKind.PREPARE));
    script.freezeEpoch();
    script.runUntilAll(OTHERS, status -> status.epoch() == 1 && !status.isStale());
  }

  private void reconnectLateBank() {
    script.getHost(LATE_BANK).startReplica();
    script.runUntilAll(BankSet.of(LATE_BANK), status -> status.epoch() == 1 && !status.isStale());
  }

  private long getStartHeight() {
    return script.cluster.getNewestHistory().getStartHeader(1).height();
  }
}
