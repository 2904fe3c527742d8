package org.zinnia.storage.index;

import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleFrontier;

/**
 * The committed chain and its history tree. Nothing is deleted from the tree: the chain state
 * decides which of its values are current.
 */
public final class ChainIndex {
  private static final byte[] UNKNOWN_NODE = new byte[0];
  private static final int CACHED_COMMIT_COUNT = 16_384;

  /**
   * The committed chain as of one index generation.
   *
   * @param generation the number of rollbacks and resets; a height is committed once in each
   * @param resetPosition the log position of the last reset, or 0
   * @param resets stored under its own key
   */
  public record ChainState(
      @Nullable BlockId tip,
      long lowestHeight,
      int generation,
      long resetPosition,
      ResetHistory resets)
      implements Encodable {
    static ChainState read(ByteReader reader, ResetHistory resets) {
      return new ChainState(
          reader.readOptional(BlockId::read),
          reader.readLong(),
          reader.readInt(),
          reader.readLong(),
          resets);
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeOptional(tip)
          .writeLong(lowestHeight)
          .writeInt(generation)
          .writeLong(resetPosition);
    }

    public long getTipHeight() {
      return tip == null ? -1 : tip.height();
    }

    public boolean containsHeight(long height) {
      return height >= lowestHeight && height <= getTipHeight();
    }
  }

  private record Commit(Digest hash, int generation) implements Encodable {
    static Commit read(ByteReader reader) {
      return new Commit(Digest.read(reader), reader.readInt());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(hash).writeInt(generation);
    }
  }

  /** The commit of a height does not change while the chain state has {@code generation}. */
  private record CachedCommit(long height, int generation, Commit commit) {}

  private final MergeTree tree;

  /**
   * The blocks that were unreadable when a rebuild reached their commit, so their entries are not
   * indexed.
   */
  private final Set<BlockId> unindexedBlocks = new CopyOnWriteArraySet<>();

  /** Every receipt lookup and every comparison of branches reads commits. */
  private final AtomicReferenceArray<@Nullable CachedCommit> cachedCommits =
      new AtomicReferenceArray<>(CACHED_COMMIT_COUNT);

  /** Replaced after the values that it makes current are in the tree. */
  private volatile ChainState state;

  public ChainIndex(MergeTree tree) {
    this.tree = tree;
    state = loadState();
  }

  /** Call this after a table was appended to the tree. */
  void reloadState() {
    state = loadState();
  }

  private ChainState loadState() {
    byte[] value = tree.findValue(IndexKeys.createChainStateKey());
    byte[] resetBytes = tree.findValue(IndexKeys.createResetHistoryKey());
    ResetHistory resets =
        resetBytes == null ? ResetHistory.EMPTY : ByteReader.decode(resetBytes, ResetHistory::read);

    byte[] ids = tree.findValue(IndexKeys.createUnindexedBlocksKey());
    unindexedBlocks.clear();
    if (ids != null) {
      unindexedBlocks.addAll(
          ByteReader.decode(
              ids, reader -> reader.readList("unindexedBlocks", ids.length, BlockId::read)));
    }
    return value == null
        ? new ChainState(null, 0, 0, 0, resets)
        : ByteReader.decode(value, reader -> ChainState.read(reader, resets));
  }

  /** Returns the values that an index needs to append to a chain that was never rolled back. */
  public static SortedMap<byte[], byte[]> createTipValues(BlockId tip, MerkleFrontier history) {
    NavigableMap<byte[], byte[]> values = new TreeMap<>(IndexKeys.ORDER);
    ChainState chain = new ChainState(tip, 0, 0, 0, ResetHistory.EMPTY);
    values.put(IndexKeys.createChainStateKey(), chain.encode());
    putPeaks(chain, history, values::put);
    return values;
  }

  public ChainState getState() {
    return state;
  }

  /** Returns the committed blocks whose entries {@link #findEntryHeight} cannot find. */
  public List<BlockId> listUnindexedBlocks() {
    return unindexedBlocks.stream().filter(id -> id.equals(findCommittedId(id.height()))).toList();
  }

  public @Nullable BlockId findCommittedId(long height) {
    Commit commit = findCommit(height);
    return commit == null ? null : new BlockId(height, commit.hash());
  }

