package org.zinnia.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.LockstepCluster.Host;
import org.zinnia.consensus.message.BatchReference;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.memory.HeapBudget;
import org.zinnia.protocol.memory.StateSize;

/** The work of a recovery that must not grow faster than the branches. */
class LongForkTest {
  /** Only a reserved segment holds the keys of a branch. */
  private final LockstepCluster cluster =
      new LockstepCluster(4, null, new KeyTableLimits(2, 1, 4, 1024));

  private final List<Host> winningSide = cluster.getHosts(0, 1, 3);
  private final Host winner = winningSide.getFirst();
  private final Host loser = cluster.getHosts(2).getFirst();
  private final List<Host> losingSide = List.of(loser, cluster.addHost(1), cluster.addHost(3));
  private final List<Host> honestHosts = List.of(winner, loser);

  @Test
  void waitsForALateCopyOfTheWinnerInsteadOfReadingTheIndex() {
    List<Group.Item> shared = createOrders(10);
    commitOrders(losingSide, shared);
    commitOrders(winningSide, shared);
    commitOrders(winningSide, createOrders(10));
    winner.isRecoveryWorkerStalled = true;
    cluster.connectOnly(honestHosts);
    cluster.waitUntil(honestHosts, host -> host.getStatus().epoch() == 1);
    cluster.runFor(200);
    int lookupCount = winner.store.getPaymentIndex().workerLookupCount;

    winner.isRecoveryWorkerStalled = false;
    waitForRecovery();

    assertThat(winner.readPayeeBalance()).isEqualTo(120);
    assertThat(winner.store.getPaymentIndex().workerLookupCount).isEqualTo(lookupCount);
  }

  /** A copy would wait for the stalled worker, and so would the winner's commit. */
  @Test
  void commitsTheWinnerWithoutACopyOfTheLedgerIfTheHeapIsShort() {
    List<Group.Item> shared = createOrders(10);
    commitOrders(losingSide, shared);
    commitOrders(losingSide, createOrders(3));
    commitOrders(winningSide, createOrders(10));
    commitOrders(winningSide, shared);
    loser.heapBudget = new HeapBudget(896 << 20, new StateSize(400 << 20, 60 << 20));
    loser.isRecoveryWorkerStalled = true;

    cluster.connectOnly(honestHosts);
    cluster.waitForBlock(List.of(loser), winner.getStatus().committedTip());
    loser.isRecoveryWorkerStalled = false;
    waitForRecovery();

    assertThat(honestHosts).allMatch(host -> host.readPayeeBalance() == 123);
  }

  /** The first plan displaces too few blocks to justify reading the winner's own. */
  @Test
  void loadsTheWinnersKeysOnceALaterReportDisplacesMoreBlocks() {
    var large = new LockstepCluster(10, null, new KeyTableLimits(2, 1, 4, 1024));
    List<Host> winners = large.getHosts(0, 4, 5, 6, 7, 8, 9);
    List<Host> losers = new ArrayList<>(large.getHosts(1));
    IntStream.range(4, 10).forEach(bank -> losers.add(large.addHost(bank)));
    commitOrders(large, losers, List.of(large.createTransfer(1)));
    Host earlyLoser = losers.set(0, large.getHosts(3).getFirst());
    long earlyHeight = earlyLoser.getStatus().committedTip().height();
    List<Group.Item> shared = Stream.generate(() -> large.createTransfer(1)).limit(10).toList();
    shared.forEach(order -> commitOrders(large, losers, List.of(order)));
    commitOrders(large, winners, shared);
    commitOrders(large, winners, List.of(large.createTransfer(1), large.createTransfer(1)));
    large.waitUntil(
        winners, host -> host.getStatus().committedTip().height() > 8 * (earlyHeight + 3));
    ObservedIndex index = winners.getFirst().store.getPaymentIndex();
    int lookupCount = index.workerLookupCount;

    large.setMessageMapper(message -> message instanceof OrderingMessage.Proposal ? null : message);
    large.connectOnly(large.getHosts(0, 1, 2));
    large.waitUntil(winners.subList(0, 1), _ -> index.workerLookupCount > lookupCount);
    large.runFor(1_000);
    int earlyLookupCount = index.workerLookupCount;
    List<Host> honest = large.getHosts(0, 1, 2, 3);
    large.connectOnly(honest);
    large.runFor(1_000);
    large.setMessageMapper(message -> message);
    large.waitUntil(honest, host -> host.getStatus().epoch() == 1 && host.getStatus().isWritable());

    assertThat(honest).allMatch(host -> host.readPayeeBalance() == 113);
    assertThat(index.workerLookupCount).isEqualTo(earlyLookupCount);
  }

