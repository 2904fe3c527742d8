package org.zinnia.simulator.invariant;

import java.util.HashMap;
import java.util.Map;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;

/** The parent of every block that an honest replica has proposed, stored or committed. */
final class BlockRegistry {
  private final Map<BlockId, BlockId> parents = new HashMap<>();

  void addHeader(BlockId id, BlockHeader header) {
    parents.putIfAbsent(id, header.getParentId());
  }

  /** Adds {@code id} and its ancestors, as far as {@code store} holds them. */
  void addChain(BlockId id, BlockSource store) {
    BlockId current = id;
    BlockHeader header;
    while (!parents.containsKey(current) && (header = store.getHeader(current)) != null) {
      addHeader(current, header);
      current = header.getParentId();
    }
  }

  /** Returns whether the known headers show that neither block is an ancestor of the other. */
  boolean isConflicting(BlockId first, BlockId second) {
    BlockId lower = first.height() <= second.height() ? first : second;
    BlockId ancestor = first.height() <= second.height() ? second : first;
    while (ancestor != null && ancestor.height() > lower.height()) {
      ancestor = parents.get(ancestor);
    }
    return ancestor != null && !ancestor.equals(lower);
  }
}