  public @Nullable Digest findHistoryNode(int level, long index) {
    return findHistoryNode(state, level, index);
  }

  public long findEntryHeight(int gatewayId, long sequence) {
    return tree.findEntryHeight(
        gatewayId,
        sequence,
        (height, generation) -> {
          Commit commit = findCommit(height);
          return commit != null && commit.generation() == generation;
        });
  }

  /** In this method and the next two, {@code block} is null if its record is corrupt. */
  public void commitBlock(BlockId id, @Nullable FullBlock block) {
    appendCommit(
        new ChainState(
            id, state.lowestHeight(), state.generation(), state.resetPosition(), state.resets()),
        id,
        block);
  }

  public void resetChain(
      BlockId id, @Nullable FullBlock block, MerkleFrontier history, long position) {
    ChainState next =
        new ChainState(
            id,
            id.height(),
            state.generation() + 1,
            position,
            state
                .resets()
                .replaceChain(state.lowestHeight(), state.getTipHeight(), state.resetPosition()));
    putPeaks(next, history, tree::putValue);
    appendCommit(next, id, block);
  }

  public void backfillBlock(BlockId id, @Nullable FullBlock block) {
    long height = id.height();
    ChainState next =
        new ChainState(
            state.tip(), height, state.generation(), state.resetPosition(), state.resets());
    putCommit(next, id, block);
    Digest node = id.hashHistoryLeaf();
    for (int level = 0; (height >> level & 1) == 0; level++) {
      Digest right = findHistoryNode(next, level, (height >> level) + 1);
      if (right == null) {
        break;
      }
      node = Merkle.hashNode(node, right);
      putHistoryNode(next, level + 1, height >> (level + 1), node);
    }
    state = next;
  }

  /**
   * Returns whether the chain that the last reset replaced has {@code parentId} directly below the
   * lowest height.
   */
  public boolean canJoinReplacedChain(BlockId parentId) {
    ResetHistory.Replaced replaced = state.resets().replaced();
    if (replaced == null
        || parentId.height() != state.lowestHeight() - 1
        || !replaced.containsHeight(parentId.height())) {
      return false;
    }
    // The current chain has overwritten no commit below its lowest height.
    return hasCommit(parentId);
  }

  /** Returns whether the last commit of that height is of {@code id}, also on a replaced chain. */
  boolean hasCommit(BlockId id) {
    Commit commit = readCommit(id.height());
    return commit != null && commit.hash().equals(id.hash());
  }

  /** Requires {@link #hasCommit}. {@code block} is null if its record is corrupt. */
  void indexCommittedBlock(BlockId id, @Nullable FullBlock block) {
    indexEntries(id, block, Objects.requireNonNull(readCommit(id.height())).generation());
  }

  /** The old commits keep their generations, so their entries are current again. */
  public void joinReplacedChain() {
    long height = state.lowestHeight();
    long lowestHeight = Objects.requireNonNull(state.resets().replaced()).lowestHeight();
    ChainState next =
        new ChainState(
            state.tip(),
            lowestHeight,
            state.generation(),
            state.resetPosition(),
            state.resets().joinChain(height - 1));
    // Only the nodes that cover heights of both chains are in neither.
    for (int level = Long.numberOfTrailingZeros(height) + 1; level < Long.SIZE - 1; level++) {
      Digest left = findHistoryNode(next, level - 1, 2 * (height >> level));
      Digest right = findHistoryNode(next, level - 1, 2 * (height >> level) + 1);
      if (left != null && right != null) {
        putHistoryNode(next, level, height >> level, Merkle.hashNode(left, right));
      }
    }
    state = next;
  }

  public void rollBack(long height) {
    state =
        new ChainState(
            Objects.requireNonNull(findCommittedId(height)),
            state.lowestHeight(),
            state.generation() + 1,
            state.resetPosition(),
            state.resets());
  }

  /** Indexes a committed block that is stored again: a rebuild cannot index a corrupt record. */
  public void restoreEntries(BlockId id, FullBlock block) {
    Commit commit = findCommit(id.height());
    if (commit != null && commit.hash().equals(id.hash())) {
      tree.getOpenSequences().addBlock(block, id.height(), commit.generation());
    }
    removeUnindexedBlock(id);
  }

