package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.ledger.Fixtures.createPayment;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.testing.ExpectedFailure;

class ArchivedIndexReplayTest {
  /** No message asks a peer for the height of a number, so the replay waits for the store. */
  @Test
  @ExpectedFailure("entry index of the chain")
  void replaysWhileTheObjectStoreWithholdsTheEntryIndex() {
    var chain = new TestChain();
    var displaced = chain.displaceEntries(createPayment(0, 150, 7), createPayment(1, 50, 7));
    IntStream.range(0, 50).forEach(_ -> chain.executeEntries());
    chain.executeEntries(createPayment(0, 20, 7));
    chain.isEntryIndexPending = true;

    assertThat(chain.replaySegments(displaced))
        .containsExactly(Outcome.SKIPPED_SEQUENCE_USED, Outcome.REJECTED_DUPLICATE_REPAYMENT);
  }
}
