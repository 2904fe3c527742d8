package org.zinnia.consensus.chain;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.ReplayPreparation;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.MissingBlockException;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochRecord;

/**
 * Executes the expected winner of an epoch change while it arrives, and then its replay, in the
 * background and on copies of the ledger. It writes nothing. A copy is handed over only if the
 * epoch record has the same plan, and after any failure the committer does the work itself.
 *
 * <p>One step runs at a time, and owns the copies until its result arrives.
 */
final class RecoveryPreview {
  /** About 0.1 s. */
  private static final int STEP_ENTRY_COUNT = 400_000;

  private static final int STEP_BLOCK_COUNT = 256;

  /** A displaced block whose keys are in the index costs more than executing this many blocks. */
  private static final int SHARED_BLOCK_COST = 8;

  /** A ledger that can move along any branch above {@code baseId}. */
  private static final class WinnerCopy {
    final BlockId baseId;
    final long baseForgottenHeight;
    final Ledger ledger;
    BlockId tip;

    WinnerCopy(BlockId baseId, Ledger ledger) {
      this.baseId = baseId;
      this.ledger = ledger;
      baseForgottenHeight = ledger.getForgottenHeight();
      tip = baseId;
    }
  }

  private final ReplicaContext context;
  private final ChainStore store;
  private final Executor executor;
  private final BlockFetcher fetcher;
  private final Supplier<@Nullable CertifiedSnapshot> checkpointSource;
  private int closingEpoch = -1;
  private @Nullable ReplayPlan plan;
  private long planMillis;
  private boolean isDecided;
  private @Nullable WinnerCopy winnerCopy;
  private @Nullable ReplayCopy replayCopy;
  private @Nullable IndexBuilder indexBuilder;
  private boolean isBusy;

  /** Whether {@link #replayCopy} has had a step, after which it takes no index. */
  private boolean hasReplayStarted;

  RecoveryPreview(
      ReplicaContext context,
      Executor executor,
      BlockFetcher fetcher,
      Supplier<@Nullable CertifiedSnapshot> checkpointSource) {
    this.context = context;
    this.executor = executor;
    this.fetcher = fetcher;
    this.checkpointSource = checkpointSource;
    store = context.getStore();
  }

  /** Takes what the change of the current epoch is now expected to decide. */
  void expectPlan(ReplayPlan expected) {
    boolean isCancelled = closingEpoch == context.getEpoch() && plan == null;
    if (!isCancelled && !expected.displaced().isEmpty()) {
      if (closingEpoch != context.getEpoch()) {
        cancel();
      }
      closingEpoch = context.getEpoch();
      planMillis = expected.equals(plan) ? planMillis : context.getTimeMillis();
      plan = expected;
    }
  }

  void onRecord(EpochRecord record) {
    if (winnerCopy != null && record.getClosedEpoch() == closingEpoch) {
      plan = ReplayPlan.of(record, context.getHistory());
      isDecided = true;
    } else {
      cancel();
    }
  }

  /** Discards the copies. Nothing more is executed for this epoch change. */
  void cancel() {
    plan = null;
    isDecided = false;
    winnerCopy = null;
    replayCopy = null;
    indexBuilder = null;
  }

  /** Returns whether {@link #takeWinnerLedger} will return a ledger, unless a step fails. */
  boolean isExecutingWinner() {
    return isDecided && winnerCopy != null;
  }

  /** Returns the state after the decided winner, once, or null while it is not reached. */
  @Nullable Ledger takeWinnerLedger() {
    WinnerCopy copy = winnerCopy;
    if (copy == null || !hasDecidedReplay()) {
      return null;
    }
    winnerCopy = null;
    return copy.ledger;
  }

  /**
   * Returns whether {@link #takeReplay} must wait for the winner, a step or the index. That also
   * holds on the winning side: without the copy's table, each entry that both branches have would
   * cost a read of the payment index.
   */
  boolean isReplayBusy() {
    return hasDecidedReplay() ? isBusy || indexBuilder != null : isExecutingWinner();
  }

  /** Ends the preview. Returns the decided replay if it has begun. */
  @Nullable ReplayCopy takeReplay() {
    ReplayCopy copy = hasDecidedReplay() && !isBusy ? replayCopy : null;
    cancel();
    return copy != null && copy.hasBegun() ? copy : null;
  }

  void runTasks() {
    ReplayPlan current = plan;
    if (current != null) {
      advanceIndex(current);
    }
    if (current == null || isBusy) {
      return;
    }
    if (replayCopy != null && !replayCopy.getPlan().equals(current)) {
      replayCopy = null;
    }
    if (replayCopy == null) {
      Branch winner = pollWinner(current);
      if (winner != null) {
        advanceWinner(current, winner);
      }
    }
    if (replayCopy != null) {
      advanceReplay(replayCopy);
    }
  }

  private boolean hasDecidedReplay() {
    return isDecided && replayCopy != null && replayCopy.getPlan().equals(plan);
  }

