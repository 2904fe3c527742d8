package org.zinnia.consensus.chain;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.batch.BatchPool;
import org.zinnia.consensus.batch.BatchSelector;
import org.zinnia.consensus.batch.BatchWeight;
import org.zinnia.consensus.batch.Dissemination;
import org.zinnia.consensus.batch.LookupRefresher;
import org.zinnia.consensus.batch.SignatureRefresher;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.engine.BlockSlot;
import org.zinnia.consensus.engine.BlockTimeRule;
import org.zinnia.consensus.engine.InstanceChain;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.consensus.sync.BranchDownload;
import org.zinnia.ledger.api.LimitFinality;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.VerifiedCertificate;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.hash.ConcurrentTreeBuilder;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleTree;

/**
 * Builds and validates the main-chain blocks of one epoch. The leader executes before it proposes.
 */
public final class MainChain implements InstanceChain {
  /** Outside a replay, a checkpoint block follows the previous one within this many blocks. */
  static final int CHECKPOINT_DISTANCE = 256;

  /** Beyond this many uncommitted blocks a leader adds only two empty ones to each view. */
  private static final int UNCOMMITTED_BLOCK_LIMIT = 4 * BlockSlot.PIPELINE_WINDOW;

  /** Waking a thread takes about as long as hashing one part of a results tree. */
  private static final int MINIMUM_SHARED_PART_COUNT = 4;

  private final ReplicaContext context;
  private final Executor executor;
  private final Committer committer;
  private final BlockFetcher fetcher;
  private final BatchPool pool;
  private final Dissemination dissemination;
  private final Consumer<Certificate> onConflict;
  private final Consumer<BlockId> onValidated;
  private final BlockId startId;
  private final SignatureRefresher refresher;
  private final LookupRefresher lookups;
  private final LongSupplier finalHeight;
  private final BatchSelector selector;
  private final CheckpointFilter checkpointFilter;
  private final ReplayChain replay;
  private final LimitFinalityRule limitRule;

  /** The branch of the last prepare certificate whose blocks were fetched. */
  private @Nullable Branch preparedBranch;

  /** The last time at which the upgrade block was not final. No wait starts before it. */
  private long upgradeMillis = Long.MIN_VALUE;

  private long lastCheckpointMillis;

  /** The leader's first block, outside a replay, that has the latest {@code checkpointHeight}. */
  private @Nullable BlockHeader intervalStartHeader;

  private long intervalStartMillis;
  private boolean isCheckpointOverdue;

  /**
   * {@code onConflict} receives prepare certificates above the committed tip that do not extend it.
   */
  public MainChain(
      ReplicaContext context,
      Executor executor,
      Committer committer,
      BlockFetcher fetcher,
      BatchPool pool,
      Dissemination dissemination,
      LongSupplier finalHeight,
      Consumer<Certificate> onConflict,
      Consumer<BlockId> onValidated) {
    this.context = context;
    this.executor = executor;
    this.committer = committer;
    this.fetcher = fetcher;
    this.pool = pool;
    this.dissemination = dissemination;
    this.onConflict = onConflict;
    this.onValidated = onValidated;
    startId = context.getHistory().getStartHeader(context.getEpoch()).computeId();
    limitRule = new LimitFinalityRule(context, finalHeight, startId.height());
    checkpointFilter = new CheckpointFilter(context.getConfig().checkpointIntervalMillis());
    refresher =
        new SignatureRefresher(
            context.getEnvironment(), executor.getLedger().getGatewayKeys(), pool);
    this.finalHeight = finalHeight;
    lookups = new LookupRefresher(context.getEnvironment(), pool);
    selector = new BatchSelector(context, pool, refresher, lookups);
    replay = new ReplayChain(context, executor, committer);
    fetcher.setDeriver(replay::deriveCertifiedBlock);
    lastCheckpointMillis = context.getTimeMillis();
  }

  @Override
  public BlockId getStartId() {
    return startId;
  }

  @Override
  public long getCommittedHeight() {
    return executor.getCommittedId().height();
  }

