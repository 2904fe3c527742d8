package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createContent;
import static org.zinnia.client.MockChain.createTransfer;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** Banks 3 to 6 remain after the recovery, so one of them may be faulty. Bank 3 is asked first. */
class ReusedIdReversalTest {
  @RegisterExtension final MockCluster cluster = new MockCluster(7);

  @Test
  void ignoresOneReplicasReceiptOfAnEarlierUseOfTheId() {
    MockChain chain = cluster.chain;
    chain.executeEntry(createContent("payroll", createTransfer(5)));
    chain.moveHorizon(Instant.EPOCH);
    chain.moveHorizon(Instant.EPOCH);
    Receipt stored = chain.executeEntry(createContent("payroll", createTransfer(900)));
    chain.recoverFromFork(3);
    MockChain withoutReplay = chain.copyBranch();
    // A checkpoint of the new epoch makes the earlier receipt final.
    withoutReplay.executeEntry(createContent("other", createTransfer(1)));
    withoutReplay.certifyCheckpoint();
    cluster.replicas.get(3).chain = withoutReplay;
    chain.executeEntry(stored.content());

    try (var process = new SimulatedProcess(cluster)) {
      var result = process.awaitFinal(process.openClient().watchReceipt(stored));

      assertThat(result.receipt().content()).isEqualTo(stored.content());
      assertThat(process.reversals)
          .map(ReversalProof::getDisposition)
          .containsExactly(Disposition.REPLAYED);
    }
  }

  @Test
  void takesNoLaterOrderWithTheSameIdAndValuesForTheReplayOfAWatchedReceipt() {
    MockChain chain = cluster.chain;
    chain.executeEntry(createContent("other", createTransfer(1)));
    Receipt stored = chain.executeEntry(createContent("payroll", createTransfer(5)));
    chain.recoverFromFork(1);
    Instant expiry = Instant.ofEpochMilli(stored.blockProof().header().timestampMillis());
    chain.moveHorizon(expiry);
    chain.moveHorizon(expiry);
    chain.executeEntry(stored.content());

    try (var process = new SimulatedProcess(cluster)) {
      process.awaitFailure(process.openClient().watchReceipt(stored), OrderTooOldException.class);

      assertThat(process.reversals).singleElement().matches(proof -> proof.current() == null);
    }
  }
}
