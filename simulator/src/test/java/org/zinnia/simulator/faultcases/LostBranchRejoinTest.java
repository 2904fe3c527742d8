package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.GovernanceDriver;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.world.MemoryDisk;

/**
 * Two of four seats fork the log. The only honest replica of one side loses its data and its signer
 * state, and rejoins the other side. Then a commit certificate of the lost branch is presented.
 */
class LostBranchRejoinTest {
  private static final BankSet MALICIOUS = BankSet.of(1, 3);
  private static final int INTACT = 0;
  private static final int WIPED = 2;
  private static final int SEAT_COUNT = 4;

  private final ScriptedCluster script = new ScriptedCluster(SEAT_COUNT, MALICIOUS);

  @Test
  void recoversAutomaticallyAboveTheLostView() {
    startFork();
    Certificate lost = wipeAndRejoin();
    assertThat(getCommittedView(INTACT)).isGreaterThan(lost.getRank().view());

    script.getHost(INTACT).callReplica(replica -> replica.submitCertificate(lost));

    script.runUntilWritable(BankSet.of(INTACT, WIPED), 1);

    script.assertProvenBanks(MALICIOUS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void needsTheAdvisedFreshSeatsAndWaiverBelowTheLostView(int replacedCulprit) {
    startFork();
    // A certificate with a justify rank below the surviving chain would itself prove a violation.
    script.runUntil(
        () ->
            script.getHead(WIPED).commitCertificate().statement().justifyRank().view()
                > script.getStatus(INTACT).view() + 2 * SEAT_COUNT);
    Certificate lost = wipeAndRejoin();
    assertThat(getCommittedView(INTACT)).isLessThan(lost.getRank().view());

    script.getHost(INTACT).callReplica(replica -> replica.submitCertificate(lost));
    script.simulation.runFor(30_000);

    assertThat(script.getStatus(INTACT).state()).isEqualTo(ReplicaState.CONFLICT);
    assertThat(script.getStatus(INTACT).nextAction())
        .contains(
            "stop the replicas of any 2 of banks [1, 2, 3]",
            "propose a waiver for seats [0] together with the fresh ones");
    assertThat(script.getStatus(WIPED).isSigning()).isFalse();
    script.assertProvenBanks(BankSet.EMPTY);

    script.getHost(WIPED).crashReplica();
    script.getHost(replacedCulprit).crashReplica();
    GovernanceDriver governanceDriver = script.simulation.getGovernanceDriver();
    governanceDriver.submitChange(
        0,
        Arrays.stream(BankSet.of(WIPED, replacedCulprit).toArray())
            .mapToObj(bank -> governanceDriver.addCleanMachine(bank, 0))
            .toList());
    governanceDriver.submitWaiver(0, BankSet.of(INTACT, WIPED, replacedCulprit));
    script.runUntilWritable(BankSet.of(INTACT), 1);
    script.assertProvenBanks(BankSet.EMPTY);
  }

  private void startFork() {
    script.simulation.runUntilCommitted(2);
    script.simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.SAME_VIEW, MALICIOUS, BankSet.of(INTACT), BankSet.of(WIPED), BankSet.EMPTY));
    script.runUntil(script.simulation.getMonitor()::hasForked);
  }

  /** Returns the highest commit certificate of the lost branch, once the replica signs again. */
  private Certificate wipeAndRejoin() {
    Certificate lost = script.getHead(WIPED).commitCertificate();
    script.getHost(WIPED).crashReplica();
    script.healNetwork();
    script.restartWithDisk(WIPED, new MemoryDisk(null));
    // The load starts only now, so that no gateway holds and presents a lost receipt.
    script.cluster.setTransferRate(2);
    script.runUntil(() -> script.getStatus(WIPED).isSigning());
    return lost;
  }

  private long getCommittedView(int bank) {
    return script.getHead(bank).commitCertificate().getRank().view();
  }
}
