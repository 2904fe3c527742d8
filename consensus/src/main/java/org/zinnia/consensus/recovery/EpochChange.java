package org.zinnia.consensus.recovery;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.chain.Committer;
import org.zinnia.consensus.chain.Executor;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.engine.ConsensusInstance;
import org.zinnia.consensus.engine.InstanceRules;
import org.zinnia.consensus.evidence.ProofPool;
import org.zinnia.consensus.evidence.VoteMonitor;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.consensus.rejoin.FrozenSeats;
import org.zinnia.consensus.signer.Ancestry;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.consensus.sync.SnapshotFetcher;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.epoch.ClosingRule;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.protocol.evidence.Proof;

/** Closes a frozen epoch: signs this replica's report, collects the others, and decides. */
public final class EpochChange {
  /** The status names a remedy after this time without a further report or block. */
  private static final long SHORTAGE_TIMEOUT_MILLIS = 10_000;

  private final ReplicaContext context;
  private final Signer signer;
  private final FrozenSeats frozenSeats;
  private final Committer committer;
  private final BlockFetcher fetcher;
  private final SnapshotFetcher snapshotFetcher;
  private final Ancestry committedChain;
  private final ProofPool proofs;
  private final Governance governance;
  private final ReportPool reports;
  private final DecisionBlocks blocks;
  private final DecisionRules rules;
  private final DecisionChain chain;
  private final VoteMonitor monitor;
  private final ConsensusInstance consensus;
  private final EpochChangeRelay relay;
  private ClosingRule rule;
  private boolean isReportSigned;
  private @Nullable Report ownReport;
  private List<Object> reportProgress = List.of();
  private long reportProgressMillis;
  private @Nullable ReportShortage shortage;

  /** The parts of the replica that an epoch change uses. */
  public record Dependencies(
      ReplicaContext context,
      Signer signer,
      FrozenSeats frozenSeats,
      Executor executor,
      Committer committer,
      BlockFetcher fetcher,
      SnapshotFetcher snapshotFetcher,
      ProofPool proofs,
      Governance governance) {}

  public EpochChange(Dependencies parts, Consumer<Certificate> onForeignCertificate) {
    context = parts.context;
    signer = parts.signer;
    frozenSeats = parts.frozenSeats;
    committer = parts.committer;
    fetcher = parts.fetcher;
    snapshotFetcher = parts.snapshotFetcher;
    committedChain = Ancestry.ofCommittedChain(parts.fetcher);
    proofs = parts.proofs;
    governance = parts.governance;
    rule = governance.createClosingRule(proofs.getProvenSeats());
    reports = new ReportPool(context, parts.fetcher, governance);
    blocks = new DecisionBlocks(context);
    monitor = new VoteMonitor(proofs);
    rules = new DecisionRules(context, parts.executor, parts.fetcher, proofs, governance, reports);
    chain =
        new DecisionChain(
            blocks, rules, () -> committer.isReconciled() && !parts.snapshotFetcher.isActive());
    consensus =
        new ConsensusInstance(
            context,
            Instance.EPOCH_CHANGE,
            chain,
            signer,
            InstanceRules.forEpochChange(rule),
            onForeignCertificate.andThen(
                certificate -> monitor.observeCertificate(certificate, rule)));
    relay = new EpochChangeRelay(context, signer, reports, consensus);
  }

  public ConsensusInstance getConsensus() {
    return consensus;
  }

  public ClosingRule getRule() {
    return rule;
  }

  /**
   * Omits the unusable reports of a {@link #getShortage shortage}, so that their other machines
   * repeat their reports.
   */
  public BankSet getReporters() {
    return reports
        .getReporters()
        .subtract(shortage == null ? BankSet.EMPTY : shortage.unusableSeats());
  }

  public @Nullable ReportShortage getShortage() {
    return shortage;
  }

  /** Returns this replica's report once it is durable. */
  public @Nullable Report getOwnReport() {
    return ownReport;
  }

  public ReplicaStatus.Phase getPhase() {
    return rule.isSufficient(collectSigners())
        ? ReplicaStatus.Phase.DECIDING
        : ReplicaStatus.Phase.REPORTING;
  }

  /** Returns whether the blocks of a sufficient set of reports have been stored. */
  public boolean hasHeldBranches() {
    return rules.hasHadSufficientReports();
  }

  public ReplicaStatus.Recovery getProgress() {
    BankSet signers = collectSigners();
    BankSet presentSeats = signers;
    if (rule.isSufficient(signers)) {
      BankSet voters =
          shortage == null
              ? signers.filter(context.getPeers()::isReachable)
              : shortage.usableSeats();
      presentSeats = rule.isSufficient(voters) ? signers : voters;
    }
    return new ReplicaStatus.Recovery(
        getPhase(),
        signers,
        rule.committee().getSupermajority(),
        InstanceRules.forEpochChange(rule).activeSeats().subtract(presentSeats),
        reports.countRemainingBlocks());
  }

  /** Applies new proofs and governance documents. */
  public void refreshRule() {
    rule = governance.createClosingRule(proofs.getProvenSeats());
    consensus.setRules(InstanceRules.forEpochChange(rule));
  }

  public void onReport(Report report) {
    reports.addReport(report, rule.provenSeats());
  }

  public void onRelayRequest(Peer peer, GossipMessage.RelayRequest request) {
    if (peer.getBank() >= 0) {
      relay.onRequest(peer, request);
    }
  }

