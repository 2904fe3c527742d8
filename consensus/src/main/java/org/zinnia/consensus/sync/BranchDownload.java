package org.zinnia.consensus.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;

/** The progress of fetching one certified block and its uncommitted ancestors. */
public final class BranchDownload {
  /** How far beyond the first missing block requests are made. */
  private static final int WINDOW_BLOCK_COUNT = 4_096;

  /** 32 full blocks. With those in flight, they fit the store's cache of uncommitted blocks. */
  private static final int EXECUTION_BUFFER_ENTRY_COUNT = 1 << 19;

  private static final int MINIMUM_HEADER_COUNT = 32;
  private static final int WALK_STEP_BLOCK_COUNT = 64;

  private final ReplicaContext context;
  private final BlockFetcher fetcher;
  private final BlockId tipId;
  private final int maximumEpoch;
  private final BankSet holders;
  private final long firstRequestMillis;
  private final List<BlockId> descending = new ArrayList<>();
  private BlockId lowestId;
  private @Nullable Branch branch;
  private int storedCount;
  private long lastPollMillis;
  private long requestedChangeCount = -1;
  private final IntervalTimer lateRequestTimer;
  private boolean isRefuted;

  BranchDownload(
      ReplicaContext context,
      BlockFetcher fetcher,
      BlockId tip,
      int maximumEpoch,
      BankSet holders) {
    this.maximumEpoch = maximumEpoch;
    lateRequestTimer = new IntervalTimer(context.getConfig().gossipIntervalMillis());
    this.context = context;
    this.fetcher = fetcher;
    this.holders = holders;
    tipId = tip;
    lowestId = tip;
    lastPollMillis = context.getTimeMillis();
    // Near the tip, a certificate often overtakes its block's proposal or batches by a
    // retransmission or a pause.
    long distance =
        tip.height() - Objects.requireNonNull(context.getStore().getCommittedTip()).height();
    firstRequestMillis =
        lastPollMillis
            + (distance > MINIMUM_HEADER_COUNT ? 0 : context.getConfig().gossipIntervalMillis());
  }

  /** Returns the branch once its headers meet the committed chain, and requests them until then. */
  public @Nullable Branch pollHeaders() {
    lastPollMillis = context.getTimeMillis();
    if (branch != null || isRefuted || fetcher.defersDownload(tipId)) {
      return branch;
    }
    walkAncestors();
    if (Branch.isCommitted(fetcher, lowestId)) {
      // The committed chain may have grown into the part that was already walked.
      while (!descending.isEmpty() && Branch.isCommitted(fetcher, descending.getLast())) {
        lowestId = descending.removeLast();
      }
      isRefuted = isLate() && !isOfClosedEpoch();
      branch = isRefuted ? null : new Branch(fetcher, lowestId.height(), descending.reversed());
    } else if (!fetcher.ancestors.isKnown(lowestId.height())) {
      if (isRequestDue()) {
        fetcher.ancestors.requestId(lowestId.height());
      }
    } else if (lowestId.height() > 0
        && !fetcher.isHeaderAwaited(lowestId.height())
        && isRequestDue()) {
      long distance =
          lowestId.height() - Objects.requireNonNull(context.getStore().getCommittedTip()).height();
      // A branch that outlasts the first answer is a fork, and each further request is a round
      // trip.
      long count =
          descending.size() >= MINIMUM_HEADER_COUNT / 2 && distance <= 0
              ? Message.MAXIMUM_HEADER_COUNT
              : Math.max(distance, 0) + MINIMUM_HEADER_COUNT;
      if (isLate()) {
        fetcher.lateBudget.assignHeaderRequest(tipId, lowestId);
      }
      fetcher.requestHeaders(
          lowestId, (int) Math.min(count, Message.MAXIMUM_HEADER_COUNT), maximumEpoch, holders);
    }
    return branch;
  }

  /** Returns the branch once all its blocks are stored, and requests them until then. */
  public @Nullable Branch pollBlocks() {
    return pollBlocks(Long.MAX_VALUE);
  }

  /**
   * Requests the blocks only a little ahead of their execution, except in a recovery. So a replica
   * that executes more slowly than the chain grows also takes less bandwidth than the chain.
   */
  public void requestNextBlocks() {
    pollBlocks(fetcher.isRecovering() ? Long.MAX_VALUE : EXECUTION_BUFFER_ENTRY_COUNT);
  }

