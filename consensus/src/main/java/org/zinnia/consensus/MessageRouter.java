package org.zinnia.consensus;

import java.util.List;
import org.zinnia.consensus.context.Budget;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.engine.ConsensusInstance;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.recovery.EpochChange;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.SignerRule;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;

/**
 * Hands each message to the part that it is for. Invalid data throws {@link InvalidDataException}.
 */
final class MessageRouter {
  private final ReplicaParts parts;
  private final ReplicaContext context;
  private final EpochManager epochs;
  private final Gossip gossip;

  MessageRouter(ReplicaParts parts, EpochManager epochs, Gossip gossip) {
    this.parts = parts;
    this.epochs = epochs;
    this.gossip = gossip;
    context = parts.context;
  }

  void routeMessage(Peer peer, Message message) {
    if (!admitMessage(peer, message)) {
      return;
    }
    switch (message) {
      case Message.VoteMessage(Vote vote) -> routeVote(peer, vote);
      case Message.BatchMessage(Batch batch) -> parts.dissemination.onBatch(peer, batch);
      case Message.Proposal proposal -> routeProposal(peer, proposal);
      case Message.Timeout timeout -> {
        if (timeout.viewEntry() != null) {
          routeCertificate(timeout.viewEntry());
        }
        routeVote(peer, timeout.vote());
      }
      case Message.NewView newView -> routeNewView(peer, newView);
      case Message.Ping(long nonce) -> context.getPeers().send(peer, new Message.Pong(nonce));
      case Message.Pong(long nonce) -> context.getRoundTrips().onPong(peer, nonce);
      case Message.Hello(long nonce) -> gossip.onHello(peer, nonce);
      case Message.Status status -> {
        parts.frozenSeats.onStatus(peer, status);
        gossip.sendMissingDocuments(peer, status);
        status.certificates().forEach(this::routeCertificate);
        parts.rejoin.onAnswer(peer, status);
      }
      case Message.ProofMessage(Proof proof) -> parts.proofs.addProof(proof);
      case Message.ReportMessage(Report report) -> routeReport(peer, report);
      case Message.EpochRecordMessage(EpochRecord record) ->
          runInEpoch(record.getClosedEpoch(), () -> epochs.adoptRecord(record));
      case Message.CommitteeChangeMessage(CommitteeChange change) ->
          runInEpoch(change.epoch(), () -> parts.governance.addChange(change));
      case Message.WaiverMessage(Waiver waiver) ->
          runInEpoch(waiver.epoch(), () -> parts.governance.addWaiver(waiver));
      case Message.BatchRequest(List<Digest> digests) ->
          parts.dissemination.onBatchRequest(
              peer,
              digests,
              parts.executor.streamSpeculativeBlocks().flatMap(block -> block.batches().stream()));
      case Message.BatchAcknowledgement(List<Digest> digests) ->
          parts.dissemination.onAcknowledgement(peer, digests);
      case Message.HeaderRequest request -> parts.syncServer.onHeaderRequest(peer, request);
      case Message.HeaderResponse response -> parts.fetcher.onHeaderResponse(peer, response);
      case Message.BlockRequest request -> routeBlockRequest(peer, request);
      case Message.BlockResponse response -> {
        EpochChange change = epochs.getChange();
        if (change == null || !change.onBlockResponse(response)) {
          parts.fetcher.onBlockResponse(peer, response);
        }
      }
      case Message.AncestorRequest request -> parts.syncServer.onAncestorRequest(peer, request);
      case Message.AncestorResponse response -> parts.fetcher.onAncestorResponse(peer, response);
      case Message.ManifestRequest _ ->
          parts.syncServer.onManifestRequest(peer, parts.checkpointer.getCheckpoint());
      case Message.ManifestResponse response ->
          parts.snapshotFetcher.onManifestResponse(peer, response);
      case Message.ChunkRequest request ->
          parts.syncServer.onChunkRequest(peer, request, parts.checkpointer.getCheckpoint());
      case Message.ChunkResponse response -> parts.snapshotFetcher.onChunkResponse(peer, response);
    }
  }

  /**
   * Takes the certificate of a presented receipt. Invalid signatures are dropped first, so that an
   * appended one cannot shield the real signers.
   */
  void routeReceiptCertificate(Certificate presented) {
    Statement statement = presented.statement();
    InvalidDataException.require(
        statement.instance() == Instance.MAIN
            && (statement.kind().isBlockVote() || statement.kind() == StatementKind.CONFIRM),
        "a %s certificate is not part of a receipt",
        statement.kind());
    if (isKnown(presented)) {
      return;
    }
    SignerRule rule =
        context.getHistory().getCommittee(statement.epoch()).getRule(statement.kind());
    Certificate certificate =
        presented.retainSigners(context.getVerifier().findValidSigners(presented, rule));
    InvalidDataException.require(
        rule.isSufficient(certificate.signers()),
        "certificate has only %d valid signatures",
        certificate.signers().size());
    routeCertificate(certificate);
    if (statement.kind().isBlockVote()) {
      parts.detector.examineCertificate(certificate);
    }
  }

