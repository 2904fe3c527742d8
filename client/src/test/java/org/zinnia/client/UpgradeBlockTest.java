package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.testing.ExpectedFailure;

/** One replica's proof of the upgrade block excludes the search for lost keys. */
class UpgradeBlockTest {
  private static final long LAST_LEGACY_MILLIS = 10_000;
  private static final long UPGRADE_MILLIS = 100_000;
  private static final Instant LATEST_OLD_CREATION =
      Instant.ofEpochMilli(LAST_LEGACY_MILLIS + 60_000);

  enum Fault {
    NO_PARENT,
    EARLIER_PARENT,
    NOT_FINAL,
    LEGACY_BLOCK
  }

  @RegisterExtension final MockCluster cluster = new MockCluster();
  private SimulatedProcess process;
  private BlockHeader first;
  private BlockHeader lastLegacy;
  private BlockHeader upgrade;

  /** Only replica 0 is reachable. */
  @BeforeEach
  void startProcess() {
    cluster.shaper = (_, bank, _) -> bank == 0 ? 0 : LinkShaper.CUT;
    cluster.replicas.getFirst().provesFirstBlock = false;
    cluster.replicas.forEach(replica -> replica.oldGatewayIds = List.of(MockChain.GATEWAY_ID));
    process = new SimulatedProcess(cluster);
    first = createHeader(cluster.chain.getHistory().getStartHeader(0), 0, true);
    lastLegacy = createHeader(first, LAST_LEGACY_MILLIS, true);
    upgrade = createHeader(lastLegacy, UPGRADE_MILLIS, false);
    process.runFor(UPGRADE_MILLIS);
  }

  @AfterEach
  void closeProcess() {
    process.close();
  }

  @Test
  void sendsAnOldOrderOnANewChainWithoutAFinalBlock() {
    BlockHeader header = createHeader(cluster.chain.getHistory().getStartHeader(0), 0, false);
    cluster.replicas.getFirst().upgradeProofs = createResponse(header, false, null);

    assertOrdersArePaid(process.openClient(), Instant.EPOCH);
  }

  @ParameterizedTest(name = "isProvenAtStart={0}")
  @ValueSource(booleans = {false, true})
  void sendsAnOrderFromAfterTheLastLegacyBlock(boolean isProvenAtStart) {
    var proofs = createResponse(upgrade, true, lastLegacy);
    cluster.replicas.getFirst().upgradeProofs =
        isProvenAtStart ? proofs : createResponse(first, true, null);
    var client = process.openClient();
    cluster.replicas.getFirst().upgradeProofs = proofs;

    assertOrdersArePaid(client, LATEST_OLD_CREATION.plusMillis(1));
  }

  @Test
  void holdsAnOrderThatTheLastLegacyBlockCanHavePaid() {
    cluster.replicas.getFirst().upgradeProofs = createResponse(upgrade, true, lastLegacy);

    assertOrderIsHeld();
  }

  @Test
  void sendsANewOrderAfterOneFromBeforeTheUpgrade() {
    cluster.replicas.getFirst().upgradeProofs = createResponse(upgrade, true, lastLegacy);
    var client = process.openClient();

    client.submit("old", createTransfer(1), LATEST_OLD_CREATION);
    client.submit("new", createTransfer(2), process.getNow());
    process.runFor(60_000);

    assertThat(cluster.chain.listPayments())
        .as("the payments while the old order waits")
        .containsExactly(createTransfer(2));
    assertThat(client.getStatus().lastError()).contains("from before release 0.4.0");
  }

  @Test
  @ExpectedFailure("the payments through one replica")
  void sendsAnUnpaidOrderFromBeforeTheUpgrade() {
    cluster.replicas.getFirst().upgradeProofs = createResponse(upgrade, true, lastLegacy);

    process.openClient().submit("old", createTransfer(1), LATEST_OLD_CREATION);
    process.runFor(60_000);

    assertThat(cluster.chain.listPayments()).as("the payments through one replica").hasSize(1);
  }

