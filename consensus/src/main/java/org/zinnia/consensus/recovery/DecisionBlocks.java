package org.zinnia.consensus.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * The durable blocks of one epoch change, each validated here or certified. None is dropped,
 * because a withheld certificate can make any of them the only block that a leader may extend.
 */
final class DecisionBlocks {
  private static final int CACHED_BLOCK_COUNT = 32;

  private final ReplicaContext context;

  private final BlockHeader root;
  private final BlockId rootId;
  private final Map<BlockId, Block> cache = new BoundedMap<>(CACHED_BLOCK_COUNT);
  private final Set<BlockId> requestedIds = BoundedMap.createSet(CACHED_BLOCK_COUNT);
  private final IntervalTimer requestTimer;
  private int rotation;

  DecisionBlocks(ReplicaContext context) {
    this.context = context;

    root =
        BlockHeader.createRoot(
            context.getHistory().getChainId(), context.getEpoch(), Instance.EPOCH_CHANGE);
    rootId = root.computeId();
    requestTimer = new IntervalTimer(context.getConfig().gossipIntervalMillis());
  }

  BlockId getRootId() {
    return rootId;
  }

  @Nullable Block getBlock(BlockId id) {
    return cache.computeIfAbsent(id, this::loadBlock);
  }

  BlockHeader getHeader(BlockId id) {
    return id.equals(rootId) ? root : Objects.requireNonNull(getBlock(id)).header();
  }

  /**
   * Returns {@code tip} and its ancestors in ascending order, as far down as they are held, and one
   * more.
   */
  List<BlockId> listAncestors(BlockId tip) {
    List<BlockId> descending = new ArrayList<>(List.of(tip));
    for (Block block = getBlock(tip); block != null; block = getBlock(descending.getLast())) {
      descending.add(block.header().getParentId());
    }
    return descending.reversed();
  }

  boolean isHeld(BlockId tip) {
    return listAncestors(tip).getFirst().equals(rootId);
  }

  /**
   * Returns whether the certified block and its ancestors are held, and asks a signer for them if
   * not.
   */
  boolean pollBlocks(Certificate certificate) {
    BlockId lowestId = listAncestors(certificate.getBlockId()).getFirst();
    if (!lowestId.equals(rootId) && requestTimer.tryRestart(context.getTimeMillis())) {
      int[] holders = certificate.signers().filter(context.getPeers()::isReachable).toArray();
      requestedIds.add(lowestId);
      if (holders.length > 0) {
        context
            .getPeers()
            .sendToBank(
                holders[Math.floorMod(rotation++, holders.length)],
                new SyncMessage.BlockRequest(Instance.EPOCH_CHANGE, List.of(lowestId)));
      }
    }
    return lowestId.equals(rootId);
  }

  void addBlock(BlockId id, Block block) {
    context.getStore().putBlock(id, new FullBlock(block, List.of()));
    cache.put(id, block);
  }

  void onBlockRequest(Peer peer, BlockId tip) {
    List<FullBlock> response =
        listAncestors(tip).reversed().stream()
            .map(this::getBlock)
            .filter(Objects::nonNull)
            .limit(CACHED_BLOCK_COUNT)
            .map(block -> new FullBlock(block, List.of()))
            .toList();
    if (!response.isEmpty()) {
      context.getPeers().send(peer, new SyncMessage.BlockResponse(tip, response));
    }
  }

  /** Returns false if the response does not answer a request for these blocks. */
  boolean onBlockResponse(SyncMessage.BlockResponse response) {
    BlockId id = response.firstId();
    if (!requestedIds.contains(id)) {
      return false;
    }
    for (FullBlock block : response.blocks()) {
      // A stored root would make every chain end below it, at a block that does not exist.
      InvalidDataException.require(id.height() > 0, "block response includes the root block");
      InvalidDataException.require(
          block.getHeader().computeId().equals(id),
          "block at height %d does not match its hash",
          id.height());
      block.verifyStructure();
      addBlock(id, block.block());
      id = block.getHeader().getParentId();
    }
    return true;
  }

  /** The store also holds the main chain and earlier epoch changes. */
  private @Nullable Block loadBlock(BlockId id) {
    BlockHeader header = context.getStore().getHeader(id);
    FullBlock stored =
        header != null
                && header.instance() == Instance.EPOCH_CHANGE
                && header.epoch() == root.epoch()
            ? context.getStore().getBlock(id)
            : null;
    return stored == null ? null : stored.block();
  }
}
