package org.zinnia.consensus;

import static org.zinnia.consensus.api.ReplicaStatus.NO_ACTION;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.recovery.ReportShortage;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.TrustState;

/** Selects the state that a replica reports, and words its reason and the next action. */
final class Diagnoser {
  private static final int SYNCING_BLOCK_COUNT = 256;
  private static final String HOLD_FUNDS_ACTION =
      "Release no funds on receipts that are not final: an undetected fork looks like this.";

  private final ReplicaParts parts;
  private final ReplicaContext context;
  private final EpochManager epochs;
  private final StatusTracker tracker;
  private final LocalFaults localFaults;
  private final CatchUpStatus catchUp;

  Diagnoser(
      ReplicaParts parts, EpochManager epochs, StatusTracker tracker, LocalFaults localFaults) {
    this.parts = parts;
    this.epochs = epochs;
    this.tracker = tracker;
    this.localFaults = localFaults;
    context = parts.context;
    catchUp = new CatchUpStatus(parts);
  }

  Diagnosis diagnoseReplica(BankSet unreachable, ReplicaStatus.@Nullable Recovery recovery) {
    Diagnosis diagnosis =
        applyTrustState(catchUp.refineDiagnosis(createDiagnosis(unreachable, recovery)));
    diagnosis =
        localFaults.refineDiagnosis(
            diagnosis, tracker.isStale(), epochs.isFrozen() || epochs.isHalted(), unreachable);
    return parts.upgrades.refineDiagnosis(appendPendingBlockCount(diagnosis));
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
    if (isExcluded()) {
      return new Diagnosis(
          ReplicaState.EXCLUDED,
          "This replica's key signed two contradictory statements.",
          "Treat the key and this machine as compromised. This replica no longer follows the log, so ask another bank whether yours has been readmitted. If not, prepare a new machine with new keys, and propose its readmission.");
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
        && tracker.hasReachableQuorum(unreachable)
        && !(recovery.phase() == ReplicaStatus.Phase.REPLAYING && tracker.isStalled())) {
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

  /** During a key change the node has two keys, and only a seated one excuses a proven one. */
  private boolean isExcluded() {
    Set<PublicKey> unprovenKeys =
        parts.keys.stream()
            .map(SigningKey::getPublicKey)
            .collect(Collectors.toCollection(HashSet::new));
    return unprovenKeys.removeAll(parts.proofs.getProvenKeys())
        && context.getCommittee().findBanks(unprovenKeys).isEmpty();
  }

  private Diagnosis diagnoseFreeze(ReplicaStatus.Recovery recovery) {
    boolean isReporting = recovery.phase() == ReplicaStatus.Phase.REPORTING;
    String nextAction =
        isReporting
            ? "Recovery is automatic once "
                + recovery.required()
                + " seats have reported or are proven. Still awaited: banks "
                + recovery.waitingFor()
                + ". Ask them to start or reconnect their replicas. If they cannot return, propose fresh seats for them."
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
    if (!tracker.hasReachableQuorum(unreachable)) {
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
          tracker.isStalled() ? ReplicaState.NO_QUORUM : ReplicaState.ACTIVE,
          "Not signing commit votes for another branch: "
              + SignerState.MAXIMUM_ABANDONED_COUNT
              + " abandoned blocks have entries that are not in the log, and a report can cite no more.",
          "If this lasts, start a new epoch with `zinnia proposal create committee-change --keep-seats --genesis genesis.json --output change.json`.");
    }
    if (tracker.isStalled()) {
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
        && tracker.describeFinality().isDelayed()) {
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
    if (tracker.describeFinality().isDelayed()) {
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
          (epochs.getMain().getLeader() == context.getPeers().getOwnBank()
                  ? "This replica is that leader. If this lasts, check its CPU, network and disk."
                  : "If this lasts, ask that bank to check its replica.")
              + " Restarting it passes the lead on.");
    }
    return new Diagnosis(ReplicaState.ACTIVE, "Committing blocks.", NO_ACTION);
  }
}