  /** False while catching up, when only the committer fetches and executes. */
  @Override
  public boolean isReady() {
    return committer.isReconciled()
        && committer.getRemainingCount() <= BlockSlot.PIPELINE_WINDOW
        && executor.isReplayPrepared();
  }

  @Override
  public boolean canPrepare() {
    return executor.hasCompleteIndex();
  }

  @Override
  public long pollWaitStartMillis() {
    if (!executor.isReplaying()) {
      upgradeMillis = isUpgradeFinal() ? upgradeMillis : context.getTimeMillis();
      return Math.max(pool.getWaitStartMillis(), Math.max(replay.getEndMillis(), upgradeMillis));
    }
    return replay.pollWaitStartMillis(getDerivedHeight());
  }

  @Override
  public long getDerivedHeight() {
    return executor.isReplaying() && isReady() && canPrepare() ? executor.getDerivedHeight() : 0;
  }

  @Override
  public boolean isBehindCommit() {
    return committer.getRemainingCount() > 0;
  }

  @Override
  public void beginTerm() {
    selector.beginTakeover();
    intervalStartHeader = null;
    isCheckpointOverdue = false;
  }

  @Override
  public boolean isCheckpointOverdue() {
    return isCheckpointOverdue;
  }

  @Override
  public long computeBlockIntervalMillis(long limitMillis) {
    return executor.isReplayingAtHead() ? 0 : selector.computeIntervalMillis(limitMillis);
  }

  @Override
  public boolean isAncestor(BlockId ancestor, BlockId descendant) {
    if (ancestor.height() >= descendant.height()) {
      return ancestor.equals(descendant);
    }
    if (executor.isExecuted(descendant)) {
      return executor.isExecuted(ancestor) || Branch.isCommitted(fetcher, ancestor);
    }
    Branch branch = Branch.find(fetcher, descendant);
    return branch != null && branch.contains(ancestor);
  }

  @Override
  public void prefetchProposal(Block block, int leader) {
    if (block.header().hasFlag(BlockHeader.REPLAY)) {
      replay.addProposal(block);
      return;
    }
    if (BatchWeight.of(block.getEntryPayload()) > BatchWeight.BLOCK_LIMIT
        || block.header().height() <= getCommittedHeight()) {
      return;
    }
    BlockId id = block.header().computeId();
    fetcher.addProposal(id, block, pool::getBatch);
    // A late proposal's block may have been fetched. Its batches must not enter the pool again.
    if (isReady() && !executor.isExecuted(id) && !context.getStore().hasWholeBlock(id)) {
      dissemination.fetchBatches(block.getEntryPayload().batchDigests(), leader);
    }
  }

  @Override
  public Validity acceptProposal(BlockId id, Block block) {
    BlockHeader header = block.header();
    if (committer.isReconciled() && id.height() <= getCommittedHeight()) {
      return Validity.OBSOLETE;
    }
    if (!isReady() || !canPrepare()) {
      return Validity.PENDING;
    }
    if (context.getStore().hasWholeBlock(id)) {
      Validity validity = moveHead(id, block.justify());
      return validity == Validity.VALID && !executor.isHeadValidated()
          ? Validity.CERTIFIED
          : validity;
    }
    Validity parentValidity = moveHead(header.getParentId(), block.justify());
    return parentValidity == Validity.VALID
        ? validateBlock(id, block, () -> findBatches(block))
        : parentValidity;
  }

  @Override
  public boolean holdBlock(Certificate prepared) {
    if (!isReady() || executor.isExecuted(prepared.getBlockId())) {
      return isReady();
    }
    if (!canPrepare()) {
      // No proposal is validated, and so none is stored.
      fetcher.storeProposals(prepared.getBlockId());
    }
    BranchDownload download = fetcher.getDownload(prepared);
    Branch branch = download.pollHeaders();
    if (branch != null && !branch.contains(executor.getCommittedId())) {
      onConflict.accept(prepared);
      return false;
    }
    preparedBranch = branch == null ? preparedBranch : branch;
    return download.pollBlocks() != null;
  }

  @Override
  public boolean hasValidHistoryRoot(BlockId id) {
    if (executor.isExecuted(id)) {
      return true;
    }
    Branch branch = Branch.find(fetcher, id);
    return branch != null
        && branch.findHistoryPath(context.getStore(), id.height() - 1, id.height()) != null;
  }