  private void advanceIndex(ReplayPlan current) {
    if (indexBuilder != null && !indexBuilder.getPlan().equals(current)) {
      indexBuilder = null;
    }
    boolean isTooLate =
        hasReplayStarted && replayCopy != null && replayCopy.getPlan().equals(current);
    // Each arriving report can change the plan, which would restart the index.
    if (indexBuilder == null
        && !isTooLate
        && context.getTimeMillis() - planMillis >= context.getTimeouts().unitMillis()) {
      indexBuilder = createIndexBuilder(current);
    }
    if (indexBuilder != null) {
      indexBuilder.runTasks();
    }
  }

  private @Nullable IndexBuilder createIndexBuilder(ReplayPlan current) {
    WinnerCopy copy = winnerCopy;
    if (copy == null) {
      return null;
    }
    // A legacy index reads the winner from the lowest fork, and an abandoned block's can be old.
    long lowestHeight =
        current.displaced().stream()
            .filter(DisplacedSegment::isCommitted)
            .mapToLong(DisplacedSegment::forkHeight)
            .reduce(copy.baseId.height(), Math::min);
    if (current.rules().isLegacy()
        && current.displaced().stream().anyMatch(segment -> segment.forkHeight() < lowestHeight)) {
      return null;
    }
    Branch winner = pollWinner(current);
    if (winner == null) {
      return null;
    }
    try {
      ReplayPreparation index =
          new ReplayPreparation(current, fetcher::getHeader, createSource(winner));
      index.enableLookups(store.getPaymentIndex(), copy.baseForgottenHeight, copy.baseId.height());
      index.reserveKeys(context.getEnvironment().getKeyTableLimits());
      return new IndexBuilder(context.getEnvironment(), store, index);
    } catch (MissingBlockException _) {
      planMillis = context.getTimeMillis();
      return null;
    }
  }

  private @Nullable Branch pollWinner(ReplayPlan current) {
    return fetcher.getDownload(current.winner().computeId(), BankSet.EMPTY).pollHeaders();
  }

  private boolean pollDisplacedBlocks(ReplayPlan current) {
    return current.displaced().stream()
        .allMatch(
            segment -> fetcher.getDownload(segment.tip(), BankSet.EMPTY).pollBlocks() != null);
  }

  private BlockSource createSource(Branch winner) {
    return new ReplaySource(store, winner::getId);
  }

  private void advanceWinner(ReplayPlan current, Branch winner) {
    WinnerCopy copy = winnerCopy;
    if (copy == null || !winner.contains(copy.baseId)) {
      copy = isDecided ? null : createCopy(current, winner);
      winnerCopy = copy;
    }
    if (copy == null) {
      cancel();
    } else if (!winner.contains(copy.tip)) {
      undoBlocks(copy, winner);
    } else if (copy.tip.height() < winner.getHeight()) {
      executeBlocks(copy, winner);
    } else {
      hasReplayStarted = false;
      replayCopy =
          new ReplayCopy(
              current,
              copy.ledger.createCopy(createKeys()),
              createSource(winner),
              context.getEnvironment().getKeyTableLimits());
    }
  }

  /** Returns null if no state below the fork is near enough to gain over undoing. */
  private @Nullable WinnerCopy createCopy(ReplayPlan current, Branch winner) {
    if (executor.isReplaying() || executor.getDivergence() != null) {
      return null;
    }
    CertifiedSnapshot checkpoint = checkpointSource.get();
    LedgerSnapshot snapshot =
        checkpoint == null ? executor.getGenesisSnapshot() : checkpoint.snapshot();
    BlockId baseId =
        checkpoint == null
            ? context.getHistory().getStartHeader(0).computeId()
            : checkpoint.checkpoint().getBlockId();
    BlockHeader base =
        snapshot.getEpoch() == closingEpoch && winner.contains(baseId)
            ? store.getHeader(baseId)
            : null;
    BlockHeader tip = executor.getCommittedHeader();
    if (!winner.contains(executor.getCommittedId())) {
      BlockHeader fork = winner.getHeader(winner.forkHeight());
      return base != null
              && fork != null
              && fork.entryCount() - base.entryCount()
                  <= Executor.REWIND_ENTRY_COUNT + tip.entryCount() - fork.entryCount()
          ? createCopy(current, base, snapshot)
          : null;
    }
    if (base != null && isWorthExecutingAgain(current, base, tip)) {
      return createCopy(current, base, snapshot);
    }
    executor.undoAbove(tip.height());
    return createCopy(current, tip, executor.getLedger().takeSnapshot());
  }

  /**
   * Returns whether the winner's committed blocks above {@code base} belong in the copy's table.
   * The replay must otherwise read the index for each entry that both branches have.
   */
  private boolean isWorthExecutingAgain(ReplayPlan current, BlockHeader base, BlockHeader tip) {
    // The displaced headers have not arrived yet, so the number of blocks stands for the entries.
    long displacedCount =
        current.displaced().stream()
            .mapToLong(segment -> segment.tip().height() - segment.parentHeight())
            .sum();
    return !current.rules().isLegacy()
        && base.height() < tip.height()
        && base.height() >= store.getLowestHeight()
        && tip.height() - base.height() <= SHARED_BLOCK_COST * displacedCount
        && 2 * (current.winner().entryCount() - base.entryCount())
            <= context.getEnvironment().getKeyTableLimits().reservableKeyCount();
  }

