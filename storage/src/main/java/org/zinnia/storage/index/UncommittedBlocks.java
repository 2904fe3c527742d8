package org.zinnia.storage.index;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.memory.HeapShare;

/**
 * Keeps the blocks just above the committed tip, which a replica that is behind executes next. A
 * least-recently-used cache would evict those first, and keep committed ones until they are
 * promoted.
 */
final class UncommittedBlocks {
  private static final int HEIGHT_COUNT = 64;

  private final Map<BlockId, FullBlock> blocks = new HashMap<>();
  private final ToIntFunction<FullBlock> weigher;
  private long byteCount;

  UncommittedBlocks(ToIntFunction<FullBlock> weigher) {
    this.weigher = weigher;
  }

  synchronized void offerBlock(BlockId id, FullBlock block, long tipHeight) {
    blocks.keySet().stream()
        .filter(held -> held.height() <= tipHeight)
        .toList()
        .forEach(this::removeBlock);
    int weight = weigher.applyAsInt(block);
    if (id.height() > tipHeight
        && id.height() <= tipHeight + HEIGHT_COUNT
        && byteCount + weight <= HeapShare.UNCOMMITTED_BLOCKS.getBytes()
        && blocks.putIfAbsent(id, block) == null) {
      byteCount += weight;
    }
  }

  synchronized @Nullable FullBlock findBlock(BlockId id) {
    return blocks.get(id);
  }

  synchronized void removeBlock(BlockId id) {
    FullBlock block = blocks.remove(id);
    byteCount -= block == null ? 0 : weigher.applyAsInt(block);
  }
}
