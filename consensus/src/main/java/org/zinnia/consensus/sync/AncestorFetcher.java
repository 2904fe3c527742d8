package org.zinnia.consensus.sync;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;

/**
 * Learns which blocks are committed at single heights that the backfill has not reached, each with
 * one history path. An epoch change that cites such a height then need not wait for the backfill.
 */
final class AncestorFetcher {
  private static final int MAXIMUM_REQUESTS = 16;

  /** A branch relies on the ids, so none is evicted. Further heights wait for the backfill. */
  private static final int MAXIMUM_ID_COUNT = 65_536;

  private final ChainStore store;
  private final SourceSelector selector;
  private final RequestTable<Long, SyncMessage.AncestorRequest> requests;
  private final Map<Long, BlockId> provenIds = new ConcurrentHashMap<>();

  AncestorFetcher(ReplicaContext context, SourceSelector selector) {
    this.selector = selector;
    store = context.getStore();
    requests = new RequestTable<>(context, selector, MAXIMUM_REQUESTS);
  }

  /** Any thread. */
  @Nullable BlockId getCommittedId(long height) {
    BlockId id = store.getCommittedId(height);
    return id != null || height >= store.getLowestHeight() ? id : provenIds.get(height);
  }

  /** Returns whether a null from {@link #getCommittedId} would mean that no block is committed. */
  boolean isKnown(long height) {
    return height >= store.getLowestHeight() || provenIds.containsKey(height);
  }

  void requestId(long height) {
    if (provenIds.size() < MAXIMUM_ID_COUNT) {
      SyncMessage.AncestorRequest request =
          new SyncMessage.AncestorRequest(height, store.getLowestHeight());
      requests.send(height, request, BankSet.EMPTY, request);
    }
  }

  /** A peer that is backfilling itself can send a wrong root, so that is not a rejection. */
  void onResponse(Peer peer, SyncMessage.AncestorResponse response) {
    SyncMessage.AncestorRequest request =
        requests.acceptAnswer(
            response.request().height(), peer, !isKnown(response.request().height()));
    if (request == null) {
      return;
    }
    BlockId id = new BlockId(request.height(), response.hash());
    BlockId descendantId = store.getCommittedId(request.treeSize());
    BlockHeader descendant = descendantId == null ? null : store.getHeader(descendantId);
    if (descendant != null
        && !id.hash().equals(Digest.ZERO)
        && Merkle.computeRoot(
                id.hashHistoryLeaf(), id.height(), descendant.height(), response.path())
            .equals(descendant.historyRoot())) {
      provenIds.put(id.height(), id);
    } else {
      selector.recordMiss(peer);
    }
  }

  /** Call this periodically. */
  void runTimers() {
    requests.expireRequests(_ -> {});
    if (store.getLowestHeight() == 0) {
      provenIds.clear();
    }
  }
}
