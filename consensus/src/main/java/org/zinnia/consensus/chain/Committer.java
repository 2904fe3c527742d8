package org.zinnia.consensus.chain;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.engine.BlockSlot;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.consensus.sync.BranchDownload;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.VerifiedCertificate;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.hash.MerkleFrontier;

/**
 * Moves the committed chain to its target: first the current epoch's starting block, rolling back
 * if needed, and then the highest commit certificate. Each call does a bounded amount of work.
 */
public final class Committer {
  private static final int STEP_ENTRY_COUNT = 65_536;

  /** One full block. New batches wait for a step's end, and their senders drop a long backlog. */
  private static final int CATCH_UP_STEP_ENTRY_COUNT = 16_384;

  /** A block costs as much as this many entries. */
  private static final int BLOCK_COST = 64;

  /** Checkpoints further than this below the target are not attested, so they need no snapshot. */
  private static final int SNAPSHOT_DISTANCE = 2 * MainChain.CHECKPOINT_DISTANCE;

  /** What the committer tells the rest of the core. */
  public interface Listener {
    void onBlockCommitted(ExecutedBlock block);

    /** Returns whether the state after {@code id} is needed however far below the tip it is. */
    boolean isHighestCheckpoint(BlockId id);

    /** Returns the highest certified checkpoint whose state this replica holds. */
    @Nullable CertifiedSnapshot getCheckpoint();

    /** Committed blocks were removed. */
    void onRolledBack(long height);

    /** The commit certificate changed. */
    void onCommitCertified();

    /** A commit certificate of the current epoch is not on the committed chain. */
    void onConflict(Certificate committed);

    /**
     * The committed chain is not known to contain, or is about to lose, the certificate's block.
     */
    void onCertificateReleased(Certificate committed);
  }

  private final ReplicaContext context;
  private final ChainStore store;
  private final Executor executor;
  private final BlockFetcher fetcher;
  private final Listener listener;
  private final RecoveryPreview preview;
  private final EpochStarter epochStarter;
  private final CommitTargets targets;
  private final StoredTip storedTip;

  private @Nullable VerifiedCertificate certificate;

  private @Nullable BranchDownload winnerDownload;

  private int remainingWork;
  private long lastReplayHeight;
  private boolean isFarBehind;

  public Committer(
      ReplicaContext context, Executor executor, BlockFetcher fetcher, Listener listener) {
    this.context = context;
    this.executor = executor;
    this.fetcher = fetcher;
    this.listener = listener;
    preview = new RecoveryPreview(context, executor, fetcher, listener::getCheckpoint);
    epochStarter = new EpochStarter(context, executor, fetcher, preview);
    targets = new CommitTargets(context, executor, fetcher, listener::onCertificateReleased);
    storedTip = new StoredTip(context);
    store = context.getStore();
  }

  /**
   * Rebuilds the ledger from the saved snapshot and the stored blocks above it. Whatever is
   * unreadable is cut off and fetched again. So are blocks of the current epoch whose certificate
   * was lost, because a conflict with them could not be proven. Returns the snapshot that it
   * started from.
   *
   * @param checkpointHeight the one height at which to pass a snapshot to {@code onCheckpointBlock}
   */
  public @Nullable CertifiedSnapshot restoreChain(
      long checkpointHeight, Consumer<ExecutedBlock> onCheckpointBlock) {
    Certificate stored = StoredDocument.COMMIT_CERTIFICATE.loadValue(context.getStore());
    ChainRestorer restorer = new ChainRestorer(context, executor, epochStarter);
    CertifiedSnapshot saved = restorer.loadSnapshot();
    if (saved == null && (store.getCommittedTip() == null || store.getLowestHeight() > 0)) {
      resetToGenesis();
    }
    storedTip.setStoredId(
        restorer.executeStoredBlocks(stored, checkpointHeight, onCheckpointBlock));
    certificate =
        stored != null && Branch.isCommitted(store, stored.getBlockId())
            ? context.verifyCertificate(stored)
            : null;
    if (stored != null && certificate == null) {
      listener.onCertificateReleased(stored);
    }
    return saved;
  }