  /** Gossip and the request timeouts repeat whatever a correct peer loses to a budget. */
  private boolean admitMessage(Peer peer, Message message) {
    if (!message.isBulk() && !context.admitWork(peer, message, Budget.MESSAGES, 1)) {
      context.getPeers().throttlePeer(peer);
      return false;
    }
    return switch (message) {
      case Message.ReportMessage(Report report) ->
          context.admitWork(
              peer, message, Budget.CERTIFICATES, 1 + report.body().getCertificates().size());
      case Message.CommitteeChangeMessage _ ->
          context.admitWork(peer, message, Budget.CERTIFICATES, 1);
      case Message.Status status
          when status.certificates().stream().anyMatch(parts.displacedCommits::isNew) ->
          context.admitWork(peer, message, Budget.CERTIFICATES, status.certificates().size());
      case Message.BatchAcknowledgement _, Message.Ping _ ->
          context.admitWork(peer, message, Budget.LISTS, 1);
      case Message.BlockRequest request when request.instance() == Instance.EPOCH_CHANGE ->
          context.admitWork(peer, message, Budget.LISTS, 1);
      case Message.BatchRequest _ ->
          context.admitWork(peer, message, Budget.BATCH_BYTES, Budget.REQUEST_BYTES);
      default -> true;
    };
  }

  private void routeCertificate(Certificate certificate) {
    Statement statement = certificate.statement();
    parts.rejoin.observeCertificate(certificate);
    if (statement.epoch() > context.getEpoch()) {
      return;
    }
    if (statement.kind() == StatementKind.CONFIRM) {
      parts.checkpointer.onCertificate(certificate);
      return;
    }
    ConsensusInstance consensus = epochs.findConsensus(statement.epoch(), statement.instance());
    if (consensus != null) {
      consensus.onCertificate(certificate);
    }
    if (statement.instance() == Instance.MAIN && statement.kind().isBlockVote()) {
      BlockHeader tip = parts.executor.getCommittedHeader();
      // The committer finds out whether a higher certificate extends the tip.
      boolean isAhead =
          consensus != null
              && statement.getHeight() > tip.height()
              && tip.getRank(statement.epoch()).isBelow(statement.rank());
      if (!isAhead && !isKnown(certificate)) {
        context
            .getVerifier()
            .verifyCertificate(certificate, context.getHistory().getCommittee(statement.epoch()));
        parts.detector.examineCertificate(certificate);
        parts.displacedCommits.addCertificate(certificate);
        runInEpoch(statement.epoch(), () -> epochs.observeCertificate(certificate));
      }
    }
  }

  private boolean isKnown(Certificate certificate) {
    return parts.detector.isKnown(certificate) && !parts.displacedCommits.isNew(certificate);
  }

  private void routeVote(Peer peer, Vote vote) {
    Statement statement = vote.statement();
    if (!acceptOwnVote(peer, vote)) {
      return;
    }
    if (statement.kind().isCheckpoint()) {
      parts.checkpointer.onVote(vote);
      return;
    }
    ConsensusInstance consensus = epochs.findConsensus(statement.epoch(), statement.instance());
    if (consensus != null && statement.kind() != StatementKind.REPORT) {
      consensus.onVote(vote);
    }
  }

  private void routeProposal(Peer peer, Message.Proposal proposal) {
    Statement statement = proposal.leaderVote().statement();
    ConsensusInstance consensus = epochs.findConsensus(statement.epoch(), statement.instance());
    if (acceptOwnVote(peer, proposal.leaderVote()) && consensus != null) {
      consensus.onProposal(peer, proposal);
    }
  }

  private void routeNewView(Peer peer, Message.NewView newView) {
    Statement statement = newView.viewEntry().statement();
    ConsensusInstance consensus = epochs.findConsensus(statement.epoch(), statement.instance());
    if (consensus != null && peer.getBank() >= 0) {
      consensus.onNewView(peer.getBank(), newView);
    }
  }

  private void routeReport(Peer peer, Report report) {
    EpochChange change = epochs.getChange();
    if (acceptOwnVote(peer, report.toVote()) && change != null) {
      change.onReport(report);
    }
  }

  private void routeBlockRequest(Peer peer, Message.BlockRequest request) {
    InvalidDataException.require(!request.ids().isEmpty(), "block request names no block");
    EpochChange change = epochs.getChange();
    if (request.instance() == Instance.MAIN) {
      parts.syncServer.onBlockRequest(peer, request.ids());
    } else if (change != null) {
      change.onBlockRequest(peer, request.ids().getFirst());
    }
  }

  /** Records a vote, and returns whether it is of the current epoch and for its sender's seat. */
  private boolean acceptOwnVote(Peer peer, Vote vote) {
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

  private void runInEpoch(int epoch, Runnable action) {
    if (epoch == context.getEpoch()) {
      action.run();
    }
  }
}
