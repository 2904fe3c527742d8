package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;

/** The next sequence number of an admin identity, which has used number 0. */
@Timeout(60)
class NextSequenceTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();
  private QueryClient queries;

  @BeforeEach
  void useFirstSequence() {
    cluster.chain.executeEntry(new EntryContent(MockChain.ADMIN_ID, 0, new Operation.Cancel()));
    queries = new QueryClient(cluster.runtime, MockChain.createCredentials());
  }

  @Test
  void ignoresTheNextSequenceOfOneFaultyReplica() {
    // Banks 1 to 3 fail GetGateway, as they do while they are SYNCING or unreachable.
    cluster.replicas.stream().skip(1).forEach(replica -> replica.isSyncing = true);
    cluster.replicas.getFirst().claimedNextSequence = 1L << 40;
    assertThatThrownBy(() -> queries.findNextSequence(MockChain.ADMIN_ID))
        .isInstanceOf(UnavailableException.class);

    cluster.replicas.forEach(replica -> replica.isSyncing = false);

    assertThat(queries.findNextSequence(MockChain.ADMIN_ID)).isEqualTo(1);
  }

  @Test
  void skipsToNoNumberWithoutAReceiptHoweverManyReplicasClaimIt() {
    cluster.replicas.forEach(replica -> replica.claimedNextSequence = 9L);

    assertThatThrownBy(() -> queries.findNextSequence(MockChain.ADMIN_ID))
        .hasMessageContaining("none has its receipt");
  }

  /** A replica reports a number as used once it has executed the block, before the commit. */
  @Test
  void waitsForTheReceiptOfANumberInAnUncommittedBlock() {
    cluster.replicas.forEach(replica -> replica.uncommittedReadCount.set(2));

    assertThat(queries.findNextSequence(MockChain.ADMIN_ID)).isEqualTo(1);
  }

  @Test
  void refusesAGateway() {
    assertThatThrownBy(() -> queries.findNextSequence(MockChain.GATEWAY_ID))
        .hasMessageContaining("no sequence numbers");
  }
}
