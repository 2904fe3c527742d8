package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.TestNetwork.waitUntil;
import static org.zinnia.node.gateway.Gateways.createTransfer;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.history.audit.LogVerifier;
import org.zinnia.history.audit.StoredChain;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;

/**
 * Continues what replicas of 0.4.0 had begun when SwitchFixtureGenerator.java.txt stopped them: a
 * prepared block, a prepared decision, or a decided replay. Each has a transfer of 7 that is not in
 * the committed chain yet. The winner of the fork has two more, of 11 and 13.
 */
@Timeout(180)
class VersionSwitchTest {
  @TempDir Path directory;

  @ParameterizedTest(name = "{0}")
  @CsvSource({"block, 4, 12", "decision, 2, 36", "replay, 2, 36"})
  void finishesByVersion4AndContinuesByTheCurrentVersion(
      String phase, int nodeCount, long paidAmount) throws Exception {
    try (var _ = FixtureClusters.lockAddresses();
        var cluster = FixtureClusters.restoreCluster("format-4-" + phase, directory, nodeCount)) {
      for (int index = 0; index < nodeCount; index++) {
        cluster.startNode(index, Map.of(), NodeHooks.NONE);
      }
      for (int index = 0; index < nodeCount; index++) {
        cluster.waitForBalance(
            index, Ids.createAccountId(1, 1), TestNetwork.OPENING_BALANCE + paidAmount);
      }
      cluster.waitUntilActive(0);
      int gatewayId = Ids.createGatewayId(0, 1);
      EntryContent payment = TestNetwork.createPayment(gatewayId, 0, createTransfer(0, 1, 1));
      cluster.commitEntry(0, payment);

      BlockHeader oldHeader =
          findHeader(cluster, EntryKey.of(gatewayId, EntryId.fromKey("order-7")));
      assertThat(RuleVersion.of(oldHeader)).isEqualTo(RuleVersion.VERSION_4);
      assertThat(oldHeader.hasFlag(BlockHeader.REPLAY)).isEqualTo(!phase.equals("block"));
      assertThat(RuleVersion.of(findHeader(cluster, payment.getKey())))
          .isEqualTo(RuleVersion.CURRENT);
      waitUntil(
          "a checkpoint and all signatures",
          () ->
              cluster.getHost(0).getStatus().checkpointHeight() > oldHeader.height()
                  && cluster.getHost(0).getStatus().signatureGapHeight() == null);
      cluster.stopNode(0);
      try (var chain =
          StoredChain.open(
              cluster.readConfig(0).dataDirectory(), null, cluster.network.genesis())) {
        assertThat(LogVerifier.verifyLog(chain, _ -> {}).epoch()).isEqualTo(oldHeader.epoch());
      }
    }
  }

  private static BlockHeader findHeader(TestCluster cluster, EntryKey key) {
    return cluster.findReceipt(0, key).blockProof().header();
  }
}
