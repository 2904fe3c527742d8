package org.zinnia.history.receipt;

import java.lang.ref.WeakReference;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.ledger.api.LogPosition;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.cache.BoundedCache;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.hash.MerkleTree;
import org.zinnia.protocol.memory.HeapShare;
import org.zinnia.protocol.receipt.Receipt;

/** Finds results in stored blocks, through a cache of the blocks that it read last. Thread-safe. */
public final class ResultReader {
  /** Short, because all scans of a replica share the store's memory for blocks read ahead. */
  private static final int PREFETCH_DISTANCE = 2;

  /** The header, certificate and tables of a block weigh about as much as this many entries. */
  private static final int BLOCK_WEIGHT = 32;

  private static final int MAXIMUM_REFERENCE_COUNT = 16_384;

  private static final int MAXIMUM_REPLAY_INDEX_COUNT = 4;

  /** With its part of the results tree. */
  private static final int RESULT_BYTES = 200;

  /** So many blocks after a winner, about seven minutes at the peak, its fork stays cached. */
  private static final int FORK_CACHE_BLOCK_COUNT = 8_192;

  /** The displaced, winning and replay blocks of the recovery that began {@code epoch}. */
  private record ForkCache(int epoch, long forkHeight, BoundedCache<BlockId, BlockResults> blocks) {
    boolean includesBlock(BlockHeader header) {
      return header.height() > forkHeight
          && (header.epoch() < epoch || header.hasFlag(BlockHeader.REPLAY));
    }
  }

  private record Fork(int epoch, long height) {}

  /** One leaf of a block's results tree. */
  public record Result(BlockResults block, int leafIndex) {
    public BlockHeader getHeader() {
      return block.getBlock().getHeader();
    }

    public EntryContent getContent() {
      return block.getContent(leafIndex);
    }

    /** Like {@link EntryContent#isSamePayment} for a result under the same key. */
    public boolean hasSameOperation(Result other) {
      return getBatch().hasSameItem(getBatchIndex(), other.getBatch(), other.getBatchIndex());
    }

    /** Returns whether both have the same content and outcome. */
    public boolean hasSameLeaf(Result other) {
      return hasSameOperation(other)
          && getGatewayId() == other.getGatewayId()
          && getOutcome() == other.getOutcome();
    }

    public EntryKey getKey() {
      return getBatch().getKey(getBatchIndex());
    }

    public int getGatewayId() {
      return getBatch().getGatewayId(getBatchIndex());
    }

    public boolean isTransfer() {
      return getBatch().isTransfer(getBatchIndex());
    }

    private Batch getBatch() {
      return block.getBatch(leafIndex);
    }

    private int getBatchIndex() {
      return block.getBatchIndex(leafIndex);
    }

    public Outcome getOutcome() {
      return block.getOutcome(leafIndex);
    }

    public Receipt createReceipt(BlockProof proof) {
      return new Receipt(getContent(), getOutcome(), leafIndex, block.getPath(leafIndex), proof);
    }
  }

  private final ChainStore blocks;
  private final EntryLocator locator;
  private final BoundedCache<BlockId, BlockResults> cache = createCache(HeapShare.READ_RESULTS);

  /** Keeps the newest blocks of {@link #references} until the feeds have polled. */
  private final BoundedCache<BlockId, BlockResults> tipBlocks = createCache(HeapShare.TIP_RESULTS);

  /**
   * Every block that was read, until the collector frees it. The feeds and lookups after a recovery
   * scan the same blocks at about the same time, and so share their results trees.
   */
  private final BoundedCache<BlockId, WeakReference<BlockResults>> references =
      new BoundedCache<>(MAXIMUM_REFERENCE_COUNT, _ -> 1);

  /** For the forks whose heights the payment index can have dropped. */
  private final BoundedCache<Fork, BlockKeyIndex> replayIndexes =
      new BoundedCache<>(MAXIMUM_REPLAY_INDEX_COUNT, _ -> 1);

  private final @Nullable ReadAhead readAhead;
  private volatile @Nullable ForkCache forkCache;

  public ResultReader(ChainStore store) {
    this(store, null);
  }

  /** Without {@code readAheadThreads}, only the store reads ahead, and a scan hashes its blocks. */
  public ResultReader(ChainStore store, @Nullable Executor readAheadThreads) {
    readAhead =
        readAheadThreads == null
            ? null
            : new ReadAhead(readAheadThreads, id -> findCachedBlock(id) != null, this::loadBlock);
    blocks = store;
    locator = new EntryLocator(store);
  }