  @Override
  public @Nullable Block buildBlock(BlockSlot proposedSlot, boolean isDue) {
    if (!isReady()
        || !canPrepare()
        || moveHead(proposedSlot.parentId(), proposedSlot.justify()) != Validity.VALID
        || !executor.prepareNextBlock()) {
      return null;
    }
    BlockSlot slot = BlockTimeRule.raiseTime(proposedSlot, executor.getHeadHeader(), context);
    boolean isOverLimit = isOverUncommittedLimit();
    if (isOverLimit && !isNeededForCommit(slot)) {
      return null;
    }
    if (executor.isReplayingAtHead()) {
      BuiltBlock built = replay.buildBlock(slot, this);
      if (built == null) {
        return null;
      }
      storeBlock(built.block().getHeader().computeId(), built);
      return built.block().block().omitPayload();
    }
    List<Batch> batches = isOverLimit || !isUpgradeFinal() ? List.of() : selectBatches(slot);
    if (batches.isEmpty() && !isDue) {
      return null;
    }
    boolean isCheckpointDue =
        context.getTimeMillis() - lastCheckpointMillis
            >= context.getConfig().checkpointIntervalMillis();
    BuiltBlock built =
        executeBlock(slot, batches, isCheckpointDue, limitRule.createLeaderFinality(), null);
    storeBlock(built.block().getHeader().computeId(), built);

    return built.block().block();
  }

  @Override
  public void commitBlock(VerifiedCertificate committed) {
    committer.addTarget(committed);
    if (committer.isReconciled() && committer.getRemainingCount() > BlockSlot.PIPELINE_WINDOW) {
      // Otherwise new batches would overflow the pool, and their blocks be fetched later.
      fetcher.storeCommittedProposals(committed.getBlockId(), pool::releaseBatches);
    }
  }

  /**
   * Makes a stored block the executor's head. Being stored shows nothing, because blocks are also
   * fetched as evidence. So each block is validated unless a prepare certificate of this epoch
   * covers it.
   *
   * @param justify a verified prepare certificate of this epoch, or null
   */
  private Validity moveHead(BlockId id, @Nullable Certificate justify) {
    if (executor.isExecuted(id)) {
      executor.undoAbove(id.height());
      return Validity.VALID;
    }
    if (id.height() <= getCommittedHeight()) {
      return Validity.OBSOLETE;
    }
    Branch branch = context.getStore().hasBlock(id) ? Branch.find(context.getStore(), id) : null;
    if (branch == null) {
      return Validity.PENDING;
    }
    if (!branch.contains(executor.getCommittedId())) {
      return Validity.OBSOLETE;
    }
    long justifiedHeight =
        justify != null && branch.contains(justify.getBlockId()) ? justify.getRank().height() : 0;
    for (BlockId next : branch.suffix()) {
      boolean isCertified =
          next.height() <= justifiedHeight
              || (preparedBranch != null && preparedBranch.contains(next));
      if (!executor.isExecuted(next)
          && !(isCertified ? executeCertifiedBlock(next) : validateStoredBlock(next))) {
        return Validity.PENDING;
      }
    }
    return Validity.VALID;
  }

  private boolean executeCertifiedBlock(BlockId id) {
    BlockHeader header = context.getStore().getHeader(id);
    return header != null
        && executor.executeStoredBlock(
            id, checkpointFilter.admitBlock(header, context.getTimeMillis()));
  }

  /** Returns false while the block or what its replay needs is unreadable. */
  private boolean validateStoredBlock(BlockId id) {
    FullBlock stored = context.getStore().getBlock(id);
    if (stored == null || stored.isContentOnly()) {
      fetcher.requestWholeBlocks(List.of(id), BankSet.EMPTY);
      return false;
    }
    executor.undoAbove(id.height() - 1);
    return validateBlock(id, stored.block(), stored::batches) == Validity.VALID;
  }

