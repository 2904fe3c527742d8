package org.zinnia.consensus;

import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.consensus.message.PaymentRunMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.consensus.recovery.EpochChange;
import org.zinnia.consensus.sync.PaymentRunServer;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.codec.InvalidDataException;

/** Hands requests for stored data to the server, and responses to the fetchers. */
final class SyncRouter {
  private final ReplicaParts parts;
  private final EpochManager epochs;

  SyncRouter(ReplicaParts parts, EpochManager epochs) {
    this.parts = parts;
    this.epochs = epochs;
  }

  void routeMessage(Peer peer, SyncMessage message) {
    switch (message) {
      case SyncMessage.HeaderRequest request -> parts.syncServer.onHeaderRequest(peer, request);
      case SyncMessage.HeaderResponse response -> parts.fetcher.onHeaderResponse(peer, response);
      case SyncMessage.RangeRequest request -> parts.syncServer.onRangeRequest(peer, request);
      case SyncMessage.RangeResponse response -> parts.fetcher.onRangeResponse(peer, response);
      case SyncMessage.BlockRequest request -> routeBlockRequest(peer, request);
      case SyncMessage.BlockResponse response -> {
        EpochChange change = epochs.getChange();
        if (change == null || !change.onBlockResponse(response)) {
          parts.fetcher.onBlockResponse(peer, response);
        }
      }
      case SyncMessage.PartialBlockRequest request ->
          parts.syncServer.onPartialBlockRequest(peer, request);
      case SyncMessage.PartialBlockResponse response ->
          parts.fetcher.onPartialBlockResponse(peer, response);
      case SyncMessage.ContentRequest request ->
          parts.syncServer.onContentRequest(peer, request, epochs.isFrozen());
      case SyncMessage.ContentResponse response -> parts.fetcher.onContentResponse(peer, response);
      case SyncMessage.AncestorRequest request -> parts.syncServer.onAncestorRequest(peer, request);
      case SyncMessage.AncestorResponse response -> {
        parts.fetcher.onAncestorResponse(peer, response);
        parts.paymentRuns.onAncestorResponse(peer, response);
      }
      case SyncMessage.ManifestRequest _ ->
          parts.syncServer.onManifestRequest(peer, parts.checkpointer.getCheckpoint());
      case SyncMessage.ManifestResponse response ->
          parts.snapshotFetcher.onManifestResponse(peer, response);
      case SyncMessage.ManifestPageRequest request ->
          parts.syncServer.onManifestPageRequest(peer, request, parts.checkpointer.getCheckpoint());
      case SyncMessage.ManifestPageResponse response ->
          parts.snapshotFetcher.onManifestPageResponse(peer, response);
      case SyncMessage.ChunkRequest request ->
          parts.syncServer.onChunkRequest(peer, request, parts.checkpointer.getCheckpoint());
      case SyncMessage.ChunkResponse response ->
          parts.snapshotFetcher.onChunkResponse(peer, response);
    }
  }

  void routeMessage(Peer peer, PaymentRunMessage message) {
    PaymentRunServer server = parts.syncServer.getRunServer();
    switch (message) {
      case PaymentRunMessage.RunListRequest request -> server.onListRequest(peer, request);
      case PaymentRunMessage.RunDigestsRequest request -> server.onDigestsRequest(peer, request);
      case PaymentRunMessage.RunChunkRequest request -> server.onChunkRequest(peer, request);
      case PaymentRunMessage.RunListResponse list -> parts.paymentRuns.onList(peer, list);
      case PaymentRunMessage.RunDigestsResponse digests ->
          parts.paymentRuns.onDigests(peer, digests);
      case PaymentRunMessage.RunChunkResponse chunk -> parts.paymentRuns.onChunk(peer, chunk);
    }
  }

  private void routeBlockRequest(Peer peer, SyncMessage.BlockRequest request) {
    InvalidDataException.require(!request.ids().isEmpty(), "block request names no block");
    EpochChange change = epochs.getChange();
    if (request.instance() == Instance.MAIN) {
      parts.syncServer.onBlockRequest(peer, request.ids(), isBusyWithVotes());
    } else if (change != null) {
      change.onBlockRequest(peer, request.ids().getFirst());
    }
  }

  /**
   * Returns whether this replica leads, is slow, or sees commits lag. Once they have stopped, they
   * may be waiting for the peer that catches up.
   */
  private boolean isBusyWithVotes() {
    ReplicaContext context = parts.context;
    Timeouts timeouts = context.getTimeouts();
    return !epochs.isFrozen()
        && context.getTimeMillis() - parts.lastCommitMillis < timeouts.getDeadlineMillis(0)
        && (epochs.getMain().getLeader() == context.getPeers().getOwnBank()
            || context.getSlowness().isSlow()
            || parts.executor.getUncommittedMillis() > timeouts.getDeadlineMillis(0) / 2);
  }
}
