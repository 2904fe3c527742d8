package org.zinnia.consensus.chain;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.Environment;
import org.zinnia.consensus.api.PaymentWindow;
import org.zinnia.consensus.batch.BatchPool;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.engine.ReplayWait;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.protocol.hash.MerkleTree;

/**
 * Keeps the ledger at the head of one chain: the committed chain and then a stack of speculative
 * blocks. Switching branches undoes the stack down to the shared block.
 *
 * <p>In a recovery the ledger can be ahead of the head: by derived replay blocks, or by a winner
 * that a {@link RecoveryPreview} has executed.
 */
public final class Executor {
  /** A rewind holds its blocks in memory and executes them in one step: about 70 MB and 0.4 s. */
  static final int REWIND_ENTRY_COUNT = 600_000;

  private static final int REWIND_BLOCK_COUNT = 1_024;

  /** About 0.5 s. The key table evicts committed blocks only between two workers. */
  private static final int WORKER_BLOCK_COUNT = 48;

  private final ReplicaContext context;
  private final ChainStore store;
  private final BatchPool pool;
  private final BlockFetcher fetcher;
  private final ReplayLookups replayLookups;
  private final ArrayDeque<ExecutedBlock> speculativeBlocks = new ArrayDeque<>();

  /** The replay blocks that the ledger has executed above the head. */
  private final ArrayDeque<DerivedBlock> derivedBlocks = new ArrayDeque<>();

  private final LedgerSnapshot genesisSnapshot;

  /** Use {@link #getLedger} unless {@link #worker} is known to be null. */
  private Ledger ledger;

  private @Nullable ReplayWorker worker;

  /** The core then derives one block, so that frequent reads cannot stop the replay. */
  private boolean hasWorkerFailed;

  private ReplayGuard replayGuard;
  private BlockId committedId;
  private BlockHeader committedHeader;
  private MerkleFrontier committedHistory;
  private long committedForgottenHeight;
  private long snapshotHeight;
  private @Nullable String divergence;

  /** The winner whose state the ledger has, until its last block is pushed. */
  private @Nullable Branch executedWinner;

  /** Starts at the genesis block, without touching the store. */
  public Executor(ReplicaContext context, BatchPool pool, BlockFetcher fetcher) {
    this.context = context;
    this.pool = pool;
    store = context.getStore();
    this.fetcher = fetcher;
    replayLookups = new ReplayLookups(context.getEnvironment());
    replayGuard = new ReplayGuard(store, fetcher);
    ledger =
        Ledger.fromGenesis(
            context.getHistory().getGenesis(),
            context.getVerifier(),
            context.getEnvironment().getKeyTableLimits());
    ledger.setPaymentIndex(store.getPaymentIndex());
    ledger.retainUnindexedKeys();
    genesisSnapshot = ledger.takeSnapshot();
    committedHeader = context.getHistory().getStartHeader(0);
    committedId = committedHeader.computeId();
    committedHistory = MerkleFrontier.EMPTY.appendLeaf(committedId.hashHistoryLeaf());
  }

  /**
   * Returns the ledger at the head. Only this class and a block's builder may change it. This stops
   * a {@link ReplayWorker}, so frequent callers use the next methods.
   */
  public Ledger getLedger() {
    stopWorker();
    return ledger;
  }

  public int getLedgerEpoch() {
    return worker == null ? ledger.getEpoch() : worker.epoch;
  }

  /** Returns whether a replay block is still to be derived. */
  public boolean isDerivingReplay() {
    return worker != null || ledger.isReplaying();
  }

  public boolean isReplayPrepared() {
    return worker != null || ledger.isReplayPrepared();
  }

  public long getReplayBlocksRemaining() {
    return worker == null ? ledger.getReplayBlocksRemaining() : worker.remainingBlockCount;
  }

  public LedgerSnapshot getGenesisSnapshot() {
    return genesisSnapshot;
  }

  public BlockId getCommittedId() {
    return committedId;
  }

  public BlockHeader getCommittedHeader() {
    return committedHeader;
  }

  /** Returns which groups can execute after the committed tip. */
  public PaymentWindow getPaymentWindow(long finalHeight) {
    return new PaymentWindow(
        committedHeader.getHorizon(), committedForgottenHeight, isUpgradeFinal(finalHeight));
  }

