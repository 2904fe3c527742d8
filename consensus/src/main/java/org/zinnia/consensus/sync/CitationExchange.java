package org.zinnia.consensus.sync;

import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.CitationNotice;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.protocol.chain.Certificate;

/**
 * Reads the abandoned blocks that each seat knows any seat to cite, once for each connection and
 * epoch, and answers the same requests. A backfilling replica cannot tell committed blocks from
 * abandoned ones, which lets a faulty seat fill its lists, so it reads them again afterwards.
 */
public final class CitationExchange {
  private static final int COMPLETE = Integer.MAX_VALUE;

  private static final class Cursor {
    final IntervalTimer retryTimer;
    int firstBank;
    boolean isReadDuringBackfill;

    Cursor(long retryMillis) {
      retryTimer = new IntervalTimer(retryMillis);
    }
  }

  private final ReplicaContext context;
  private final AbandonedBlockFetcher blocks;
  private final Map<Peer, Cursor> cursors = new WeakHashMap<>();
  private final Map<Peer, IntervalTimer> answerTimers = new WeakHashMap<>();

  public CitationExchange(ReplicaContext context, AbandonedBlockFetcher blocks) {
    this.context = context;
    this.blocks = blocks;
  }

  public void beginEpoch() {
    cursors.clear();
  }

  public void onPeerConnected(Peer peer) {
    cursors.remove(peer);
  }

  /** Call this once in each gossip interval. */
  public void sendRequests() {
    for (Peer peer : context.getPeers().getReachablePeers()) {
      if (peer.getBank() >= 0 && peer.getStatusEpoch() == context.getEpoch()) {
        Cursor cursor =
            cursors.computeIfAbsent(
                peer, _ -> new Cursor(context.getTimeouts().getRequestMillis()));
        if (context.getStore().getLowestHeight() > 0) {
          cursor.isReadDuringBackfill = true;
        } else if (cursor.isReadDuringBackfill && cursor.firstBank == COMPLETE) {
          cursor.isReadDuringBackfill = false;
          cursor.firstBank = 0;
        }
        if (cursor.firstBank != COMPLETE && cursor.retryTimer.tryRestart(context.getTimeMillis())) {
          context
              .getPeers()
              .send(peer, new GossipMessage.CitationRequest(context.getEpoch(), cursor.firstBank));
        }
      }
    }
  }

  public void onRequest(Peer peer, GossipMessage.CitationRequest request) {
    IntervalTimer timer =
        answerTimers.computeIfAbsent(
            peer, _ -> new IntervalTimer(context.getConfig().gossipIntervalMillis() / 2));
    if (request.epoch() != context.getEpoch() || !timer.tryRestart(context.getTimeMillis())) {
      return;
    }
    var response =
        new GossipMessage.CitationResponse(request.epoch(), request.firstBank(), List.of(), null);
    for (int bank :
        context.getCommittee().getBanks().filter(seat -> seat >= request.firstBank()).toArray()) {
      List<Certificate> certificates = blocks.listCitations(bank);
      if (!certificates.isEmpty()) {
        response =
            new GossipMessage.CitationResponse(
                request.epoch(), bank, certificates, blocks.findNotice(bank));
        break;
      }
    }
    context.getPeers().send(peer, response);
  }

  public void onResponse(Peer peer, GossipMessage.CitationResponse response) {
    Cursor cursor = cursors.get(peer);
    if (cursor == null
        || peer.getBank() < 0
        || response.epoch() != context.getEpoch()
        || response.bank() < cursor.firstBank) {
      return;
    }
    cursor.firstBank = response.certificates().isEmpty() ? COMPLETE : response.bank() + 1;
    cursor.retryTimer.expireInterval();
    CitationNotice notice = response.notice();
    if (notice != null) {
      blocks.addNotice(notice);
    }
    response
        .certificates()
        .forEach(cited -> blocks.addCitation(peer.getBank(), response.bank(), cited));
  }
}
