package org.zinnia.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.LockstepCluster.Host;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;

/** How replicas use their payment index, and what they do without it. */
class PaymentIndexTest {
  private final LockstepCluster cluster = new LockstepCluster(7);
  private final List<Host> allHosts = cluster.getHosts(0, 1, 2, 3, 4, 5, 6);
  private final Host origin = allHosts.getFirst();

  @Test
  void findsAnOldIdAndAnOldReferenceOnlyOnWorkers() {
    cluster.connectOnly(allHosts);
    Group.Item paid = cluster.createTransfer(5);
    assertThat(commitItem(paid)).isEqualTo(Outcome.APPLIED);
    cluster.restartFromCheckpoint(allHosts);

    assertThat(commitItem(new Group.Item(paid.id(), new Operation.Cancel())))
        .isEqualTo(Outcome.SKIPPED_ID_USED);
    assertThat(commitItem(new Group.Item(EntryId.fromKey("other"), paid.operation())))
        .isEqualTo(Outcome.REJECTED_DUPLICATE_REPAYMENT);
    cluster.settleTransfer(allHosts, 7, 112);

    assertThat(allHosts)
        .allMatch(host -> host.store.getPaymentIndex().workerLookupCount == 3)
        .allMatch(host -> host.store.getPaymentIndex().coreLookupCount == 0);
  }

  /** Their lookups on arrival are missing, and the quorum needs all five replicas. */
  @Test
  void looksUpTheBatchesThatArrivedWhileTheIndexWasDamaged() {
    cluster.connectOnly(allHosts);
    Group.Item paid = cluster.createTransfer(5);
    commitItem(paid);
    List<Host> quorum = allHosts.subList(0, 5);
    cluster.restartFromCheckpoint(quorum);
    Group repeat = cluster.signGroup(origin, List.of(cluster.createTransfer(7), paid));
    damageIndex(quorum.getLast());
    cluster.submitGroups(origin, List.of(repeat));
    cluster.waitUntil(quorum, host -> host.getStatus().state() == ReplicaState.NO_QUORUM);
    assertThat(origin.getStatus().nextAction()).contains("Banks [4] decline to lead");
    assertThat(quorum).allMatch(host -> host.readPayeeBalance() == 105);

    quorum.getLast().store.getPaymentIndex().damagedBelowHeight = 0;

    cluster.waitForBalance(quorum, 112);
    assertThat(origin.listOutcomes()).endsWith(Outcome.APPLIED, Outcome.SKIPPED_ID_USED);
    assertThat(quorum).allMatch(host -> host.store.getPaymentIndex().coreLookupCount == 0);
  }

  /** The quorum needs all five replicas. One second has 50 steps of the cluster. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delaysTheRetryOfAFailedLookup(boolean isLeader) {
    cluster.connectOnly(allHosts);
    cluster.settleTransfer(allHosts, 5, 105);
    List<Host> quorum = allHosts.subList(0, 5);
    cluster.restartFromCheckpoint(quorum);
    cluster.settleTransfer(quorum, 7, 112);
    Host failing = quorum.get((origin.getStatus().leader() + (isLeader ? 0 : 1)) % quorum.size());
    ObservedIndex index = failing.store.getPaymentIndex();
    index.hasReadErrors = true;
    index.workerLookupCount = 0;

    cluster.submitTransfer(origin, 3);
    cluster.runFor(1_000);

    assertThat(index.workerLookupCount).isBetween(3, 6);
    assertThat(quorum).allMatch(host -> host.readPayeeBalance() == 112);
    index.hasReadErrors = false;
    cluster.waitForBalance(quorum, 115);
  }

  /** A voter that the quorum needs looks the batch up while its index has a branch without keys. */
  @Test
  void repeatsALookupAfterARollbackBelowItsHeight() {
    cluster.connectOnly(allHosts);
    Group.Item paid = cluster.createTransfer(5);
    commitItem(paid);
    List<Host> quorum = allHosts.subList(0, 5);
    cluster.restartFromCheckpoint(quorum);
    cluster.settleTransfer(quorum, 7, 112);
    Host voter = quorum.get(origin.getStatus().leader() == 4 ? 3 : 4);
    ObservedIndex index = voter.store.getPaymentIndex();
    cluster.setMessageMapper(
        message -> message instanceof OrderingMessage.Proposal ? null : message);
    cluster.runFor(200);
    index.content.rollBack(0);
    voter.listCommittedBlocks().stream()
        .filter(block -> block.batches().isEmpty())
        .forEach(index.content::addBlock);
    index.workerLookupCount = 0;
    cluster.submitGroups(origin, List.of(cluster.signGroup(origin, List.of(paid))));
    cluster.runFor(400);
    assertThat(index.workerLookupCount).isEqualTo(1);

    index.content.rollBack(0);
    voter.listCommittedBlocks().forEach(index.content::addBlock);
    cluster.setMessageMapper(UnaryOperator.identity());

    cluster.waitUntil(quorum, host -> host.listOutcomes().size() == 3);
    assertThat(voter.listOutcomes()).endsWith(Outcome.SKIPPED_ID_USED);
    assertThat(index.workerLookupCount).isEqualTo(2);
    assertThat(index.coreLookupCount).isZero();
  }

