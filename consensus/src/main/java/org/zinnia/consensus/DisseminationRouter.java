package org.zinnia.consensus;

import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;

/** Hands batches and batch requests to the dissemination, and heartbeats to their receiver. */
final class DisseminationRouter {
  private final ReplicaParts parts;
  private final Heartbeats heartbeats;

  DisseminationRouter(ReplicaParts parts, Heartbeats heartbeats) {
    this.parts = parts;
    this.heartbeats = heartbeats;
  }

  void routeMessage(Peer peer, DisseminationMessage message) {
    switch (message) {
      case DisseminationMessage.BatchMessage(Batch batch, _, Digest predecessor) ->
          parts.dissemination.onBatch(peer, batch, predecessor);
      case DisseminationMessage.BatchRequest request ->
          parts.dissemination.onBatchRequest(peer, request);
      case DisseminationMessage.Heartbeat heartbeat -> heartbeats.onHeartbeat(peer, heartbeat);
    }
  }
}