  @ParameterizedTest(name = "hasQuorum={0}")
  @ValueSource(booleans = {false, true})
  void keepsTheOrderThroughAnOutageOrAShortFailureOfTheSearch(boolean hasQuorum) {
    MockReplica replica = cluster.replicas.getFirst();
    replica.upgradeProofs = createResponse(upgrade, true, lastLegacy);
    cluster.shaper = (_, _, _) -> 0;
    try (var other = new SimulatedProcess(cluster)) {
      var client = other.openClient();
      other.runFor(UPGRADE_MILLIS);
      cluster.replicas.forEach(next -> next.isSyncing = next != replica);
      if (!hasQuorum) {
        replica.state = Wire.ReplicaState.REPLICA_STATE_NO_QUORUM;
      }

      client.submit("old", createTransfer(1), LATEST_OLD_CREATION);
      var later = client.submit("new", createTransfer(2), other.getNow());
      other.runFor(hasQuorum ? 4_000 : 60_000);
      assertThat(client.getStatus().pendingCount()).isEqualTo(2);
      cluster.replicas.forEach(next -> next.isSyncing = false);
      replica.state = Wire.ReplicaState.REPLICA_STATE_ACTIVE;
      other.awaitSaved(later);
    }

    assertThat(cluster.chain.listPayments()).containsExactly(createTransfer(1), createTransfer(2));
  }

  @ParameterizedTest
  @EnumSource
  void acceptsNoEarlierUpgradeTimeFromAFaultyReplica(Fault fault) {
    cluster.replicas.getFirst().upgradeProofs =
        switch (fault) {
          case NO_PARENT -> createResponse(upgrade, true, null);
          case EARLIER_PARENT -> createResponse(upgrade, true, first);
          case NOT_FINAL -> createResponse(createHeader(first, 1, false), false, first);
          case LEGACY_BLOCK -> createResponse(lastLegacy, true, first);
        };

    assertOrderIsHeld();
  }

  private void assertOrdersArePaid(GatewayClient client, Instant createdAt) {
    client.submit("delayed", createTransfer(1), createdAt);
    process.awaitSaved(client.submit("new", createTransfer(2), process.getNow()));

    assertThat(cluster.chain.listPayments()).containsExactly(createTransfer(1), createTransfer(2));
  }

  private void assertOrderIsHeld() {
    var client = process.openClient();
    client.submit("old", createTransfer(1), LATEST_OLD_CREATION);
    process.runFor(60_000);

    assertThat(cluster.chain.listPayments()).isEmpty();
    assertThat(client.getStatus().lastError()).contains("from before release 0.4.0");
  }

  private Wire.GetBlockProofResponse createResponse(
      BlockHeader header, boolean isFinal, BlockHeader parent) {
    var response =
        Wire.GetBlockProofResponse.newBuilder()
            .setBlockProof(WireCodec.encodeValue(createProof(header, isFinal)));
    if (parent != null) {
      response.setParentProof(WireCodec.encodeValue(createProof(parent, true)));
    }
    return response.build();
  }

  private BlockProof createProof(BlockHeader header, boolean isFinal) {
    Statement statement =
        isFinal
            ? Statement.forAttestation(0, header.computeId(), Digest.ZERO)
                .withKind(StatementKind.CONFIRM)
            : Statement.forBlock(StatementKind.COMMIT, header);
    return new BlockProof(header, null, cluster.chain.certifyStatement(statement));
  }

  private static BlockHeader createHeader(BlockHeader parent, long timeMillis, boolean isLegacy) {
    return new BlockHeader(
        parent.chainId(),
        0,
        Instance.MAIN,
        1,
        parent.height() + 1,
        parent.computeId().hash(),
        Rank.ZERO,
        Digest.ZERO,
        Digest.ZERO,
        Digest.ZERO,
        0,
        Digest.ZERO,
        0,
        0,
        isLegacy ? BlockHeader.RULES_V2 | BlockHeader.RULES_V3 : BlockHeader.CURRENT_RULES,
        timeMillis,
        isLegacy ? null : Horizon.ZERO);
  }
}