  /** One replica is down, so finality needs the votes of the damaged leader. */
  @Test
  void followsAndFinalizesBlocksWithoutPreparingOrLeading() {
    cluster.connectOnly(allHosts);
    cluster.settleTransfer(allHosts, 5, 105);
    Host damaged = allHosts.get(origin.getStatus().leader());
    List<Host> running =
        IntStream.range(0, 6)
            .mapToObj(offset -> allHosts.get((damaged.bank + offset) % 7))
            .toList();
    cluster.connectOnly(running);
    damageIndex(damaged);
    cluster.runFor(100);
    Rank lastPrepare = damaged.loadSignerState().main().highestPrepare();
    cluster.setMessageMapper(message -> message instanceof SyncMessage ? null : message);

    long height = cluster.settleTransfer(running, 7, 112).height();

    cluster.waitUntil(running, host -> host.getStatus().finality().height() >= height);
    assertThat(damaged.loadSignerState().main().highestPrepare()).isEqualTo(lastPrepare);
    assertThat(damaged.loadSignerState().main().getLockRank().height())
        .isGreaterThanOrEqualTo(height);
    ReplicaStatus status = damaged.getStatus();
    assertThat(status.leader()).isNotEqualTo(damaged.bank);
    assertThat(status.hasCompleteIndex()).isFalse();
    assertThat(status.isSigning()).isFalse();
    assertThat(status.reason()).contains("the payment index lacks 2 blocks below height 3");
  }

  /** The decision needs all six running seats. Its version is that of a new chain. */
  @Test
  void changesTheEpochWithoutAnIndex() {
    List<Host> running = allHosts.subList(0, 6);
    cluster.connectOnly(running);
    cluster.settleTransfer(running, 5, 105);
    damageIndex(running.getLast());

    cluster.freezeEpoch(origin);

    cluster.waitUntil(running, host -> host.getStatus().epoch() == 1);
    cluster.settleTransfer(running, 7, 112);
  }

  /** Both branches pay one order. Neither has a final block, and they fork at the genesis. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void followsAReplayWithoutAnIndex(int damagedBank) {
    List.of(4, 5, 6).forEach(cluster::addHost);
    Group.Item shared = cluster.createTransfer(20);
    for (List<Host> side :
        List.of(cluster.getHosts(0, 1, 4, 5, 6), cluster.getHosts(2, 3, 7, 8, 9))) {
      cluster.connectOnly(side);
      Host first = side.getFirst();
      cluster.commitGroup(
          first, cluster.signGroup(first, List.of(cluster.createTransfer(5), shared)));
      cluster.waitForBalance(side, 125);
    }
    List<Host> honestHosts = allHosts.subList(0, 4);
    damageIndex(allHosts.get(damagedBank));

    cluster.connectOnly(honestHosts);

    cluster.waitUntil(
        honestHosts, host -> host.getStatus().epoch() == 1 && host.getStatus().isWritable());
    cluster.waitForBalance(honestHosts, 130);
    assertThat(allHosts.get(damagedBank).listOutcomes())
        .endsWith(Outcome.APPLIED, Outcome.SKIPPED_ID_USED);
    assertThat(allHosts.get(damagedBank).loadSignerState().main().highestPrepare())
        .isEqualTo(Rank.ZERO);
  }

  /** The times are simulated. Each hit weighs as much as eight entries. */
  @Test
  void slowsAnOriginWhoseBatchesHitTheIndex() {
    cluster.connectOnly(allHosts);
    List<List<Group.Item>> orders = Stream.generate(this::createCancels).limit(40).toList();
    cluster.settleTransfer(allHosts, 5, 105);
    cluster.restartFromCheckpoint(allHosts);
    cluster.settleTransfer(allHosts, 5, 110);
    long firstMillis = measureCommits(orders);
    cluster.restartFromCheckpoint(allHosts);
    cluster.settleTransfer(allHosts, 5, 115);

    long repeatMillis = measureCommits(orders.stream().map(List::reversed).toList());

    assertThat(origin.listOutcomes())
        .filteredOn(Outcome.SKIPPED_ID_USED::equals)
        .hasSize(40 * Group.MAXIMUM_ITEM_COUNT);
    assertThat(repeatMillis).isGreaterThan(2 * firstMillis);
  }

  /**
   * Submits one batch for each of {@code orders}, and returns the time until all have committed.
   */
  private long measureCommits(List<List<Group.Item>> orders) {
    long startMillis = cluster.getTimeMillis();
    List<Digest> digests = new ArrayList<>();
    for (List<Group.Item> items : orders) {
      digests.add(
          cluster.submitGroups(origin, List.of(cluster.signGroup(origin, items))).getDigest());
    }
    cluster.waitUntil(
        List.of(origin), host -> digests.stream().noneMatch(host.getReplica()::isBatchPending));
    return cluster.getTimeMillis() - startMillis;
  }

  private List<Group.Item> createCancels() {
    return Stream.generate(
            () -> new Group.Item(cluster.createTransfer(1).id(), new Operation.Cancel()))
        .limit(Group.MAXIMUM_ITEM_COUNT)
        .toList();
  }

  private Outcome commitItem(Group.Item item) {
    return cluster.commitGroup(origin, cluster.signGroup(origin, List.of(item)));
  }

  private static void damageIndex(Host host) {
    host.store.getPaymentIndex().damagedBelowHeight = 3;
  }
}
