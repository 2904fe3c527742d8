package org.zinnia.history.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.history.branch.DisplacedEntry;
import org.zinnia.history.receipt.BlockResults;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;

class FeedFilterTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAPrematureDeadlineOnlyToACallerThatDecodesIt(boolean includesAllKinds) {
    var filter = new FeedFilter(0, true, includesAllKinds);

    assertThat(filter.isReported(createRevertedTransfer(5L, Outcome.REJECTED_MALFORMED), true))
        .isEqualTo(includesAllKinds);
    assertThat(
            filter.isReported(createRevertedTransfer(null, Outcome.REJECTED_LIMIT_EXCEEDED), true))
        .isTrue();
  }

  private static DisplacedEntry createRevertedTransfer(Long notAfterMillis, Outcome outcome) {
    var content =
        new EntryContent(
            Ids.createGatewayId(0, 1),
            0,
            new Operation.Transfer(0, 1, 1, new UUID(0, 0), notAfterMillis));
    Digest zero = Digest.ZERO;
    Batch batch =
        Batch.ofLegacyEntries(
            0, 0, List.of(Entry.sign(zero, 0, content, SoftwareSigningKey.generate())));
    var header =
        new BlockHeader(
            zero,
            0,
            Instance.MAIN,
            1,
            1,
            zero,
            Rank.ZERO,
            zero,
            zero,
            zero,
            1,
            zero,
            1,
            0,
            0,
            0,
            null);
    var payload = new EntryPayload(List.of(batch.getDigest()), new byte[] {outcome.getCode()});
    var block = new FullBlock(new Block(header, payload, null), List.of(batch));
    return new DisplacedEntry(0, new ResultReader.Result(new BlockResults(block), 0), null);
  }
}
