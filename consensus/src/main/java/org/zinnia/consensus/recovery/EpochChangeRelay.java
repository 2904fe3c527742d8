package org.zinnia.consensus.recovery;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.PeerTable;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.engine.ConsensusInstance;
import org.zinnia.consensus.message.FreezeNotice;
import org.zinnia.consensus.message.GossipMessage.RelayRequest;
import org.zinnia.consensus.message.GossipMessage.RelayResponse;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.epoch.ClosingRule;
import org.zinnia.protocol.epoch.Report;

/**
 * Carries an epoch change across broken links. A replica that does not reach every machine of a
 * seat asks the other seats in turn for that seat's freeze notice and report, and for the
 * certificates that need its votes. All of them are signed, so the relaying seat is not trusted.
 */
final class EpochChangeRelay {
  private final ReplicaContext context;
  private final Signer signer;
  private final ReportPool reports;
  private final ConsensusInstance consensus;
  private final int epoch;
  private final IntervalTimer timer;
  private final Map<Integer, FreezeNotice> notices = new TreeMap<>();
  private final Map<PublicKey, Integer> requestCounts = new HashMap<>();

  /** An epoch change with intact links usually ends before this time, and relays nothing. */
  private final long startMillis;

  private boolean isNoticeSigned;
  private int rotation;

  EpochChangeRelay(
      ReplicaContext context, Signer signer, ReportPool reports, ConsensusInstance consensus) {
    this.context = context;
    this.signer = signer;
    this.reports = reports;
    this.consensus = consensus;
    epoch = context.getEpoch();
    timer = new IntervalTimer(context.getConfig().gossipIntervalMillis());
    startMillis = context.getTimeMillis() + context.getTimeouts().getRequestMillis();
  }

  /** Returns the seats whose verified freeze notice is held. */
  BankSet getNoticeSeats() {
    return context.getCommittee().getBanks().filter(notices::containsKey);
  }

  /**
   * {@code frozenSeats} are known to have frozen. No further report of {@code reporters} is needed.
   */
  void runTasks(ClosingRule rule, BankSet frozenSeats, BankSet reporters) {
    if (context.getTimeMillis() < startMillis || !timer.tryRestart(context.getTimeMillis())) {
      return;
    }
    PeerTable peers = context.getPeers();
    if (!isNoticeSigned) {
      isNoticeSigned =
          signer.signFreezeNotice(epoch, notice -> notices.put(notice.bank(), notice)).isSigned();
    }
    FreezeNotice ownNotice = notices.get(peers.getOwnBank());
    if (ownNotice != null) {
      peers.broadcast(new RelayResponse(epoch, List.of(ownNotice), List.of(), List.of()));
    }
    BankSet unreachable = findUnreachableSeats(rule);
    List<Peer> sources =
        peers.getReachablePeers().stream().filter(peer -> peer.getBank() >= 0).toList();
    if (!unreachable.isEmpty() && !sources.isEmpty() && peers.getOwnBank() >= 0) {
      peers.send(
          sources.get(Math.floorMod(rotation++, sources.size())),
          new RelayRequest(
              epoch, unreachable.subtract(frozenSeats), unreachable.subtract(reporters)));
    }
  }

  void onRequest(Peer peer, RelayRequest request) {
    context
        .getPeers()
        .send(
            peer,
            new RelayResponse(
                epoch,
                notices.values().stream()
                    .filter(notice -> request.noticeSeats().contains(notice.bank()))
                    .toList(),
                selectReport(peer, request.reportSeats()),
                Stream.of(consensus.getViewEntry(), consensus.getHighestPrepare())
                    .filter(Objects::nonNull)
                    .toList()));
  }

  /**
   * The sender can hold proofs and committee changes that have not arrived here. So a notice under
   * an unknown key and a certificate with too few signers are skipped, and not rejected.
   */
  void onResponse(RelayResponse response, ClosingRule rule) {
    for (FreezeNotice notice : response.notices()) {
      if (!notices.containsKey(notice.bank()) && isValidNotice(notice, rule)) {
        notices.put(notice.bank(), notice);
      }
    }
    for (Report report : response.reports()) {
      if (report.body().epoch() == epoch && findUnreachableSeats(rule).contains(report.bank())) {
        reports.addReport(report, rule.provenSeats());
      }
    }
    response.certificates().stream()
        .filter(certificate -> rule.isSufficient(certificate.signers()))
        .forEach(consensus::onCertificate);
  }

  /** Returns at most one report. They take turns, because the peer may be unable to use some. */
  private List<Report> selectReport(Peer peer, BankSet seats) {
    List<Report> requested =
        reports.streamReports().filter(report -> seats.contains(report.bank())).toList();
    int requestCount = requestCounts.merge(peer.getKey(), 1, Integer::sum);
    return requested.isEmpty()
        ? List.of()
        : List.of(requested.get(Math.floorMod(requestCount, requested.size())));
  }

  private BankSet findUnreachableSeats(ClosingRule rule) {
    return rule.committee()
        .getBanks()
        .subtract(rule.provenSeats())
        .filter(context.getPeers()::hasUnreachableMachine);
  }

  private boolean isValidNotice(FreezeNotice notice, ClosingRule rule) {
    byte[] message =
        FreezeNotice.createSignedBytes(
            context.getHistory().getChainId(), epoch, context.getDecisionHash(epoch));
    return rule.getKeys(notice.bank()).stream()
        .anyMatch(
            key ->
                context.getVerifier().signatureVerifier().verify(key, message, notice.signature()));
  }
}
