package org.zinnia.consensus;

import static org.zinnia.consensus.api.ReplicaStatus.NO_ACTION;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.engine.ConsensusInstance;
import org.zinnia.consensus.recovery.EpochChange;
import org.zinnia.consensus.recovery.ReportShortage;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.TrustState;

/** Derives the state that operators and gateways see, with its reason and the next action. */
final class StatusTracker {

  private static final int SYNCING_BLOCK_COUNT = 256;
  private static final String HOLD_FUNDS_ACTION =
      "Release no funds on receipts that are not final: an undetected fork looks like this.";

  private final ReplicaParts parts;
  private final ReplicaContext context;
  private final EpochManager epochs;
  private final LocalFaults localFaults;
  private final CatchUpStatus catchUp;
  private @Nullable ReplicaStatus status;

  StatusTracker(ReplicaParts parts, EpochManager epochs) {
    this.parts = parts;
    this.epochs = epochs;
    context = parts.context;
    localFaults = new LocalFaults(parts);
    catchUp = new CatchUpStatus(parts);
  }

  /**
   * Returns whether reads come from the checkpoint: from a freeze until the replay is committed.
   */
  boolean isStale() {
    return epochs.isHalted()
        || epochs.isFrozen()
        || !parts.committer.isReconciled()
        || parts.executor.isReplaying()
        || parts.committer.isCertificateInReplay();
  }

  boolean isActive() {
    return status != null && status.state() == ReplicaState.ACTIVE && !isStale();
  }

  /** The last status can be older than a freeze. */
  boolean acceptsBatches() {
    return (status != null && status.isWritable() && !isStale())
        || (status != null
            && status.isReplayDerived()
            && !epochs.isHalted()
            && !epochs.isFrozen()
            && parts.committer.isReconciled()
            && !parts.executor.getLedger().isReplaying());
  }

  /** Recomputes the status, and tells the listener if it changed in kind. */
  ReplicaStatus refreshStatus() {
    ReplicaStatus previous = status;
    ReplicaStatus next = createStatus(previous);
    status = next;
    if (previous == null || !describeKind(previous).equals(describeKind(next))) {
      context.getListener().onStatusChanged(next);
    }
    return next;
  }

  private static List<Object> describeKind(ReplicaStatus status) {
    ReplicaStatus.Recovery recovery = status.recovery();
    return List.of(
        status.state(),
        status.epoch(),
        status.isSigning(),
        status.isStale(),
        status.payments().isUpgradeFinal(),
        status.hasCompleteIndex(),
        status.finality().isDelayed(),
        recovery == null ? "" : recovery.phase());
  }

  private ReplicaStatus createStatus(@Nullable ReplicaStatus previous) {
    Committee committee = context.getCommittee();
    BankSet unreachable =
        committee
            .getBanks()
            .subtract(epochs.getProvenSeats())
            .filter(bank -> !context.getPeers().isReachable(bank));
    ReplicaStatus.Recovery recovery = describeRecovery(unreachable);
    Diagnosis diagnosis =
        appendPendingBlockCount(
            localFaults.refineDiagnosis(
                applyTrustState(catchUp.refineDiagnosis(createDiagnosis(unreachable, recovery))),
                isStale(),
                epochs.isFrozen() || epochs.isHalted(),
                unreachable));
    diagnosis = parts.upgrades.refineDiagnosis(diagnosis);
    EpochChange change = epochs.getChange();
    ConsensusInstance consensus = change == null ? epochs.getMain() : change.getConsensus();
    CertifiedSnapshot checkpoint = parts.checkpointer.getCheckpoint();
    return new ReplicaStatus(
        diagnosis.state(),
        previous != null && previous.state() == diagnosis.state()
            ? previous.sinceMillis()
            : context.getEnvironment().getWallClockMillis(),
        diagnosis.reason(),
        diagnosis.nextAction(),
        isStale(),
        diagnosis.state() != ReplicaState.SYNCING
            && (!isStale() || localFaults.findReadRefusal() == null),
        !localFaults.isDiskStalled()
            && (change != null || parts.executor.hasCompleteIndex())
            && parts.signer.canSign(
                context.getEpoch(), change == null ? Instance.MAIN : Instance.EPOCH_CHANGE),
        localFaults.canCloseEpoch(),
        context.getEpoch(),
        consensus.getView(),
        consensus.getLeader(),
        parts.executor.getCommittedId(),
        parts.executor.getCommittedHeader().entryCount(),
        describeFinality(),
        checkpoint == null ? 0 : checkpoint.snapshot().getHeight(),
        parts.checkpointer.getCheckpointMillis(),
        committee,
        unreachable,
        findProvenBanks(),
        recovery,
        context.getStore().getLowestHeight(),
        parts.fetcher.getSignatureGap().findLowestHeight(),
        parts.fetcher.getFetchedBytes(),
        parts.getPaymentWindow(),
        context.getStore().getPaymentIndex().getStatus());
  }

