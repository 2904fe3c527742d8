package org.zinnia.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.engine.ConsensusInstance;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.recovery.EpochChange;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.hash.Digest;

/** Sends this replica's status, and sends a peer what its status shows that it lacks. */
final class Gossip {
  private static final int RECORDS_PER_ANSWER = 4;

  /** The decisions are compared once in this many gossip intervals. */
  private static final int DECISION_INTERVAL_COUNT = 4;

  private final ReplicaParts parts;
  private final ReplicaContext context;
  private final EpochManager epochs;
  private final IntervalTimer statusTimer;
  private final IntervalTimer decisionTimer;
  private final Map<Peer, IntervalTimer> disputeTimers = new WeakHashMap<>();
  private final Map<Peer, IntervalTimer> catchUpTimers = new WeakHashMap<>();
  private final Map<Peer, IntervalTimer> answerTimers = new WeakHashMap<>();
  private int announcedEpoch = -1;

  Gossip(ReplicaParts parts, EpochManager epochs) {
    this.parts = parts;
    this.epochs = epochs;
    context = parts.context;
    decisionTimer =
        new IntervalTimer(DECISION_INTERVAL_COUNT * context.getConfig().gossipIntervalMillis());
    statusTimer = new IntervalTimer(context.getConfig().gossipIntervalMillis());
  }

  /** Call this periodically. */
  void runTimers() {
    if (context.getEpoch() > 0 && decisionTimer.tryRestart(context.getTimeMillis())) {
      context.getPeers().broadcast(createDecisionList());
      parts.displacedConfirmations.broadcastCertificate();
    }
    boolean isStatusDue = statusTimer.tryRestart(context.getTimeMillis());
    if (isStatusDue) {
      context.getPeers().broadcast(createStatus(0, List.of()));
    }
    if (!epochs.isFrozen()
        && !parts.snapshotFetcher.isActive()
        && epochs.getMain().isChainReady()) {
      parts.abandonedBlocks.runTimers();
      if (isStatusDue) {
        parts.abandonedBlocks.broadcastNotice();
        parts.citations.sendRequests();
        parts.abandonedProposals.runTimers();
      }
    }
  }

  /** Sends the status as soon as a freeze is durable, because the peers' reports wait for it. */
  void announceFreeze() {
    if (parts.frozenSeats.isOwnFreezeDurable() && announcedEpoch < context.getEpoch()) {
      announcedEpoch = context.getEpoch();
      statusTimer.expireInterval();
      runTimers();
    }
  }

  void onPeerConnected(Peer peer) {
    catchUpTimers.remove(peer);
    answerTimers.remove(peer);
    parts.citations.onPeerConnected(peer);
    parts.abandonedProposals.onPeerConnected(peer);
    if (context.getPeers().isQuarantined(peer.getKey())) {
      // It is told why it is ignored.
      sendProofs(peer);
    } else {
      context.getPeers().send(peer, createStatus(0, List.of()));
      parts.rejoin.sendHello(peer);
    }
  }

  void onHello(Peer peer, long nonce) {
    // After a restart, an answer must not deny a freeze that this replica has already announced.
    boolean isFreezePending = epochs.isFrozen() && !parts.frozenSeats.isOwnFreezeDurable();
    if (!isFreezePending && parts.rejoin.canAnswer() && tryRestart(answerTimers, peer, 1)) {
      context.getPeers().send(peer, createStatus(nonce, peer.getNewestVotes()));
    }
  }

  /** Sends the records that show the peer two successors of an epoch. */
  void compareDecisions(Peer peer, GossipMessage.DecisionList other) {
    List<EpochRecord> records = context.getHistory().getRecords();
    List<Digest> hashes = createDecisionList().decisionHashes();
    int commonCount = Math.min(hashes.size(), other.decisionHashes().size());
    int epoch = 0;
    while (epoch < commonCount && hashes.get(epoch).equals(other.decisionHashes().get(epoch))) {
      epoch++;
    }
    EpochRecord conflicting = context.getTrust().getConflictingRecord();
    EpochRecord answer = epoch < commonCount ? records.get(epoch) : conflicting;
    if (answer != null
        && answer.getClosedEpoch() > other.disputedEpoch()
        && answer.getClosedEpoch() < commonCount
        && tryRestart(disputeTimers, peer, DECISION_INTERVAL_COUNT)) {
      context.getPeers().send(peer, new GossipMessage.EpochRecordMessage(answer));
    }
  }

