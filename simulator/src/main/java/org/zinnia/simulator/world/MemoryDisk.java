package org.zinnia.simulator.world;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.RestartSnapshot;
import org.zinnia.consensus.index.PaymentRunStore;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;

/**
 * One replica's store and signer state. A crash keeps the synced writes and a prefix of the others.
 */
public final class MemoryDisk implements ChainStore {
  private static final int BACKLOG_MILLIS = 40;
  private static final int INDEX_BUILDER_BLOCK_COUNT = 4;

  private final List<Consumer<ChainContent>> writes;
  private final Set<BlockId> failingReads = new HashSet<>();
  private final Set<BlockId> detectedDamage = new LinkedHashSet<>();
  private final Set<BlockId> readIds = new HashSet<>();
  private ChainContent content = new ChainContent();
  private final DiskPaymentIndex paymentIndex = new DiskPaymentIndex(() -> content);
  private final MemoryPaymentRuns paymentRuns =
      new MemoryPaymentRuns(() -> content, this::applyWrite);
  private final Map<BlockId, Integer> writeCountsAfterPut = new HashMap<>();
  private final Map<BlockId, FullBlock> preparedBlocks = new HashMap<>();
  private long preparedCommitCount;
  private boolean isIndexBuilderPaused;
  private int durableWriteCount;
  private boolean hasDeclinedRestartSnapshot;
  private int stallMillis;
  private double writeMillisPerEntry;
  private double waitingWriteMillis;
  private boolean isEntryIndexArchived;
  private boolean isEntryIndexUnmounted;
  private @Nullable BlockId unreadableIndexEntry;
  private long committedReadCount;
  private byte @Nullable [] signerState;
  private int syncWriteCount = -1;
  private long remainingWriteCount = Long.MAX_VALUE;
  private byte @Nullable [] syncSignerState;
  private @Nullable CertifiedSnapshot offeredSnapshot;

  /** Creates an empty store. */
  public MemoryDisk(byte @Nullable [] signerState) {
    this(List.of(), signerState);
  }

  private MemoryDisk(List<Consumer<ChainContent>> writes, byte @Nullable [] signerState) {
    this.writes = new ArrayList<>(writes);
    this.signerState = signerState;
    keepWrites(writes.size());
  }

  /** Returns a disk with the durable writes of this one, and the given signer state. */
  public MemoryDisk copyWithSignerState(byte @Nullable [] otherSignerState) {
    return new MemoryDisk(writes.subList(0, durableWriteCount), otherSignerState);
  }

  public byte @Nullable [] getSignerState() {
    return signerState;
  }

  /** Removes the block and its header, as an index rebuild around a corrupt record does. */
  public void corruptBlock(BlockId id) {
    applyWrite(target -> target.blocks.remove(id));
  }

  /**
   * Damages the record of a stored block. Its header stays in the index, and only a read notices.
   */
  public void damageRecord(BlockId id) {
    if (content.blocks.containsKey(id)) {
      applyWrite(target -> target.damagedRecords.add(id));
    }
  }

  /** Makes the next read of a stored block fail with an I/O error, which a restart cures. */
  public void failNextRead(BlockId id) {
    failingReads.add(id);
  }

  /** Makes every read of the block or its header throw, as for a corrupt index page. */
  public void failIndexReads(BlockId id) {
    unreadableIndexEntry = id;
  }

  /** Returns whether a read would return the block. Unlike a read, this does not start a repair. */
  public boolean isIntact(BlockId id) {
    return hasBlock(id) && !content.damagedRecords.contains(id) && !failingReads.contains(id);
  }

  /** Returns whether the block is intact, also after a crash. */
  public boolean isDurable(BlockId id) {
    return isIntact(id) && writeCountsAfterPut.getOrDefault(id, 0) <= durableWriteCount;
  }

  /** Makes every write after the next {@code writeCount} throw, as on a full disk. */
  public void limitWrites(long writeCount) {
    remainingWriteCount = writeCount;
  }

  /** Delays the next sync. */
  public void stallNextSync(int durationMillis) {
    stallMillis = durationMillis;
  }

  /** Makes each sync take the time for the blocks that it writes. */
  public void limitWriteRate(int entriesPerSecond) {
    writeMillisPerEntry = 1_000.0 / entriesPerSecond;
  }

  int takeStallMillis() {
    int durationMillis = stallMillis + (int) waitingWriteMillis;
    stallMillis = 0;
    waitingWriteMillis = 0;
    return durationMillis;
  }

  @Override
  public boolean hasWriteBacklog() {
    return waitingWriteMillis > BACKLOG_MILLIS;
  }

  public boolean wasRead(BlockId id) {
    return readIds.contains(id);
  }