  /**
   * Returns whether this replica can decide which ids and references are used. Otherwise it follows
   * certified blocks by their outcomes.
   */
  public boolean hasCompleteIndex() {
    return store.getPaymentIndex().getStatus().isComplete(committedForgottenHeight)
        && (worker != null || ledger.canDecideIds());
  }

  /**
   * Returns whether the block after the head may have entries. An epoch's start counts as final.
   */
  public boolean isUpgradeFinal(long finalHeight) {
    long upgradeHeight = worker == null ? ledger.getUpgradeHeight() : worker.upgradeHeight;
    long startHeight = context.getHistory().getStartHeader(getLedgerEpoch()).height();
    // A chain whose first block is of version 4 has no upgrade.
    return upgradeHeight == 0
        ? getLedger().getHeight() == 0
        : upgradeHeight <= Math.max(1, Math.max(finalHeight, startHeight));
  }

  /** Returns why local execution disagrees with a certificate, or null. */
  public @Nullable String getDivergence() {
    return divergence;
  }

  public void recordDivergence(String reason) {
    divergence = reason;
  }

  public Stream<FullBlock> streamSpeculativeBlocks() {
    return speculativeBlocks.stream().map(ExecutedBlock::block);
  }

  /** Returns by how much block time the head is ahead of the lowest uncommitted block. */
  public long getUncommittedMillis() {
    return speculativeBlocks.isEmpty()
        ? 0
        : getHeadHeader().timestampMillis()
            - speculativeBlocks.getFirst().block().getHeader().timestampMillis();
  }

  /** Returns whether the replay queue is not empty as of the committed tip. */
  public boolean isReplaying() {
    return isReplayingAtHead()
        || (!speculativeBlocks.isEmpty()
            && speculativeBlocks.getFirst().block().getHeader().hasFlag(BlockHeader.REPLAY));
  }

  /** Returns whether the next block on the head is a replay block. */
  public boolean isReplayingAtHead() {
    return !derivedBlocks.isEmpty() || isDerivingReplay();
  }

  /** Returns whether the ledger is in the current epoch. */
  boolean isReconciled() {
    return getLedgerEpoch() == context.getEpoch();
  }

  BlockId getHeadId() {
    return speculativeBlocks.isEmpty() ? committedId : speculativeBlocks.getLast().id();
  }

  BlockHeader getHeadHeader() {
    return speculativeBlocks.isEmpty()
        ? committedHeader
        : speculativeBlocks.getLast().block().getHeader();
  }

  MerkleFrontier getHeadHistory() {
    return speculativeBlocks.isEmpty() ? committedHistory : speculativeBlocks.getLast().history();
  }

  /** Returns whether the uncommitted head had every check, of which a replay block needs none. */
  boolean isHeadValidated() {
    ExecutedBlock head = speculativeBlocks.getLast();
    return head.results() != null || head.block().getHeader().hasFlag(BlockHeader.REPLAY);
  }

  /** Returns the lowest height to which the ledger can be undone. */
  long getUndoLimit() {
    return Math.max(snapshotHeight, getLedger().getUndoLimit());
  }

  /** Returns whether {@code id} is the committed tip or a speculative block. */
  boolean isExecuted(BlockId id) {
    for (Iterator<ExecutedBlock> blocks = speculativeBlocks.descendingIterator();
        blocks.hasNext(); ) {
      BlockId executedId = blocks.next().id();
      if (executedId.height() <= id.height()) {
        return executedId.equals(id);
      }
    }
    return committedId.equals(id);
  }

  /** Restarts from {@code snapshot}, the state after the committed block with {@code header}. */
  void loadSnapshot(LedgerSnapshot snapshot, BlockHeader header) {
    ledger = loadLedger(snapshot, getLedger().getGatewayKeys());
    ledger.retainUnindexedKeys();
    replayGuard = new ReplayGuard(store, fetcher);
    derivedBlocks.clear();
    executedWinner = null;
    speculativeBlocks.clear();
    snapshotHeight = header.height();
    divergence = null;
    setCommittedHeader(header);
  }

  /** {@code snapshot} is the state after a committed block. */
  Ledger loadLedger(LedgerSnapshot snapshot, GatewayKeys keys) {
    Ledger loaded =
        Ledger.fromSnapshot(
            snapshot, context.getVerifier(), keys, context.getEnvironment().getKeyTableLimits());
    loaded.setPaymentIndex(store.getPaymentIndex());
    loaded.setIndexedHeight(snapshot.getHeight());
    return loaded;
  }