  private WinnerCopy createCopy(ReplayPlan current, BlockHeader base, LedgerSnapshot snapshot) {
    Ledger ledger = executor.loadLedger(snapshot, createKeys());
    ledger.reserveKeys(current.winner().entryCount() - base.entryCount());
    return new WinnerCopy(base.computeId(), ledger);
  }

  private GatewayKeys createKeys() {
    return executor.getLedger().getGatewayKeys().createPrivateKeys();
  }

  private void undoBlocks(WinnerCopy copy, Branch winner) {
    List<BlockId> ids = new ArrayList<>();
    while (!winner.contains(copy.tip) && ids.size() < STEP_BLOCK_COUNT) {
      BlockHeader header = store.getHeader(copy.tip);
      if (header == null) {
        cancel();
        return;
      }
      ids.add(copy.tip);
      copy.tip = header.getParentId();
    }
    runStep(() -> ids.stream().allMatch(id -> tryUndoBlock(copy.ledger, id)));
  }

  /** Returns false if the block is unreadable, or the undo log has discarded its actions. */
  private boolean tryUndoBlock(Ledger ledger, BlockId id) {
    FullBlock block = id.height() > ledger.getUndoLimit() ? store.getBlock(id) : null;
    if (block != null) {
      ledger.undo(block.batches(), block.getOutcomes());
    }
    return block != null;
  }

  private void executeBlocks(WinnerCopy copy, Branch winner) {
    List<BlockId> ids = new ArrayList<>();
    BlockId id;
    for (int entryCount = 0;
        entryCount < STEP_ENTRY_COUNT
            && ids.size() < STEP_BLOCK_COUNT
            && (id = winner.getId(copy.tip.height() + 1)) != null
            && store.hasBlock(id); ) {
      ids.add(id);
      copy.tip = id;
      entryCount += Objects.requireNonNull(store.getHeader(id)).resultCount();
    }
    if (!ids.isEmpty()) {
      runStep(() -> tryExecuteBlocks(copy.ledger, ids, winner.forkHeight()));
    } else if (copy.tip.height() < winner.forkHeight()) {
      cancel();
    } else if (isDecided) {
      // The download does not notice that a stored block has been lost.
      fetcher.requestContent(
          List.of(Objects.requireNonNull(winner.getId(copy.tip.height() + 1))), BankSet.EMPTY);
    }
  }

  private boolean tryExecuteBlocks(Ledger ledger, List<BlockId> ids, long forkHeight) {
    ids.stream().limit(BlockSource.PREFETCH_DISTANCE).skip(1).forEach(store::prefetchResults);
    for (int index = 0; index < ids.size(); index++) {
      if (index + BlockSource.PREFETCH_DISTANCE < ids.size()) {
        store.prefetchResults(ids.get(index + BlockSource.PREFETCH_DISTANCE));
      }
      FullBlock block = store.getBlock(ids.get(index));
      if (block == null
          || block.getHeader().epoch() != ledger.getEpoch()
          || !Arrays.equals(ledger.executeCertified(block), block.getOutcomes())) {
        return false;
      }
      // Above the fork, the index has the keys of the displaced branch.
      ledger.setIndexedHeight(forkHeight);
      if (ledger.getHeight() > forkHeight) {
        store.prepareCommit(ids.get(index), block);
      }
    }
    return true;
  }

  private void advanceReplay(ReplayCopy copy) {
    copy.pollNewBlocks().forEach(executor::hashInBackground);
    boolean hasBranches = hasReplayStarted || pollDisplacedBlocks(copy.getPlan());
    if (hasBranches && !hasReplayStarted && indexBuilder == null) {
      // The plan has only just changed, and the replay needs the lookups and the reserved keys.
      indexBuilder = createIndexBuilder(copy.getPlan());
      advanceIndex(copy.getPlan());
    }
    if (hasBranches && indexBuilder != null) {
      indexBuilder.failIfBlocked();
    }
    if (hasBranches && (indexBuilder == null || indexBuilder.isFinished()) && copy.hasMoreWork()) {
      ReplayPreparation index = indexBuilder == null ? null : indexBuilder.findCompleteIndex();
      indexBuilder = null;
      hasReplayStarted = true;
      runStep(() -> copy.tryAdvance(index, context.getEnvironment()::shareWork));
    }
  }

  private void runStep(BooleanSupplier step) {
    int epoch = closingEpoch;
    isBusy = true;
    context
        .getEnvironment()
        .runWithPriority(
            step::getAsBoolean,
            hasSucceeded -> {
              isBusy = false;
              if (!hasSucceeded && epoch == closingEpoch) {
                cancel();
              }
            });
  }
}