  /** Returns the number of calls of {@link #getCommittedBlock}. */
  public long getCommittedReadCount() {
    return committedReadCount;
  }

  @Override
  public @Nullable FullBlock getCommittedBlock(long height) {
    committedReadCount++;
    return ChainStore.super.getCommittedBlock(height);
  }

  public boolean isSyncing() {
    return syncWriteCount >= 0;
  }

  void beginSync(byte @Nullable [] nextSignerState) {
    if (isSyncing()) {
      throw new IllegalStateException("syncStorage was called while another call is outstanding");
    }
    syncWriteCount = writes.size();
    syncSignerState = nextSignerState == null ? signerState : nextSignerState.clone();
  }

  /**
   * An offered snapshot is written only now, so a crash can lose it although later writes survive.
   */
  void completeSync() {
    durableWriteCount = syncWriteCount;
    signerState = syncSignerState;
    syncWriteCount = -1;
    CertifiedSnapshot snapshot = offeredSnapshot;
    offeredSnapshot = null;
    if (snapshot != null) {
      applyWrite(
          target -> {
            target.snapshot = snapshot;
            target.restartSnapshot = null;
            target.needsSnapshot = false;
          });
    }
  }

  void loseUnsyncedWrites(RandomGenerator random) {
    int keptCount =
        random.nextBoolean()
            ? durableWriteCount
            : random.nextInt(durableWriteCount, writes.size() + 1);
    if (isSyncing() && keptCount >= syncWriteCount && random.nextBoolean()) {
      signerState = syncSignerState;
    }
    syncWriteCount = -1;
    offeredSnapshot = null;
    preparedBlocks.clear();
    failingReads.clear();
    detectedDamage.clear();
    keepWrites(keptCount);
  }

  @Override
  public void putBlock(BlockId id, FullBlock block) {
    if (!isIntact(id) || !(block.isContentOnly() || hasWholeBlock(id))) {
      applyWrite(
          target -> {
            target.blocks.put(id, block);
            target.damagedRecords.remove(id);
          });
      writeCountsAfterPut.put(id, writes.size());
      waitingWriteMillis += writeMillisPerEntry * block.getHeader().resultCount();
      failingReads.remove(id);
      detectedDamage.remove(id);
    }
  }

  @Override
  public boolean hasBlock(BlockId id) {
    return content.blocks.containsKey(id) && !detectedDamage.contains(id);
  }

  @Override
  public boolean hasWholeBlock(BlockId id) {
    FullBlock block = content.blocks.get(id);
    return block != null && !block.isContentOnly() && !detectedDamage.contains(id);
  }

  @Override
  public List<BlockId> listDamagedBlocks(int limit) {
    detectedDamage.removeIf(
        id ->
            content.blocks.containsKey(id)
                && !content.damagedRecords.contains(id)
                && !failingReads.contains(id));
    return detectedDamage.stream().limit(limit).toList();
  }

  @Override
  public @Nullable FullBlock getBlock(BlockId id) {
    readIds.add(id);
    checkIndexRead(id);
    if (isIntact(id)) {
      return content.blocks.get(id);
    }
    if (content.blocks.containsKey(id) || id.equals(getCommittedId(id.height()))) {
      detectedDamage.add(id);
    }
    return null;
  }

  @Override
  public @Nullable BlockHeader getHeader(BlockId id) {
    checkIndexRead(id);
    FullBlock block = content.blocks.get(id);
    return block == null ? null : block.getHeader();
  }

  @Override
  public @Nullable BlockId getCommittedId(long height) {
    return content.committedIds.get(height);
  }

  @Override
  public void prepareCommit(BlockId id, FullBlock block) {
    preparedBlocks.put(id, block);
  }

  /** As in a node, the index takes the keys of a prepared block from {@link #prepareCommit}. */
  @Override
  public void commitBlock(BlockId id, FullBlock block) {
    FullBlock prepared = preparedBlocks.remove(id);
    preparedCommitCount += prepared == null ? 0 : 1;
    applyWrite(target -> target.commitBlock(id, block, prepared == null ? block : prepared));
  }

  /** Returns how many commits had a {@link #prepareCommit}. */
  public long getPreparedCommitCount() {
    return preparedCommitCount;
  }

  @Override
  public void rollBack(long height) {
    applyWrite(target -> target.rollBack(height));
  }

  @Override
  public void resetToCheckpoint(BlockId id, FullBlock block, MerkleFrontier history) {
    applyWrite(target -> target.resetToCheckpoint(id, block, history));
  }

  @Override
  public void backfillBlock(BlockId id, FullBlock block) {
    applyWrite(target -> target.backfillBlock(id, block));
  }

  @Override
  public boolean joinReplacedChain(BlockId parentId) {
    boolean canJoin = content.canJoinReplacedChain(parentId);
    if (canJoin) {
      applyWrite(ChainContent::joinReplacedChain);
    }
    return canJoin;
  }

