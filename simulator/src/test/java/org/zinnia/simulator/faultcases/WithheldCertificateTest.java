package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.KeyPossession;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.simulator.world.FakeSignatures;

/**
 * More seats than the fault bound hide a commit certificate until the epoch has closed without a
 * proof. The decision cannot tell the saved block from an abandoned one, so its replay skips an
 * entry that has lost its authority. The receipt then proves the culprits and its own reversal.
 */
class WithheldCertificateTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);
  private static final BankSet MALICIOUS = BankSet.of(LEADERS[2], LEADERS[3], LEADERS[4]);
  private static final BankSet VOTERS = BankSet.of(LEADERS[5], LEADERS[6]);
  private static final int WITNESS = LEADERS[1];
  private static final int ADMIN = Ids.createAdminId(0);

  private final ScriptedCluster script = new ScriptedCluster(7, MALICIOUS);

  @Test
  void revertsATransferWhoseDeadlineHasPassedWithProof() {
    script.cluster.getHosts().forEach(host -> host.setWallClockOffsetMillis(0));
    long notAfterMillis = 5_000;
    var transfer = new Operation.Transfer(0, 1, 10, new UUID(0, 0), notAfterMillis);

    assertRevertedWithProof(
        Entries.createContent(Payments.FIRST_GATEWAY, 0, transfer),
        () -> script.simulation.runFor(notAfterMillis));
  }

  @Test
  void revertsAnEntryUnderAReplacedAdminKeyWithProof() {
    List<Operation> rotation =
        KeyPossession.createRotation(
            script.cluster.getGenesisHistory().getChainId(), 0, FakeSignatures.createKey("new"));

    assertRevertedWithProof(
        new EntryContent(ADMIN, 100, new Operation.RevokeGateway(Payments.SECOND_GATEWAY)),
        () -> {
          for (int sequence = 0; sequence < rotation.size(); sequence++) {
            Entries.saveEntry(
                script, WITNESS, new EntryContent(ADMIN, sequence, rotation.get(sequence)));
          }
        });
  }

  private void assertRevertedWithProof(EntryContent content, Runnable withdrawAuthority) {
    HiddenLock lock = HiddenLock.createLock(script, VOTERS, List.of(content));
    Receipt hidden = lock.createReceipt(content);
    lock.commitOtherBranch();
    withdrawAuthority.run();
    script.healNetwork();
    script.freezeEpoch();
    script.runUntilWritable(script.getBanks(), 1);
    script.assertProvenBanks(BankSet.EMPTY);
    assertThat(script.getDecision(0).displaced())
        .isNotEmpty()
        .noneMatch(DisplacedSegment::isCommitted);

    script.cluster.presentReceipt(script.getHost(WITNESS), hidden);

    ReversalProof proof = Entries.awaitReversalProof(script, WITNESS, hidden);
    assertThat(proof.getDisposition()).isEqualTo(Disposition.REVERTED);
    assertThat(proof.current()).isNull();
    script.assertProvenBanks(MALICIOUS);
  }
}
