package org.zinnia.simulator.faultcases;

import static java.io.OutputStream.nullOutputStream;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.consensus.engine.BlockSlot;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.history.audit.BundleExporter;
import org.zinnia.history.audit.BundleVerifier;
import org.zinnia.history.audit.LogVerifier;
import org.zinnia.history.audit.StoredChain;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.history.branch.ChainSource;
import org.zinnia.history.feed.FeedCursor;
import org.zinnia.history.feed.FeedFilter;
import org.zinnia.history.feed.FeedReader;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.ledger.state.UndoLog;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.adversary.Forgery;
import org.zinnia.simulator.invariant.StoredBlocks;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.SimulatedConsortium;
import org.zinnia.storage.FileChainStore;
import org.zinnia.storage.archive.Archive;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.archive.ObjectStore;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;

/** A recovery moves the content of both branches, and their signatures only afterwards. */
class ContentTransferTest {
  private static final BankSet HONEST = BankSet.of(0, 1, 2, 3);

  private record MapObjectStore(Map<String, byte[]> contents) implements ObjectStore {
    @Override
    public void putObject(String name, Content content) throws IOException {
      try (InputStream input = content.openStream()) {
        contents.put(name, input.readAllBytes());
      }
    }

    @Override
    public String readRange(String name, String version, long offset, byte[] bytes)
        throws IOException {
      if (!contents.containsKey(name)) {
        throw new MissingObjectException(name + " is missing");
      }
      System.arraycopy(contents.get(name), (int) offset, bytes, 0, bytes.length);
      return NEWEST_VERSION;
    }
  }

  private final ScriptedCluster script = TwinFork.createCluster();
  private final TwinFork fork = TwinFork.startFork(script);
  private final Receipt displacedReceipt = saveTransfer(TwinFork.DISPLACED, 0, 30);
  private final BlockId displacedId = getBlockId(displacedReceipt);
  private final BlockId winningId = getBlockId(saveTransfer(TwinFork.WINNER, 1, 40));

  @Test
  void recoversWithoutWholeBlocksAndBackfillsThemAfterARestart() {
    fork.healFork();
    dropWholeBlocks();
    script.runUntilWritable(HONEST, 1);
    script.restartBanks(HONEST);
    script.runUntilWritable(HONEST, 1);

    assertThat(getDisk(TwinFork.WINNER).getBlock(displacedId).isContentOnly()).isTrue();
    assertThat(getDisk(TwinFork.DISPLACED).getBlock(winningId).isContentOnly()).isTrue();
    assertThat(script.getStatus(TwinFork.DISPLACED).signatureGapHeight())
        .isLessThanOrEqualTo(winningId.height());
    assertBothTransfersAreApplied();

    script.removeFilters();
    script.runUntilAll(HONEST, status -> status.signatureGapHeight() == null);
    for (Host host : script.cluster.getHosts(HONEST)) {
      host.getDisk().getBlock(displacedId).verifyStructure();
      host.getDisk().getBlock(winningId).verifyStructure();
    }
  }

  /** The retries are periodic, and alternate between the voters of the block and all peers. */
  @ParameterizedTest
  @CsvSource({"0, 2, 3", "1, 2, 3", "0, 3, 2", "1, 3, 2"})
  void backfillsFromTheOnlyPeerThatServesTheWholeBlock(
      int stoppedVoter, int requester, int holder) {
    fork.healFork();
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() == requester && message instanceof SyncMessage.BlockResponse);
    script.runUntilWritable(HONEST, 1);
    script.runUntil(() -> hasAllSignatures(script.getStatus(holder)));
    assertThat(getDisk(requester).getBlock(winningId).isContentOnly()).isTrue();

    script.getHost(stoppedVoter).crashReplica();
    script.removeFilters();
    script.rewriteMessages(
        fork.firstSide(),
        message ->
            message instanceof SyncMessage.BlockResponse response
                ? new SyncMessage.BlockResponse(response.firstId(), List.of())
                : message);