  @Override
  public @Nullable BlockId getCommittedTip() {
    return content.getTip();
  }

  @Override
  public long getLowestHeight() {
    return content.committedIds.isEmpty() ? 0 : content.committedIds.firstKey();
  }

  @Override
  public @Nullable Digest getHistoryNode(int level, long index) {
    return content.getHistoryNode(level, index);
  }

  @Override
  public long findEntryHeight(int gatewayId, long sequence) {
    if (isEntryIndexUnmounted) {
      throw new UncheckedIOException(new IOException("the entry index is not mounted"));
    }
    return isEntryIndexArchived ? PENDING_HEIGHT : content.findEntryHeight(gatewayId, sequence);
  }

  @Override
  public StoreRead<Long> readEntryHeight(int gatewayId, long sequence, long firstHeight) {
    return isEntryIndexArchived || isEntryIndexUnmounted
        ? new StoreRead.Unavailable<>(
            StoreRead.Cause.ARCHIVE_MISSING, "the entry index is archived")
        : ChainStore.super.readEntryHeight(gatewayId, sequence, firstHeight);
  }

  @Override
  public PaymentIndex getPaymentIndex() {
    return paymentIndex;
  }

  @Override
  public PaymentRunStore getPaymentRuns() {
    return paymentRuns;
  }

  /** Returns how many ids the lookups of batches have found. Each costs a node one disk read. */
  public long getFoundIdCount() {
    return paymentIndex.getFoundIdCount();
  }

  /**
   * Deletes the keys of all committed blocks. Until {@link #resumeIndexBuilder}, only the runs that
   * the replica fetches from its peers restore them.
   */
  public void losePaymentIndex() {
    isIndexBuilderPaused = true;
    applyWrite(ChainContent::losePaymentIndex);
  }

  public void resumeIndexBuilder() {
    isIndexBuilderPaused = false;
  }

  /**
   * Indexes the blocks below the index's lowest height, as a node's builder does. It stops at a
   * block that is not backfilled or unreadable, which only the replica can fetch.
   */
  void runIndexBuilder() {
    for (int count = 0; count < INDEX_BUILDER_BLOCK_COUNT && !isIndexBuilderPaused; count++) {
      BlockId id = content.findHighestUnindexedId();
      FullBlock block = id == null ? null : getBlock(id);
      if (block == null) {
        return;
      }
      applyWrite(target -> target.indexBlocks(List.of(block)));
    }
  }

  /** An archived entry index is in an object store that does not answer. */
  public void setEntryIndexArchived(boolean isArchived) {
    isEntryIndexArchived = isArchived;
  }

  /** An unmounted entry index is in an archive directory, so a lookup throws. */
  public void setEntryIndexUnmounted(boolean isUnmounted) {
    isEntryIndexUnmounted = isUnmounted;
  }

  @Override
  public void putDocument(String name, byte[] bytes) {
    applyWrite(target -> target.documents.put(name, bytes));
  }

  @Override
  public byte @Nullable [] getDocument(String name) {
    return content.documents.get(name);
  }

  /** Skips about half of the offers that it may skip. */
  @Override
  public void offerSnapshot(Certificate checkpoint, LedgerSnapshot snapshot) {
    if (content.needsSnapshot || writes.size() % 2 == 0) {
      offeredSnapshot = new CertifiedSnapshot(checkpoint, snapshot);
    }
  }

  @Override
  public @Nullable CertifiedSnapshot loadSnapshot() {
    return content.snapshot;
  }

  @Override
  public void offerRestartSnapshot(RestartSnapshot state) {
    // An idle replica can make an even number of writes between any two offers.
    hasDeclinedRestartSnapshot = !hasDeclinedRestartSnapshot && writes.size() % 2 != 0;
    if (!hasDeclinedRestartSnapshot) {
      applyWrite(target -> target.restartSnapshot = state);
    }
  }

  @Override
  public @Nullable RestartSnapshot loadRestartSnapshot() {
    return content.restartSnapshot;
  }

  private void applyWrite(Consumer<ChainContent> write) {
    if (remainingWriteCount-- <= 0) {
      throw new UncheckedIOException(new IOException("No space left on device"));
    }
    write.accept(content);
    writes.add(write);
  }

  private void checkIndexRead(BlockId id) {
    if (id.equals(unreadableIndexEntry)) {
      throw new UncheckedIOException(new IOException("Input/output error"));
    }
  }

  private void keepWrites(int writeCount) {
    writes.subList(writeCount, writes.size()).clear();
    durableWriteCount = writeCount;
    writeCountsAfterPut.clear();
    content = new ChainContent();
    writes.forEach(write -> write.accept(content));
  }
}
