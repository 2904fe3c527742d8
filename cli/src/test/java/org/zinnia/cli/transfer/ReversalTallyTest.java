package org.zinnia.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReversalDocument;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Epoch 0 forks above height 2. The ledger had forgotten height 1, which has an earlier use of the
 * displaced transfer's key. Replica 0 is faulty. A tally verifies no signature.
 */
class ReversalTallyTest {
  private static final Path VECTORS = Path.of("..", "test-vectors");

  private final ReversalDocument document =
      Documents.read(VECTORS.resolve("valid/reversal-replayed.json"), ReversalDocument.class);
  private final EpochHistory history =
      Documents.appendRecords(
          Documents.readAnchor(VECTORS.resolve("genesis.json")), document.epochRecords());
  private final ReversalTally tally = new ReversalTally(2);

  ReversalTallyTest() throws IOException {}

  @Test
  void listsNoReplayedTransferForAnEarlierRejectionOfItsKey() {
    assertThat(addProof(0, createReceipt(0, 1, 0, Outcome.REJECTED_INSUFFICIENT_FUNDS))).isFalse();
    tally.completeList(0);
    tally.completeList(1);
    assertThat(tally.isComplete()).isFalse();

    tally.completeList(2);

    assertThat(tally.isComplete()).isTrue();
  }

  @Test
  void listsARevertedTransferDespiteAnEarlierPaymentOfItsKey() {
    assertThat(addProof(0, createReceipt(0, 1, 0, Outcome.APPLIED))).isFalse();

    assertThat(addProof(1, createReceipt(1, 5, 1, Outcome.REJECTED_INSUFFICIENT_FUNDS))).isTrue();
  }

  @Test
  void acceptsAReceiptFromBeyondTheRetentionOnlyIfEnoughReplicasAgreeOnIt() {
    Receipt current = createReceipt(1, 9, 3, Outcome.CANCELLED);
    assertThat(addProof(0, createReceipt(1, 20, 10, Outcome.CANCELLED))).isFalse();
    assertThat(addProof(1, current)).isFalse();

    assertThat(addProof(2, current)).isTrue();
  }

  private boolean addProof(int bank, Receipt current) {
    Receipt displaced = createReceipt(0, 3, 1, Outcome.APPLIED);
    return tally.addProof(bank, new ReversalProof(displaced, null, List.of(), current), history);
  }

  private Receipt createReceipt(int epoch, long height, long horizonHeight, Outcome outcome) {
    var transfer =
        new Operation.Transfer(
            Ids.createAccountId(0, 1), Ids.createAccountId(1, 1), 7, new UUID(0, 0));
    var header =
        new BlockHeader(
            history.getChainId(),
            epoch,
            Instance.MAIN,
            1,
            height,
            Digest.ZERO,
            Rank.ZERO,
            Digest.ZERO,
            Digest.ZERO,
            Digest.ZERO,
            1,
            Digest.ZERO,
            height,
            0,
            BlockHeader.CURRENT_RULES,
            0,
            new Horizon(horizonHeight, 0));
    return new Receipt(
        new EntryContent(Ids.createGatewayId(0, 1), EntryId.fromKey("rent"), transfer),
        outcome,
        0,
        List.of(),
        new BlockProof(
            header, null, document.reversal().displacedReceipt().blockProof().certificate()));
  }
}
