package org.zinnia.consensus.recovery;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.protocol.chain.Block;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.FullBlock;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.codec.InvalidDataException;

/** The durable blocks of one epoch change, each validated here or certified. */
final class DecisionBlocks {
  private static final String DOCUMENT = "decision-blocks";

  /** Beyond this many, the oldest block that the lock does not need is dropped. */
  private static final int RETAINED_BLOCK_COUNT = 32;

  private final ReplicaContext context;
  private final Signer signer;
  private final BlockHeader root;
  private final BlockId rootId;
  private final Map<BlockId, Block> blocks = new LinkedHashMap<>();
  private final Set<BlockId> requestedIds = BoundedMap.createSet(RETAINED_BLOCK_COUNT);
  private final IntervalTimer requestTimer;
  private int rotation;

  DecisionBlocks(ReplicaContext context, Signer signer) {
    this.context = context;
    this.signer = signer;
    root =
        BlockHeader.createRoot(
            context.getHistory().getChainId(), context.getEpoch(), Instance.EPOCH_CHANGE);
    rootId = root.computeId();
    requestTimer = new IntervalTimer(context.getConfig().gossipIntervalMillis());
    List<Block> stored =
        context.loadDocument(
            DOCUMENT, reader -> reader.readList("blocks", Integer.MAX_VALUE, Block::read));
    Objects.requireNonNullElse(stored, List.<Block>of()).stream()
        .filter(block -> block.header().epoch() == context.getEpoch())
        .forEach(block -> blocks.put(block.header().computeId(), block));
  }

  BlockId getRootId() {
    return rootId;
  }

  @Nullable Block getBlock(BlockId id) {
    return blocks.get(id);
  }

  BlockHeader getHeader(BlockId id) {
    return id.equals(rootId) ? root : Objects.requireNonNull(blocks.get(id)).header();
  }

  /**
   * Returns {@code tip} and its ancestors in ascending order, as far down as they are held, and one
   * more.
   */
  List<BlockId> listAncestors(BlockId tip) {
    List<BlockId> descending = new ArrayList<>(List.of(tip));
    for (Block block = blocks.get(tip); block != null; block = blocks.get(descending.getLast())) {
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
                new Message.BlockRequest(Instance.EPOCH_CHANGE, List.of(lowestId)));
      }
    }
    return lowestId.equals(rootId);
  }

  void addBlock(BlockId id, Block block) {
    blocks.put(id, block);
    if (blocks.size() > RETAINED_BLOCK_COUNT) {
      Certificate lock = signer.getState().change().lock();
      Set<BlockId> neededIds = new HashSet<>(listAncestors(id));
      neededIds.addAll(lock == null ? List.of() : listAncestors(lock.getBlockId()));
      neededIds.addAll(requestedIds);
      blocks.keySet().stream()
          .filter(heldId -> !neededIds.contains(heldId))
          .findFirst()
          .ifPresent(blocks::remove);
    }
    context.saveDocument(DOCUMENT, writer -> writer.writeList(List.copyOf(blocks.values())));
  }

  void onBlockRequest(Peer peer, BlockId tip) {
    List<FullBlock> response =
        listAncestors(tip).reversed().stream()
            .map(blocks::get)
            .filter(Objects::nonNull)
            .limit(RETAINED_BLOCK_COUNT)
            .map(block -> new FullBlock(block, List.of()))
            .toList();
    if (!response.isEmpty()) {
      context.getPeers().send(peer, new Message.BlockResponse(tip, response));
    }
  }

  /** Returns false if the response does not answer a request for these blocks. */
  boolean onBlockResponse(Message.BlockResponse response) {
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
      if (!blocks.containsKey(id)) {
        addBlock(id, block.block());
      }
      id = block.getHeader().getParentId();
    }
    return true;
  }
}
