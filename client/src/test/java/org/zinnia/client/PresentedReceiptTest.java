package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

@Timeout(60)
class PresentedReceiptTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  /** The faulty replica answers with a cancel that used the key after the retention. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void prefersTheReplayToALaterUseOfTheKey(int faultyBank) {
    EntryContent content = MockChain.createContent(0, MockChain.createTransfer(7));
    Receipt displaced = cluster.chain.executeEntry(content);
    cluster.chain.recoverFromFork(0);
    Receipt replayed = cluster.chain.executeEntry(content);
    MockChain later = cluster.chain.copyBranch();
    later.moveHorizon(Instant.EPOCH);
    later.appendBlock(MockChain.createContent(0, new Operation.Cancel()), Outcome.CANCELLED);
    cluster.replicas.get(faultyBank).chain = later;
    cluster.replicas.subList(0, 2).forEach(replica -> replica.chain = later);

    var status = new QueryClient(cluster.runtime, null).submitReceipt(displaced);

    assertThat(EventId.of(status.reversal().current())).isEqualTo(EventId.of(replayed));
  }

  @Test
  void takesNoSingleReplicasWordForAReversal() {
    EntryContent content = MockChain.createContent(0, MockChain.createTransfer(7));
    Receipt displaced = cluster.chain.executeEntry(content);
    cluster.chain.recoverFromFork(0);
    QueryClient queries = new QueryClient(cluster.runtime, null);
    assertThat(queries.submitReceipt(displaced).reversal().current()).isNull();
    cluster.chain.executeEntry(content);
    cluster.replicas.get(2).withholdsReceipts = true;
    cluster.replicas.get(3).server.shutdownNow();

    assertThat(queries.submitReceipt(displaced)).isNull();
  }

  @Test
  void takesNoLaterOrderForTheReplayOfAnEntryThatWasNeverPaid() {
    EntryContent content = MockChain.createContent(0, MockChain.createTransfer(7));
    Receipt displaced = cluster.chain.executeEntry(content);
    cluster.chain.recoverFromFork(0);
    cluster.chain.executeEntry(MockChain.createContent(1, MockChain.createTransfer(1)));
    cluster.chain.moveHorizon(
        Instant.ofEpochMilli(displaced.blockProof().header().timestampMillis()).plusSeconds(3_600));
    cluster.chain.appendBlock(content, Outcome.APPLIED);

    var status = new QueryClient(cluster.runtime, null).submitReceipt(displaced);

    assertThat(status.reversal().current()).isNull();
  }
}
