package org.zinnia.consensus;

import org.zinnia.consensus.context.Budget;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.engine.ConsensusInstance;
import org.zinnia.consensus.finality.Finalizer;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.InvalidDataException;

/** Hands proposals and votes to their consensus instance. */
final class OrderingRouter {
  private final ReplicaParts parts;
  private final EpochManager epochs;
  private final CertificateRouter certificates;
  private final ReplicaContext context;

  OrderingRouter(ReplicaParts parts, EpochManager epochs, CertificateRouter certificates) {
    this.parts = parts;
    this.epochs = epochs;
    this.certificates = certificates;
    context = parts.context;
  }

  void routeMessage(Peer peer, OrderingMessage message) {
    switch (message) {
      case OrderingMessage.VoteMessage(Vote vote) -> routeVote(peer, vote);
      case OrderingMessage.Proposal proposal -> routeProposal(peer, proposal);
      case OrderingMessage.Timeout timeout -> {
        Certificate entry = timeout.viewEntry();
        if (entry != null && entry.statement().epoch() >= context.getEpoch()) {
          certificates.routeCertificate(entry, -1);
        }
        routeVote(peer, timeout.vote());
      }
      case OrderingMessage.ProposalRequest(BlockId id) ->
          epochs.getMain().onProposalRequest(peer, id);
      case OrderingMessage.ProposalResponse(Block block) -> {
        if (!epochs.isFrozen()) {
          epochs.getMain().onProposalResponse(peer, block);
        }
      }
      case OrderingMessage.NewView newView -> routeNewView(peer, newView);
      case OrderingMessage.Ping(long nonce) ->
          context.getPeers().send(peer, new OrderingMessage.Pong(nonce));
      case OrderingMessage.Pong(long nonce) -> context.getRoundTrips().onPong(peer, nonce);
    }
  }

  private void routeVote(Peer peer, Vote vote) {
    Statement statement = vote.statement();
    if (!acceptOwnVote(peer, vote)) {
      return;
    }
    if (statement.kind().isCheckpoint()) {
      if (Finalizer.isWithoutStateRoot(statement)) {
        parts.finalizer.onVote(vote);
      } else {
        parts.checkpointer.onVote(vote);
      }
      return;
    }
    ConsensusInstance consensus = epochs.findConsensus(statement.epoch(), statement.instance());
    if (consensus != null
        && statement.kind() != StatementKind.REPORT
        && admitVote(peer, vote, consensus)) {
      consensus.onVote(vote);
    }
  }

  private void routeProposal(Peer peer, OrderingMessage.Proposal proposal) {
    Statement statement = proposal.leaderVote().statement();
    ConsensusInstance consensus = epochs.findConsensus(statement.epoch(), statement.instance());
    if (acceptOwnVote(peer, proposal.leaderVote())
        && consensus != null
        && admitVote(peer, proposal.leaderVote(), consensus)) {
      consensus.onProposal(peer, proposal);
    }
  }

  /** A seat can sign any number of statements twice. */
  private boolean admitVote(Peer peer, Vote vote, ConsensusInstance consensus) {
    return !consensus.isReplacement(vote)
        || context.admitWork(peer, new OrderingMessage.VoteMessage(vote), Budget.CERTIFICATES, 1);
  }

  private void routeNewView(Peer peer, OrderingMessage.NewView newView) {
    Statement statement = newView.viewEntry().statement();
    ConsensusInstance consensus = epochs.findConsensus(statement.epoch(), statement.instance());
    if (consensus != null && peer.getBank() >= 0) {
      consensus.onNewView(peer.getBank(), newView);
    }
  }

  /** Records a vote, and returns whether it is of the current epoch and for its sender's seat. */
  boolean acceptOwnVote(Peer peer, Vote vote) {
    Statement statement = vote.statement();
    boolean isEvidenceKind =
        statement.kind().isBlockVote() || statement.kind() == StatementKind.REPORT;
    if (isEvidenceKind) {
      peer.recordVote(vote);
    }
    if (statement.epoch() != context.getEpoch() || peer.getBank() < 0) {
      return false;
    }
    if (vote.bank() != peer.getBank()) {
      throw new InvalidDataException(
          "seat " + peer.getBank() + " sent a vote of seat " + vote.bank());
    }
    if (isEvidenceKind) {
      epochs.observeVote(vote);
    }
    return true;
  }
}
