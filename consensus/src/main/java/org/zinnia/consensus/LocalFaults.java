package org.zinnia.consensus;

import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.context.PeerTable;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;

/**
 * Finds the causes of a stall, or of a refused read, that lie in this replica's own disks and keys.
 */
final class LocalFaults {

  private static final String LOST_DATA_ACTION =
      "Start a replica or an observer that still has its data. If there is none, follow \"Every replica has lost its data\" in the runbook.";

  private final ReplicaParts parts;
  private final ReplicaContext context;

  LocalFaults(ReplicaParts parts) {
    this.parts = parts;
    context = parts.context;
  }

  /** No vote leaves the replica before its sync returns. */
  boolean isDiskStalled() {
    return parts.signer.getSyncAgeMillis() > context.getTimeouts().getStallMillis();
  }

  boolean canCloseEpoch() {
    SignerState state = parts.signer.getState();
    return !state.isRejoining()
        && state.epoch() <= context.getEpoch()
        && !parts.signer.isOfOtherSuccessor()
        && !parts.keys.isEmpty()
        && !lacksSeatKey()
        && !parts.rejoin.isCloneDetected()
        && parts.executor.getDivergence() == null
        && !isDiskStalled();
  }

  /** Returns why a stale read would not be from the last certified checkpoint, or null. */
  @Nullable String findReadRefusal() {
    if (!parts.rejoin.isSynced()) {
      return "too few peers have answered since the start to know the last checkpoint";
    }
    BankSet silentSeats = findSilentSeats();
    if (context.getCommittee().getCheckpointRule().isSufficient(silentSeats)) {
      return "banks "
          + silentSeats
          + " can certify a checkpoint that this replica does not learn of";
    }
    Certificate certified = parts.checkpointer.getHighestCertificate();
    CertifiedSnapshot held = parts.checkpointer.getCheckpoint();
    // A closed epoch's checkpoint does not count until it is computed, or a quorum names it.
    if ((held == null
            && context.getHistory().getStartHeader(context.getEpoch()).checkpointHeight() > 0)
        || parts.checkpointer.lacksClosedEpochCheckpoint()
        || lacksAttestedBlock()) {
      return "this replica lacks the checkpoints of the closed epochs";
    }
    return certified == null
            || (held != null && held.snapshot().getHeight() >= certified.getRank().height())
        ? null
        : "this replica lacks the checkpoint at height " + certified.getRank().height();
  }

  /** Returns {@code diagnosis}, completed or replaced by a local cause. */
  Diagnosis refineDiagnosis(
      Diagnosis diagnosis, boolean isStale, boolean isFrozen, BankSet unreachable) {
    ReplicaState state = diagnosis.state();
    if (state == ReplicaState.EXCLUDED) {
      return diagnosis;
    }
    if (isDiskStalled()) {
      return new Diagnosis(
          isFrozen ? state : ReplicaState.SYNCING,
          (isFrozen ? diagnosis.reason() + " " : "")
              + "Not signing: a disk sync has not returned for "
              + parts.signer.getSyncAgeMillis() / 1000
              + " s.",
          "Check the disks of the data and signer directories. The node resumes by itself.");
    }
    if (state == ReplicaState.ACTIVE && lacksSeatKey()) {
      return new Diagnosis(
          state,
          "Not signing: no loaded replica key is that of seat "
              + context.getPeers().getOwnBank()
              + ".",
          "Put the seat's key in replica_key_files, and restart.");
    }
    BankSet keySeats = findSeatsOfOtherTransportKey();
    if (!keySeats.isEmpty() && !parts.rejoin.isSynced()) {
      return new Diagnosis(
          state,
          diagnosis.reason()
              + " The replica key is that of seat "
              + keySeats
              + ", and the transport key is not.",
          "Put the seat's key in transport_key_file and restart, unless this machine has a member file and awaits a committee change.");
    }
    Diagnosis lostData = isFrozen ? null : diagnoseLostData(state, unreachable);
    if (lostData != null) {
      return lostData;
    }
    Diagnosis possibleFork =
        diagnosePossibleFork(
            ReplicaState.NO_QUORUM, parts.unreachedCertificates.findUnknownCertificate());
    if (state == ReplicaState.ACTIVE && possibleFork != null) {
      return possibleFork;
    }
    if (!isFrozen && state != ReplicaState.SYNCING && !parts.executor.hasCompleteIndex()) {
      diagnosis =
          new Diagnosis(
              state, diagnosis.reason() + " " + describeIndexProgress(), diagnosis.nextAction());
    }
    String readRefusal = isStale && state != ReplicaState.SYNCING ? findReadRefusal() : null;
    return readRefusal == null
        ? diagnosis
        : new Diagnosis(
            state,
            diagnosis.reason() + " Reads are refused: " + readRefusal + ".",
            diagnosis.nextAction());
  }

