package org.zinnia.history.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.zinnia.history.TestChain;
import org.zinnia.history.branch.DisplacedEntry;
import org.zinnia.history.receipt.BlockResults;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/** Bank 0 pays bank 1. */
class FeedFilterTest {
  private static final Outcome REJECTED = Outcome.REJECTED_INSUFFICIENT_FUNDS;

  private final FeedFilter payer = new FeedFilter(0, true);
  private final FeedFilter payee = new FeedFilter(1, true);

  @Test
  void reportsARevertedRejectionOnlyToThePayer() {
    var entry = new DisplacedEntry(0, createResult(1, Outcome.REJECTED_MALFORMED), null);

    assertThat(payer.isReported(entry, true)).isTrue();
    assertThat(payee.isReported(entry, true)).isFalse();
  }

  @Test
  void tellsThePayeeOfARejectedPaymentThatAnotherGatewayHasApplied() {
    var entry = new DisplacedEntry(0, createResult(1, REJECTED), createResult(2, Outcome.APPLIED));

    assertThat(payee.isReported(entry, true)).isTrue();
  }

  @Test
  void deliversARejectedTransferOnlyToAPayerThatAsksForIt() {
    Batch batch = createResult(1, REJECTED).block().getBatch(0);

    assertThat(new FeedFilter(0, false, false, true).isEvent(batch, 0, REJECTED)).isTrue();
    assertThat(new FeedFilter(1, false, false, true).isEvent(batch, 0, REJECTED)).isFalse();
    assertThat(payer.isEvent(batch, 0, REJECTED)).isFalse();
  }

  private static ResultReader.Result createResult(int gatewayIndex, Outcome outcome) {
    var content =
        new EntryContent(
            Ids.createGatewayId(0, gatewayIndex),
            EntryId.fromKey("order"),
            new Operation.Transfer(0, Ids.createAccountId(1, 0), 1, new UUID(0, 0)));
    var block = new TestChain().storeBlock(TestChain.ROOT, 0, content, outcome);
    return new ResultReader.Result(new BlockResults(block), 0);
  }
}