  public void finishSegment() {
    tree.putValue(IndexKeys.createChainStateKey(), state.encode());
    if (!state.resets().equals(ResetHistory.EMPTY)) {
      tree.putValue(IndexKeys.createResetHistoryKey(), state.resets().encode());
    }
    tree.startNextSegment();
  }

  /** Overwrites every node that ends at the new tip, because a displaced branch may have set it. */
  private void appendCommit(ChainState next, BlockId id, @Nullable FullBlock block) {
    putCommit(next, id, block);
    long height = id.height();
    Digest node = id.hashHistoryLeaf();
    for (int level = 0; (height >> level & 1) == 1; level++) {
      Digest left = findHistoryNode(next, level, (height >> level) - 1);
      node = left == null || node == null ? null : Merkle.hashNode(left, node);
      putHistoryNode(next, level + 1, height >> (level + 1), node);
    }
    state = next;
  }

  private void putCommit(ChainState next, BlockId id, @Nullable FullBlock block) {
    tree.putValue(
        IndexKeys.createCommitKey(id.height()), new Commit(id.hash(), next.generation()).encode());
    putHistoryNode(next, 0, id.height(), id.hashHistoryLeaf());
    indexEntries(id, block, next.generation());
  }

  private void indexEntries(BlockId id, @Nullable FullBlock block, int generation) {
    if (block != null) {
      tree.getOpenSequences().addBlock(block, id.height(), generation);
    } else if (unindexedBlocks.add(id)) {
      saveUnindexedBlocks();
    }
  }

  private void removeUnindexedBlock(BlockId id) {
    if (unindexedBlocks.remove(id)) {
      saveUnindexedBlocks();
    }
  }

  private void saveUnindexedBlocks() {
    tree.putValue(
        IndexKeys.createUnindexedBlocksKey(),
        new ByteWriter().writeList(List.copyOf(unindexedBlocks)).toBytes());
  }

  private @Nullable Commit findCommit(long height) {
    ChainState chain = state;
    if (!chain.containsHeight(height)) {
      return null;
    }
    int slot = (int) (height % CACHED_COMMIT_COUNT);
    CachedCommit cached = cachedCommits.get(slot);
    if (cached != null && cached.height == height && cached.generation == chain.generation()) {
      return cached.commit;
    }
    Commit commit = readCommit(height);
    if (commit != null) {
      cachedCommits.set(slot, new CachedCommit(height, chain.generation(), commit));
    }
    return commit;
  }

  private @Nullable Commit readCommit(long height) {
    byte[] value = tree.findValue(IndexKeys.createCommitKey(height));
    return value == null ? null : ByteReader.decode(value, Commit::read);
  }

  private @Nullable Digest findHistoryNode(ChainState chain, int level, long index) {
    if (level < 0
        || level >= Long.SIZE
        || index < 0
        || index >= (chain.getTipHeight() + 1) >> level) {
      return null;
    }
    byte[] value = tree.findValue(createNodeKey(chain, level, index));
    return value == null || value.length == 0 ? null : Digest.fromBytes(value, 0);
  }

  private void putHistoryNode(ChainState chain, int level, long index, @Nullable Digest node) {
    tree.putValue(createNodeKey(chain, level, index), node == null ? UNKNOWN_NODE : node.encode());
  }

  private static void putPeaks(
      ChainState chain, MerkleFrontier history, BiConsumer<byte[], byte[]> output) {
    Iterator<Digest> peaks = history.peaks().iterator();
    for (int level = Long.SIZE - 2; level >= 0; level--) {
      if ((history.size() >> level & 1) == 1) {
        output.accept(
            createNodeKey(chain, level, (history.size() >> level) - 1), peaks.next().encode());
      }
    }
  }

  private static byte[] createNodeKey(ChainState chain, int level, long index) {
    long lastHeight = ((index + 1) << level) - 1;
    return IndexKeys.createHistoryNodeKey(
        chain.resets().findResetPosition(lastHeight, chain.resetPosition()), level, index);
  }
}