  /** Call this once the store has committed the tip, and so has indexed it. */
  void markTipIndexed() {
    if (worker == null) {
      ledger.setKeyLimits(context.getEnvironment().getKeyTableLimits());
      ledger.setIndexedHeight(committedId.height());
    }
  }

  /**
   * Starts the epoch after the committed tip, which is the winner of {@code record}. Returns false
   * while a block that the replay needs is being fetched.
   */
  boolean tryBeginEpoch(EpochRecord record) {
    undoUncommittedBlocks();
    return replayGuard.tryRunStep(
        () ->
            ledger.beginEpoch(
                record, context.getHistory(), new ReplaySource(store, fetcher::getCommittedId)));
  }

  /** Starts the epoch after the committed tip with the replay that was prepared for its record. */
  void beginEpoch(ReplayCopy replay) {
    replaceLedger(replay.getLedger());
    markTipIndexed();
    replay.pollNewBlocks().forEach(this::hashInBackground);
    derivedBlocks.addAll(replay.getBlocks());
  }

  /**
   * Makes {@code fork} the committed tip, and takes the state after {@code winner}. The blocks
   * between them are then pushed without being executed.
   */
  void adoptWinner(Ledger winnerLedger, Branch winner, BlockHeader fork) {
    replaceLedger(winnerLedger);
    executedWinner = winner.getHeight() > fork.height() ? winner : null;
    snapshotHeight = winner.getHeight();
    setCommittedHeader(fork);
  }

  /** Returns how many uncommitted replay blocks this replica derives, proposes and votes for. */
  int getReplayBlockLimit() {
    return ReplayCopy.getBlockLimit(context.getEnvironment().getHeapBudget());
  }

  /** Returns whether deriving a replay block reads the payment index, and so is slow. */
  boolean isReplayReadingIndex() {
    return replayLookups.getLastLookupEpoch() == getLedgerEpoch();
  }

  /** Executes replay blocks ahead of the proposals. Returns whether more work is ready at once. */
  boolean deriveReplayBlocks() {
    if (worker != null) {
      worker.pollBlocks().forEach(this::addDerivedBlock);
      return false;
    }
    return divergence == null
        && ledger.isReplaying()
        && ledger.isReplayPrepared()
        && hasCompleteIndex()
        && countDerivableBlocks() > 0
        && replayGuard.tryRunStep(ledger::getReplayBatches)
        && tryDeriveBlocks();
  }

  /**
   * Returns the replay block that follows the head, or null until workers have derived and hashed
   * it. {@link #prepareNextBlock} has succeeded.
   */
  @Nullable DerivedBlock pollNextReplayBlock() {
    if (derivedBlocks.isEmpty() && worker == null) {
      tryDeriveBlocks();
    }
    DerivedBlock next = derivedBlocks.peekFirst();
    return next != null && next.isHashed() ? next : null;
  }

  /** Returns null unless the ledger has executed the replay block above the head at that height. */
  @Nullable DerivedBlock findDerivedBlock(long height) {
    return derivedBlocks.stream().skip(height - getHeadId().height() - 1).findFirst().orElse(null);
  }

  /**
   * Returns the height up to which blocks are executed and hashed, as far as a leader must propose.
   */
  long getDerivedHeight() {
    return Math.min(
        getHeadId().height()
            + derivedBlocks.stream()
                .limit(ReplayWait.WINDOW_BLOCK_COUNT)
                .takeWhile(DerivedBlock::isHashed)
                .count(),
        committedId.height() + ReplayWait.WINDOW_BLOCK_COUNT);
  }

  void hashInBackground(DerivedBlock block) {
    context.getEnvironment().runInBackground(block::getSummary, _ -> {});
  }

  /**
   * Returns whether the ledger can execute a block on the head. It cannot while a block that the
   * replay needs is being fetched.
   */
  boolean prepareNextBlock() {
    return !derivedBlocks.isEmpty()
        || worker != null
        || !ledger.isReplaying()
        || replayGuard.tryRunStep(ledger::getReplayBatches);
  }

