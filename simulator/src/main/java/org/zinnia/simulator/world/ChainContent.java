package org.zinnia.simulator.world;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.RestartSnapshot;
import org.zinnia.ledger.api.MemoryPaymentIndex;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleFrontier;

/**
 * What a simulated disk holds after some sequence of writes. It rejects misuse of {@link
 * ChainStore}.
 */
final class ChainContent {
  final Map<BlockId, FullBlock> blocks = new HashMap<>();
  final Set<BlockId> damagedRecords = new HashSet<>();
  final NavigableMap<Long, BlockId> committedIds = new TreeMap<>();
  final Map<String, byte[]> documents = new HashMap<>();
  final MemoryPaymentIndex payments = new MemoryPaymentIndex();
  @Nullable CertifiedSnapshot snapshot;
  @Nullable RestartSnapshot restartSnapshot;
  boolean needsSnapshot = true;
  private final Map<EntryKey, Long> entryHeights = new HashMap<>();

  /** What {@link #payments} was built from. Unlike {@link #blocks}, it has no corrupt block. */
  final NavigableMap<Long, FullBlock> indexedBlocks = new TreeMap<>();

  private final Map<NodeId, Digest> historyNodes = new HashMap<>();

  private @Nullable ChainContent replaced;
  long forgottenHeight = -1;

  private record NodeId(int level, long index) {
    long getLastHeight() {
      return ((index + 1) << level) - 1;
    }
  }

  /** The payment index gets the keys of {@code indexedBlock}. */
  void commitBlock(BlockId id, FullBlock block, FullBlock indexedBlock) {
    BlockId tip = getTip();
    checkUsage(
        tip == null ? id.height() == 0 : block.getHeader().getParentId().equals(tip),
        "commitBlock",
        id);
    if (indexedBlocks.put(id.height(), indexedBlock) == null) {
      addPayments(indexedBlock);
    }
    addCommitted(id, block);
  }

  void backfillBlock(BlockId id, FullBlock block) {
    FullBlock lowest = blocks.get(committedIds.firstEntry().getValue());
    checkUsage(lowest == null || lowest.getHeader().getParentId().equals(id), "backfillBlock", id);
    addCommitted(id, block);
  }

  boolean canJoinReplacedChain(BlockId parentId) {
    return replaced != null
        && parentId.height() == committedIds.firstKey() - 1
        && parentId.equals(replaced.committedIds.get(parentId.height()));
  }

  void joinReplacedChain() {
    long lastHeight = committedIds.firstKey() - 1;
    copyChain(Objects.requireNonNull(replaced), lastHeight);
    extendPayments();
    replaced = null;
  }

  void rollBack(long height) {
    checkUsage(committedIds.containsKey(height), "rollBack", height);
    committedIds.tailMap(height, false).clear();
    indexedBlocks.tailMap(height, false).clear();
    payments.rollBack(height);
    entryHeights.values().removeIf(entryHeight -> entryHeight > height);
    historyNodes.keySet().removeIf(node -> node.getLastHeight() > height);
  }

  void resetToCheckpoint(BlockId id, FullBlock block, MerkleFrontier history) {
    checkUsage(
        history.computeRoot().equals(block.getHeader().historyRoot()), "resetToCheckpoint", id);
    replaced = new ChainContent();
    replaced.copyChain(this, Long.MAX_VALUE);
    committedIds.clear();
    entryHeights.clear();
    indexedBlocks.clear();
    payments.reset(id.height());
    historyNodes.clear();
    needsSnapshot = true;
    Iterator<Digest> peaks = history.peaks().iterator();
    for (int level = 62; level >= 0; level--) {
      if ((history.size() >> level & 1) == 1) {
        historyNodes.put(new NodeId(level, (history.size() >> level) - 1), peaks.next());
      }
    }
    addCommitted(id, block);
  }

  void forgetPayments(long height) {
    forgottenHeight = Math.max(forgottenHeight, height);
    payments.forgetPayments(height);
  }

  void losePaymentIndex() {
    BlockId tip = getTip();
    if (tip != null) {
      indexedBlocks.clear();
      payments.reset(tip.height());
    }
  }

  /** Returns null if the index has every retained block, or the chain lacks the next lower one. */
  @Nullable BlockId findHighestUnindexedId() {
    long height = payments.getStatus().lowestHeight() - 1;
    return height > Math.max(0, forgottenHeight) ? committedIds.get(height) : null;
  }

  @Nullable BlockId getTip() {
    return committedIds.isEmpty() ? null : committedIds.lastEntry().getValue();
  }

  long findEntryHeight(int gatewayId, long sequence) {
    return entryHeights.getOrDefault(EntryKey.of(gatewayId, EntryId.ofSequence(sequence)), -1L);
  }

  @Nullable Digest getHistoryNode(int level, long index) {
    NodeId nodeId = new NodeId(level, index);
    Digest node = historyNodes.get(nodeId);
    if (node != null) {
      return node;
    }
    if (level == 0) {
      BlockId id = committedIds.get(index);
      node = id == null ? null : id.hashHistoryLeaf();
    } else {
      Digest right = getHistoryNode(level - 1, 2 * index + 1);
      Digest left = right == null ? null : getHistoryNode(level - 1, 2 * index);
      node = left == null || right == null ? null : Merkle.hashNode(left, right);
    }
    if (node != null) {
      historyNodes.put(nodeId, node);
    }
    return node;
  }

  private void addCommitted(BlockId id, FullBlock block) {
    blocks.put(id, block);
    committedIds.put(id.height(), id);
    indexedBlocks.putIfAbsent(id.height(), block);
    extendPayments();
    block.visitResults(
        (batch, index, _, _) -> {
          if (batch.hasSequence(index)) {
            entryHeights.put(batch.getKey(index), id.height());
          }
        });
  }

  /** Adds the blocks of a fetched run, which the committed chain may lack. */
  void indexBlocks(List<FullBlock> runBlocks) {
    runBlocks.forEach(block -> indexedBlocks.putIfAbsent(block.getHeader().height(), block));
    extendPayments();
  }

  private void extendPayments() {
    for (long height = payments.getStatus().lowestHeight() - 1;
        height > forgottenHeight && indexedBlocks.containsKey(height);
        height--) {
      payments.addBlock(indexedBlocks.get(height));
    }
  }

  private void addPayments(FullBlock block) {
    if (block.getHeader().height() > forgottenHeight) {
      payments.addBlock(block);
    }
  }

  private void copyChain(ChainContent source, long lastHeight) {
    committedIds.putAll(source.committedIds.headMap(lastHeight, true));
    indexedBlocks.putAll(source.indexedBlocks.headMap(lastHeight, true));
    source.entryHeights.forEach(
        (entry, height) -> {
          if (height <= lastHeight) {
            entryHeights.put(entry, height);
          }
        });
    source.historyNodes.forEach(
        (node, hash) -> {
          if (node.getLastHeight() <= lastHeight) {
            historyNodes.put(node, hash);
          }
        });
  }

  private void checkUsage(boolean condition, String operation, Object argument) {
    if (!condition) {
      throw new IllegalStateException(
          "%s with argument=%s is invalid at tip=%s".formatted(operation, argument, getTip()));
    }
  }
}
