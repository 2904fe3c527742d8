package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createContent;
import static org.zinnia.client.MockChain.createTransfer;

import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.SubmissionResult.Kind;
import org.zinnia.client.read.LostKeyFinder;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;

/** A key that an older release has used gets the receipt of that release's entry. */
class ImportedKeyTest {
  private static final UUID DERIVED =
      GatewayClient.deriveReference(MockChain.OTHER_GATEWAY_ID, "key");

  @RegisterExtension final MockCluster cluster = new MockCluster();
  private SimulatedProcess process;

  @BeforeEach
  void startProcess() {
    process = new SimulatedProcess(cluster);
  }

  @AfterEach
  void closeProcess() {
    process.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, MockChain.BALANCE + 1})
  void answersARepeatACancelAndALookupWithTheOldReceipt(long amount) {
    Receipt old = importEntry(createTransfer(amount));
    var client = process.openClient();

    assertThat(
            List.of(
                process
                    .awaitFinal(client.submit("key", createTransfer(amount), Instant.EPOCH))
                    .receipt(),
                process.awaitFinal(client.cancel("key", Instant.EPOCH)).receipt(),
                process.awaitFuture(client.findPayment("key")).receipt()))
        .allMatch(
            receipt ->
                receipt.content().equals(old.content()) && receipt.outcome() == old.outcome());
  }

  @Test
  void treatsTheDerivedReferenceAsAMissingOne() {
    importEntry(createTransfer(1, DERIVED));
    var client = process.openClient();

    assertThat(
            process.awaitFinal(client.submit("key", createTransfer(1), Instant.EPOCH)).getOutcome())
        .isEqualTo(Kind.APPLIED);
    for (var changed : List.of(createTransfer(2), createTransfer(1, new UUID(7, 7)))) {
      assertThat(
              process
                  .awaitFailure(
                      client.submit("key", changed, Instant.EPOCH), PaymentConflictException.class)
                  .getReceipt()
                  .content()
                  .sequence())
          .isEqualTo(5);
    }
  }

  /** Without a proof of block 1, a registry without old gateways shows that no key is lost. */
  @ParameterizedTest(name = "provesFirstBlock={0}")
  @ValueSource(booleans = {false, true})
  void sendsANewOrderAfterAnOldOneThatNeedsTheSearchForLostKeys(boolean provesFirstBlock) {
    cluster.replicas.forEach(replica -> replica.provesFirstBlock = false);
    var client = process.openClient();
    cluster.replicas.getLast().provesFirstBlock = provesFirstBlock;
    process.runFor(60_000);

    client.submit("old", createTransfer(1), Instant.EPOCH);
    process.awaitFinal(client.submit("new", createTransfer(2), process.getNow()));

    assertThat(cluster.chain.listOperations())
        .containsExactly(createTransfer(1), createTransfer(2));
    assertThat(cluster.replicas.getFirst().lookupCount).hasValue(provesFirstBlock ? 0 : 1);
  }

  /** The bank has completed its import without a marker. */
  @ParameterizedTest(name = "isCompact={0}")
  @ValueSource(booleans = {false, true})
  void findsALostKeyWithoutTheUpgradeBlock(boolean isCompact) {
    for (MockReplica replica : cluster.replicas) {
      replica.provesFirstBlock = false;
      replica.oldGatewayIds = List.of(MockChain.OTHER_GATEWAY_ID);
    }
    cluster.chain.closeEpoch();
    EpochHistory history = cluster.chain.getHistory();
    Receipt old =
        cluster.chain.executeEntry(
            new EntryContent(MockChain.OTHER_GATEWAY_ID, 0, createTransfer(1, DERIVED)));
    cluster.chain.certifyCheckpoint();

    try (var other =
        new SimulatedProcess(
            cluster, isCompact ? history.startFromSummary(history.getSummary(1)) : history)) {
      var client = other.openClient();
      other.runFor(60_000);

      assertThat(
              other
                  .awaitFinal(client.submit("key", createTransfer(1), Instant.EPOCH))
                  .receipt()
                  .content())
          .isEqualTo(old.content());
    }
    assertThat(cluster.chain.listPayments()).hasSize(1);
  }

  @ParameterizedTest(name = "hasMarker={0}")
  @ValueSource(booleans = {false, true})
  void sendsNoOldOrderWhileTheOldGatewaysAreUnproven(boolean hasMarker) {
    for (MockReplica replica : cluster.replicas) {
      replica.provesFirstBlock = false;
      replica.provesRegistry = false;
    }
    if (hasMarker) {
      cluster.chain.executeEntry(
          createContent(LostKeyFinder.IMPORT_MARKER_KEY, new Operation.Cancel()));
    }
    var client = process.openClient();
    process.runFor(60_000);

    client.submit("old", createTransfer(1), Instant.EPOCH);
    process.runFor(60_000);

    assertThat(cluster.chain.listPayments()).isEmpty();
    assertThat(client.getStatus().lastError()).contains("from before release 0.4.0");
  }

  @Test
  void answersAKeyWithItsOldCancel() {
    importEntry(new Operation.Cancel());

    assertThat(
            process
                .awaitFinal(process.openClient().submit("key", createTransfer(1), Instant.EPOCH))
                .getOutcome())
        .isEqualTo(Kind.CANCELLED);
  }

  @Test
  void treatsAnImportOfNoEntryAsACancel() {
    cluster.chain.executeEntry(createContent("key", new Operation.Import(MockChain.GATEWAY_ID, 5)));

    assertThat(
            process
                .awaitFinal(process.openClient().submit("key", createTransfer(1), Instant.EPOCH))
                .getOutcome())
        .isEqualTo(Kind.CANCELLED);
  }

  @Test
  void reportsNothingWhileTheOldReceiptIsUnavailable() {
    importEntry(createTransfer(1));
    cluster.replicas.forEach(replica -> replica.withholdsReceipts = true);
    var submission = process.openClient().submit("key", createTransfer(1), Instant.EPOCH);
    process.runFor(10_000);
    assertThat(submission.getSaved()).isNotDone();

    cluster.replicas.getLast().withholdsReceipts = false;

    assertThat(process.awaitFinal(submission).getOutcome()).isEqualTo(Kind.APPLIED);
  }

  @Test
  void givesTheImporterItsOwnReceiptOrAConflict() {
    importEntry(createTransfer(1));
    cluster.replicas.forEach(replica -> replica.isImporting = true);
    var client = process.openClient();
    var equal = new Operation.Import(MockChain.OTHER_GATEWAY_ID, 5);

    assertThat(
            process
                .awaitFinal(client.submit("key", equal, Instant.EPOCH))
                .receipt()
                .content()
                .operation())
        .isEqualTo(equal);
    process.awaitFailure(
        client.submit("key", new Operation.Import(MockChain.GATEWAY_ID, 5), Instant.EPOCH),
        PaymentConflictException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsOnlyTheEntriesOfTheOtherImportPhase(boolean isImporting) {
    cluster.replicas.forEach(replica -> replica.isImporting = isImporting);
    var client = process.openClient();
    var transfer = client.submit("transfer", createTransfer(1), Instant.EPOCH);
    var imported =
        client.submit("import", new Operation.Import(MockChain.GATEWAY_ID, 5), Instant.EPOCH);

    assertThat(
            process.awaitFailure(
                isImporting ? transfer : imported, SubmissionRefusedException.class))
        .hasMessageContaining(
            isImporting ? "bank 0 has not sent CompleteImport" : "bank 0 has sent CompleteImport")
        .matches(
            failure ->
                failure.getMessage().contains("zinnia journal complete-import") == isImporting);
    assertThat(process.awaitFinal(isImporting ? imported : transfer).receipt()).isNotNull();
  }

  private Receipt importEntry(Operation operation) {
    Receipt old =
        cluster.chain.executeEntry(new EntryContent(MockChain.OTHER_GATEWAY_ID, 5, operation));
    cluster.chain.executeEntry(
        createContent("key", new Operation.Import(MockChain.OTHER_GATEWAY_ID, 5)));
    cluster.chain.certifyCheckpoint();
    return old;
  }
}