    script.runUntil(() -> getDisk(requester).hasWholeBlock(winningId));
  }

  @Test
  void reportsTheGapInAnAuditAndInABundleUntilItCloses(@TempDir Path directory) throws IOException {
    fork.healFork();
    dropWholeBlocks();
    script.runUntilWritable(HONEST, 1);
    script.simulation.runFor(3_000);

    try (StoredChain chain = copyChain(directory.resolve("before"))) {
      assertThat(LogVerifier.verifyLog(chain, _ -> {}).contentOnlyCount()).isPositive();
      BundleVerifier.Result bundle = verifyBundle(chain, directory.resolve("first"));
      assertThat(bundle.findings())
          .anyMatch(line -> line.contains("without their entries' signatures"));
      assertThat(bundle.manifest().summary().replayedCount()).isOne();
    }
    script.removeFilters();
    script.runUntilAll(HONEST, ContentTransferTest::hasAllSignatures);
    try (StoredChain chain = copyChain(directory.resolve("after"))) {
      assertThat(LogVerifier.verifyLog(chain, _ -> {}).contentOnlyCount()).isZero();
      BundleVerifier.Result bundle = verifyBundle(chain, directory.resolve("second"));
      assertThat(bundle.findings())
          .noneMatch(line -> line.contains("without their entries' signatures"));
      assertThat(bundle.manifest().summary().replayedCount()).isOne();
    }
  }

  @Test
  void checksTheSignaturesOfReplayedEntriesInTheirDisplacedBlocks(@TempDir Path directory)
      throws IOException {
    fork.recoverCluster();
    script.runUntilAll(HONEST, ContentTransferTest::hasAllSignatures);

    try (StoredChain unsigned = copyChain(directory.resolve("unsigned"), FullBlock::retainResults);
        StoredChain forged =
            copyChain(directory.resolve("forged"), ContentTransferTest::corruptSignatures)) {
      assertThat(LogVerifier.verifyLog(unsigned, _ -> {}).contentOnlyCount()).isPositive();
      assertThatThrownBy(() -> LogVerifier.verifyLog(forged, _ -> {}))
          .isInstanceOf(InvalidDataException.class)
          .hasMessageContaining("the displaced block at height");
    }
  }

  @Test
  void verifiesALogWhoseDisplacedBranchExceedsTheUndoLog(@TempDir Path directory)
      throws IOException {
    var host = script.getHost(TwinFork.DISPLACED);
    int gatewayId = Ids.createAdminId(1);
    int batchEntryCount = UndoLog.RETAINED_ACTION_COUNT / UndoLog.RETAINED_BLOCK_COUNT + 1;
    for (long index = 0; index < UndoLog.RETAINED_BLOCK_COUNT + 2; index++) {
      long endSequence = (index + 1) * batchEntryCount;
      Entries.submitEntries(
          host,
          LongStream.range(index * batchEntryCount, endSequence)
              .mapToObj(
                  sequence ->
                      new EntryContent(
                          gatewayId,
                          sequence,
                          new Operation.OpenAccount(
                              Ids.createAccountId(
                                  1, SimulatedConsortium.ACCOUNTS_PER_BANK + (int) sequence),
                              Currency.parseCode("EUR"))))
              .map(content -> Entries.signEntry(host, 0, content))
              .toList());
      script.runUntil(() -> host.getDisk().findEntryHeight(gatewayId, endSequence - 1) >= 0);
    }
    fork.recoverCluster();
    script.runUntilAll(HONEST, ContentTransferTest::hasAllSignatures);

    try (StoredChain chain = copyChain(directory)) {
      assertThat(LogVerifier.verifyLog(chain, _ -> {}).epoch()).isOne();
    }
  }

  @Test
  void exportsABundleFromAnObjectStoreAndNoneIfItsObjectIsLost(@TempDir Path directory)
      throws IOException {
    fork.recoverCluster();
    script.runUntilAll(HONEST, ContentTransferTest::hasAllSignatures);
    Path data = directory.resolve("data");
    try (StoredChain chain = copyChain(data)) {
      chain.store().sealSegment();
    }
    var objects = new MapObjectStore(new HashMap<>());
    var bucket = new ArchiveLocation.Bucket(objects);
    new Archive(new Disk(FaultInjector.NONE), bucket)
        .prepareMove(data.resolve("log/0000000000.log"))
        .run();
    EpochHistory history = script.getHead(TwinFork.DISPLACED).history();

    try (var chain = new StoredChain(FileChainStore.openReadOnly(data, bucket), history, history)) {
      var bundle = verifyBundle(chain, directory.resolve("first"));
      assertThat(bundle.manifest().summary().replayedCount()).isOne();
    }
    objects.contents.clear();
    try (var chain = new StoredChain(FileChainStore.openReadOnly(data, bucket), history, history)) {
      assertThatThrownBy(
              () -> new BundleExporter(chain, 0).writeBundle(nullOutputStream(), _ -> {}))
          .isInstanceOfAny(DataUnavailableException.class, UncheckedIOException.class);
    }
  }

  @Test
  void servesContentToAnEmptyReplicaIfNoPeerHasTheWholeBlock() {
    fork.healFork();
    dropWholeBlocks();
    script.runUntilWritable(HONEST, 1);
    script.restartWithDisk(1, new MemoryDisk(getDisk(1).getSignerState()));
    script.dropMessages(
        (sender, _, message) ->
            sender.getBank() == TwinFork.WINNER && message instanceof SyncMessage.ContentResponse);
    script.runUntilWritable(HONEST, 1);

    assertThat(getDisk(1).getBlock(winningId).isContentOnly()).isTrue();
    assertBothTransfersAreApplied();
  }

  /** The download for the receipt's certificate, of a closed epoch, gets the header first. */
  @Test
  void acceptsTheContentOfADisplacedBlockWhoseReceiptIsPresented() {
    fork.healFork();
    dropWholeBlocks();
    script.runUntilWritable(HONEST, 1);
    List<BlockId> ids = StoredBlocks.listDisplacedBlocks(script.cluster);
    // With a snapshot after the replay, the restart begins no recovery.
    long height = script.getHeight(1);
    script.runUntil(
        () ->
            getDisk(1).loadSnapshot() != null
                && getDisk(1).loadSnapshot().snapshot().getHeight() > height);
    ids.forEach(getDisk(1)::corruptBlock);
    script.simulation.runFor(2_000);
    BlockId certifiedId = displacedReceipt.blockProof().certificate().getBlockId();
    assertThat(ids.getFirst()).isNotEqualTo(certifiedId);
    var hasHeader = new AtomicBoolean();
    script.dropMessages(
        (_, receiver, message) -> {
          if (receiver.getBank() == 1 && message instanceof SyncMessage.HeaderResponse response) {
            hasHeader.compareAndSet(false, response.tip().equals(certifiedId));
            return !hasHeader.get();
          }
          return false;
        });
    script.restartBanks(BankSet.of(1));
    assertThat(getDisk(1).hasBlock(displacedId)).isFalse();
    script.cluster.presentReceipt(script.getHost(1), displacedReceipt);

    script.runUntil(() -> getDisk(1).hasBlock(displacedId));

    assertThat(getDisk(1).getBlock(displacedId).isContentOnly()).isTrue();
  }

  @Test
  void asksASecondHolderBeforeTheTimeoutOfASilentOne() {
    List<Long> requestMillis = new ArrayList<>();
    List<Integer> holders = new ArrayList<>();
    fork.healFork();
    script.dropMessages(
        (sender, receiver, message) -> {
          boolean isNeeded =
              sender.getBank() == TwinFork.DISPLACED
                  && message instanceof SyncMessage.ContentRequest request
                  && request.ids().contains(winningId);
          if (isNeeded) {
            requestMillis.add(script.simulation.getTimeMillis());
            holders.add(receiver.getBank());
          }
          return isNeeded && holders.size() == 1;
        });
    script.runUntil(() -> getDisk(TwinFork.DISPLACED).hasBlock(winningId));

    assertThat(holders.get(1)).isNotEqualTo(holders.getFirst());
    assertThat(requestMillis.get(1) - requestMillis.getFirst())
        .isLessThan(Timeouts.of(ClusterOptions.DEFAULT_CONFIG, 0).getRequestMillis());
  }

  @Test
  void proposesOnlyTheHeadersOfReplayBlocks() {
    fork.healFork();
    List<Block> replayBlocks = new ArrayList<>();
    script.dropMessages(
        (_, _, message) -> {
          if (message instanceof OrderingMessage.Proposal(Block block, _)
              && block.header().hasFlag(BlockHeader.REPLAY)) {
            replayBlocks.add(block);
          }
          return false;
        });
    script.runUntilWritable(HONEST, 1);

    assertThat(replayBlocks)
        .isNotEmpty()
        .allMatch(block -> block.payload().equals(EntryPayload.EMPTY));
    assertBothTransfersAreApplied();
  }

  @Test
  void derivesTheCommittedReplayOnAReplicaThatReconcilesLate() {
    int late = TwinFork.DISPLACED;
    fork.healFork();
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() == late
                && (message instanceof SyncMessage.ContentResponse
                    || message instanceof SyncMessage.BlockResponse));
    script.runUntilWritable(HONEST.subtract(BankSet.of(late)), 1);
    long replayHeight = script.getDecision(0).winner().height() + 1;
    BlockId replayId = getDisk(TwinFork.WINNER).getCommittedId(replayHeight);
    // At this distance a replica only catches up, and validates no proposal.
    script.runUntil(
        () -> script.getHeight(TwinFork.WINNER) > replayHeight + BlockSlot.PIPELINE_WINDOW + 1);
    script.removeFilters();
    List<BlockId> requestedIds = new ArrayList<>();
    script.dropMessages(
        (_, _, message) -> {
          if (message instanceof SyncMessage.ContentRequest request) {
            requestedIds.addAll(request.ids());
          }
          return false;
        });

    script.runUntilWritable(HONEST, 1);

    assertThat(getDisk(late).getHeader(replayId).hasFlag(BlockHeader.REPLAY)).isTrue();
    assertThat(requestedIds).contains(winningId).doesNotContain(replayId);
    getDisk(late).getBlock(replayId).verifyStructure();
    assertBothTransfersAreApplied();
  }

  @Test
  void executesTheWinnerBeforeTheDecisionWithoutChangingTheCommittedState() {
    fork.healFork();
    script.dropMessages(
        (_, _, message) ->
            ScriptedCluster.hasVote(
                message,
                vote -> vote.instance() == Instance.EPOCH_CHANGE && vote.kind().isBlockVote()));
    script.runUntil(() -> getDisk(TwinFork.DISPLACED).hasBlock(winningId));
    script.simulation.runFor(3_000);

    // No peer has asked for this block, so only an execution can have read it.
    assertThat(getDisk(TwinFork.DISPLACED).wasRead(winningId)).isTrue();
    assertThat(script.getStatus(TwinFork.DISPLACED).epoch()).isZero();
    assertThat(getDisk(TwinFork.DISPLACED).getCommittedId(displacedId.height()))
        .isEqualTo(displacedId);

    script.removeFilters();
    script.runUntilWritable(HONEST, 1);
    assertBothTransfersAreApplied();
  }

  @Test
  void indexesTheFirstDisplacedBlocksBeforeTheLastOneArrives() {
    List<BlockId> ids = new ArrayList<>();
    for (int sequence = 1; sequence <= 5; sequence++) {
      var content = Entries.createTransfer(Ids.createGatewayId(0, 1), sequence, 1, 5);
      ids.add(
          Entries.saveEntry(script, TwinFork.DISPLACED, content).blockProof().header().computeId());
    }
    BlockId lastId = ids.removeLast();
    fork.healFork();
    script.rewriteMessages(
        fork.secondSide(), message -> removeBlocksAbove(lastId.height() - 1, message));
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() == TwinFork.WINNER
                && message instanceof SyncMessage.ContentRequest request
                && request.ids().stream().anyMatch(ids::contains));

    // This replica serves none of these blocks, and its replay cannot begin.
    script.runUntil(() -> ids.stream().allMatch(getDisk(TwinFork.WINNER)::wasRead));

    assertThat(getDisk(TwinFork.WINNER).hasBlock(lastId)).isFalse();
    script.removeFilters();
    script.runUntilWritable(HONEST, 1);
    assertBothTransfersAreApplied();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 8, 13, 21, 34, 55})
  void losesNothingIfTheLosingSideCrashesDuringTheRecovery(int stepCount) {
    fork.healFork();
    script.runUntil(() -> getDisk(TwinFork.DISPLACED).hasBlock(winningId));
    script.simulation.runFor(20L * stepCount);
    script.restartBanks(fork.secondSide());
    script.runUntilWritable(HONEST, 1);

    assertBothTransfersAreApplied();
    script.runUntilAll(HONEST, ContentTransferTest::hasAllSignatures);
  }

  @Test
  void keepsReadsStaleWhileTheCertificateOfALateReplicaPrecedesTheReplay() {
    int late = 1;
    fork.healFork();
    script.getHost(late).crashReplica();
    script.runUntilWritable(HONEST.subtract(BankSet.of(late)), 1);
    long heldHeight = script.getHeight(TwinFork.WINNER) + 1;
    script.runUntil(() -> script.getHeight(TwinFork.WINNER) > heldHeight + 5);
    script.rewriteMessages(HONEST, message -> removeBlocksAbove(heldHeight, message));
    script.getHost(late).startReplica();
    script.runUntil(() -> script.getHeight(late) == heldHeight);
    script.simulation.runFor(1_000);

    assertThat(script.getHeight(late)).isEqualTo(heldHeight);
    assertThat(script.getHead(late).isStale()).isTrue();

    script.removeFilters();
    script.runUntilWritable(HONEST, 1);
    assertBothTransfersAreApplied();
  }

  private static Message removeBlocksAbove(long height, Message message) {
    return switch (message) {
      case SyncMessage.BlockResponse(BlockId firstId, List<FullBlock> blocks) ->
          new SyncMessage.BlockResponse(
              firstId,
              blocks.stream().filter(block -> block.getHeader().height() <= height).toList());
      case SyncMessage.ContentResponse(var firstId, var blocks, var references) ->
          new SyncMessage.ContentResponse(
              firstId,
              blocks.stream()
                  .filter(block -> block.getBlock().header().height() <= height)
                  .toList(),
              references);
      default -> message;
    };
  }

  @Test
  void keepsTheResultsTreesOfARecentForkThroughACollection() {
    fork.recoverCluster();
    ResultReader reader = new ResultReader(getDisk(TwinFork.WINNER));
    assertThat(reader.isAboveRecentFork(winningId.height())).isFalse();
    reader.followHead(script.getHead(TwinFork.WINNER));
    var tree = new WeakReference<>(reader.scanCommittedBlock(winningId.height()).getTree());

    System.gc();

    assertThat(reader.scanCommittedBlock(winningId.height()).getTree()).isSameAs(tree.get());
    assertThat(reader.isAboveRecentFork(winningId.height())).isTrue();
    assertThat(reader.isAboveRecentFork(0)).isFalse();
  }

  @Test
  void endsAFeedBatchAfterASlowObjectRead(@TempDir Path data) throws IOException {
    fork.recoverCluster();
    script.runUntilAll(HONEST, ContentTransferTest::hasAllSignatures);
    MemoryDisk disk = getDisk(TwinFork.WINNER);
    ChainHead head = script.getHead(TwinFork.WINNER);
    try (var store = FileChainStore.open(data, head.history().getChainId())) {
      for (long height = 0; height <= disk.getCommittedTip().height(); height++) {
        store.commitBlock(disk.getCommittedId(height), disk.getCommittedBlock(height));
        if (height == 1) {
          store.sealSegment();
        }
      }
      StoredBlocks.listDisplacedBlocks(script.cluster)
          .forEach(id -> store.putBlock(id, disk.getBlock(id)));
    }
    var slowContents =
        new HashMap<String, byte[]>() {
          @Override
          public byte[] get(Object name) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(600));
            return super.get(name);
          }
        };
    var bucket = new ArchiveLocation.Bucket(new MapObjectStore(slowContents));
    new Archive(new Disk(FaultInjector.NONE), bucket)
        .prepareMove(data.resolve("log/0000000000.log"))
        .run();

    try (var store = FileChainStore.openReadOnly(data, bucket)) {
      var chain =
          new ChainSource() {
            @Override
            public FileChainStore getStore() {
              return store;
            }

            @Override
            public ResultReader getResults() {
              return new ResultReader(store);
            }

            @Override
            public CompletableFuture<Boolean> runOnCore(Consumer<Replica> task) {
              return CompletableFuture.completedFuture(true);
            }
          };
      var feed =
          new FeedReader(
              chain, new BranchRegistry(chain), new FeedFilter(1, true), FeedCursor.createStart(0));
      for (int count = 0; count < 10 && feed.getCursor().position().height() == 0; count++) {
        feed.readBatch(head);
      }
      assertThat(feed.getCursor().position().height()).isOne();
    }
  }

  private static FullBlock corruptSignatures(FullBlock block) {
    return new FullBlock(
        block.block(), block.batches().stream().map(Forgery::corruptBatch).toList());
  }

  /** Copies the blocks of a replica of the losing side to files. */
  private StoredChain copyChain(Path directory) throws IOException {
    return copyChain(directory, UnaryOperator.identity());
  }

  private StoredChain copyChain(Path directory, UnaryOperator<FullBlock> changeDisplacedBlock)
      throws IOException {
    MemoryDisk disk = getDisk(TwinFork.DISPLACED);
    EpochHistory history = script.getHead(TwinFork.DISPLACED).history();
    FileChainStore store = FileChainStore.open(directory, history.getChainId());
    for (long height = 0; height <= disk.getCommittedTip().height(); height++) {
      store.commitBlock(disk.getCommittedId(height), disk.getCommittedBlock(height));
    }
    StoredBlocks.listDisplacedBlocks(script.cluster)
        .forEach(id -> store.putBlock(id, changeDisplacedBlock.apply(disk.getBlock(id))));
    store.putDocument(
        StoredDocument.COMMIT_CERTIFICATE.name(),
        disk.getDocument(StoredDocument.COMMIT_CERTIFICATE.name()));
    return new StoredChain(store, history, history);
  }

  private BundleVerifier.Result verifyBundle(StoredChain chain, Path scratchDirectory)
      throws IOException {
    var output = new ByteArrayOutputStream();
    new BundleExporter(chain, 0).writeBundle(output, _ -> {});
    var anchor = script.cluster.getGenesisHistory();
    return BundleVerifier.verifyBundle(
        new ByteArrayInputStream(output.toByteArray()),
        anchor,
        anchor,
        scratchDirectory,
        _ -> {},
        _ -> {});
  }

  private static boolean hasAllSignatures(ReplicaStatus status) {
    return status.signatureGapHeight() == null;
  }

  private void dropWholeBlocks() {
    script.dropMessages(
        (_, _, message) ->
            message instanceof SyncMessage.BlockResponse response
                && response.blocks().stream()
                    .anyMatch(
                        block ->
                            List.of(winningId, displacedId)
                                .contains(block.getHeader().computeId())));
  }

  private void assertBothTransfersAreApplied() {
    for (Host host : script.cluster.getHosts(HONEST)) {
      assertThat(Entries.getCreditedAmount(host, 2)).isEqualTo(70);
    }
  }

  private Receipt saveTransfer(int replica, int payerBank, long amount) {
    return Entries.saveEntry(
        script, replica, Entries.createTransfer(Ids.createGatewayId(payerBank, 1), 0, 2, amount));
  }

  private static BlockId getBlockId(Receipt receipt) {
    return receipt.blockProof().header().computeId();
  }

  private MemoryDisk getDisk(int bank) {
    return script.getHost(bank).getDisk();
  }
}