  /** Replaces the committed chain by a fetched checkpoint. */
  public void installSnapshot(LedgerSnapshot snapshot, FullBlock block, MerkleFrontier history) {
    BlockId id = block.getHeader().computeId();
    releaseCertificate();
    targets.clearSkippedTargets();
    lastReplayHeight = 0;
    storedTip.clear();
    preview.cancel();
    store.putBlock(id, block);
    store.resetToCheckpoint(id, block, history);
    executor.loadSnapshot(snapshot, block.getHeader());
    fetcher.resetDownloads();
    winnerDownload = null;
  }

  /** Gives up the targets of the closed epoch. */
  public void beginEpoch() {
    targets.releaseTargets();
    storedTip.clear();
    winnerDownload = null;
    lastReplayHeight = 0;
    preview.onRecord(context.getHistory().getRecords().getLast());
  }

  /** Starts in the background on what the running epoch change is expected to decide. */
  public void expectPlan(ReplayPlan plan) {
    if (isReconciled()) {
      preview.expectPlan(plan);
    }
  }

  /** Returns the highest commit certificate whose block is committed. */
  public @Nullable VerifiedCertificate getVerifiedCertificate() {
    return certificate;
  }

  public @Nullable Certificate getCertificate() {
    return certificate == null ? null : certificate.certificate();
  }

  /**
   * Returns whether the chain's commit certificate has a higher rank in the epoch of {@code other}.
   */
  public boolean isOutranked(Certificate other) {
    return certificate != null
        && certificate.statement().epoch() == other.statement().epoch()
        && other.getRank().isBelow(certificate.getRank());
  }

  /** Returns whether the committed chain contains the current epoch's starting block. */
  public boolean isReconciled() {
    return executor.isReconciled();
  }

  /**
   * Returns whether the commit certificate is below a committed replay block. A catch-up commits
   * blocks before it reaches their certificate, and reads end at the certificate.
   */
  public boolean isCertificateInReplay() {
    return lastReplayHeight > (certificate == null ? 0 : certificate.getRank().height());
  }

  /**
   * Returns whether this replica fetches whole blocks in order, and wants no new batches, which
   * would take their bandwidth. That starts two pipeline windows behind, and ends at one.
   */
  public boolean pollFarBehind() {
    isFarBehind =
        isReconciled() && getRemainingCount() > (isFarBehind ? 1L : 2L) * BlockSlot.PIPELINE_WINDOW;
    return isFarBehind;
  }

  /**
   * Returns the block up to which the chain needs no download: the committed tip, or a stored block
   * above it. Returns null for a bounded time while that is unknown.
   */
  public @Nullable BlockId pollStoredTip() {
    return storedTip.pollTip(isReconciled());
  }

  /** Returns how many certified blocks are still to be committed. */
  public long getRemainingCount() {
    return targets.getRemainingCount();
  }

  /**
   * Returns the target if no peer has supplied its header for the stall timeout, or null. It can be
   * of the other side of a fork.
   */
  public @Nullable Certificate findUnavailableTarget() {
    return targets.findUnavailableTarget();
  }

  /** Takes a commit certificate of the current epoch, higher than any before. */
  public void addTarget(VerifiedCertificate committed) {
    targets.addTarget(committed);
  }

  /** Returns whether more work is ready at once. A frozen replica only reconciles. */
  public boolean runTasks(boolean isFrozen) {
    remainingWork =
        isFrozen || !isReconciled() || executor.isReplaying()
            ? STEP_ENTRY_COUNT
            : CATCH_UP_STEP_ENTRY_COUNT;
    if (!isReconciled()) {
      reconcileChain();
    }
    if (executor.prepareReplay(STEP_ENTRY_COUNT)) {
      remainingWork = 0;
    }
    while (isReconciled() && !isFrozen && targets.hasTarget()) {
      VerifiedCertificate current = targets.selectTarget();
      if (!commitTarget(current)) {
        targets.trackMissingHeader(current);
        break;
      }
      targets.finishTarget(current);
    }
    if (!isFrozen && pollFarBehind()) {
      targets.prefetchHighestTarget();
    }
    targets.compareSkippedTargets(this::isOutranked);
    if (isReconciled() && !isFrozen && executor.deriveReplayBlocks()) {
      remainingWork = 0;
    }
    preview.runTasks();
    return remainingWork <= 0;
  }