  public void onRelayResponse(Peer peer, GossipMessage.RelayResponse response) {
    if (peer.getBank() >= 0) {
      relay.onResponse(response, rule);
    }
  }

  public void observeVote(Vote vote) {
    monitor.observeVote(vote, rule);
  }

  public void onBlockRequest(Peer peer, BlockId tip) {
    blocks.onBlockRequest(peer, tip);
  }

  /** Returns false if the response is not for the epoch change. */
  public boolean onBlockResponse(SyncMessage.BlockResponse response) {
    return blocks.onBlockResponse(response);
  }

  /**
   * Starts on the branch that caused the freeze, before the reports cite it. It is expected to
   * contain the certified checkpoint at {@code checkpointHeight}.
   */
  public void prefetchBranch(@Nullable Certificate conflict, long checkpointHeight) {
    if (conflict != null
        && committer.isReconciled()
        && getPhase() == ReplicaStatus.Phase.REPORTING) {
      long startHeight = context.getHistory().getStartHeader(context.getEpoch()).height();
      fetcher.requestHeaderRanges(conflict, Math.max(startHeight, checkpointHeight));
      fetcher.getDownload(conflict).pollBlocks();
    }
  }

  /** Returns the epoch record once the decision is committed. */
  public @Nullable EpochRecord runTasks() {
    if (!isReportSigned && committer.isReconciled() && rule.isSufficient(collectFrozenSeats())) {
      signReport();
    }
    consensus.runTasks();
    relay.runTasks(rule, collectFrozenSeats(), getReporters());
    detectShortage();
    ReplayPlan plan =
        committer.isReconciled() && !snapshotFetcher.isActive() ? rules.predictPlan() : null;
    if (plan != null) {
      committer.expectPlan(plan);
    }
    BlockProof proof = chain.pollDecisionProof();
    Block block = proof == null ? null : blocks.getBlock(proof.header().computeId());
    if (proof == null || block == null || !(block.payload() instanceof Decision decision)) {
      return null;
    }
    Set<PublicKey> decidedKeys = Proof.collectKeys(decision.proofs());
    List<Proof> countedProofs =
        proofs.selectCurrentProofs().stream()
            .filter(held -> !decidedKeys.containsAll(Proof.collectKeys(List.of(held))))
            .toList();
    // A record has one waiver. Only an audit checks the reports, so the certificate's comes first.
    Waiver waiver = rule.findWaiver(proof.certificate().signers());
    if (waiver == null) {
      BankSet decidedSeats = rule.committee().findBanks(decidedKeys);
      waiver =
          governance
              .createClosingRule(decidedSeats)
              .findWaiver(ReportPool.collectBanks(decision.reports()));
    }
    return new EpochRecord(decision, proof, countedProofs, governance.getChanges(), waiver);
  }

  private BankSet collectSigners() {
    BankSet frozen = collectFrozenSeats();
    return (rule.isSufficient(frozen) ? getReporters() : frozen).subtract(rule.provenSeats());
  }

  private BankSet collectFrozenSeats() {
    return frozenSeats.getSeats().union(relay.getNoticeSeats()).union(reports.getReporters());
  }

  private void detectShortage() {
    BankSet reporters = reports.getReporters();
    // A seat that froze and then fell silent will not report, so a remedy must not count on it.
    BankSet usable =
        rule.isSufficient(collectFrozenSeats())
            ? reporters
            : collectFrozenSeats().filter(context.getPeers()::isReachable);
    if (committer.isReconciled() && !reporters.isEmpty()) {
      usable =
          usable
              .subtract(reporters)
              .union(ReportPool.collectBanks(reports.pollUsableReports(rule.provenSeats())));
    }
    BankSet unusable = reporters.subtract(usable).subtract(rule.provenSeats());
    boolean isDeciding = rule.isSufficient(usable);
    if (isDeciding) {
      usable = findVoters(usable);
      unusable = BankSet.EMPTY;
    }
    if (!committer.isReconciled() || rule.isSufficient(usable)) {
      reportProgress = List.of();
      shortage = null;
      return;
    }
    List<Object> progress =
        List.of(usable, reports.countRemainingBlocks(), isDeciding ? consensus.getView() : 0);
    if (!progress.equals(reportProgress)) {
      reportProgress = progress;
      reportProgressMillis = context.getTimeMillis();
    }
    shortage =
        context.getTimeMillis() - reportProgressMillis < SHORTAGE_TIMEOUT_MILLIS
            ? null
            : new ReportShortage(
                rule,
                usable,
                unusable,
                rule.committee().getBanks().filter(bank -> !context.getPeers().isReachable(bank)),
                isDeciding);
  }

  /**
   * The decision needs votes as well as reports. A view without them ends in timeouts, which show
   * the seats that still sign.
   */
  private BankSet findVoters(BankSet reporters) {
    BankSet timeoutSenders = consensus.getTimeoutSenders();
    return (timeoutSenders.contains(context.getPeers().getOwnBank()) ? timeoutSenders : reporters)
        .filter(context.getPeers()::isReachable);
  }

  private void signReport() {
    int epoch = rule.committee().getEpoch();

    isReportSigned =
        signer
            .signReport(
                epoch,
                proofs.getProvenSeats(),
                governance.getHighestChange(),
                committer.getVerifiedCertificate(),
                committedChain,
                report -> {
                  if (epoch == context.getEpoch()) {
                    ownReport = report;
                    context.getPeers().broadcast(new GossipMessage.ReportMessage(report));
                    onReport(report);
                  }
                })
            .isSigned();
  }
}