  private @Nullable Branch pollBlocks(long bufferEntryCount) {
    Branch linked = pollHeaders();
    if (linked == null) {
      return null;
    }
    List<BlockId> suffix = linked.suffix();
    if (suffix.size() - storedCount > WALK_STEP_BLOCK_COUNT) {
      fetcher.getDownloads().forEach(other -> copyStoredCount(suffix, other));
    }
    while (storedCount < suffix.size() && tryHoldBlock(suffix.get(storedCount))) {
      storedCount++;
    }
    if (storedCount == suffix.size()) {
      return linked;
    }
    if (!fetcher.isBehindBacklog(suffix.get(storedCount))
        && isRequestDue()
        && countBufferedEntries(suffix) < bufferEntryCount) {
      // Every correct peer holds a long extension of this chain, and the signers may be distant.
      boolean isCatchUp =
          suffix.size() - storedCount > MINIMUM_HEADER_COUNT
              && linked.contains(Objects.requireNonNull(context.getStore().getCommittedTip()));
      List<BlockId> window =
          suffix.subList(storedCount, Math.min(suffix.size(), storedCount + WINDOW_BLOCK_COUNT));
      if (context.isBacklogged()) {
        window = window.stream().takeWhile(id -> !fetcher.isBehindBacklog(id)).toList();
      }
      BankSet sources =
          isCatchUp ? context.getPeers().findSeats(BranchDownload::hasSpareCapacity) : holders;
      if (isLate()) {
        fetcher.lateBudget.assignBlocks(tipId, window);
        fetcher.requestLateBlocks(window, sources);
      } else {
        fetcher.requestContent(window, sources);
      }
    }
    return null;
  }

  /**
   * Returns whether the headers show that a closed epoch has certified a block of another epoch.
   */
  public boolean isRefuted() {
    return isRefuted;
  }

  /** Returns whether the block's proposal is held, and its batches may still arrive in time. */
  public boolean isAwaitingBatches(BlockId id) {
    return lastPollMillis < firstRequestMillis && !fetcher.isFrozen() && fetcher.hasProposal(id);
  }

  public long getRemainingCount() {
    return (long) descending.size() - storedCount;
  }

  boolean isIdle() {
    return context.getTimeMillis() - lastPollMillis > context.getTimeouts().getRequestMillis();
  }

  /** Reports and receipts cite many tips of one branch, and only one download reads its headers. */
  private void walkAncestors() {
    long endHeight;
    do {
      fetcher.getDownloads().forEach(this::copyAncestors);
      long stepEndHeight = lowestId.height() - WALK_STEP_BLOCK_COUNT;
      lowestId =
          Branch.walkAncestors(
              fetcher,
              lowestId,
              descending,
              height -> height > stepEndHeight && fetcher.ancestors.isKnown(height));
      endHeight = stepEndHeight;
    } while (lowestId.height() == endHeight
        || (!isLate() && fetcher.tryAddProposalHeader(lowestId)));
  }

  private void copyAncestors(BranchDownload other) {
    List<BlockId> ids = other.descending;
    long count = lowestId.height() - other.lowestId.height();
    if (count > 0 && count <= ids.size() && ids.get(ids.size() - (int) count).equals(lowestId)) {
      descending.addAll(ids.subList(ids.size() - (int) count, ids.size()));
      lowestId = other.lowestId;
    }
  }

  private void copyStoredCount(List<BlockId> suffix, BranchDownload other) {
    int count = Math.min(other.storedCount, suffix.size());
    if (count > storedCount
        && other.branch != null
        && other.branch.suffix().get(count - 1).equals(suffix.get(count - 1))) {
      storedCount = count;
    }
  }

  /** Returns the entries between the committed tip and the first block that is not stored. */
  private long countBufferedEntries(List<BlockId> suffix) {
    BlockHeader tip =
        fetcher.getHeader(Objects.requireNonNull(context.getStore().getCommittedTip()));
    BlockHeader last = storedCount == 0 ? null : fetcher.getHeader(suffix.get(storedCount - 1));
    return tip == null || last == null ? 0 : last.entryCount() - tip.entryCount();
  }

  /** A held proposal with its batches needs no request, and so does not wait until one is due. */
  private boolean tryHoldBlock(BlockId id) {
    return context.getStore().hasBlock(id) || (!isLate() && fetcher.storeProposal(id) != null);
  }

  private static boolean hasSpareCapacity(Peer peer) {
    return !peer.isFarBehind() && (peer.getState() == null || !peer.getState().isSlow());
  }

  private boolean isLate() {
    return maximumEpoch < context.getEpoch();
  }

  /**
   * No header of a later epoch is fetched, but one can be held already. Every such block descends
   * from the closed epoch's winner, so the lowest block of the branch shows it.
   */
  private boolean isOfClosedEpoch() {
    if (descending.isEmpty()) {
      return true;
    }
    BlockHeader tip = fetcher.getHeader(descending.getFirst());
    BlockHeader lowest = fetcher.getHeader(descending.getLast());
    return (tip == null || tip.epoch() == maximumEpoch)
        && (lowest == null || lowest.epoch() <= maximumEpoch)
        && lowestId.height() <= context.getHistory().getStartHeader(maximumEpoch + 1).height();
  }

  private boolean isRequestDue() {
    if ((lastPollMillis < firstRequestMillis && !fetcher.isFrozen())
        || requestedChangeCount == fetcher.getChangeCount()
        || (isLate()
            && !(fetcher.admitsLateRequest(tipId)
                && lateRequestTimer.tryRestart(lastPollMillis)))) {
      return false;
    }
    requestedChangeCount = fetcher.getChangeCount();
    return true;
  }
}