  /** Returns whether it took a step of {@link Ledger#prepareReplay}. */
  boolean prepareReplay(int entryCount) {
    return !isReplayPrepared() && replayGuard.tryRunStep(() -> ledger.prepareReplay(entryCount));
  }

  /** Undoes the speculative blocks above {@code height}. */
  void undoAbove(long height) {
    while (!speculativeBlocks.isEmpty() && getHeadId().height() > height) {
      ExecutedBlock executed = speculativeBlocks.removeLast();
      FullBlock block = executed.block();
      // The next leader's replay block at this height has the same entries.
      if (executed.derived() != null) {
        derivedBlocks.addFirst(executed.derived());
      } else if (block.getHeader().hasFlag(BlockHeader.REPLAY)) {
        derivedBlocks.addFirst(
            new DerivedBlock(
                block.batches(),
                block.getOutcomes(),
                RuleVersion.of(block.getHeader()),
                block.getHeader().horizon()));
        hashInBackground(derivedBlocks.getFirst());
      } else {
        getLedger().undo(block.batches(), block.getOutcomes());
      }
      pool.onBlockUndone(block);
    }
  }

  /**
   * Executes a stored block on top of its executed parent. Returns false if it is unreadable, is of
   * another epoch than the ledger, or diverges, and while {@link #prepareNextBlock} does.
   */
  boolean executeStoredBlock(BlockId id, boolean needsSnapshot) {
    FullBlock block = divergence == null ? store.getBlock(id) : null;
    // After a crash, the log can still hold blocks of a closed epoch above that epoch's winner.
    if (block == null || block.getHeader().epoch() != getLedgerEpoch()) {
      return false;
    }
    undoAbove(id.height() - 1);
    if (derivedBlocks.isEmpty()) {
      stopWorker();
    }
    if (!prepareNextBlock()) {
      return false;
    }
    if (!block.getHeader().historyRoot().equals(getHeadHistory().computeRoot())) {
      divergence = "the certified block at height " + id.height() + " has a wrong history root";
      return false;
    }
    boolean isAhead = executedWinner != null;
    if (!tryApplyBlock(id, block)) {
      divergence = "local execution disagrees with the certified block at height " + id.height();
      return false;
    }
    pushBlock(id, block, null, needsSnapshot && !isAhead);
    return true;
  }

  /** Records the block that follows the head, which the ledger has executed. */
  void pushBlock(BlockId id, FullBlock block, @Nullable MerkleTree results, boolean needsSnapshot) {
    DerivedBlock derived = derivedBlocks.pollFirst();
    LedgerSnapshot snapshot =
        needsSnapshot && block.getHeader().isCheckpoint() ? getLedger().takeSnapshot() : null;
    speculativeBlocks.addLast(
        new ExecutedBlock(
            id,
            block,
            getHeadHistory().appendLeaf(id.hashHistoryLeaf()),
            results,
            snapshot,
            findForgottenHeight(block.getHeader()),
            derived));
    pool.onBlockExecuted(block);
  }

  /** Makes the lowest speculative block the committed tip. */
  ExecutedBlock commitLowestBlock() {
    ExecutedBlock executed = speculativeBlocks.removeFirst();
    committedId = executed.id();
    committedHeader = executed.block().getHeader();
    committedHistory = executed.history();
    committedForgottenHeight = executed.forgottenHeight();
    pool.onBlockCommitted(executed.block());
    fetcher.recordCommittedBlock(executed.id(), executed.block());
    return executed;
  }

  /** Undoes the committed tip, which is {@code block}. */
  void undoCommittedBlock(FullBlock block, BlockHeader parent) {
    undoUncommittedBlocks();
    ledger.undo(block.batches(), block.getOutcomes());
    setCommittedHeader(parent);
  }