  /** Operators wait for this count before the next disk replacement, so no diagnosis hides it. */
  private Diagnosis appendPendingBlockCount(Diagnosis diagnosis) {
    long pendingCount = parts.abandonedBlocks.countPendingBlocks();
    if (diagnosis.state() != ReplicaState.ACTIVE || pendingCount == 0) {
      return diagnosis;
    }
    return new Diagnosis(
        diagnosis.state(),
        diagnosis.reason()
            + " "
            + pendingCount
            + " blocks that a report can cite remain to be fetched.",
        diagnosis.nextAction());
  }

  private ReplicaStatus.Finality describeFinality() {
    long lagMillis = parts.finalizer.getLagMillis();
    return new ReplicaStatus.Finality(
        parts.finalizer.getFinalHeight(),
        lagMillis,
        lagMillis > context.getTimeouts().getFinalityDelayMillis());
  }

  private BankSet findProvenBanks() {
    BankSet excluded = BankSet.EMPTY;
    for (int epoch = 0; epoch < context.getEpoch(); epoch++) {
      excluded =
          excluded.union(
              context.getHistory().getCommittee(epoch).findBanks(parts.proofs.getProvenKeys()));
    }
    return excluded.subtract(context.getCommittee().getBanks()).union(epochs.getProvenSeats());
  }

  private ReplicaStatus.@Nullable Recovery describeRecovery(BankSet unreachable) {
    EpochChange change = epochs.getChange();
    if (change != null) {
      return change.getProgress();
    }
    if (!isStale() || epochs.isHalted()) {
      return null;
    }
    BankSet signers =
        context.getHistory().getRecords().getLast().blockProof().certificate().signers();
    int required = context.getHistory().getCommittee(context.getEpoch() - 1).getSupermajority();
    BankSet awaited = hasReachableQuorum(unreachable) ? BankSet.EMPTY : unreachable;
    return parts.committer.isReconciled()
        ? new ReplicaStatus.Recovery(
            ReplicaStatus.Phase.REPLAYING,
            signers,
            required,
            awaited,
            parts.executor.getLedger().getReplayBlocksRemaining())
        : new ReplicaStatus.Recovery(
            ReplicaStatus.Phase.RECONCILING,
            signers,
            required,
            awaited,
            parts.committer.getRemainingCount());
  }

  /** Adds what follows from the trust anchor and from second successors of an epoch. */
  private Diagnosis applyTrustState(Diagnosis diagnosis) {
    TrustState trust = context.getTrust();
    String stopReason = trust.findStopReason();
    if (stopReason != null) {
      return new Diagnosis(
          ReplicaState.CONFLICT,
          stopReason,
          "Hold all funds. The banks must choose one successor. Then set genesis_file to a trust anchor exported from it, and restart.");
    }
    if (diagnosis.state() != ReplicaState.ACTIVE) {
      return diagnosis;
    }
    if (parts.signer.isOfOtherSuccessor() || parts.signer.getState().epoch() > context.getEpoch()) {
      return new Diagnosis(
          ReplicaState.ACTIVE,
          "Not signing: the signer state is of epoch "
              + parts.signer.getState().epoch()
              + " of another history than the trusted one.",
          "Propose a fresh seat for this bank. Do not discard the signer state: a second signature would be evidence.");
    }
    String alarm = trust.findAlarm();
    return new Diagnosis(
        ReplicaState.ACTIVE,
        alarm == null ? diagnosis.reason() : diagnosis.reason() + " " + alarm,
        diagnosis.nextAction().equals(NO_ACTION) && trust.getAnchorEpoch() < context.getEpoch()
            ? "Run `zinnia trust export anchor.json --config node.toml`, and give the new trust anchor to this node and to every gateway. Until then the keys of closed epochs can stop them."
            : diagnosis.nextAction());
  }

