package org.zinnia.consensus;

import java.util.List;
import org.zinnia.consensus.context.Budget;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.PaymentRunMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.Report;

/**
 * Charges each message to its sender's budgets and routes it. Invalid data throws {@link
 * InvalidDataException}.
 */
final class MessageRouter {
  private static final int OUTCOMES_PER_UNIT = 1_024;

  private final ReplicaContext context;
  private final CertificateRouter certificates;
  private final OrderingRouter ordering;
  private final DisseminationRouter dissemination;
  private final GossipRouter gossip;
  private final SyncRouter sync;

  MessageRouter(ReplicaParts parts, EpochManager epochs, Gossip gossip, Heartbeats heartbeats) {
    certificates = new CertificateRouter(parts, epochs);
    ordering = new OrderingRouter(parts, epochs, certificates);
    dissemination = new DisseminationRouter(parts, heartbeats);
    this.gossip = new GossipRouter(parts, epochs, gossip, certificates, ordering);
    sync = new SyncRouter(parts, epochs);
    context = parts.context;
  }

  void routeMessage(Peer peer, Message message) {
    if (!admitMessage(peer, message)) {
      return;
    }
    switch (message) {
      case OrderingMessage ordered -> ordering.routeMessage(peer, ordered);
      case DisseminationMessage disseminated -> dissemination.routeMessage(peer, disseminated);
      case GossipMessage gossiped -> gossip.routeMessage(peer, gossiped);
      case SyncMessage synced -> sync.routeMessage(peer, synced);
      case PaymentRunMessage run -> sync.routeMessage(peer, run);
    }
  }

  void routeReceiptCertificate(Certificate presented, int presenter) {
    certificates.routeReceiptCertificate(presented, presenter);
  }

  /** Gossip and the request timeouts repeat whatever a correct peer loses to a budget. */
  private boolean admitMessage(Peer peer, Message message) {
    if (!message.isBulk()
        && !context.admitWork(peer, message, Budget.MESSAGES, countUnits(message))) {
      context.getPeers().throttlePeer(peer);
      return false;
    }
    return switch (message) {
      case GossipMessage.ReportMessage(Report report) ->
          context.admitWork(
              peer, message, Budget.CERTIFICATES, 1 + report.body().getCertificates().size());
      case GossipMessage.RelayResponse response ->
          context.admitWork(peer, message, Budget.CERTIFICATES, response.countChecks());
      case GossipMessage.CommitteeChangeMessage _, GossipMessage.CitationNoticeMessage _ ->
          context.admitWork(peer, message, Budget.CERTIFICATES, 1);
      case GossipMessage.CitationResponse response -> {
        long checkCount =
            certificates.countCitationChecks(response.certificates())
                + (response.notice() == null ? 0 : 1);
        yield checkCount == 0 || context.admitWork(peer, message, Budget.CERTIFICATES, checkCount);
      }
      case GossipMessage.Status status ->
          admitChecks(peer, message, status.certificates(), status.receiverVotes());
      case OrderingMessage.Timeout(_, Certificate entry) when entry != null ->
          admitChecks(peer, message, List.of(entry), List.of());
      case DisseminationMessage.Heartbeat heartbeat when !heartbeat.acknowledgements().isEmpty() ->
          context.admitWork(peer, message, Budget.DIGESTS, heartbeat.acknowledgements().size());
      case GossipMessage.AbandonedProposalList list ->
          context.admitWork(
              peer,
              message,
              Budget.LISTS,
              1 + list.ids().size() / GossipMessage.AbandonedProposalList.WINDOW_BLOCK_COUNT);
      case GossipMessage.DecisionList _,
          GossipMessage.RelayRequest _,
          OrderingMessage.Ping _,
          OrderingMessage.ProposalRequest _ ->
          context.admitWork(peer, message, Budget.LISTS, 1);
      case SyncMessage.BlockRequest request when request.instance() == Instance.EPOCH_CHANGE ->
          context.admitWork(peer, message, Budget.LISTS, 1);
      case DisseminationMessage.BatchRequest request ->
          context.admitWork(peer, message, Budget.DIGESTS, request.digests().size());
      default -> true;
    };
  }

  /** A few bytes of a proposal can decode to many outcomes, which are then hashed. */
  private static int countUnits(Message message) {
    int outcomeCount =
        switch (message) {
          case OrderingMessage.Proposal(Block block, _) ->
              block.getEntryPayload().outcomes().length;
          case OrderingMessage.ProposalResponse(Block block) ->
              block.getEntryPayload().outcomes().length;
          default -> 0;
        };
    return 1 + outcomeCount / OUTCOMES_PER_UNIT;
  }

  private boolean admitChecks(
      Peer peer, Message message, List<Certificate> carried, List<Vote> receiverVotes) {
    long checkCount = certificates.countChecks(carried, receiverVotes);
    return checkCount == 0 || context.admitWork(peer, message, Budget.CERTIFICATES, checkCount);
  }
}