  public ChainStore getBlocks() {
    return blocks;
  }

  public EntryLocator getLocator() {
    return locator;
  }

  /** Saves the readers of a block that was just executed from reading and hashing it again. */
  public void addExecutedBlock(FullBlock block, @Nullable MerkleTree tree) {
    BlockId id = block.getHeader().computeId();
    BlockResults results = new BlockResults(block, tree);
    tipBlocks.putValue(id, results);
    putReference(id, results);
  }

  /**
   * Caches the blocks of a recent fork, all of which every feed and the lookups of the displaced
   * receipts will read. Call it on one thread, for each new head.
   */
  public void followHead(ChainHead head) {
    int epoch = head.history().getEpoch();
    Certificate committed = head.commitCertificate();
    ForkCache current = forkCache;
    if (epoch == 0 || committed == null) {
      return;
    }
    if (committed.getRank().height()
        > head.history().getStartHeader(epoch).height() + FORK_CACHE_BLOCK_COUNT) {
      forkCache = null;
    } else if (current == null || current.epoch != epoch) {
      long forkHeight =
          head.history().getRecords().getLast().decision().displaced().stream()
              .filter(DisplacedSegment::isCommitted)
              .mapToLong(DisplacedSegment::forkHeight)
              .min()
              .orElse(Long.MAX_VALUE);
      forkCache = new ForkCache(epoch, forkHeight, createCache(HeapShare.FORK_RESULTS));
    }
  }

  /** Returns null if the block is not stored. */
  public @Nullable BlockResults readBlock(BlockId id) {
    BlockResults results = readWithoutCaching(id);
    if (results != null) {
      cache.putValue(id, results);
    }
    return results;
  }

  /**
   * Like {@link #readCommittedBlock}, for a long scan. Its blocks would evict the others, and stay
   * in the cache just long enough to reach the collector's old generation.
   */
  public @Nullable BlockResults scanCommittedBlock(long height) {
    BlockId id = blocks.getCommittedId(height);
    return id == null ? null : readWithoutCaching(id);
  }

  /**
   * Starts to read and hash the blocks above {@code current} in the background, for a scan that
   * will prove their results soon.
   *
   * @param findId gives the scan's block at a height, or null above its end
   * @param needsIndex whether the scan finds results by key or leaf index
   */
  public void prefetchAbove(
      BlockHeader current, LongFunction<@Nullable BlockId> findId, boolean needsIndex) {
    if (readAhead != null) {
      readAhead.queueBlocks(current, findId, block -> block.prepareReads(needsIndex));
      return;
    }
    BlockId id = findId.apply(current.height() + PREFETCH_DISTANCE);
    if (id != null && findCachedBlock(id) == null) {
      blocks.prefetchResults(id);
    }
  }

  /** Returns whether {@code height} is above the start of a fork whose blocks are still cached. */
  public boolean isAboveRecentFork(long height) {
    ForkCache fork = forkCache;
    return fork != null && height > fork.forkHeight;
  }

  public @Nullable BlockResults readCommittedBlock(long height) {
    BlockId id = height < 0 ? null : blocks.getCommittedId(height);
    return id == null ? null : readBlock(id);
  }

  /** Returns the newest committed result under {@code key}, or null if none is readable now. */
  public @Nullable Result findCommittedResult(EntryKey key) {
    BlockResults block = readCommittedBlock(locator.findEntryHeight(key));
    return block == null ? null : block.findResult(key);
  }

  /**
   * Like {@link #findCommittedResult}, but throws {@link DataUnavailableException} for a missing
   * block, and for a payment id if the index lacks a height above {@code forgottenHeight}. Only
   * {@link ChainReader#isAbsentFromStore} tells that a sequence number is unused.
   */
  public @Nullable Result requireCommittedResult(EntryKey key, long forgottenHeight) {
    Long height =
        key.id().isSequence()
            ? Long.valueOf(locator.findEntryHeight(key))
            : locator.readEntryHeight(key, forgottenHeight).getIfPresent();
    return height == null || height < 0 ? null : requireResult(key, height);
  }

  /**
   * Returns the oldest committed result under {@code key} above {@code forkHeight} and up to {@code
   * maximumHeight}, or null if there is none. Throws {@link DataUnavailableException}.
   */
  public @Nullable Result requireFirstResult(EntryKey key, long forkHeight, long maximumHeight) {
    Result first = null;
    for (long upperHeight = maximumHeight; upperHeight > forkHeight; ) {
      Long height = locator.readEntryHeight(key, forkHeight + 1, upperHeight).getIfPresent();
      if (height == null) {
        break;
      }
      first = requireResult(key, height);
      // An id executes again only once the horizon has passed its previous use.
      upperHeight = key.id().isSequence() ? forkHeight : first.getHeader().getHorizon().height();
    }
    return first;
  }

