package org.zinnia.consensus;

import java.util.HashMap;
import java.util.Map;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.evidence.ProofPool;
import org.zinnia.consensus.message.UpgradeStage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.release.UpgradeApproval;

/**
 * The agreement on one protocol version, by Bracha's reliable broadcast.
 *
 * <p>A seat accepts an approval only while it holds no committee change. Every quorum of
 * acceptances shares a correct seat with the voters of a decision, so no seat commits to an
 * approval that arrives after its revocation was decided. A replica switches on a quorum of
 * commitments, whose correct seats exceed the fault bound and so make all others commit.
 */
final class UpgradeRound {
  private final ReplicaContext context;
  private final ProofPool proofs;
  private final Map<PublicKey, UpgradeStage> peerStages = new HashMap<>();
  private UpgradeApproval approval;
  private boolean isOutdated;
  private UpgradeStage ownStage = UpgradeStage.RECEIVED;

  UpgradeRound(
      ReplicaContext context, ProofPool proofs, UpgradeApproval approval, boolean isOutdated) {
    this.context = context;
    this.proofs = proofs;
    this.approval = approval;
    this.isOutdated = isOutdated;
  }

  UpgradeApproval getApproval() {
    return approval;
  }

  /** Returns whether the approval is revoked, or signed by admin keys that have been replaced. */
  boolean isOutdated() {
    return isOutdated;
  }

  UpgradeStage getOwnStage() {
    return ownStage;
  }

  void setOwnStage(UpgradeStage stage) {
    ownStage = stage;
  }

  boolean isCommitted() {
    return ownStage.compareTo(UpgradeStage.COMMITTED) >= 0;
  }

  /** An acceptance is of one approval, and a commitment is to the version. */
  void replaceApproval(UpgradeApproval replacement, boolean isReplacementOutdated) {
    approval = replacement;
    isOutdated = isReplacementOutdated;
    peerStages.values().removeIf(stage -> stage == UpgradeStage.ACCEPTED);
    ownStage = isCommitted() ? ownStage : UpgradeStage.RECEIVED;
  }

  void applyRevocation() {
    if (!isOutdated && approval.isRevoked(context.getHistory())) {
      replaceApproval(approval, /* isReplacementOutdated= */ true);
    }
  }

  /** Returns whether the claim of the machine with the transport key {@code peer} is new. */
  boolean addClaim(PublicKey peer, int approvalEpoch, UpgradeStage stage) {
    boolean isNew =
        context.getPeers().getBank(peer) >= 0
            && stage.compareTo(peerStages.getOrDefault(peer, UpgradeStage.RECEIVED)) > 0
            && (stage != UpgradeStage.ACCEPTED || approvalEpoch == approval.epoch());
    if (isNew) {
      peerStages.put(peer, stage);
    }
    return isNew;
  }

  boolean isAcceptedByQuorum() {
    return !isOutdated && hasQuorum(UpgradeStage.ACCEPTED);
  }

  boolean hasCorrectCommittedSeat() {
    return exceedsFaultBound(UpgradeStage.COMMITTED);
  }

  /** A late replica's committee can have lost its quorum, so one correct switched seat suffices. */
  boolean isConfirmed() {
    return isCommitted()
        && (hasQuorum(UpgradeStage.COMMITTED) || exceedsFaultBound(UpgradeStage.SWITCHED));
  }

  /**
   * In a fork the correct seats are no quorum. Proven culprits could claim anyway, so they count.
   */
  private boolean hasQuorum(UpgradeStage stage) {
    return findSeats(stage).union(proofs.getProvenSeats()).size()
        >= context.getCommittee().getQuorum();
  }

  private boolean exceedsFaultBound(UpgradeStage stage) {
    return findSeats(stage).subtract(proofs.getProvenSeats()).size()
        > Thresholds.getFaultBound(context.getCommittee().getSize());
  }

  private BankSet findSeats(UpgradeStage minimumStage) {
    BankSet seats = BankSet.EMPTY;
    int ownBank = context.getPeers().getOwnBank();
    if (ownBank >= 0 && ownStage.compareTo(minimumStage) >= 0) {
      seats = seats.add(ownBank);
    }
    for (Map.Entry<PublicKey, UpgradeStage> claim : peerStages.entrySet()) {
      int bank = context.getPeers().getBank(claim.getKey());
      if (bank >= 0 && claim.getValue().compareTo(minimumStage) >= 0) {
        seats = seats.add(bank);
      }
    }
    return seats.intersect(context.getCommittee().getBanks());
  }
}