  /**
   * Executes a child of the head with every check, and stores it. Throws if it is invalid.
   *
   * @param batchSource returns the batches that the block names, or null while one is missing
   */
  private Validity validateBlock(
      BlockId id, Block block, Supplier<@Nullable List<Batch>> batchSource) {
    BlockHeader header = block.header();
    InvalidDataException.require(
        header.epoch() == context.getEpoch(),
        "the block at height %d is of epoch %d, expected %d",
        id.height(),
        header.epoch(),
        context.getEpoch());
    BlockSlot slot = BlockSlot.of(block);
    slot.verifyPosition(executor.getHeadHeader(), this);
    if (!BlockTimeRule.permitsTime(slot, executor.getHeadHeader(), context)) {
      return Validity.PENDING;
    }
    boolean isReplay = executor.isReplayingAtHead();
    if (!isReplay) {
      pool.verifyPayload(block.getEntryPayload(), id.height());
      if (!block.getEntryPayload().batchDigests().isEmpty() && !isUpgradeFinal()) {
        InvalidDataException.require(
            executor.getLedger().getUpgradeHeight() > 0,
            "the upgrade block at height %d has batches",
            id.height());
        // The leader can have learned of the finality first.
        return Validity.PENDING;
      }
    }
    boolean isExempt =
        isNeededForCommit(slot) && (isReplay || block.getEntryPayload().batchDigests().isEmpty());
    if ((isOverUncommittedLimit() && !isExempt)
        || limitRule.isWaiting(id)
        || !executor.prepareNextBlock()) {
      return Validity.PENDING;
    }
    List<Batch> batches = isReplay ? List.of() : batchSource.get();
    if (batches == null) {
      return Validity.PENDING;
    }
    if (!isReplay && !(refresher.pollVerdicts(batches) && lookups.pollLookups(batches))) {
      return Validity.VERIFYING;
    }
    BuiltBlock built =
        isReplay
            ? replay.buildBlock(slot, this)
            : executeBlock(
                slot,
                batches,
                header.isCheckpoint(),
                limitRule.beginProposal(id, block.getEntryPayload().outcomes()),
                block.getEntryPayload().outcomes());
    if (built == null) {
      return Validity.VERIFYING;
    }
    if (!built.block().getHeader().equals(header)) {
      if (!isReplay) {
        executor.getLedger().undo(batches, built.block().getOutcomes());
      }
      throw new InvalidDataException(
          "the header at height " + id.height() + " differs from the recomputed one");
    }
    if (limitRule.isWaiting(id)) {
      executor.getLedger().undo(batches, built.block().getOutcomes());
      return Validity.PENDING;
    }
    storeBlock(id, built);
    return Validity.VALID;
  }

  /**
   * Returns whether {@code slot} is the first of its view, or the first that is justified within
   * its view. A seat with a full list of abandoned blocks needs both for a commit vote.
   */
  private boolean isNeededForCommit(BlockSlot slot) {
    BlockHeader parent = executor.getHeadHeader();
    Certificate justify = slot.justify();
    return parent.getRank(slot.epoch()).view() < slot.view()
        || (parent.justifyRank().view() < slot.view()
            && justify != null
            && justify.getRank().view() == slot.view());
  }

  private boolean isUpgradeFinal() {
    return executor.isUpgradeFinal(finalHeight.getAsLong());
  }

  private boolean isOverUncommittedLimit() {
    return executor.getHeadHeader().height() - getCommittedHeight()
        >= (executor.isReplayingAtHead()
            ? executor.getReplayBlockLimit()
            : UNCOMMITTED_BLOCK_LIMIT);
  }

  private List<Batch> selectBatches(BlockSlot slot) {
    long preparedHeight = slot.justify() == null ? 0 : slot.justify().getRank().height();
    Stream<Batch> unprepared =
        executor
            .streamSpeculativeBlocks()
            .filter(block -> block.getHeader().height() > preparedHeight)
            .flatMap(block -> block.batches().stream());
    return selector.selectBatches(
        slot.parentId().height() + 1, unprepared, getCommittedHeight() - startId.height());
  }

