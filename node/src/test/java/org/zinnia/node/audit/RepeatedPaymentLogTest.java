package org.zinnia.node.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.history.audit.LogVerifier;
import org.zinnia.history.audit.StoredChain;
import org.zinnia.node.TestNetwork;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.storage.FileChainStore;

/** The keys of all seats certify a log whose outcomes break the rules of ids and references. */
class RepeatedPaymentLogTest {
  /** The ledger's own table has dropped the first block by then. */
  private static final int FILLER_BLOCK_COUNT = 200;

  private final TestNetwork network = TestNetwork.generate(4);
  private final Digest chainId = network.genesis().computeChainId();

  @TempDir Path directory;
  private FileChainStore store;
  private MerkleFrontier ancestors = MerkleFrontier.EMPTY;
  private BlockHeader tip;
  private Horizon horizon = Horizon.ZERO;
  private boolean isContentOnly;

  @BeforeEach
  void payFirstOrder() throws IOException {
    store = FileChainStore.open(directory.resolve("data"), chainId);
    commitBlock(FullBlock.createGenesis(chainId));
    commitPayment("first", 1, Outcome.APPLIED);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void acceptsASkippedRepeatAndARejectedDuplicate() throws IOException {
    commitPayment("first", 1, Outcome.SKIPPED_ID_USED);
    commitPayment("second", 1, Outcome.REJECTED_DUPLICATE_REPAYMENT);

    assertThat(verifyLog().entryCount()).isEqualTo(2);
    assertThat(directory.resolve("scratch")).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource({
    "first, 2, APPLIED, false",
    "first, 2, APPLIED, true",
    "second, 1, APPLIED, false",
    "second, 1, APPLIED, true",
    "second, 2, REJECTED_DUPLICATE_REPAYMENT, true",
    "second, 2, SKIPPED_ID_USED, false"
  })
  void refusesAWrongVerdict(String key, long reference, Outcome outcome, boolean lacksSignatures) {
    isContentOnly = lacksSignatures;
    commitPayment(key, reference, outcome);

    assertThatThrownBy(this::verifyLog)
        .hasMessageContaining("entry 0 at height 2 executes with another outcome");
  }

  @Test
  void refusesARepeatThatOnlyTheScratchIndexShows() {
    for (int blockIndex = 1; blockIndex <= FILLER_BLOCK_COUNT; blockIndex++) {
      long high = blockIndex;
      commitItems(
          IntStream.range(0, Batch.MAXIMUM_ENTRY_COUNT)
              .mapToObj(low -> new Group.Item(new EntryId(high, low), new Operation.Cancel()))
              .toList(),
          Outcome.CANCELLED);
    }
    commitPayment("first", 2, Outcome.APPLIED);

    assertThatThrownBy(this::verifyLog)
        .hasMessageContaining("entry 0 at height %d executes with", FILLER_BLOCK_COUNT + 2);
  }

  @Test
  void refusesAHorizonThatTheLedgerHasNotReached() {
    horizon = new Horizon(1, 5);
    commitPayment("second", 2, Outcome.APPLIED);

    assertThatThrownBy(this::verifyLog).hasMessageContaining("height 2 names " + horizon);
  }

  private LogVerifier.Result verifyLog() throws IOException {
    Statement statement = Statement.forBlock(StatementKind.COMMIT, tip);
    byte[] message = statement.createSignedBytes(chainId);
    StoredDocument.COMMIT_CERTIFICATE.saveValue(
        store,
        Certificate.of(
            statement,
            BankSet.of(0, 1, 2, 3),
            bank -> network.banks().get(bank).replicaKey().sign(message)));
    store.sync();
    try (var chain = StoredChain.open(directory.resolve("data"), null, network.genesis())) {
      return LogVerifier.verifyLog(
          chain, Files.createDirectory(directory.resolve("scratch")), _ -> {});
    }
  }

  private void commitPayment(String key, long reference, Outcome outcome) {
    var transfer = new Operation.Transfer(0, 1, 1, new UUID(1, reference));
    commitItems(List.of(new Group.Item(EntryId.fromKey(key), transfer)), outcome);
  }

  private void commitItems(List<Group.Item> items, Outcome outcome) {
    int groupSize = Math.min(items.size(), Group.MAXIMUM_ITEM_COUNT);
    List<Group> groups =
        IntStream.range(0, items.size() / groupSize)
            .parallel()
            .mapToObj(
                index ->
                    Group.sign(
                        chainId,
                        0,
                        Ids.createGatewayId(0, 1),
                        Horizon.ZERO,
                        items.subList(index * groupSize, (index + 1) * groupSize),
                        network.banks().getFirst().gatewayKey()))
            .toList();
    List<Batch> batches = List.of(Batch.of(0, 0, groups));
    byte[] outcomes = new byte[items.size()];
    Arrays.fill(outcomes, outcome.getCode());
    var payload = new EntryPayload(List.of(batches.getFirst().getDigest()), outcomes);
    int resultCount = outcome.isSkipped() ? 0 : items.size();
    var header =
        new BlockHeader(
            chainId,
            0,
            Instance.MAIN,
            1,
            tip.height() + 1,
            tip.computeId().hash(),
            Rank.ZERO,
            Digest.ZERO,
            payload.computeDigest(),
            ResultsTree.build(batches, outcomes).getRoot(),
            resultCount,
            ancestors.computeRoot(),
            tip.entryCount() + resultCount,
            0,
            BlockHeader.CURRENT_RULES,
            1,
            horizon);
    var block = new FullBlock(new Block(header, payload, null), batches);
    commitBlock(isContentOnly ? CompactBlock.encodeContent(block).decodeBlock() : block);
  }

  private void commitBlock(FullBlock block) {
    tip = block.getHeader();
    store.putBlock(tip.computeId(), block);
    store.commitBlock(tip.computeId(), block);
    ancestors = ancestors.appendLeaf(tip.computeId().hashHistoryLeaf());
  }
}