  private String describeIndexProgress() {
    long lowestHeight = context.getStore().getPaymentIndex().getStatus().lowestHeight();
    long missingCount = lowestHeight - parts.getPaymentWindow().forgottenHeight() - 1;
    return "Not preparing blocks: the payment index "
        + (missingCount > 0
            ? "lacks " + missingCount + " blocks below height " + lowestHeight + "."
            : "is behind the ledger.");
  }

  /** The certificates in a status of a later epoch are not verifiable here. */
  private BankSet findSilentSeats() {
    PeerTable peers = context.getPeers();
    return context
        .getCommittee()
        .getBanks()
        .filter(
            bank ->
                bank != peers.getOwnBank()
                    && peers.getConnectedPeers(bank).stream()
                        .noneMatch(
                            peer ->
                                peers.isReachable(peer)
                                    && peer.getStatusEpoch() <= context.getEpoch()));
  }

  /** An epoch record can arrive before the first status that names a checkpoint of that epoch. */
  private boolean lacksAttestedBlock() {
    return context.getHistory().getRecords().stream()
        .skip(parts.executor.getLedgerEpoch())
        .map(record -> record.decision().findHighestAttestation())
        .anyMatch(
            attested ->
                attested != null && !Branch.isCommitted(parts.fetcher, attested.getBlockId()));
  }

  private @Nullable Diagnosis diagnoseLostData(ReplicaState state, BankSet unreachable) {
    Committee committee = context.getCommittee();
    BankSet reachable =
        committee.getBanks().subtract(unreachable).subtract(parts.proofs.getProvenSeats());
    if (context.getTimeMillis() - parts.lastCommitMillis <= context.getTimeouts().getStallMillis()
        || !committee.isSufficient(reachable)
        || parts.snapshotFetcher.isActive()
        || parts.executor.getDivergence() != null) {
      return null;
    }
    BankSet silent =
        reachable
            .subtract(parts.rejoin.getAnsweredSeats())
            .filter(bank -> bank != context.getPeers().getOwnBank());
    if (!parts.rejoin.isSynced()
        && !committee.isSufficient(committee.getBanks().subtract(silent))) {
      return new Diagnosis(
          state,
          "The replicas of banks "
              + silent
              + " are reachable but do not answer. A replica does not answer while it lacks its signer state, or the epoch of that state.",
          LOST_DATA_ACTION);
    }
    SignerState signerState = parts.signer.getState();
    Certificate lock = signerState.main().lock();
    if (lock != null
        && parts.signer.isInEpoch(context.getEpoch())
        && lock.getRank().height() > parts.executor.getCommittedId().height()
        && parts.fetcher.getHeader(lock.getBlockId()) == null) {
      return new Diagnosis(
          state,
          "The signer state is locked on a block at height "
              + lock.getRank().height()
              + " that no reachable replica has supplied. The data ends at height "
              + parts.executor.getCommittedId().height()
              + ".",
          LOST_DATA_ACTION);
    }
    Certificate target = parts.committer.findUnavailableTarget();
    return diagnosePossibleFork(
        state, target == null ? parts.unreachedCertificates.findUnknownCertificate() : target);
  }

  private static @Nullable Diagnosis diagnosePossibleFork(
      ReplicaState state, @Nullable Certificate unavailable) {
    return unavailable == null
        ? null
        : new Diagnosis(
            state,
            "A certificate names a block at height "
                + unavailable.getRank().height()
                + " that no reachable replica has supplied. The log may have forked.",
            "Release no funds on receipts that are not final. Restore the links to all replicas, and compare them with `zinnia status --all --config node.toml`.");
  }

  private BankSet findSeatsOfOtherTransportKey() {
    return context.getPeers().getOwnBank() >= 0
        ? BankSet.EMPTY
        : context
            .getCommittee()
            .findBanks(
                parts.keys.stream().map(SigningKey::getPublicKey).collect(Collectors.toSet()));
  }

  private boolean lacksSeatKey() {
    List<PublicKey> seatKeys = context.getCommittee().getKeys(context.getPeers().getOwnBank());
    return !seatKeys.isEmpty()
        && parts.keys.stream().map(SigningKey::getPublicKey).noneMatch(seatKeys::contains);
  }
}
