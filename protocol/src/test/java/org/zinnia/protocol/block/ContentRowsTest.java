package org.zinnia.protocol.block;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

class ContentRowsTest {
  private static final Operation.Transfer TRANSFER =
      new Operation.Transfer(Ids.createAccountId(255, -1), 7, -1, new UUID(1, 2));

  @Test
  void restoresDeadlinesAndEveryNewerOperation() {
    List<Operation> operations =
        List.of(
            TRANSFER.withDeadline(Instant.ofEpochMilli((1L << 48) - 1)),
            TRANSFER,
            TRANSFER.withDeadline(Instant.EPOCH),
            new Operation.LimitGateway(1, GatewayLimits.INITIAL),
            new Operation.ApproveSuspension(1, true, 2),
            new Operation.ApproveCreditLimit(1, 2, 3),
            new Operation.ApproveDeadlines());
    Batch batch = createBatch(operations);

    Batch decoded =
        ContentRows.decodeRows(
                ContentRows.encodeRows(List.of(batch)), operations.size(), 0, 0, true)
            .getFirst();

    assertThat(decoded.getDigest()).isEqualTo(batch.getDigest());
  }

  @Test
  void addsFewBytesForADeadlineThatIsNearThePreviousOne() {
    Instant time = Instant.parse("2027-01-07T17:00:00Z");
    Operation first = TRANSFER.withDeadline(time);

    assertThat(
            countBytes(first, TRANSFER.withDeadline(time.minusSeconds(5)))
                - countBytes(first, TRANSFER))
        .isEqualTo(3);
  }

  private static int countBytes(Operation... operations) {
    return ContentRows.encodeRows(List.of(createBatch(List.of(operations)))).length;
  }

  private static Batch createBatch(List<Operation> operations) {
    return Batch.ofLegacyEntries(
        0,
        0,
        operations.stream()
            .map(
                operation ->
                    new Entry(
                        0,
                        new EntryContent(1, 2, operation),
                        Signature.of(new byte[Signature.LENGTH])))
            .toList());
  }
}
