package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.client.MockChain.createContent;
import static org.zinnia.client.MockChain.createTransfer;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/** No single replica's claim decides a read. */
@Timeout(120)
class LookupFreshnessTest {
  private static final int GATEWAY_ID = MockChain.createCredentials().gatewayId();

  @RegisterExtension final MockCluster cluster = new MockCluster();
  private QueryClient queries;

  @BeforeEach
  void createQueries() {
    queries = new QueryClient(cluster.runtime, MockChain.createCredentials());
  }

  @Test
  void takesNoAbsenceFromTheOnlyReplicaThatAnswers() {
    cluster.chain.executeEntry(createContent("key", createTransfer(1)));
    cluster.replicas.getFirst().withholdsReceipts = true;
    stopReplicasFrom(1);

    assertThatThrownBy(() -> queries.findPayment("key"))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("only 1 of " + MockChain.SIZE);
    assertThatThrownBy(() -> queries.getTransfer(GATEWAY_ID, EntryId.fromKey("key")))
        .isInstanceOf(UnavailableException.class);
    assertThat(queries.atBank(0).findPayment("key").receipt()).isNull();
  }

  @Test
  void takesNoRefusalOfTheKeyFromTheOnlyReplicaThatAnswers() {
    cluster.replicas.getFirst().refusesCredentials = true;
    stopReplicasFrom(1);

    assertThatThrownBy(() -> cluster.openClient().findPayment("key").join())
        .hasCauseInstanceOf(UnavailableException.class);
    assertThatThrownBy(queries::listGateways).isInstanceOf(UnavailableException.class);
  }

  @Test
  void takesNoRevocationFromOneReplica() {
    cluster.replicas.getFirst().claimsRevocation = true;
    assertThat(queries.isGatewayRevoked(GATEWAY_ID)).isFalse();

    cluster.replicas.forEach(replica -> replica.claimsRevocation = true);
    assertThat(queries.isGatewayRevoked(GATEWAY_ID)).isTrue();
  }

  @Test
  void takesOnlyFinalReceiptsFromStaleReplicas() {
    cluster.chain.executeEntry(createContent("key", createTransfer(1)));
    cluster.replicas.forEach(replica -> replica.state = Wire.ReplicaState.REPLICA_STATE_NO_QUORUM);

    assertThatThrownBy(() -> queries.findPayment("key")).isInstanceOf(UnavailableException.class);

    cluster.chain.certifyCheckpoint();
    assertThat(queries.findPayment("key").receipt()).isNotNull();
  }

  @ParameterizedTest
  @EnumSource(names = {"REPLICA_STATE_ACTIVE", "REPLICA_STATE_NO_QUORUM"})
  void listsAPaymentOfAReferenceThatItsOwnReplicaOmits(Wire.ReplicaState ownState) {
    UUID reference = new UUID(7, 7);
    var incoming =
        new Operation.Transfer(Ids.createAccountId(1, 1), Ids.createAccountId(0, 1), 1, reference);
    var received =
        new EntryContent(MockChain.OTHER_BANK_GATEWAY_ID, EntryId.fromKey("in"), incoming);
    var forwarded = createContent("out", createTransfer(1, reference));
    cluster.chain.executeEntry(received);
    MockReplica own = cluster.replicas.getFirst();
    own.chain = cluster.chain.copyBranch();
    own.chain.certifyCheckpoint();
    own.state = ownState;
    cluster.chain.executeEntry(forwarded);

    assertThat(queries.findPaymentByReference(reference).receipts())
        .map(Receipt::content)
        .containsExactly(forwarded, received);
    assertThat(queries.findPaymentsByReference(1, List.of(reference)).getFirst().receipts())
        .map(Receipt::content)
        .containsExactly(received);
  }

  @Test
  void givesNoDisplacedReceiptOfItsOwnReplicaToAGatewayClient() {
    cluster.chain.executeEntry(createContent("key", createTransfer(1)));
    cluster.replicas.getFirst().chain = cluster.chain.copyBranch();
    cluster.chain.recoverFromFork(0);

    assertThat(cluster.openClient().findPayment("key").join().receipt()).isNull();
  }

  /** A replica of release 0.4.0 does not mark such an answer. */
  @Test
  void takesNoAbsenceBelowTheStartOfTheEpoch() {
    for (String key : List.of("first", "second")) {
      cluster.chain.executeEntry(createContent(key, createTransfer(1)));
    }
    cluster.chain.closeEpoch();
    for (MockReplica replica : cluster.replicas) {
      replica.withholdsReceipts = true;
      replica.lagBlockCount = 1;
    }

    assertThatThrownBy(() -> queries.findPayment("second"))
        .isInstanceOf(UnavailableException.class);
  }

  @Test
  void takesNoRequiredHeightFromASelectedReplicaThatIsCatchingUp() {
    cluster.chain.executeEntry(createContent("key", createTransfer(1)));
    cluster.replicas.forEach(replica -> replica.finalHeight = 1);
    MockReplica selected = cluster.replicas.getFirst();
    selected.finalHeight = 0;
    selected.lagBlockCount = 1;
    QueryClient pinned = queries.atBank(0);

    pinned.awaitCheckpoint();

    assertThat(pinned.listGateways().getView().getStale()).isTrue();
    assertThatThrownBy(pinned::findFinalHeight).hasMessageContaining("is behind");
  }

  private void stopReplicasFrom(int firstBank) {
    cluster.replicas.stream().skip(firstBank).forEach(replica -> replica.server.shutdownNow());
  }
}
