package org.zinnia.consensus.sync;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;

/**
 * Completes certified blocks whose proposal and most entries are held. Each block has a batch of
 * nearly every origin, so one late link would otherwise make a replica fetch the whole chain.
 */
final class PartialBlockTransfers {
  /** With fewer entries held, a request for several whole blocks is cheaper. */
  private static final int MINIMUM_HELD_ENTRY_COUNT = 1_024;

  private static final int MAXIMUM_ATTEMPT_COUNT = 2;
  private static final int MAXIMUM_REMEMBERED_BLOCK_COUNT = 512;

  private final ReplicaContext context;
  private final BlockFetcher fetcher;
  private final HeldProposals proposals;
  private final SourceSelector selector;
  private final RequestTable<BlockId, BlockId> requests;
  private final Map<BlockId, Integer> attemptCounts =
      new BoundedMap<>(MAXIMUM_REMEMBERED_BLOCK_COUNT);

  PartialBlockTransfers(
      ReplicaContext context,
      BlockFetcher fetcher,
      HeldProposals proposals,
      SourceSelector selector) {
    this.context = context;
    this.fetcher = fetcher;
    this.proposals = proposals;
    this.selector = selector;
    requests = new RequestTable<>(context, selector, BlockTransfers.MAXIMUM_REQUEST_COUNT);
  }

  void runTimers() {
    requests.expireRequests(_ -> {});
    requests.repeatSlowRequests(id -> !context.getStore().hasBlock(id));
  }

  /**
   * Returns false if the block must be fetched whole. Otherwise requests it once a peer is free.
   */
  boolean tryRequestBlock(BlockId id, BankSet holders) {
    if (requests.findPeer(id) != null) {
      return true;
    }
    int heldCount = proposals.countHeldEntries(id, Long.MIN_VALUE);
    if (heldCount < Math.max(MINIMUM_HELD_ENTRY_COUNT, proposals.countEntries(id) / 2)
        || attemptCounts.getOrDefault(id, 0) >= MAXIMUM_ATTEMPT_COUNT) {
      return false;
    }
    BitSet indexes = proposals.findMissingBatches(id);
    if (!indexes.isEmpty()
        && requests.send(id, id, holders, new SyncMessage.PartialBlockRequest(id, indexes))) {
      attemptCounts.merge(id, 1, Integer::sum);
    }
    return !indexes.isEmpty();
  }

  /** The proposal names each batch by its digest, so the answer needs no other check. */
  void onResponse(Peer peer, SyncMessage.PartialBlockResponse response) {
    BlockId id = response.id();
    if (requests.completeRequest(id, peer) == null || context.getStore().hasBlock(id)) {
      return;
    }
    Map<Digest, Batch> batches = new HashMap<>();
    response.batches().forEach(batch -> batches.put(batch.getDigest(), batch));
    FullBlock block = proposals.assembleBlock(id, batches);
    if (block == null) {
      selector.recordMiss(peer);
    } else {
      fetcher.storeAssembledBlock(id, block);
      fetcher.addFetchedBytes(batches.values().stream().mapToLong(Batch::getEncodedLength).sum());
    }
  }
}
