package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.client.MockChain.createContent;
import static org.zinnia.client.MockChain.createTransfer;

import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.SubmissionResult.Kind;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

@Timeout(120)
class PaymentLookupTest {
  private static final UUID REFERENCE = new UUID(7, 7);

  @RegisterExtension final MockCluster cluster = new MockCluster();
  private QueryClient queries;

  @BeforeEach
  void createQueries() {
    queries = new QueryClient(cluster.runtime, MockChain.createCredentials());
  }

  @Test
  void findsMoreKeysThanOneRequestHoldsInTheirOrder() {
    List<String> keys =
        IntStream.range(0, 5_000).mapToObj(index -> "key-" + index % 4_500).toList();
    cluster.chain.executeEntry(createContent("key-3", createTransfer(3)));
    cluster.chain.executeEntry(createContent("key-4400", new Operation.Cancel()));

    List<PaymentLookup> lookups = queries.findPayments(keys);

    assertThat(
            IntStream.range(0, keys.size()).filter(index -> lookups.get(index).receipt() != null))
        .containsExactly(3, 4_400, 4_503);
    assertThat(lookups.get(4_400).getResult().getOutcome()).isEqualTo(Kind.CANCELLED);
    assertThat(lookups.getFirst()).isEqualTo(new PaymentLookup(List.of(), 2));
    assertThat(queries.findPayments(List.of())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"HONEST", "SILENT", "FORGE_OUTCOME"})
  void findsAPaymentThatItsOwnReplicaHidesOrChanges(MockReplica.Behavior behavior) {
    cluster.chain.executeEntry(createContent("key", createTransfer(1)));
    cluster.setBehavior(behavior, 0);
    cluster.replicas.getFirst().withholdsReceipts = behavior == MockReplica.Behavior.HONEST;

    assertThat(queries.findPayment("key").getResult().getOutcome()).isEqualTo(Kind.APPLIED);
  }

  @Test
  void findsThePaymentsOfAReferenceThatTheBankHasSentOrReceived() {
    var incoming =
        new Operation.Transfer(Ids.createAccountId(1, 1), Ids.createAccountId(0, 1), 1, REFERENCE);
    var received =
        new EntryContent(MockChain.OTHER_BANK_GATEWAY_ID, EntryId.fromKey("key"), incoming);
    var sent = createContent("key", createTransfer(2, REFERENCE));
    var unrelated =
        new EntryContent(
            Ids.createGatewayId(2, 1), EntryId.fromKey("key"), createTransfer(3, REFERENCE));
    List.of(sent, received, unrelated).forEach(cluster.chain::executeEntry);

    assertThat(queries.findPaymentByReference(REFERENCE).receipts())
        .map(Receipt::content)
        .containsExactly(sent, received);
    assertThat(
            queries.findReceivedPayments(1, List.of(received.id())).getFirst().receipt().content())
        .isEqualTo(received);
    assertThat(queries.findReceivedPayments(2, List.of(received.id())).getFirst().receipts())
        .isEmpty();
    assertThatThrownBy(() -> queries.findPaymentByReference(MockChain.NO_REFERENCE))
        .hasMessageContaining("nil UUID");
  }

  @Test
  void findsAForgottenKeyOnlyWithItsCreationTime() {
    cluster.chain.executeEntry(createContent("key", createTransfer(1)));
    cluster.chain.moveHorizon(Instant.EPOCH);
    cluster.chain.moveHorizon(Instant.EPOCH);
    cluster.replicas.forEach(replica -> replica.hasArchivedIndex = true);

    assertThat(queries.findPayment("key").receipt()).isNull();
    assertThat(queries.findPayment("key", Instant.EPOCH).receipt()).isNotNull();
  }

  @Test
  void reportsNoAbsenceWithoutACurrentReplica() {
    cluster.replicas.forEach(replica -> replica.state = Wire.ReplicaState.REPLICA_STATE_NO_QUORUM);
    cluster.replicas.getFirst().isSyncing = true;

    assertThatThrownBy(() -> queries.findPayment("key")).isInstanceOf(UnavailableException.class);
  }

  @Test
  void takesNoReceiptFromTheBranchOfAnExcludedReplica() {
    cluster.chain.executeEntry(createContent("key", createTransfer(1)));
    MockChain displaced = cluster.chain.copyBranch();
    cluster.chain.recoverFromFork(0);
    cluster.replicas.subList(0, 2).forEach(replica -> replica.chain = displaced);

    assertThat(queries.findPayment("key").receipt()).isNull();
  }

  @Test
  void reportsRefusedCredentials() {
    cluster.replicas.forEach(replica -> replica.refusesCredentials = true);

    assertThatThrownBy(() -> queries.findPayment("key")).isInstanceOf(InvalidDataException.class);
  }
}