  /**
   * Extends the chain of a frozen or stalled replica to a certified checkpoint, which every
   * decision keeps. Reads and a seat's readiness need that state before the epoch change ends.
   * Returns whether more work is ready at once.
   */
  public boolean reachCheckpoint(Certificate checkpoint) {
    if (!isReconciled()
        || checkpoint.getRank().height() <= executor.getCommittedId().height()
        || checkpoint.statement().epoch() != context.getEpoch()) {
      return false;
    }
    BranchDownload download = fetcher.getDownload(checkpoint);
    Branch branch = download.pollHeaders();
    return branch != null
        && branch.contains(executor.getCommittedId())
        && !commitBranch(download, branch)
        && remainingWork <= 0;
  }

  /** Returns true when the target is reached or conflicts. */
  private boolean commitTarget(VerifiedCertificate committed) {
    BlockId id = committed.getBlockId();
    if (executor.isExecuted(id)) {
      while (!executor.getCommittedId().equals(id)) {
        commitLowestBlock();
      }
    } else if (id.height() < store.getLowestHeight()) {
      listener.onCertificateReleased(committed.certificate());
      return true;
    } else if (!commitWindows(committed.certificate())) {
      return false;
    }
    if (!Branch.isCommitted(store, id)) {
      listener.onConflict(committed.certificate());
    } else if (certificate == null || certificate.getRank().height() < id.height()) {
      certificate = committed;
      StoredDocument.COMMIT_CERTIFICATE.saveValue(context.getStore(), committed.certificate());
      listener.onCommitCertified();
    }
    return true;
  }

  /** Returns true when the chain has the height of {@code committed}, or is not on its branch. */
  private boolean commitWindows(Certificate committed) {
    while (committed.getRank().height() > executor.getCommittedId().height()) {
      BranchDownload download = fetcher.pollNextWindow(committed);
      Branch branch = download == null ? null : download.pollHeaders();
      if (download == null || branch == null) {
        return false;
      }
      if (!branch.contains(executor.getCommittedId())) {
        return true;
      }
      if (!commitBranch(download, branch)) {
        return false;
      }
    }
    return true;
  }

  private void releaseCertificate() {
    if (certificate != null) {
      listener.onCertificateReleased(certificate.certificate());
      certificate = null;
    }
  }

  private void reconcileChain() {
    if (winnerDownload == null) {
      Decision decision = context.getHistory().getRecords().getLast().decision();
      BlockId winnerId = decision.winner().computeId();
      winnerDownload = fetcher.getDownload(winnerId, decision.findSigners(winnerId));
    }
    BranchDownload download = winnerDownload;
    Branch branch = download.pollHeaders();
    storedTip.countWinnerBlocks(branch);
    if (branch == null) {
      return;
    }
    if (branch.contains(executor.getCommittedId())
        || (download.pollBlocks() != null && leaveBranch(branch))) {
      if (commitBranch(download, branch) && epochStarter.beginEpochs()) {
        winnerDownload = null;
        listener.onCommitCertified();
      }
    }
  }

  private boolean commitBranch(BranchDownload download, Branch branch) {
    download.requestNextBlocks();
    while (executor.getCommittedId().height() < branch.getHeight()) {
      BlockId id = Objects.requireNonNull(branch.getId(executor.getCommittedId().height() + 1));
      if (remainingWork <= 0 || !epochStarter.beginEpochs()) {
        return false;
      }
      store.prefetchBlock(branch.getId(id.height() + BlockSource.PREFETCH_DISTANCE));
      boolean needsSnapshot =
          branch.getHeight() - id.height() < SNAPSHOT_DISTANCE || listener.isHighestCheckpoint(id);
      if (!executor.isExecuted(id) && !executor.executeStoredBlock(id, needsSnapshot)) {
        if (!fetcher.isBehindBacklog(id) && !download.isAwaitingBatches(id)) {
          fetcher.requestContent(List.of(id), BankSet.EMPTY);
        }
        return false;
      }
      commitLowestBlock();
    }
    return true;
  }