  @Test
  void readsNoDecidedBlockForTheCertificateOfADisplacedReceipt() {
    commitOrders(losingSide, createOrders(1));
    cluster.waitUntil(List.of(loser), host -> host.getStatus().committedTip().height() >= 60);
    Certificate presented = loser.getReplica().getHead().commitCertificate();
    commitOrders(losingSide, createOrders(1));
    commitOrders(winningSide, createOrders(10));
    cluster.waitUntil(List.of(winner), host -> host.getStatus().committedTip().height() >= 80);
    cluster.connectOnly(honestHosts);
    waitForRecovery();
    cluster.runFor(5_000);
    loser.store.wholeBlockQueries.clear();

    loser.getReplica().submitCertificate(presented);
    cluster.waitUntil(List.of(loser), host -> host.displacedCommits.contains(presented));

    assertThat(loser.store.wholeBlockQueries)
        .noneMatch(id -> id.height() <= presented.getRank().height());
  }

  /** The second batch repeats an order, so a reference has a skipped entry. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesTheBatchesOfBothBranchesFromItsOwnStore(boolean areReferencesForged) {
    List<Group.Item> shared = createOrders(5);
    for (List<Group.Item> orders : List.of(shared.subList(0, 3), shared.subList(2, 5))) {
      commitOrders(losingSide, createOrders(1));
      commitOrders(losingSide, orders);
      commitOrders(winningSide, orders);
      commitOrders(winningSide, createOrders(2));
    }
    List<SyncMessage.ContentResponse> responses = new ArrayList<>();
    cluster.setMessageMapper(
        message -> {
          if (!(message instanceof SyncMessage.ContentResponse response)) {
            return message;
          }
          responses.add(response);
          return areReferencesForged ? forgeReferences(response) : response;
        });

    cluster.connectOnly(honestHosts);
    waitForRecovery();

    assertThat(honestHosts).allMatch(host -> host.readPayeeBalance() == 111);
    assertThat(responses.stream().flatMap(response -> response.references().stream()))
        .anyMatch(reference -> reference.outcomes()[0] == Outcome.SKIPPED_ID_USED.getCode());
    int rowCount =
        responses.stream()
            .flatMap(response -> response.blocks().stream())
            .mapToInt(block -> block.getBlock().getEntryPayload().outcomes().length)
            .sum();
    assertThat(rowCount).isEqualTo(areReferencesForged ? 6 + 16 : 6);
  }

  /** The branches are over 1.5 s apart, so no request has an offer. */
  @Test
  void rejectsCorruptContentWithAReferenceThatWasNotOffered() {
    commitOrders(losingSide, createOrders(1));
    cluster.connectOnly(List.of(loser));
    cluster.runFor(5_000);
    commitOrders(winningSide, createOrders(1));
    List<SyncMessage.ContentResponse> forged = new ArrayList<>();
    cluster.setMessageMapper(
        message -> {
          if (message instanceof SyncMessage.ContentRequest request) {
            assertThat(request.fingerprints()).isEmpty();
          }
          if (!forged.isEmpty() || !(message instanceof SyncMessage.ContentResponse response)) {
            return message;
          }
          long height = response.firstId().height();
          forged.add(
              new SyncMessage.ContentResponse(
                  response.firstId(),
                  response.blocks(),
                  List.of(new BatchReference(height, 0, 0, new byte[1]))));
          return forged.getFirst();
        });

    cluster.connectOnly(honestHosts);
    waitForRecovery();

    assertThat(honestHosts.stream().flatMap(host -> host.rejectedTypes.stream()))
        .containsExactly("BlockResponse");
  }

  private static Message forgeReferences(SyncMessage.ContentResponse response) {
    return new SyncMessage.ContentResponse(
        response.firstId(),
        response.blocks(),
        response.references().stream()
            .map(
                reference ->
                    new BatchReference(
                        reference.height(),
                        reference.rowCount(),
                        reference.offerIndex() + 1,
                        reference.outcomes()))
            .toList());
  }

  private void waitForRecovery() {
    cluster.waitUntil(
        honestHosts, host -> host.getStatus().epoch() == 1 && host.getStatus().isWritable());
  }

  private void commitOrders(List<Host> side, List<Group.Item> orders) {
    commitOrders(cluster, side, orders);
  }

  private static void commitOrders(
      LockstepCluster cluster, List<Host> side, List<Group.Item> orders) {
    cluster.connectOnly(side);
    // The second bank is on both sides, so equal orders give equal batches.
    Host first = side.get(1);
    cluster.commitGroup(first, cluster.signGroup(first, orders));
    cluster.waitForBlock(side, first.getStatus().committedTip());
  }

  private List<Group.Item> createOrders(int orderCount) {
    return Stream.generate(() -> cluster.createTransfer(1)).limit(orderCount).toList();
  }
}
