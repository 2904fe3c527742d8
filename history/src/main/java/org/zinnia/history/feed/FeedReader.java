package org.zinnia.history.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.history.branch.BranchListing;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.history.branch.ChainSource;
import org.zinnia.history.branch.DisplacedBranch;
import org.zinnia.history.receipt.BlockResults;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.history.receipt.ResultLeaf;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.archive.ArchiveWaits;

/**
 * Reads one bank's events from a cursor on. The transfers that it delivers, less those that it
 * withdraws, are the bank's applied transfers up to the cursor. Not thread-safe; reads the disk.
 */
public final class FeedReader {
  /** A batch of transfers ends with the block that reaches this; one of reversals ends at it. */
  static final int MAXIMUM_BATCH_EVENT_COUNT = 2048;

  private static final int MAXIMUM_BATCH_BLOCK_COUNT = 64;

  /** Bounds the time of a batch for a bank with few events among many entries. */
  private static final int MAXIMUM_BATCH_ENTRY_COUNT = 65_536;

  /** Bounds the time of a batch whose blocks come from a slow object store. */
  private static final long MAXIMUM_BATCH_WAIT_NANOS = 500_000_000;

  private final ChainSource chain;
  private final BranchRegistry branches;
  private final FeedFilter filter;
  private final ReversalReader reversals;
  private final long startHeight;
  private FeedCursor.Position position;
  private int epoch;
  private int presentedEpoch = -1;
  private boolean hasMoreBlocks;

  public FeedReader(
      ChainSource chain, BranchRegistry branches, FeedFilter filter, FeedCursor cursor) {
    this.chain = chain;
    this.branches = branches;
    this.filter = filter;
    epoch = cursor.epoch();
    startHeight = cursor.startHeight();
    position =
        cursor.position().height() > startHeight
            ? cursor.position()
            : FeedCursor.Position.createStart(startHeight);
    reversals = new ReversalReader(chain, filter, startHeight, cursor.branches());
  }

  public FeedCursor getCursor() {
    return new FeedCursor(epoch, startHeight, position, reversals.getPositions());
  }

  /**
   * Returns the next events, which may be none. The reversals of a recovery come before the blocks
   * that replace the displaced ones.
   *
   * @throws DataUnavailableException if the replica lacks something that the feed must not skip;
   *     the call can be repeated
   * @throws InvalidDataException if the cursor is not of this chain
   */
  public FeedBatch readBatch(ChainHead head) {
    reversals.clearPassedBlock();
    hasMoreBlocks = false;
    if (head.history().getEpoch() < epoch) {
      throw new DataUnavailableException(
          "the replica is in epoch %d, and the caller in epoch %d"
              .formatted(head.history().getEpoch(), epoch));
    }
    epoch = head.history().getEpoch();
    boolean isReconciled = chain.createReader(head).isReconciled();
    BlockId id = position.getBlockId();
    if (id != null && !Branch.isCommitted(chain.getStore(), id)) {
      requireComparable(id);
      presentCertificate(head);
      if (!isReconciled || !isOfClosedEpoch(id)) {
        return FeedBatch.createEmpty(FeedBatch.State.BEHIND);
      }
      return leaveDisplacedBranch(head, id);
    }
    if (!isReconciled) {
      return readTransfers(head, false, FeedBatch.State.REVERSING);
    }
    FeedBatch batch = reversals.readBatch(head, branches.listBranches(head), _ -> false);
    return batch.state() == FeedBatch.State.REVERSING
        ? batch
        : readTransfers(head, filter.includesSaved(), batch.state());
  }

  /** Returns whether the last batch ended below the newest deliverable block. */
  public boolean hasMoreBlocks() {
    return hasMoreBlocks;
  }

  /** Returns the displaced block of the last batch, or null if it had none or none is provable. */
  public @Nullable PassedBlock findPassedBlock(ChainHead head) {
    return reversals.findPassedBlock(head);
  }

  /**
   * Returns, by height, the history paths that tie {@code previous} and {@code blocks} to the
   * cursor's block, where their proofs do not. A displaced block has none.
   */
  public Map<Long, List<Digest>> findAncestorPaths(
      ChainHead head, FeedCursor.Position previous, List<BlockEvents> blocks) {
    Map<Long, List<Digest>> paths = new TreeMap<>();
    BiConsumer<@Nullable BlockId, @Nullable BlockProof> addPath =
        (id, proof) -> {
          BlockProof tip = position.proof();
          List<Digest> path =
              id == null || tip == null || tip.impliesAncestor(id, proof)
                  ? null
                  : chain.createReader(head).findHistoryPath(id, tip.header());
          if (id != null && path != null) {
            paths.put(id.height(), path);
          }
        };
    // The caller's proof of that block can be older than this one.
    addPath.accept(previous.getBlockId(), null);
    blocks.forEach(block -> addPath.accept(block.proof().header().computeId(), block.proof()));
    return paths;
  }

  private void requireComparable(BlockId id) {
    if (id.height() < chain.getStore().getLowestHeight()) {
      throw createMissingBlockException(id.height());
    }
    InvalidDataException.require(
        position.proof() != null
            || position.finalHeight() < id.height()
            || chain.getStore().getCommittedId(id.height()) == null,
        "the cursor's final block at height %d is not in this chain",
        id.height());
  }

  /** The caller may be the only holder of the certificate. */
  private void presentCertificate(ChainHead head) {
    BlockProof proof = position.proof();
    if (proof != null && presentedEpoch != epoch) {
      if (branches.isEvidence(head, proof.certificate())) {
        head.history().verifyBlockProof(proof);
        branches.presentCertificate(head, proof.certificate(), filter.bank());
      }
      presentedEpoch = epoch;
    }
  }