  /**
   * Makes the committed block {@code target} the tip by executing forward from {@code checkpoint},
   * which after a long fork costs less than undoing. Does nothing if it does not, if a block is
   * unreadable, or if the heap has no room for the pages that this copies.
   */
  void rewindFromCheckpoint(CertifiedSnapshot checkpoint, BlockHeader target) {
    BlockId checkpointId = checkpoint.checkpoint().getBlockId();
    BlockHeader start =
        Branch.isCommitted(store, checkpointId) ? store.getHeader(checkpointId) : null;
    if (start == null
        || !context.getEnvironment().getHeapBudget().canCopyState()
        || divergence != null
        || start.epoch() != getLedgerEpoch()
        || start.height() > target.height()
        || target.height() - start.height() > REWIND_BLOCK_COUNT
        || target.entryCount() - start.entryCount()
            >= Math.min(REWIND_ENTRY_COUNT, committedHeader.entryCount() - target.entryCount())) {
      return;
    }
    List<FullBlock> blocks = new ArrayList<>();
    for (long height = start.height() + 1; height <= target.height(); height++) {
      FullBlock block = store.getCommittedBlock(height);
      if (block == null) {
        return;
      }
      blocks.add(block);
    }
    undoAbove(committedId.height());
    loadSnapshot(checkpoint.snapshot(), target);
    blocks.forEach(block -> ledger.executeCertified(block));
    snapshotHeight = start.height();
    setCommittedHeader(target);
    markTipIndexed();
  }

  /** Returns false, and leaves the ledger as it is, unless it gives the block's outcomes. */
  private boolean tryApplyBlock(BlockId id, FullBlock block) {
    Branch winner = executedWinner;
    if (winner != null) {
      executedWinner = id.height() < winner.getHeight() ? winner : null;
      return winner.contains(id);
    }
    if (!derivedBlocks.isEmpty()) {
      return derivedBlocks.getFirst().getSummary().payload().equals(block.block().payload());
    }
    byte[] outcomes = ledger.executeCertified(block);
    boolean isEqual = Arrays.equals(outcomes, block.getOutcomes());
    if (!isEqual) {
      ledger.undo(block.batches(), outcomes);
    }
    return isEqual;
  }

  private int countDerivableBlocks() {
    return getReplayBlockLimit() - speculativeBlocks.size() - derivedBlocks.size();
  }

  /** Starts a worker once the lookups have arrived. Returns true if it derived a block instead. */
  private boolean tryDeriveBlocks() {
    List<@Nullable BatchLookup> lookups = replayLookups.pollLookups(ledger);
    if (lookups == null) {
      return false;
    }
    Environment environment = context.getEnvironment();
    if (hasWorkerFailed || !ReplayWorker.canDeriveBlock(ledger)) {
      hasWorkerFailed = false;
      addDerivedBlock(DerivedBlock.execute(ledger, lookups, environment::shareWork));
      return true;
    }
    ReplayWorker started = new ReplayWorker(ledger, environment::shareWork);
    int blockLimit = Math.min(countDerivableBlocks(), WORKER_BLOCK_COUNT);
    worker = started;
    environment.runWithPriority(
        () -> {
          started.deriveBlocks(lookups, blockLimit);
          return started;
        },
        finished -> {
          if (finished.equals(worker)) {
            stopWorker();
          }
        });
    return false;
  }

  private void stopWorker() {
    if (worker != null) {
      List<DerivedBlock> blocks = worker.stopDeriving();
      worker = null;
      hasWorkerFailed = blocks.isEmpty();
      blocks.forEach(this::addDerivedBlock);
      markTipIndexed();
    }
  }

  private void addDerivedBlock(DerivedBlock block) {
    derivedBlocks.addLast(block);
    hashInBackground(block);
  }

  /** The result can be too high, but not above the horizon, while the ledger has a whole winner. */
  private long findForgottenHeight(BlockHeader header) {
    return Math.min(
        worker == null ? ledger.getForgottenHeight() : worker.forgottenHeight,
        header.getHorizon().height());
  }

  private void replaceLedger(Ledger nextLedger) {
    undoUncommittedBlocks();
    nextLedger.moveGatewayKeys(ledger.getGatewayKeys());
    ledger = nextLedger;
    ledger.retainUnindexedKeys();
    replayGuard = new ReplayGuard(store, fetcher);
  }

  private void undoUncommittedBlocks() {
    stopWorker();
    undoAbove(committedId.height());
    while (!derivedBlocks.isEmpty()) {
      derivedBlocks.removeLast().undo(ledger);
    }
  }

  private void setCommittedHeader(BlockHeader header) {
    committedHeader = header;
    committedId = header.computeId();
    committedForgottenHeight = findForgottenHeight(header);
    committedHistory =
        MerkleFrontier.load(store::getHistoryNodeOrZero, header.height())
            .appendLeaf(committedId.hashHistoryLeaf());
  }
}
