package org.zinnia.consensus.chain;

import java.util.ArrayList;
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

  /** A displaced block whose keys are in the index costs more than reading this many blocks. */
  private static final int SHARED_BLOCK_COST = 8;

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
            .reduce(copy.keyFloorHeight, Math::min);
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
      index.enableLookups(store.getPaymentIndex(), copy.baseForgottenHeight, copy.keyFloorHeight);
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
    if (copy == null
        || !winner.contains(copy.stateId)
        || lacksCommittedKeys(copy, current, winner)) {
      // Until the decided winner's ledger is taken, the executor is still in the closed epoch.
      copy = isDecided && copy == null ? null : createCopy(current, winner);
      winnerCopy = copy;
      indexBuilder = null;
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
              executor.getReplayBlockLimit());
    }
  }

  /**
   * Returns null if the heap has no room for a copy, or if no state below the fork is near enough
   * to gain over undoing.
   */
  private @Nullable WinnerCopy createCopy(ReplayPlan current, Branch winner) {
    if (executor.isReplaying()
        || executor.getDivergence() != null
        || !context.getEnvironment().getHeapBudget().canCopyState()) {
      return null;
    }
    BlockHeader base = findCheckpointHeader(winner);
    BlockHeader tip = executor.getCommittedHeader();
    if (!winner.contains(executor.getCommittedId())) {
      BlockHeader fork = winner.getHeader(winner.forkHeight());
      return base != null
              && fork != null
              && fork.entryCount() - base.entryCount()
                  <= Executor.REWIND_ENTRY_COUNT + tip.entryCount() - fork.entryCount()
          ? createCopy(current, getCheckpointSnapshot(), base, base)
          : null;
    }
    executor.undoAbove(tip.height());
    return createCopy(
        current,
        executor.getLedger().takeSnapshot(),
        tip,
        base != null && needsCommittedKeys(current, base) ? base : tip);
  }

  private LedgerSnapshot getCheckpointSnapshot() {
    CertifiedSnapshot checkpoint = checkpointSource.get();
    return checkpoint == null ? executor.getGenesisSnapshot() : checkpoint.snapshot();
  }

  /** Returns null unless the checkpoint is of the closing epoch, and {@code winner} contains it. */
  private @Nullable BlockHeader findCheckpointHeader(Branch winner) {
    CertifiedSnapshot checkpoint = checkpointSource.get();
    BlockId id =
        checkpoint == null
            ? context.getHistory().getStartHeader(0).computeId()
            : checkpoint.checkpoint().getBlockId();
    return getCheckpointSnapshot().getEpoch() == closingEpoch && winner.contains(id)
        ? store.getHeader(id)
        : null;
  }

  /** The first reports can be those of this side alone, which displace only abandoned blocks. */
  private boolean lacksCommittedKeys(WinnerCopy copy, ReplayPlan current, Branch winner) {
    if (copy.keyFloorHeight < copy.stateId.height()
        || !winner.contains(executor.getCommittedId())) {
      return false;
    }
    BlockHeader base = findCheckpointHeader(winner);
    return base != null && base.height() < copy.keyFloorHeight && needsCommittedKeys(current, base);
  }

  /**
   * Returns whether the committed blocks above {@code base} belong in the copy's table. The replay
   * must otherwise read the index for each entry that both branches have.
   */
  private boolean needsCommittedKeys(ReplayPlan current, BlockHeader base) {
    // The displaced headers have not arrived yet, so the number of blocks stands for the entries.
    long displacedCount =
        current.displaced().stream()
            .mapToLong(segment -> segment.tip().height() - segment.parentHeight())
            .sum();
    long committedCount = executor.getCommittedId().height() - base.height();
    return !current.rules().isLegacy()
        && committedCount > 0
        && base.height() >= store.getLowestHeight()
        && committedCount <= SHARED_BLOCK_COST * displacedCount
        && 2 * (current.winner().entryCount() - base.entryCount())
            <= context.getEnvironment().getKeyTableLimits().reservableKeyCount();
  }

  /** {@code snapshot} is the state after {@code stateHeader}. */
  private WinnerCopy createCopy(
      ReplayPlan current, LedgerSnapshot snapshot, BlockHeader stateHeader, BlockHeader keyFloor) {
    Ledger ledger = executor.loadLedger(snapshot, createKeys());
    ledger.reserveKeys(current.winner().entryCount() - keyFloor.entryCount());
    return new WinnerCopy(store, ledger, stateHeader.computeId(), keyFloor.computeId());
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
    runStep(() -> ids.stream().allMatch(copy::tryUndoBlock));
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
      runStep(
          () ->
              copy.tryExecuteBlocks(ids, winner.forkHeight(), context.getEnvironment()::shareWork));
    } else if (copy.tip.height() < winner.forkHeight()) {
      cancel();
    } else if (isDecided) {
      // The download does not notice that a stored block has been lost.
      fetcher.requestContent(
          List.of(Objects.requireNonNull(winner.getId(copy.tip.height() + 1))), BankSet.EMPTY);
    }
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
