package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.history.feed.FeedBatch;
import org.zinnia.history.feed.FeedCursor;
import org.zinnia.history.feed.FeedFilter;
import org.zinnia.history.feed.FeedReader;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.simulator.world.Host;

/** A displaced block has two displaced children, and the listed certificates change. */
class OverlappingBranchFeedTest {
  private static final int PAYEE = 5;

  /** The reversals of the parent need two batches. */
  private static final int PARENT_ENTRY_COUNT = 2100;

  private final Simulation simulation = Clusters.startForkedCluster(1);
  private final List<Long> numbers = new ArrayList<>();
  private FeedCursor cursor = FeedCursor.createStart(0);
  private Host host;
  private FullBlock parent;
  private FullBlock firstChild;
  private FullBlock secondChild;

  @BeforeEach
  void forgeBranches() {
    simulation.finishRun();
    host = simulation.getHost(0);
    MerkleFrontier history = MerkleFrontier.load(host.getDisk()::getHistoryNodeOrZero, 3);
    parent =
        storeChild(host.getDisk().getCommittedBlock(2).block(), history, 0, PARENT_ENTRY_COUNT);
    history = history.appendLeaf(parent.getHeader().computeId().hashHistoryLeaf());
    firstChild = storeChild(parent.block(), history, PARENT_ENTRY_COUNT, 1);
    secondChild = storeChild(parent.block(), history, PARENT_ENTRY_COUNT + 1, 1);
  }

  @Test
  void repeatsNoReversalIfALongerBranchReplacesADeliveredOne() {
    storeCertificates(parent);
    readAllReversals();
    storeCertificates(firstChild, parent);
    readAllReversals();

    assertDeliveredOnce(PARENT_ENTRY_COUNT + 1);
  }

  @Test
  void resumesWithinABlockUnderALongerBranch() {
    storeCertificates(parent);
    readFirstReversals();
    storeCertificates(firstChild, parent);
    readAllReversals();

    assertDeliveredOnce(PARENT_ENTRY_COUNT + 1);
  }

  @Test
  void resumesWithinABlockUnderAShorterBranch() {
    storeCertificates(firstChild);
    readFirstReversals();
    storeCertificates(parent, firstChild);
    readAllReversals();

    assertDeliveredOnce(PARENT_ENTRY_COUNT + 1);
  }

  @Test
  void repeatsNoCommonAncestorIfAnotherBranchIsListedFirst() {
    storeCertificates(firstChild);
    readAllReversals();
    storeCertificates(secondChild, firstChild);
    readAllReversals();

    assertDeliveredOnce(PARENT_ENTRY_COUNT + 2);
  }

  private void assertDeliveredOnce(int entryCount) {
    assertThat(numbers.size()).isEqualTo(entryCount);
    assertThat(numbers).isEqualTo(LongStream.range(0, entryCount).boxed().toList());
  }

  private void readFirstReversals() {
    while (numbers.isEmpty()) {
      assertThat(readBatch()).isEqualTo(FeedBatch.State.REVERSING);
    }
    assertThat(numbers.size()).isLessThan(PARENT_ENTRY_COUNT);
  }

  private void readAllReversals() {
    FeedBatch.State state;
    do {
      state = readBatch();
    } while (state == FeedBatch.State.REVERSING);
  }

  private FeedBatch.State readBatch() {
    FeedReader feed = host.openFeed(new FeedFilter(PAYEE, false), cursor);
    FeedBatch batch = feed.readBatch(host.getReplica().getHead());
    cursor = feed.getCursor();
    batch
        .createReversals()
        .forEach(proof -> numbers.add(proof.displacedReceipt().content().id().low()));
    return batch.state();
  }

  private void storeCertificates(FullBlock... tips) {
    List<Certificate> certificates =
        Stream.of(tips)
            .map(tip -> Statement.forBlock(StatementKind.COMMIT, tip.getHeader()))
            .map(statement -> simulation.signCertificate(BankSet.of(2, 3, 4, 5, 6), statement))
            .toList();
    host.getDisk()
        .putDocument(LateCertificates.DOCUMENT_NAME, LateCertificates.encodeDocument(certificates));
  }

  private FullBlock storeChild(
      Block parentBlock, MerkleFrontier history, long firstNumber, int entryCount) {
    var credit =
        new Operation.Transfer(
            Ids.createAccountId(2, 0), Ids.createAccountId(PAYEE, 0), 1, new UUID(0, 1));
    List<Group> entries =
        LongStream.range(firstNumber, firstNumber + entryCount)
            .mapToObj(number -> new Group.Item(new EntryId(-1, number), credit))
            .map(
                item ->
                    new Group(
                        0,
                        Ids.createGatewayId(2, 100),
                        Horizon.ZERO,
                        List.of(item),
                        Signature.of(new byte[Signature.LENGTH])))
            .toList();
    List<Batch> batches =
        Lists.transform(
            Lists.partition(entries, Batch.MAXIMUM_ENTRY_COUNT), part -> Batch.of(0, 2, part));
    FullBlock block = BlockForger.createChild(parentBlock, history, 0, List.copyOf(batches));
    host.getDisk().putBlock(block.getHeader().computeId(), block);
    return block;
  }
}
