package org.zinnia.simulator.governance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.TrustState;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.Clusters;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.ForkMode;

/** After 14 exclusions and their readmission, the 17 seats of closed epoch 1 keep their keys. */
class ClosedEpochReceiptTest {
  private static Simulation simulation;
  private static EpochHistory history;
  private static BankSet signers;

  @BeforeAll
  static void startReadmittedCluster() {
    simulation = Clusters.startCluster(1, 31, Clusters.FOURTEEN);
    simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.SAME_VIEW,
            Clusters.FOURTEEN,
            Clusters.NINE_HONEST,
            Clusters.EIGHT_HONEST,
            BankSet.EMPTY));
    simulation.runUntil(simulation.getMonitor()::hasForked, 60_000);
    simulation.runFor(3_000);
    simulation.finishRun();
    int reducedEpoch = simulation.getCluster().getNewestHistory().getEpoch();
    var governanceDriver = simulation.getGovernanceDriver();
    governanceDriver.submitChange(
        reducedEpoch,
        Arrays.stream(Clusters.FOURTEEN.toArray())
            .mapToObj(bank -> governanceDriver.addCleanMachine(bank, reducedEpoch))
            .toList());
    simulation.runUntil(() -> simulation.getMonitor().getEpochChangeCount() > reducedEpoch, 60_000);
    simulation.runUntilCommitted(10);
    history = simulation.getCluster().getNewestHistory();
    assertThat(history.getCommittee(reducedEpoch).getSize()).isEqualTo(17);
    assertThat(history.getCommittee().getSize()).isEqualTo(31);
    signers = BankSet.of(Arrays.copyOf(history.getCommittee(1).getBanks().toArray(), 14));
  }

  @Test
  void neverFollowsASecondRecordThatFourteenKeysSignForAClosedEpoch() {
    var decision =
        new Decision(
            List.of(),
            List.of(),
            null,
            history.getStartHeader(1),
            List.of(),
            history.getCommittee().getAdminKeys());
    var header =
        new BlockHeader(
            history.getChainId(),
            1,
            Instance.EPOCH_CHANGE,
            1_000,
            1,
            Digest.ZERO,
            new Rank(999, 1),
            Digest.ZERO,
            decision.computeDigest(),
            Digest.ZERO,
            0,
            Digest.ZERO,
            0,
            0,
            0,
            0,
            null);
    var certificate =
        simulation.signCertificate(signers, Statement.forBlock(StatementKind.COMMIT, header));
    var record =
        new EpochRecord(
            decision, new BlockProof(header, null, certificate), List.of(), List.of(), null);
    TrustState fromGenesis =
        TrustState.restore(history.getPrefix(0), TrustState.of(history).encode())
            .acceptRecord(record);
    TrustState fromAnchor = TrustState.of(history).acceptRecord(record);

    assertThat(fromGenesis.findStopReason()).contains("Epoch 1 has two successors");
    assertThat(fromAnchor.findAlarm()).contains("Epoch 1 has two successors");
    assertThat(fromAnchor.getHistory()).isSameAs(history);
    assertThatThrownBy(() -> history.mergeRecords(List.of(history.getRecords().getFirst(), record)))
        .isInstanceOf(InvalidDataException.class);
  }

  @Test
  void rejectsAFinalReceiptThatFourteenKeysSignForAClosedEpoch() {
    assertThatThrownBy(() -> createFinalReceipt(history.getEpoch()).verify(history))
        .isInstanceOf(InvalidDataException.class);
    assertThat(createFinalReceipt(1).verify(history))
        .isEqualTo(BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH);
  }

  private static Receipt createFinalReceipt(int headerEpoch) {
    var content =
        new EntryContent(
            Ids.createGatewayId(0, 1),
            999_999,
            new Operation.Transfer(
                Ids.createAccountId(0, 0),
                Ids.createAccountId(1, 0),
                1_000_000_000,
                new UUID(0, 1)));
    long height = 1_000_000;
    var header =
        new BlockHeader(
            history.getChainId(),
            headerEpoch,
            Instance.MAIN,
            1,
            height,
            Digest.ZERO,
            Rank.ZERO,
            Digest.ZERO,
            EntryPayload.EMPTY.computeDigest(),
            content.hashResult(Outcome.APPLIED),
            1,
            Digest.ZERO,
            1,
            height,
            0,
            0,
            null);
    Statement confirmation =
        Statement.forAttestation(1, header.computeId(), Digest.ZERO)
            .withKind(StatementKind.CONFIRM);
    return new Receipt(
        content,
        Outcome.APPLIED,
        0,
        List.of(),
        new BlockProof(header, null, simulation.signCertificate(signers, confirmation)));
  }
}
