package org.zinnia.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.LockstepCluster.Host;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Outcome;

/** The ledgers' tables hold at most 8 keys, and a transfer has two. */
class KeyTableTest {
  private final LockstepCluster cluster = new LockstepCluster(7, null, new KeyTableLimits(2, 1, 4));
  private final List<Host> allHosts = cluster.getHosts(0, 1, 2, 3, 4, 5, 6);
  private final List<Host> honestHosts = allHosts.subList(0, 4);
  private final Host origin = allHosts.getFirst();

  /** Only a block of a later view can commit the prepared one. */
  @Test
  void commitsPreparedBlocksWhoseKeysExceedTheTable() {
    cluster.connectOnly(allHosts);
    List<Group.Item> orders = createOrders(10);
    Group repeat = cluster.signGroup(origin, orders.subList(0, 1));
    cluster.setMessageMapper(
        message ->
            message instanceof OrderingMessage.VoteMessage(Vote vote)
                    && vote.statement().kind() == StatementKind.COMMIT
                ? null
                : message);
    cluster.submitGroups(origin, List.of(cluster.signGroup(origin, orders)));
    cluster.runFor(500);
    cluster.submitGroups(origin, List.of(repeat));
    cluster.runFor(10_000);
    assertThat(origin.listOutcomes()).isEmpty();

    cluster.setMessageMapper(UnaryOperator.identity());

    cluster.waitUntil(allHosts, host -> host.listOutcomes().size() == 11);
    assertThat(origin.listOutcomes().getLast()).isEqualTo(Outcome.SKIPPED_ID_USED);
    assertThat(allHosts).allMatch(host -> host.readPayeeBalance() == 110);
  }

  /** Each branch pays one shared order first, which a long branch's table has evicted. */
  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void replaysOnAWinnerOfAnyLengthWithLookupsOnWorkers(int orderCount) {
    List<Group.Item> shared = createOrders(1);
    for (List<Host> side : createSides()) {
      cluster.connectOnly(side);
      commitOrders(side, shared);
      commitOrders(side, createOrders(orderCount));
      commitOrders(side, createOrders(orderCount));
    }

    recoverFromFork();

    assertThat(origin.listCommittedBlocks())
        .filteredOn(block -> block.getHeader().hasFlag(BlockHeader.REPLAY))
        .singleElement()
        .matches(block -> block.getOutcomes()[0] == Outcome.SKIPPED_ID_USED.getCode());
    cluster.waitForBalance(honestHosts, 101 + 4 * orderCount);
    assertThat(honestHosts).allMatch(host -> host.store.getPaymentIndex().coreLookupCount == 0);
  }

  private List<List<Host>> createSides() {
    List.of(4, 5, 6).forEach(cluster::addHost);
    return List.of(cluster.getHosts(0, 1, 4, 5, 6), cluster.getHosts(2, 3, 7, 8, 9));
  }

  private void recoverFromFork() {
    cluster.connectOnly(honestHosts);
    cluster.waitUntil(
        honestHosts, host -> host.getStatus().epoch() == 1 && host.getStatus().isWritable());
  }

  private void commitOrders(List<Host> side, List<Group.Item> orders) {
    Host first = side.getFirst();
    cluster.commitGroup(first, cluster.signGroup(first, orders));
    cluster.waitForBlock(side, first.getStatus().committedTip());
  }

  private List<Group.Item> createOrders(int orderCount) {
    return Stream.generate(() -> cluster.createTransfer(1)).limit(orderCount).toList();
  }
}
