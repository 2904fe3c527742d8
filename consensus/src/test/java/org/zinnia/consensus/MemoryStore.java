package org.zinnia.consensus;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.RestartSnapshot;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleFrontier;

/** A store that never fails, and holds every block from the genesis or a checkpoint on. */
final class MemoryStore implements ChainStore {
  /** The arguments of {@link #hasWholeBlock}. */
  final Set<BlockId> wholeBlockQueries = new HashSet<>();

  private final Map<BlockId, FullBlock> blocks = new HashMap<>();
  private final List<BlockId> committedIds = new ArrayList<>();
  private final Map<String, byte[]> documents = new HashMap<>();
  private final ObservedIndex paymentIndex = new ObservedIndex();
  private @Nullable CertifiedSnapshot snapshot;
  private MerkleFrontier omittedHistory = MerkleFrontier.EMPTY;

  @Override
  public ObservedIndex getPaymentIndex() {
    return paymentIndex;
  }

  @Override
  public void putBlock(BlockId id, FullBlock block) {
    if (!hasWholeBlock(id)) {
      blocks.put(id, block);
    }
  }

  @Override
  public boolean hasWholeBlock(BlockId id) {
    wholeBlockQueries.add(id);
    return hasBlock(id) && !blocks.get(id).isContentOnly();
  }

  @Override
  public boolean hasBlock(BlockId id) {
    return blocks.containsKey(id);
  }

  @Override
  public @Nullable FullBlock getBlock(BlockId id) {
    return blocks.get(id);
  }

  @Override
  public @Nullable BlockHeader getHeader(BlockId id) {
    return hasBlock(id) ? blocks.get(id).getHeader() : null;
  }

  @Override
  public List<BlockId> listDamagedBlocks(int limit) {
    return List.of();
  }

  @Override
  public void commitBlock(BlockId id, FullBlock block) {
    putBlock(id, block);
    committedIds.add(id);
    paymentIndex.content.addBlock(block);
  }

  @Override
  public void rollBack(long height) {
    committedIds.subList((int) height + 1, committedIds.size()).clear();
    paymentIndex.content.rollBack(height);
  }

  @Override
  public @Nullable BlockId getCommittedId(long height) {
    return height >= 0 && height < committedIds.size() ? committedIds.get((int) height) : null;
  }

  @Override
  public @Nullable BlockId getCommittedTip() {
    return getCommittedId(committedIds.size() - 1);
  }

  @Override
  public long getLowestHeight() {
    return omittedHistory.size();
  }

  @Override
  public @Nullable Digest getHistoryNode(int level, long index) {
    if ((index + 1) << level > committedIds.size()) {
      return null;
    }
    if ((index + 1) << level <= getLowestHeight()) {
      boolean isPeak = index % 2 == 0 && getLowestHeight() >> level == index + 1;
      return isPeak ? omittedHistory.peaks().get(Long.bitCount(index)) : null;
    }
    return level == 0
        ? committedIds.get((int) index).hashHistoryLeaf()
        : Merkle.hashNode(
            getHistoryNodeOrZero(level - 1, 2 * index),
            getHistoryNodeOrZero(level - 1, 2 * index + 1));
  }

  @Override
  public long findEntryHeight(int gatewayId, long sequence) {
    List<Long> heights = new ArrayList<>();
    for (BlockId id : committedIds.subList((int) getLowestHeight(), committedIds.size())) {
      requireBlock(id)
          .visitResults(
              (batch, index, _, _) -> {
                if (batch.hasSequence(index)
                    && batch.getGatewayId(index) == gatewayId
                    && batch.getSequence(index) == sequence) {
                  heights.add(id.height());
                }
              });
    }
    return heights.isEmpty() ? -1 : heights.getFirst();
  }

  @Override
  public void putDocument(String name, byte[] content) {
    documents.put(name, content);
  }

  @Override
  public byte @Nullable [] getDocument(String name) {
    return documents.get(name);
  }

  @Override
  public void offerSnapshot(Certificate checkpoint, LedgerSnapshot state) {
    snapshot = new CertifiedSnapshot(checkpoint, state);
  }

  @Override
  public @Nullable CertifiedSnapshot loadSnapshot() {
    return snapshot;
  }

  @Override
  public void offerRestartSnapshot(RestartSnapshot state) {}

  @Override
  public @Nullable RestartSnapshot loadRestartSnapshot() {
    return null;
  }

  @Override
  public void resetToCheckpoint(BlockId id, FullBlock block, MerkleFrontier history) {
    omittedHistory = history;
    committedIds.clear();
    committedIds.addAll(Collections.nCopies((int) id.height(), null));
    paymentIndex.content.reset(id.height());
    commitBlock(id, block);
  }

  @Override
  public void backfillBlock(BlockId id, FullBlock block) {
    throw new UnsupportedOperationException("MemoryStore cannot backfill block=" + id);
  }

  @Override
  public boolean joinReplacedChain(BlockId parentId) {
    return false;
  }
}