  private Diagnosis createDiagnosis(
      BankSet unreachable, ReplicaStatus.@Nullable Recovery recovery) {
    if (!parts.keys.isEmpty()
        && parts.keys.stream()
            .allMatch(key -> parts.proofs.getProvenKeys().contains(key.getPublicKey()))) {
      return new Diagnosis(
          ReplicaState.EXCLUDED,
          "This replica's key signed two contradictory statements.",
          "Treat the key and this machine as compromised. Prepare a new machine with new keys, and propose its readmission.");
    }
    String divergence = parts.executor.getDivergence();
    if (divergence != null) {
      return new Diagnosis(
          ReplicaState.SYNCING,
          "Signing has stopped: " + divergence + ".",
          "Keep the data directory for analysis and rejoin with an empty one.");
    }
    if (recovery != null && epochs.isFrozen()) {
      return diagnoseFreeze(recovery);
    }
    if (parts.signer.getState().isRejoining()
        && !parts.rejoin.getAnsweredSeats().isEmpty()
        && context.getPeers().getOwnBank() >= 0
        && context.getCommittee().getQuorum() == context.getCommittee().getSize()) {
      return new Diagnosis(
          ReplicaState.SYNCING,
          "Not signing: the signer state was lost or old, and the other seats are no quorum.",
          "Propose a fresh seat for this bank.");
    }
    if (!parts.rejoin.isSynced() || parts.snapshotFetcher.isActive()) {
      return new Diagnosis(
          ReplicaState.SYNCING,
          parts.rejoin.getAnsweredSeats().size()
              + " peers have answered; "
              + parts.committer.getRemainingCount()
              + " blocks remain.",
          unreachable.isEmpty()
              ? NO_ACTION
              : "If this lasts, check the replicas of banks " + unreachable + ".");
    }
    if (recovery != null
        && hasReachableQuorum(unreachable)
        && !(recovery.phase() == ReplicaStatus.Phase.REPLAYING && isStalled())) {
      Decision decision = context.getHistory().getRecords().getLast().decision();
      return new Diagnosis(
          decision.change() != null && decision.proofs().isEmpty()
              ? ReplicaState.RECONFIGURING
              : ReplicaState.RECOVERING,
          "Epoch "
              + context.getEpoch()
              + " is decided; "
              + recovery.blocksRemaining()
              + " blocks remain to be applied.",
          NO_ACTION);
    }
    return diagnoseProgress(unreachable);
  }

  private Diagnosis diagnoseFreeze(ReplicaStatus.Recovery recovery) {
    boolean isReporting = recovery.phase() == ReplicaStatus.Phase.REPORTING;
    String nextAction =
        isReporting
            ? "Recovery is automatic once "
                + recovery.required()
                + " seats have reported or are proven. Still awaited: banks "
                + recovery.waitingFor()
                + ". Call them. If they cannot return, propose fresh seats for them."
            : "The replicas are deciding the next epoch.";
    ReportShortage shortage = Objects.requireNonNull(epochs.getChange()).getShortage();
    if (shortage != null) {
      nextAction = shortage.describeNextAction();
    }
    if (epochs.getConflict() == null
        && !epochs.hasProvenTooMany()
        && !parts.governance.getChanges().isEmpty()) {
      return new Diagnosis(
          ReplicaState.RECONFIGURING,
          "A committee change closes epoch " + context.getEpoch() + ".",
          nextAction);
    }
    return new Diagnosis(
        isReporting ? ReplicaState.CONFLICT : ReplicaState.RECOVERING,
        describeConflict(),
        "Keep this node running, and hold funds that are not final. " + nextAction);
  }

  private String describeConflict() {
    int provenCount = epochs.getProvenSeats().size();
    Certificate conflict = epochs.getConflict();
    String cause = "";
    if (conflict != null) {
      cause =
          conflict.statement().kind() == StatementKind.CONFIRM
              ? "A final block conflicts with this replica's chain. "
              : "Two commit certificates conflict. ";
    }
    return cause
        + switch (provenCount) {
          case 0 -> "This replica has no proof against a key yet.";
          case 1 -> "The key of 1 replica is proven to have signed contradictory statements.";
          default ->
              "The keys of "
                  + provenCount
                  + " replicas are proven to have signed contradictory statements.";
        };
  }

  private Diagnosis diagnoseProgress(BankSet unreachable) {
    Committee committee = context.getCommittee();
    int availableCount = committee.getSize() - epochs.getProvenSeats().size() - unreachable.size();
    if (!hasReachableQuorum(unreachable)) {
      return new Diagnosis(
          ReplicaState.NO_QUORUM,
          availableCount
              + " of "
              + committee.getSize()
              + " replicas are reachable; "
              + committee.getQuorum()
              + " are required. Nobody is accused.",
          "Restore the replicas of banks "
              + unreachable
              + " or the links to them; writes then resume by themselves."
              + " If they cannot return, propose fresh seats for them.");
    }
    if (parts.committer.getRemainingCount() > SYNCING_BLOCK_COUNT) {
      return new Diagnosis(
          ReplicaState.SYNCING,
          parts.committer.getRemainingCount() + " committed blocks remain to be fetched.",
          NO_ACTION);
    }
    if (parts.abandonedBlocks.listOwnCertificates().size() > SignerState.MAXIMUM_ABANDONED_COUNT) {
      return new Diagnosis(
          isStalled() ? ReplicaState.NO_QUORUM : ReplicaState.ACTIVE,
          "Not signing commit votes for another branch: "
              + SignerState.MAXIMUM_ABANDONED_COUNT
              + " abandoned blocks have entries that are not in the log, and a report can cite no more.",
          "If this lasts, start a new epoch with `zinnia proposal create committee-change --keep-seats --genesis genesis.json --output change.json`.");
    }
    if (isStalled()) {
      return new Diagnosis(
          ReplicaState.NO_QUORUM,
          "Enough replicas are reachable, but too few vote in time. Nobody is accused.",
          "Run `zinnia status --all --config node.toml` to find the replicas that are not signing; writes resume by themselves."
              + describeDecliningSeats());
    }
    return diagnoseSigning(unreachable);
  }