  private void commitLowestBlock() {
    ExecutedBlock executed = executor.commitLowestBlock();
    store.commitBlock(executed.id(), executed.block());
    fetcher.releaseHeader(executed.id());
    executor.markTipIndexed();
    BlockHeader header = executed.block().getHeader();
    if (header.hasFlag(BlockHeader.REPLAY) && header.epoch() == context.getEpoch()) {
      lastReplayHeight = header.height();
    }
    remainingWork -= BLOCK_COST + executed.block().getOutcomes().length;
    listener.onBlockCommitted(executed);
  }

  /** Returns true once the committed tip is on {@code winner}. */
  private boolean leaveBranch(Branch winner) {
    storedTip.setStoredId(winner.getId(winner.getHeight()));
    BlockHeader fork = winner.getHeader(winner.forkHeight());
    // The preview keeps no state of a checkpoint, and the winner can have a certified one.
    if (fork == null
        || context.getHistory().getRecords().getLast().decision().findAttestedHeight()
            > fork.height()) {
      preview.cancel();
    }
    if (fork == null || !preview.isExecutingWinner()) {
      return rollBack(winner.forkHeight());
    }
    Ledger ledger = preview.takeWinnerLedger();
    if (ledger != null) {
      executor.adoptWinner(ledger, winner, fork);
      cutChain(fork.height());
    }
    return ledger != null;
  }

  private void cutChain(long height) {
    releaseCertificate();
    store.rollBack(height);
    fetcher.resetDownloads();
    listener.onRolledBack(height);
  }

  /**
   * The ledger cannot be undone below a restart snapshot or its bounded undo log, so the blocks
   * from the checkpoint up to {@code forkHeight} are executed again.
   */
  private void returnToCheckpoint(long forkHeight) {
    CertifiedSnapshot checkpoint = listener.getCheckpoint();
    BlockId id =
        checkpoint == null ? store.getCommittedId(0) : checkpoint.checkpoint().getBlockId();
    BlockHeader header =
        id != null && id.height() <= forkHeight && Branch.isCommitted(store, id)
            ? store.getHeader(id)
            : null;
    if (header == null) {
      // Only with more faulty replicas than a checkpoint withstands.
      resetToGenesis();
      listener.onRolledBack(0);
      return;
    }
    preview.cancel();
    executor.loadSnapshot(
        checkpoint == null ? executor.getGenesisSnapshot() : checkpoint.snapshot(), header);
    cutChain(header.height());
    winnerDownload = null;
  }

  /** Undoes committed blocks from the log; returns true once {@code height} is the tip. */
  private boolean rollBack(long height) {
    if (height < executor.getUndoLimit()) {
      returnToCheckpoint(height);
      return false;
    }
    long oldHeight = executor.getCommittedId().height();
    CertifiedSnapshot checkpoint = listener.getCheckpoint();
    BlockId targetId = store.getCommittedId(height);
    BlockHeader targetHeader = targetId == null ? null : store.getHeader(targetId);
    if (checkpoint != null && targetHeader != null) {
      executor.rewindFromCheckpoint(checkpoint, targetHeader);
    }
    while (executor.getCommittedId().height() > height && remainingWork > 0) {
      store.prefetchBlock(
          store.getCommittedId(executor.getCommittedId().height() - BlockSource.PREFETCH_DISTANCE));
      FullBlock block = store.getBlock(executor.getCommittedId());
      BlockHeader parent = store.getHeader(executor.getCommittedHeader().getParentId());
      if (block == null || parent == null) {
        fetcher.requestBlocks(
            List.of(executor.getCommittedId(), executor.getCommittedHeader().getParentId()),
            BankSet.EMPTY);
        break;
      }
      executor.undoCommittedBlock(block, parent);
      remainingWork -= BLOCK_COST + block.getOutcomes().length;
    }
    long newHeight = executor.getCommittedId().height();
    if (newHeight < oldHeight) {
      cutChain(newHeight);
    }
    return newHeight == height;
  }

  private void resetToGenesis() {
    FullBlock genesis = FullBlock.createGenesis(context.getHistory().getChainId());
    if (store.getCommittedTip() == null) {
      store.putBlock(genesis.getHeader().computeId(), genesis);
      store.commitBlock(genesis.getHeader().computeId(), genesis);
    } else {
      installSnapshot(executor.getGenesisSnapshot(), genesis, MerkleFrontier.EMPTY);
    }
  }
}
