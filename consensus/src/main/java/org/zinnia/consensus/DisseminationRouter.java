package org.zinnia.consensus;

import java.util.List;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;

/** Hands batches, batch requests and acknowledgements to the dissemination. */
final class DisseminationRouter {
  private final ReplicaParts parts;

  DisseminationRouter(ReplicaParts parts) {
    this.parts = parts;
  }

  void routeMessage(Peer peer, DisseminationMessage message) {
    switch (message) {
      case DisseminationMessage.BatchMessage(Batch batch) ->
          parts.dissemination.onBatch(peer, batch);
      case DisseminationMessage.BatchRequest(List<Digest> digests) ->
          parts.dissemination.onBatchRequest(
              peer,
              digests,
              parts.executor.streamSpeculativeBlocks().flatMap(block -> block.batches().stream()));
      case DisseminationMessage.BatchAcknowledgement(List<Digest> digests) ->
          parts.dissemination.onAcknowledgement(peer, digests);
    }
  }
}