  /** Without a proof or a header, only a committed block at its height shows a displacement. */
  private boolean isOfClosedEpoch(BlockId id) {
    BlockProof proof = position.proof();
    BlockHeader header = proof != null ? proof.header() : chain.getStore().getHeader(id);
    return header != null
        ? header.epoch() < epoch
        : epoch > 0 && chain.getStore().getCommittedId(id.height()) != null;
  }

  /** Withdraws the events above the fork, and only then moves the cursor to the history. */
  private FeedBatch leaveDisplacedBranch(ChainHead head, BlockId id) {
    BranchListing listing = branches.listBranches(head);
    BlockId eventBlock = position.eventBlock();
    BlockId lastDelivered = listing.findBranch(id) != null ? id : eventBlock;
    if (lastDelivered == null || Branch.isCommitted(chain.getStore(), lastDelivered)) {
      rewindPosition(head, lastDelivered == null ? position.finalHeight() : lastDelivered.height());
      return FeedBatch.createEmpty(FeedBatch.State.REVERSING);
    }
    DisplacedBranch branch = listing.findBranch(lastDelivered);
    if (branch == null) {
      throw new MissingReversalsException(
          ("the feed delivered the displaced block at height %d, and the replica lacks its branch."
                  + " If this lasts at every replica, withdraw the events above height %d and"
                  + " resume from that height")
              .formatted(lastDelivered.height(), position.finalHeight()),
          position.finalHeight());
    }
    FeedBatch batch =
        reversals.readBatch(
            head,
            listing,
            block ->
                block.height() > startHeight
                    && block.height() <= lastDelivered.height()
                    && branch.containsBlock(block));
    if (batch.state() == FeedBatch.State.REVERSING) {
      return batch;
    }
    rewindPosition(head, branch.getForkHeight());
    return FeedBatch.createEmpty(FeedBatch.State.REVERSING);
  }

  private void rewindPosition(ChainHead head, long height) {
    if (height <= startHeight) {
      position = FeedCursor.Position.createStart(startHeight);
      return;
    }
    BlockId id = chain.getStore().getCommittedId(height);
    BlockProof proof = id == null ? null : chain.findBlockProof(head, id);
    if (id == null || proof == null) {
      throw createMissingBlockException(height);
    }
    position =
        new FeedCursor.Position(
            height, id.hash(), Math.min(position.finalHeight(), height), proof, id);
  }

  private FeedBatch readTransfers(ChainHead head, boolean readsSaved, FeedBatch.State state) {
    ChainReader reader = chain.createReader(head);
    long finalHeight = reader.getFinalHeight();
    long tipHeight = readsSaved ? reader.getReadableHeight() : finalHeight;
    long endHeight = Math.min(position.height() + MAXIMUM_BATCH_BLOCK_COUNT, tipHeight);
    List<BlockEvents> blocks = new ArrayList<>();
    // A failed read leaves the position before the events that were not returned.
    FeedCursor.Position next = position;
    ResultReader results = chain.getResults();
    int entryCount = 0;
    int eventCount = 0;
    long endWaitNanos = ArchiveWaits.getWaitNanos() + MAXIMUM_BATCH_WAIT_NANOS;
    while (next.height() < endHeight
        && ArchiveWaits.getWaitNanos() < endWaitNanos
        && eventCount < MAXIMUM_BATCH_EVENT_COUNT
        && entryCount < MAXIMUM_BATCH_ENTRY_COUNT) {
      long height = next.height() + 1;
      BlockResults block = results.scanCommittedBlock(height);
      if (block == null) {
        throw createMissingBlockException(height);
      }
      BlockHeader header = block.getBlock().getHeader();
      // Another feed that is behind can be reading the archive, where this would read blocks twice.
      if (height < endHeight && (reversals.hasReadBlock() || results.isAboveRecentFork(height))) {
        results.prefetchAbove(header, chain.getStore()::getCommittedId, false);
      }
      BlockProof proof = reader.findBlockProof(header);
      if (proof == null && next.height() == position.height()) {
        // A backfill stores a block before the history nodes that its proof needs.
        throw new DataUnavailableException(
            "the replica cannot prove the block at height " + height + " yet");
      }
      if (proof == null
          || head.history().classifyBlockProof(proof) == BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH
          || (next.hash() != null && !header.parentHash().equals(next.hash()))) {
        break;
      }
      entryCount += header.resultCount();
      List<ResultLeaf> events = selectEvents(block.getBlock());
      if (!events.isEmpty()) {
        blocks.add(new BlockEvents(proof, block.getTree(), events));
        eventCount += events.size();
      }
      BlockId id = header.computeId();
      next =
          new FeedCursor.Position(
              id.height(),
              id.hash(),
              Math.max(next.finalHeight(), Math.min(id.height(), finalHeight)),
              proof,
              events.isEmpty() ? next.eventBlock() : id);
    }
    position = next;
    hasMoreBlocks = next.height() < tipHeight;
    return new FeedBatch(blocks, null, false, state);
  }

  private List<ResultLeaf> selectEvents(FullBlock block) {
    List<ResultLeaf> events = new ArrayList<>();
    block.visitResults(
        (batch, index, outcome, leafIndex) -> {
          if (filter.isEvent(batch, index, outcome)) {
            events.add(new ResultLeaf(batch, index, outcome, leafIndex));
          }
        });
    return events;
  }

  private static DataUnavailableException createMissingBlockException(long height) {
    return new DataUnavailableException(
        "the replica does not hold the block at height " + height + " yet");
  }
}
