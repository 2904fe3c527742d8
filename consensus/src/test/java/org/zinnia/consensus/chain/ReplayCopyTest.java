package org.zinnia.consensus.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.consensus.engine.ReplayWait;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.ReplayPreparation;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.UnsignedBatchBuilder;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.hash.Digest;

/** Each displaced block fills one replay block with transfers of one cent. */
class ReplayCopyTest implements BlockSource {
  private static final int BLOCK_ENTRY_COUNT = LedgerLimits.MAXIMUM_REPLAY_BLOCK_ENTRIES;
  private static final int BLOCK_LIMIT = ReplayWait.WINDOW_BLOCK_COUNT + 2;
  private static final int GATEWAY_ID = Ids.createGatewayId(0, 1);
  private static final long PAYER = Ids.createAccountId(0, 0);
  private static final long PAYEE = Ids.createAccountId(0, 1);
  private static final long OPENING_BALANCE = 10_000_000;

  private final Genesis genesis =
      new Genesis(
          "replay",
          IntStream.range(0, 4).mapToObj(ReplayCopyTest::createMember).toList(),
          List.of(new Genesis.Gateway(GATEWAY_ID, createKey(100))),
          List.of(
              new Genesis.AccountRange(PAYER, 2, Currency.parseCode("EUR"), OPENING_BALANCE, 0)));
  private final Digest chainId = genesis.computeChainId();
  private final BlockHeader root = BlockHeader.createRoot(chainId, 0, Instance.MAIN);
  private final Map<BlockId, BlockHeader> headers = new HashMap<>();
  private final AtomicInteger readCount = new AtomicInteger();
  private long amount = 1;

  @Test
  void derivesAsManyBlocksAsTheHeapAllowsAndCanUndoThemAll() {
    Ledger ledger =
        Ledger.fromGenesis(genesis, new CertificateVerifier(chainId, LibraryVerifier.INSTANCE));
    var copy = new ReplayCopy(createPlan(root, BLOCK_LIMIT + 1), ledger, this, BLOCK_LIMIT);

    while (copy.hasMoreWork()) {
      assertThat(copy.tryAdvance(null, Runnable::run)).isTrue();
    }

    assertThat(copy.getBlocks()).hasSize(BLOCK_LIMIT);
    assertThat(ledger.isReplaying()).isTrue();
    assertThat(ledger.getAccount(PAYEE).balance())
        .isEqualTo(OPENING_BALANCE + (long) BLOCK_LIMIT * BLOCK_ENTRY_COUNT);

    copy.getBlocks().reversed().forEach(block -> block.undo(ledger));

    assertThat(ledger.getAccount(PAYEE).balance()).isEqualTo(OPENING_BALANCE);
    assertThat(DerivedBlock.execute(ledger, _ -> {}).getSummary().payload())
        .isEqualTo(copy.getBlocks().getFirst().getSummary().payload());
  }

  /** The winner has an id of the second displaced block, and a reference of the third. */
  @Test
  void findsTheWinnersKeysWhileAnotherThreadReadsAhead() {
    Ledger winner =
        Ledger.fromGenesis(genesis, new CertificateVerifier(chainId, LibraryVerifier.INSTANCE));
    var entries = new UnsignedBatchBuilder(0, Batch.UNKNOWN_ORIGIN, 2, false);
    entries.addTransfer(GATEWAY_ID, -2, 100, PAYER, PAYEE, 1, 0, 0);
    entries.addTransfer(GATEWAY_ID, -9, 0, PAYER, PAYEE, 1, 3, 1);
    winner.executeCertified(entries.buildBatches(), new byte[2], 0, RuleVersion.CURRENT);
    ReplayPlan plan = createPlan(createHeader(root.computeId(), 2), 3);
    var index = new ReplayPreparation(plan, this::getHeader, this);
    Ledger ledger = winner.createCopy(winner.getGatewayKeys());
    var copy = new ReplayCopy(plan, ledger, this, BLOCK_LIMIT);

    assertThat(copy.tryAdvance(index, ForkJoinPool.commonPool()::execute)).isTrue();

    byte[][] expected = new byte[3][BLOCK_ENTRY_COUNT];
    expected[1][100] = Outcome.SKIPPED_ID_USED.getCode();
    expected[2][0] = Outcome.REJECTED_DUPLICATE_REPAYMENT.getCode();
    assertThat(copy.getBlocks().stream().map(block -> block.getSummary().payload().outcomes()))
        .containsExactly(expected);

    copy.getBlocks().get(2).undo(ledger);
    copy.getBlocks().get(1).undo(ledger);
    ledger.prepareReplayReadAhead().run();
    copy.getBlocks().getFirst().undo(ledger);

    for (byte[] outcomes : expected) {
      assertThat(DerivedBlock.execute(ledger, Runnable::run).getSummary().payload().outcomes())
          .isEqualTo(outcomes);
    }
  }

