package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.zinnia.client.grpc.Limits;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.history.feed.FeedBatch;
import org.zinnia.history.feed.FeedCursor;
import org.zinnia.history.feed.FeedFilter;
import org.zinnia.history.feed.FeedReader;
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
import org.zinnia.simulator.world.MemoryDisk;

/** A replay block, or one of the first version, can be larger than any that a leader now orders. */
class FullBlockReversalTest {
  private static final int ENTRY_COUNT = 65_536;
  private static final int GATEWAY_ID = Ids.createGatewayId(2, 100);
  private static final int PAYEE = 5;

  @Test
  void deliversTheReversalsOfAFullBlockInBoundedBatches() {
    var simulation = Clusters.startForkedCluster(1);
    simulation.finishRun();
    Host host = simulation.getHost(0);
    FullBlock block = forgeCredits(host.getDisk());
    host.getDisk().putBlock(block.getHeader().computeId(), block);
    Certificate certificate =
        simulation.signCertificate(
            BankSet.of(2, 3, 4, 5, 6), Statement.forBlock(StatementKind.COMMIT, block.getHeader()));
    host.getDisk()
        .putDocument(
            LateCertificates.DOCUMENT_NAME, LateCertificates.encodeDocument(List.of(certificate)));

    List<Long> numbers = new ArrayList<>();
    FeedCursor cursor = FeedCursor.createStart(0);
    FeedBatch batch;
    do {
      FeedReader feed = host.openFeed(new FeedFilter(PAYEE, false), cursor);
      batch = feed.readBatch(host.getReplica().getHead());
      cursor = feed.getCursor();
      assertThat(batch.createReversals().stream().mapToInt(proof -> proof.encode().length).sum())
          .isLessThan(Limits.MAXIMUM_RESPONSE_BYTES);
      batch
          .createReversals()
          .forEach(proof -> numbers.add(proof.displacedReceipt().content().id().low()));
    } while (batch.state() == FeedBatch.State.REVERSING);

    assertThat(numbers).isEqualTo(LongStream.range(0, ENTRY_COUNT).boxed().toList());
  }

  private static FullBlock forgeCredits(MemoryDisk disk) {
    var transfer =
        new Operation.Transfer(
            Ids.createAccountId(2, 0), Ids.createAccountId(PAYEE, 0), 1, new UUID(0, 1));
    List<Group> entries =
        IntStream.range(0, ENTRY_COUNT)
            .mapToObj(
                index ->
                    new Group(
                        0,
                        GATEWAY_ID,
                        Horizon.ZERO,
                        List.of(new Group.Item(new EntryId(-1, index), transfer)),
                        Signature.of(new byte[Signature.LENGTH])))
            .toList();
    return BlockForger.createChild(
        disk.getCommittedBlock(2).block(),
        MerkleFrontier.load(disk::getHistoryNodeOrZero, 3),
        0,
        Lists.partition(entries, Batch.MAXIMUM_ENTRY_COUNT).stream()
            .map(part -> Batch.of(0, 2, part))
            .toList());
  }
}