  /**
   * Like {@link #requireFirstResult} up to the tip, for a key that the change of {@code epoch} has
   * displaced. Once {@code forgottenHeight} has passed the fork, this reads the blocks up to the
   * end of the replay, and misses a result between that end and {@code forgottenHeight}.
   */
  public @Nullable Result requireSurvivingResult(
      EntryKey key, int epoch, long forkHeight, long forgottenHeight) {
    if (key.id().isSequence() || forgottenHeight <= forkHeight) {
      return requireFirstResult(key, forkHeight, Long.MAX_VALUE);
    }
    Fork fork = new Fork(epoch, forkHeight);
    BlockKeyIndex index = replayIndexes.getValue(fork);
    if (index == null || !index.isCommitted(blocks)) {
      index = BlockKeyIndex.ofReplay(blocks, epoch, forkHeight);
      replayIndexes.removeValue(fork);
      replayIndexes.putValue(fork, index);
    }
    Result replayed = index.findResult(key, this);
    return replayed != null ? replayed : requireFirstResult(key, forgottenHeight, Long.MAX_VALUE);
  }

  /**
   * Returns the newest transfer above {@code forgottenHeight} by which {@code bank} has paid {@code
   * reference}, or null if there is none. Throws {@link DataUnavailableException}.
   */
  public @Nullable Result requirePaidResult(int bank, UUID reference, long forgottenHeight) {
    LogPosition position =
        locator.readPaidPosition(bank, reference, forgottenHeight).getIfPresent();
    if (position == null) {
      return null;
    }
    BlockResults block = readCommittedBlock(position.height());
    if (block != null && position.leafIndex() < block.getBlock().getHeader().resultCount()) {
      // A rollback can have replaced the block since the lookup.
      Result result = new Result(block, position.leafIndex());
      EntryContent content = result.getContent();
      if (result.getOutcome() == Outcome.APPLIED
          && Ids.getGatewayBank(content.gatewayId()) == bank
          && content.operation() instanceof Operation.Transfer transfer
          && transfer.reference().equals(reference)) {
        return result;
      }
    }
    throw createUnreadableException(position.height());
  }

  private Result requireResult(EntryKey key, long height) {
    BlockResults block = readCommittedBlock(height);
    Result result = block == null ? null : block.findResult(key);
    if (result == null) {
      throw createUnreadableException(height);
    }
    return result;
  }

  private static DataUnavailableException createUnreadableException(long height) {
    return new DataUnavailableException(
        "the committed block at height " + height + " is not readable");
  }

  private @Nullable BlockResults findCachedBlock(BlockId id) {
    ForkCache fork = forkCache;
    BlockResults cached = fork == null ? null : fork.blocks.getValue(id);
    cached = cached == null ? cache.getValue(id) : cached;
    WeakReference<BlockResults> reference = cached == null ? references.getValue(id) : null;
    return reference == null ? cached : reference.get();
  }

  private @Nullable BlockResults readWithoutCaching(BlockId id) {
    if (readAhead != null) {
      readAhead.awaitRead(id);
    }
    return loadBlock(id);
  }

  private @Nullable BlockResults loadBlock(BlockId id) {
    BlockResults cached = findCachedBlock(id);
    FullBlock block = cached == null ? blocks.getBlock(id) : null;
    if (block == null) {
      return cached;
    }
    return addReadBlock(id, block);
  }

  /** Readers that have reached a block together share the first one's tree. */
  private synchronized BlockResults addReadBlock(BlockId id, FullBlock block) {
    BlockResults results = findCachedBlock(id);
    if (results == null) {
      results = new BlockResults(block);
      putReference(id, results);
      ForkCache fork = forkCache;
      if (fork != null && fork.includesBlock(block.getHeader())) {
        fork.blocks.putValue(id, results);
      }
    }
    return results;
  }

  private void putReference(BlockId id, BlockResults results) {
    references.removeValue(id);
    references.putValue(id, new WeakReference<>(results));
  }

  private static BoundedCache<BlockId, BlockResults> createCache(HeapShare share) {
    return new BoundedCache<>(() -> share.getBytes() / RESULT_BYTES, ResultReader::computeWeight);
  }

  private static int computeWeight(BlockResults block) {
    return BLOCK_WEIGHT + block.getBlock().getOutcomes().length;
  }
}