  @Test
  void stopsAWorkerBetweenBlocksAndContinuesWithTheSameBlocks() {
    Ledger ledger = createReplayingLedger(4);
    var unstarted = new ReplayWorker(ledger, Runnable::run);
    assertThat(unstarted.stopDeriving()).isEmpty();
    unstarted.deriveBlocks(ledger.createReplayLookups(), 4);
    assertThat(ledger.getHeight()).isZero();

    var worker = new ReplayWorker(ledger, ForkJoinPool.commonPool()::execute);
    List<BatchLookup> lookups = ledger.createReplayLookups();
    var task = CompletableFuture.runAsync(() -> worker.deriveBlocks(lookups, 4));
    List<DerivedBlock> blocks = new ArrayList<>(worker.stopDeriving());
    task.join();
    assertThat(ledger.getHeight()).isEqualTo(blocks.size());
    while (ledger.isReplaying()) {
      blocks.add(DerivedBlock.execute(ledger, _ -> {}));
    }

    Ledger expected = createReplayingLedger(4);
    assertThat(blocks)
        .hasSize(4)
        .allMatch(
            block ->
                block
                    .getSummary()
                    .payload()
                    .equals(DerivedBlock.execute(expected, _ -> {}).getSummary().payload()));
  }

  @Test
  void withholdsAWorkersLastBlockUntilItIsStopped() {
    Ledger ledger = createReplayingLedger(3);
    var worker = new ReplayWorker(ledger, Runnable::run);

    worker.deriveBlocks(ledger.createReplayLookups(), 10);

    assertThat(ledger.isReplaying()).isFalse();
    assertThat(worker.pollBlocks()).hasSize(2);
    assertThat(worker.pollBlocks()).isEmpty();
    assertThat(worker.stopDeriving()).hasSize(1);
  }

  /** No transfer is funded. The cache holds all of 19 blocks, but not of 21. */
  @ParameterizedTest
  @CsvSource({"19, 0", "21, 2"})
  void readsOnlyTheDeferredEntriesAgainThatExceedTheCache(int blockCount, int expectedReadCount) {
    amount = OPENING_BALANCE + 1;
    Ledger ledger = createReplayingLedger(blockCount);
    IntStream.range(0, blockCount).forEach(_ -> DerivedBlock.execute(ledger, Runnable::run));
    readCount.set(0);

    for (int index = 0; index < blockCount; index++) {
      DerivedBlock block = DerivedBlock.execute(ledger, Runnable::run);
      assertThat(block.getBatches().getLast().getIdHigh(0)).isEqualTo(-index - 1);
      assertThat(block.getSummary().payload().outcomes())
          .containsOnly(Outcome.REJECTED_INSUFFICIENT_FUNDS.getCode());
    }

    assertThat(ledger.isReplaying()).isFalse();
    assertThat(readCount).hasValue(expectedReadCount);
  }

  private Ledger createReplayingLedger(int displacedCount) {
    Ledger ledger =
        Ledger.fromGenesis(genesis, new CertificateVerifier(chainId, LibraryVerifier.INSTANCE));
    ledger.beginEpoch(createPlan(root, displacedCount), this);
    ledger.prepareReplay(Integer.MAX_VALUE);
    return ledger;
  }

  @Override
  public FullBlock getBlock(BlockId id) {
    readCount.incrementAndGet();
    var batches = new UnsignedBatchBuilder(0, Batch.UNKNOWN_ORIGIN, BLOCK_ENTRY_COUNT, false);
    for (int index = 0; index < BLOCK_ENTRY_COUNT; index++) {
      long referenceHigh = index == 0 ? id.height() : 0;
      batches.addTransfer(
          GATEWAY_ID, -id.height(), index, PAYER, PAYEE, amount, referenceHigh, index == 0 ? 1 : 0);
    }
    var payload = new EntryPayload(List.of(), new byte[BLOCK_ENTRY_COUNT]);
    return new FullBlock(new Block(headers.get(id), payload, null), batches.buildBatches());
  }

  @Override
  public @Nullable BlockHeader getHeader(BlockId id) {
    return headers.get(id);
  }

  @Override
  public @Nullable BlockId getCommittedId(long height) {
    return height == 0 ? root.computeId() : null;
  }

  private ReplayPlan createPlan(BlockHeader winner, int displacedCount) {
    BlockId tip = root.computeId();
    while (tip.height() < displacedCount) {
      BlockHeader header = createHeader(tip, BLOCK_ENTRY_COUNT);
      tip = header.computeId();
      headers.put(tip, header);
    }
    return new ReplayPlan(
        winner, List.of(new DisplacedSegment(tip, 0, 0, true)), 0, RuleVersion.CURRENT);
  }

  private BlockHeader createHeader(BlockId parent, int resultCount) {
    long height = parent.height() + 1;
    return new BlockHeader(
        chainId,
        0,
        Instance.MAIN,
        1,
        height,
        parent.hash(),
        Rank.ZERO,
        Digest.ZERO,
        Digest.ZERO,
        Digest.ZERO,
        resultCount,
        Digest.ZERO,
        height * resultCount,
        0,
        RuleVersion.CURRENT.getHeaderFlags(),
        0,
        Horizon.ZERO);
  }

  private static Member createMember(int bank) {
    return new Member(
        "Bank " + bank,
        "BANKZZ0000" + bank,
        createKey(bank),
        new ReplicaIdentity(createKey(10 + bank), createKey(20 + bank), "a:1", "b:1"));
  }

  private static PublicKey createKey(int seed) {
    return PublicKey.of(new Digest(seed, 0, 0, 0).encode());
  }
}
