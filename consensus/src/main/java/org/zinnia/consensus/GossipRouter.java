package org.zinnia.consensus;

import java.util.function.Consumer;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.CitationNotice;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.UpgradeStage;
import org.zinnia.consensus.recovery.EpochChange;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.release.NodeReleases;
import org.zinnia.protocol.release.UpgradeApproval;

/** Hands statuses, proofs, reports and documents to the parts that keep them. */
final class GossipRouter {
  private final ReplicaParts parts;
  private final EpochManager epochs;
  private final Gossip gossip;
  private final CertificateRouter certificates;
  private final OrderingRouter ordering;
  private final ReplicaContext context;

  GossipRouter(
      ReplicaParts parts,
      EpochManager epochs,
      Gossip gossip,
      CertificateRouter certificates,
      OrderingRouter ordering) {
    this.parts = parts;
    this.epochs = epochs;
    this.gossip = gossip;
    this.certificates = certificates;
    this.ordering = ordering;
    context = parts.context;
  }

  void routeMessage(Peer peer, GossipMessage message) {
    switch (message) {
      case GossipMessage.Hello(long nonce) -> gossip.onHello(peer, nonce);
      case GossipMessage.Status status -> {
        parts.frozenSeats.onStatus(peer, status);
        gossip.sendMissingDocuments(peer, status);
        status
            .certificates()
            .forEach(certificate -> certificates.routeCertificate(certificate, peer.getBank()));
        peer.recordStatus(status.epoch(), context.getTimeMillis());
        parts.rejoin.onAnswer(peer, status);
      }
      case GossipMessage.ProofMessage(Proof proof) -> parts.proofs.addProof(proof);
      case GossipMessage.ReportMessage(Report report) -> routeReport(peer, report);
      case GossipMessage.EpochRecordMessage(EpochRecord record) -> {
        if (record.getClosedEpoch() <= context.getEpoch()) {
          epochs.adoptRecord(record);
        }
      }
      case GossipMessage.RelayRequest request ->
          runInEpochChange(request.epoch(), change -> change.onRelayRequest(peer, request));
      case GossipMessage.RelayResponse response ->
          runInEpochChange(response.epoch(), change -> change.onRelayResponse(peer, response));
      case GossipMessage.ReadIndexRequest request -> parts.readIndex.onRequest(peer, request);
      case GossipMessage.ReadIndexResponse response -> parts.readIndex.onResponse(peer, response);
      case GossipMessage.AbandonedProposalList list -> parts.abandonedProposals.onList(peer, list);
      case GossipMessage.CitationRequest request -> parts.citations.onRequest(peer, request);
      case GossipMessage.CitationResponse response -> parts.citations.onResponse(peer, response);
      case GossipMessage.CitationNoticeMessage(CitationNotice notice) ->
          parts.abandonedBlocks.addNotice(notice);
      case GossipMessage.DisplacedConfirmation(Certificate certificate) ->
          parts.displacedConfirmations.onCertificate(peer, certificate);
      case GossipMessage.DecisionList decisions -> gossip.compareDecisions(peer, decisions);
      case GossipMessage.CommitteeChangeMessage(CommitteeChange change) ->
          runInEpoch(change.epoch(), () -> parts.governance.addChange(change));
      case GossipMessage.UpgradeMessage(UpgradeApproval approval, UpgradeStage stage) ->
          parts.upgrades.onPeerApproval(peer.getKey(), approval, stage);
      case GossipMessage.ReleasesMessage(NodeReleases releases) ->
          parts.upgrades.onReleases(peer, releases);
      case GossipMessage.WaiverMessage(Waiver waiver) ->
          runInEpoch(waiver.epoch(), () -> parts.governance.addWaiver(waiver));
    }
  }

  private void routeReport(Peer peer, Report report) {
    EpochChange change = epochs.getChange();
    if (ordering.acceptOwnVote(peer, report.toVote()) && change != null) {
      change.onReport(report);
    }
  }

  private void runInEpochChange(int epoch, Consumer<EpochChange> action) {
    EpochChange change = epochs.getChange();
    if (change != null) {
      runInEpoch(epoch, () -> action.accept(change));
    }
  }

  private void runInEpoch(int epoch, Runnable action) {
    if (epoch == context.getEpoch()) {
      action.run();
    }
  }
}