  /** Returns null while a batch is missing. */
  private @Nullable List<Batch> findBatches(Block block) {
    List<Batch> batches = new ArrayList<>();
    int entryCount = 0;
    for (Digest digest : block.getEntryPayload().batchDigests()) {
      Batch batch = pool.getBatch(digest);
      if (batch == null) {
        return null;
      }
      batches.add(batch);
      entryCount += batch.getEntryCount();
    }
    InvalidDataException.require(
        entryCount == block.getEntryPayload().outcomes().length,
        "block has %d entries and another number of outcomes",
        entryCount);
    return batches;
  }

  /**
   * Executes {@code batches} on the head and derives the block. The leader and each voter do the
   * same.
   *
   * @param proposedOutcomes their results tree is hashed during the execution
   */
  private BuiltBlock executeBlock(
      BlockSlot slot,
      List<Batch> batches,
      boolean isCheckpointRequested,
      LimitFinality finality,
      byte @Nullable [] proposedOutcomes) {
    ConcurrentTreeBuilder tree =
        proposedOutcomes == null ? null : startResultsTree(batches, proposedOutcomes);
    BlockHeader parent = executor.getHeadHeader();
    byte[] outcomes =
        executor
            .getLedger()
            .execute(
                batches,
                lookups.listLookups(batches),
                slot.getHeaderTimeMillis(parent),
                RuleVersion.CURRENT,
                finality);
    if (tree == null || !Arrays.equals(outcomes, proposedOutcomes)) {
      tree = startResultsTree(batches, outcomes);
    }
    boolean isCheckpoint =
        isCheckpointRequested
            || parent.height() + 1 - parent.checkpointHeight() >= CHECKPOINT_DISTANCE;
    int flags = BuiltBlock.computeFlags(batches, outcomes);
    EntryPayload payload =
        new EntryPayload(batches.stream().map(Batch::getDigest).toList(), outcomes);
    MerkleTree results = tree.finishTree();
    BlockSlot.Content content =
        new BlockSlot.Content(
            payload,
            results.getRoot(),
            results.getLeafCount(),
            isCheckpoint,
            flags,
            RuleVersion.CURRENT,
            executor.getLedger().getHorizon());
    return new BuiltBlock(
        new FullBlock(slot.createBlock(parent, executor.getHeadHistory(), this, content), batches),
        results,
        null);
  }

  private ConcurrentTreeBuilder startResultsTree(List<Batch> batches, byte[] outcomes) {
    ConcurrentTreeBuilder tree = ResultsTree.createBuilder(batches, outcomes);
    if (tree.getPartCount() >= MINIMUM_SHARED_PART_COUNT) {
      context.getEnvironment().shareWork(tree::hashFreeParts);
    }
    return tree;
  }

  private void storeBlock(BlockId id, BuiltBlock built) {
    BlockHeader header = built.block().getHeader();
    if (built.encoded() == null) {
      context.getStore().putBlock(id, built.block());
    } else {
      context.getStore().putBlock(id, built.block(), built.encoded());
    }
    executor.pushBlock(
        id,
        built.block(),
        built.results(),
        checkpointFilter.admitBlock(header, context.getTimeMillis()));
    onValidated.accept(id);
    if (header.isCheckpoint()) {
      lastCheckpointMillis = context.getTimeMillis();
    }
    if (!header.hasFlag(BlockHeader.REPLAY)) {
      measureCheckpointInterval(header);
    }
  }

  /**
   * Neither a delay of this replica, nor a jump in block time, nor a local {@code
   * checkpointIntervalMillis} below the default counts against the leader.
   */
  private void measureCheckpointInterval(BlockHeader header) {
    if (intervalStartHeader == null
        || intervalStartHeader.checkpointHeight() != header.checkpointHeight()) {
      intervalStartHeader = header;
      intervalStartMillis = context.getTimeMillis();
    }
    isCheckpointOverdue =
        Math.min(
                header.timestampMillis() - intervalStartHeader.timestampMillis(),
                context.getTimeMillis() - intervalStartMillis)
            > 2
                    * Math.max(
                        context.getConfig().checkpointIntervalMillis(),
                        ReplicaConfig.DEFAULT.checkpointIntervalMillis())
                + context.getTimeouts().getDeadlineMillis(0);
  }
}
