package org.zinnia.consensus.batch;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.Priority;

/**
 * Sends this replica's own batches. While a link is full they wait here, where the peer's
 * acknowledgement or a commit cancels them. A slow link would otherwise carry only batches that the
 * peer has already fetched from others. The pool's quota bounds what waits.
 */
final class BatchSender {
  private static final int MAXIMUM_QUEUED_BYTES = 32 << 10;
  private static final int FULL_LINK_POLL_MILLIS = 2;

  private final ReplicaContext context;
  private final BatchPool pool;
  private final Map<Peer, SequencedSet<PooledBatch>> queues = new LinkedHashMap<>();

  BatchSender(ReplicaContext context, BatchPool pool) {
    this.context = context;
    this.pool = pool;
  }

  void broadcastBatch(PooledBatch pooled) {
    Message message = pooled.createMessage(false);
    List<Peer> peers = context.getPeers().getReachablePeers();
    if (queues.isEmpty() && peers.stream().noneMatch(this::isLinkFull)) {
      context.getPeers().broadcast(message);
      return;
    }
    for (Peer peer : peers) {
      if (queues.containsKey(peer) || isLinkFull(peer)) {
        queues.computeIfAbsent(peer, _ -> new LinkedHashSet<>()).add(pooled);
      } else {
        context.getPeers().send(peer, message);
      }
    }
  }

  /** Sends what the links take, and returns when to try again. */
  long sendBatches() {
    queues.forEach(this::sendQueue);
    queues.values().removeIf(SequencedSet::isEmpty);
    return queues.isEmpty() ? Long.MAX_VALUE : context.getTimeMillis() + FULL_LINK_POLL_MILLIS;
  }

  private void sendQueue(Peer peer, SequencedSet<PooledBatch> queue) {
    while (!queue.isEmpty()) {
      PooledBatch pooled = queue.getFirst();
      if (pool.findUncommittedBatch(pooled.getDigest()) != null
          && !pooled.holders.contains(peer.getBank())) {
        if (isLinkFull(peer)) {
          return;
        }
        context.getPeers().send(peer, pooled.createMessage(false));
      }
      queue.removeFirst();
    }
  }

  private boolean isLinkFull(Peer peer) {
    return context.getEnvironment().getQueuedBytes(peer.getKey(), Priority.BATCH)
        > MAXIMUM_QUEUED_BYTES;
  }
}