  void sendMissingDocuments(Peer peer, GossipMessage.Status status) {
    List<Message> messages = new ArrayList<>();
    context.getHistory().getRecords().stream()
        .skip(status.epoch())
        .limit(RECORDS_PER_ANSWER)
        .forEach(record -> messages.add(new GossipMessage.EpochRecordMessage(record)));
    boolean lacksProofs = false;
    if (status.epoch() == context.getEpoch()) {
      addMissingDocuments(status, messages);
      lacksProofs =
          !status.provenSeats().containsAll(epochs.getProvenSeats())
              || status.proofCount() < parts.proofs.computeProofCoverage();
    }
    if ((lacksProofs || !messages.isEmpty()) && tryRestart(catchUpTimers, peer, 2)) {
      if (lacksProofs) {
        sendProofs(peer);
      }
      messages.forEach(message -> context.getPeers().send(peer, message));
    }
  }

  private void addMissingDocuments(GossipMessage.Status status, List<Message> messages) {
    if (status.governanceFingerprint() != parts.governance.getFingerprint()) {
      parts
          .governance
          .getChanges()
          .forEach(change -> messages.add(new GossipMessage.CommitteeChangeMessage(change)));
      parts
          .governance
          .getWaivers()
          .forEach(waiver -> messages.add(new GossipMessage.WaiverMessage(waiver)));
    }
    EpochChange change = epochs.getChange();
    Report report = change == null ? null : change.getOwnReport();
    if (report != null && !status.reporters().contains(report.bank())) {
      messages.add(new GossipMessage.ReportMessage(report));
    }
  }

  private void sendProofs(Peer peer) {
    parts
        .proofs
        .getProofs()
        .forEach(proof -> context.getPeers().send(peer, new GossipMessage.ProofMessage(proof)));
  }

  private GossipMessage.Status createStatus(long nonce, List<Vote> receiverVotes) {
    List<@Nullable Certificate> certificates = new ArrayList<>();
    certificates.add(parts.checkpointer.getHighestCertificate());
    certificates.add(parts.checkpointer.getUnconfirmedCertificate());
    certificates.add(parts.finalizer.getCertificate());
    certificates.add(parts.finalizer.getOverdueCertificate());
    certificates.add(parts.committer.getCertificate());
    certificates.add(epochs.getConflict());
    certificates.add(parts.displacedCommits.selectCertificate());
    certificates.add(parts.retainedCommits.selectCertificate());
    certificates.add(
        epochs.isFrozen()
            ? parts.detector.selectOpenCommit()
            : parts.abandonedBlocks.selectCertificate());
    EpochChange change = epochs.getChange();
    if (nonce != 0) {
      ConsensusInstance consensus = change == null ? epochs.getMain() : change.getConsensus();
      certificates.add(epochs.getMain().getViewEntry());
      certificates.add(change == null ? null : consensus.getViewEntry());
      certificates.add(consensus.getHighestPrepare());
    }
    return new GossipMessage.Status(
        nonce,
        context.getEpoch(),
        epochs.getProvenSeats(),
        parts.proofs.computeProofCoverage(),
        change == null ? BankSet.EMPTY : parts.frozenSeats.markOwnSeat(change.getReporters()),
        parts.governance.getFingerprint(),
        certificates.stream().filter(Objects::nonNull).toList(),
        receiverVotes);
  }

  private GossipMessage.DecisionList createDecisionList() {
    EpochRecord conflicting = context.getTrust().getConflictingRecord();
    return new GossipMessage.DecisionList(
        context.getHistory().getRecords().stream()
            .map(record -> record.blockProof().header().computeId().hash())
            .toList(),
        conflicting == null ? -1 : conflicting.getClosedEpoch());
  }

  private boolean tryRestart(Map<Peer, IntervalTimer> timers, Peer peer, int gossipIntervalCount) {
    return timers
        .computeIfAbsent(
            peer,
            _ ->
                new IntervalTimer(gossipIntervalCount * context.getConfig().gossipIntervalMillis()))
        .tryRestart(context.getTimeMillis());
  }
}
