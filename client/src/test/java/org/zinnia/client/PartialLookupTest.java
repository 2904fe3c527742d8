package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.client.MockChain.createContent;
import static org.zinnia.client.MockChain.createTransfer;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicas cannot read the blocks of all keys within one call's timeout. */
class PartialLookupTest {
  private static final List<String> KEYS =
      IntStream.range(0, 60).mapToObj(index -> "key-" + index).toList();

  @RegisterExtension final MockCluster cluster = new MockCluster();
  private SimulatedProcess process;
  private GatewayClient client;

  @BeforeEach
  void payEverySecondKey() {
    for (int index = 0; index < KEYS.size(); index += 2) {
      cluster.chain.executeEntry(
          createContent(KEYS.get(index), createTransfer(1, new UUID(7, index))));
    }
    cluster.chain.certifyCheckpoint();
    cluster.replicas.forEach(replica -> replica.timelyKeyCount = 3);
    process = new SimulatedProcess(cluster);
    client = process.openClient();
  }

  @AfterEach
  void closeProcess() {
    process.close();
  }

  /** A replica of release 0.4.0 answers whole calls only. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsExactlyThePaidKeys(boolean answersInParts) {
    if (answersInParts) {
      cluster.replicas.forEach(replica -> replica.partialAnswerKeyCount = 1);
    }

    assertFindsPaidKeys(client.findPayments(KEYS));
  }

  @Test
  void asksAFailedReplicaAgainWhileTheOthersMakeProgress() {
    cluster.replicas.forEach(replica -> replica.isSyncing = true);
    MockReplica own = cluster.replicas.getFirst();
    own.isSyncing = false;
    own.partialAnswerKeyCount = 1;
    var lookups = client.findPayments(KEYS);
    process.runFor(1_200);
    assertThat(lookups).isNotDone();

    cluster.replicas.forEach(replica -> replica.partialAnswerKeyCount = 1);
    cluster.replicas.forEach(replica -> replica.isSyncing = false);

    assertFindsPaidKeys(lookups);
  }

  /** An epoch change fails the running calls of all replicas. */
  @Test
  void keepsItsAnswersWhileAllReplicasFail() {
    var lookups = startInterruptedLookup();
    process.runFor(5_000);
    assertThat(lookups).isNotDone();

    cluster.replicas.forEach(replica -> replica.isSyncing = false);

    assertFindsPaidKeys(lookups);
  }

  @Test
  void endsALookupWhoseReplicasKeepFailing() {
    var lookups = startInterruptedLookup();

    assertThatThrownBy(() -> process.awaitFuture(lookups))
        .hasCauseInstanceOf(UnavailableException.class)
        .hasMessageContaining("none of 4 replicas gave a valid answer");
  }

  @Test
  void endsALookupOfWhichOnlyOneReplicaKeepsDenyingParts() {
    cluster.replicas.forEach(replica -> replica.isSyncing = true);
    MockReplica own = cluster.replicas.getFirst();
    own.isSyncing = false;
    own.partialAnswerKeyCount = 1;
    List<String> keys = IntStream.range(0, 1_000).mapToObj(index -> "unpaid-" + index).toList();

    assertThatThrownBy(() -> process.awaitFuture(client.findPayments(keys)))
        .hasCauseInstanceOf(UnavailableException.class);
    assertThat(own.lookupCount).hasValueLessThan(keys.size());
  }

  @Test
  void refusesAPartThatAnswersNoKey() {
    cluster.replicas.forEach(replica -> replica.partialAnswerKeyCount = 0);

    assertThatThrownBy(() -> process.awaitFuture(client.findPayments(KEYS)))
        .hasMessageContaining("unanswered_indexes");
  }

  @Test
  void givesEachDuplicateItsPayingReceiptAsItArrives() {
    cluster.replicas.forEach(replica -> replica.partialAnswerKeyCount = 1);
    List<Submission> duplicates =
        IntStream.range(0, KEYS.size() / 2)
            .mapToObj(
                index ->
                    client.submit(
                        "repeat-" + index,
                        createTransfer(1, new UUID(7, 2 * index)),
                        process.getNow()))
            .toList();

    process.runUntil(() -> duplicates.stream().anyMatch(Submission::isSavedResultDone));
    assertThat(duplicates).anyMatch(duplicate -> !duplicate.isSavedResultDone());

    assertThat(duplicates)
        .allMatch(duplicate -> process.awaitFinal(duplicate).payingReceipt() != null);
  }

  /** All replicas begin to fail after the first parts. */
  private CompletableFuture<List<PaymentLookup>> startInterruptedLookup() {
    cluster.replicas.forEach(replica -> replica.partialAnswerKeyCount = 1);
    var lookups = client.findPayments(KEYS);
    process.runUntil(() -> cluster.replicas.getFirst().lookupCount.get() >= 3);
    cluster.replicas.forEach(replica -> replica.isSyncing = true);
    return lookups;
  }

  private void assertFindsPaidKeys(CompletableFuture<List<PaymentLookup>> future) {
    List<PaymentLookup> lookups = process.awaitFuture(future);
    for (int index = 0; index < KEYS.size(); index++) {
      assertThat(lookups.get(index).receipts()).as(KEYS.get(index)).hasSize(1 - index % 2);
    }
  }
}