  private String describeDecliningSeats() {
    BankSet seats =
        context
            .getPeers()
            .findSeats(peer -> peer.getState() != null && peer.getState().isDeclining());
    return seats.isEmpty()
        ? ""
        : " Banks "
            + seats
            + " decline to lead, as a replica does while it lacks its payment index, catches up or cannot sign.";
  }

  private boolean hasReachableQuorum(BankSet unreachable) {
    Committee committee = context.getCommittee();
    return committee.getSize() - epochs.getProvenSeats().size() - unreachable.size()
        >= committee.getQuorum();
  }

  boolean isStalled() {
    return context.getTimeMillis() - parts.lastCommitMillis
        > context.getTimeouts().getStallMillis();
  }

  private Diagnosis diagnoseSigning(BankSet unreachable) {
    if (parts.rejoin.isCloneDetected()) {
      return new Diagnosis(
          ReplicaState.ACTIVE,
          "Not signing: votes under this replica's key exist that it did not sign.",
          "Find and stop the second process, then restart this one. If there is none, the key is stolen: re-key the seat.");
    }
    BankSet disagreeing = parts.checkpointer.findDisagreeingSeats();
    Committee committee = context.getCommittee();
    if (disagreeing.size() > committee.getSize() - committee.getSupermajority()) {
      return new Diagnosis(
          ReplicaState.ACTIVE,
          "No checkpoint can be certified: banks "
              + disagreeing
              + " attest another state root than this replica. Nobody is accused.",
          "Compare the replicas' software versions. Keep the data directory of each replica with a wrong state for analysis, and rejoin with an empty one.");
    }
    if (context.getPeers().getOwnBank() < 0) {
      return new Diagnosis(
          ReplicaState.ACTIVE, "Following the log as an observer, without a seat.", NO_ACTION);
    }
    if (parts.signer.getState().isRejoining()) {
      return new Diagnosis(
          ReplicaState.ACTIVE,
          "Not signing yet: the signer state was lost or old. Signing resumes after two further views.",
          NO_ACTION);
    }
    if (!parts.getPaymentWindow().isUpgradeFinal()) {
      return new Diagnosis(
          ReplicaState.ACTIVE,
          "Writes are refused until "
              + committee.getSupermajority()
              + " replicas have made the upgrade to format version 4 final.",
          "If this lasts, run `zinnia status --all --config node.toml`, and start the new release on the replicas that are missing.");
    }
    // Gossip can carry finality across a broken link.
    if (unreachable.size() > committee.getSize() - committee.getSupermajority()
        && describeFinality().isDelayed()) {
      return new Diagnosis(
          ReplicaState.ACTIVE,
          "Committing blocks, but fewer replicas are reachable than the "
              + committee.getSupermajority()
              + " that make transfers final. Nobody is accused.",
          HOLD_FUNDS_ACTION
              + " Restore the replicas of banks "
              + unreachable
              + " or the links to them.");
    }
    if (describeFinality().isDelayed()) {
      return new Diagnosis(
          ReplicaState.ACTIVE,
          "Committing blocks, but none above height "
              + parts.finalizer.getFinalHeight()
              + " is final: fewer than "
              + committee.getSupermajority()
              + " replicas confirm them. Nobody is accused.",
          HOLD_FUNDS_ACTION
              + " Run `zinnia status --all --config node.toml` to compare the replicas.");
    }
    if (epochs.getMain().isLeaderSlow()) {
      return new Diagnosis(
          ReplicaState.ACTIVE,
          "Committing blocks, but transfers wait long under the leader, bank "
              + epochs.getMain().getLeader()
              + ". Nobody is accused.",
          "If this lasts, ask that bank to check its replica. Restarting it passes the lead on.");
    }
    return new Diagnosis(ReplicaState.ACTIVE, "Committing blocks.", NO_ACTION);
  }
}
