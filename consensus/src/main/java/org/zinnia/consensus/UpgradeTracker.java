package org.zinnia.consensus;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.api.UpgradeStatus;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.evidence.ProofPool;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.release.NodeReleases;
import org.zinnia.protocol.release.Release;
import org.zinnia.protocol.release.UpgradeApproval;

/**
 * Spreads the approval of an upgrade, and the releases that nodes run and have staged. A replica
 * signs nothing while it holds an approval above its own protocol version. Once the {@link
 * UpgradeClaims} confirm it, the host restarts it with the staged release, on the same signer
 * state.
 */
final class UpgradeTracker {
  private static final StoredDocument<UpgradeApproval> APPROVAL_DOCUMENT =
      StoredDocument.of("upgrade-approval", UpgradeApproval::read);

  private final ReplicaContext context;
  private final Signer signer;
  private final ProofPool proofs;
  private final Runnable onApprovalChanged;
  private final IntervalTimer repeatTimer;
  private final Map<PublicKey, NodeReleases> peerReleases = new HashMap<>();
  private NodeReleases ownReleases;
  private boolean isAnnounced;
  private @Nullable UpgradeApproval approval;
  private @Nullable UpgradeApproval durableApproval;
  private UpgradeClaims claims = UpgradeClaims.NONE;

  UpgradeTracker(
      ReplicaContext context,
      Release release,
      Signer signer,
      ProofPool proofs,
      Runnable onApprovalChanged) {
    this.proofs = proofs;
    this.context = context;
    this.signer = signer;
    this.onApprovalChanged = onApprovalChanged;
    repeatTimer = new IntervalTimer(4 * context.getConfig().gossipIntervalMillis());
    ownReleases = new NodeReleases(release, null);
    approval = APPROVAL_DOCUMENT.loadValue(context.getStore());
    durableApproval = approval;
    dropRevokedApproval();
  }

  /** Returns whether an upgrade above the running protocol version is approved. */
  boolean isPending() {
    return approval != null && approval.protocolVersion() > getRunningVersion();
  }

  /** Call this when an epoch begins. The approval of the running version stays for late nodes. */
  void dropRevokedApproval() {
    if (approval != null && isPending() && approval.isRevoked(context.getHistory())) {
      approval = null;
      durableApproval = null;
      onApprovalChanged.run();
    }
    publishStatus();
  }

  /** Ignores an obsolete approval, and throws {@link InvalidDataException} for an invalid one. */
  void addApproval(UpgradeApproval added) {
    int heldVersion =
        Math.max(getRunningVersion(), approval == null ? 0 : approval.protocolVersion());
    if (added.protocolVersion() <= heldVersion || added.isRevoked(context.getHistory())) {
      return;
    }
    added.verify(context.getHistory());
    approval = added;
    claims = UpgradeClaims.NONE;
    APPROVAL_DOCUMENT.saveValue(context.getStore(), added);
    context.getPeers().broadcast(new GossipMessage.UpgradeMessage(added));
    onApprovalChanged.run();
    // The successor must find the approval on disk, to serve it to late nodes.
    signer.runAfterSync(
        () -> {
          if (added.equals(approval)) {
            durableApproval = added;
            publishStatus();
          }
        });
  }

  /**
   * Adds the approval that a peer holds, and counts its claim.
   *
   * @param hasSwitched whether the peer runs a higher protocol version, which no revocation undoes
   */
  void onPeerApproval(PublicKey peer, UpgradeApproval claimed, boolean hasSwitched) {
    addApproval(claimed);
    if (approval != null
        && claimed.protocolVersion() == approval.protocolVersion()
        && (hasSwitched || !claimed.isRevoked(context.getHistory()))) {
      boolean wasConfirmed = isConfirmed();
      claims = claims.addClaim(context.getPeers().getBank(peer), hasSwitched);
      if (isConfirmed() != wasConfirmed) {
        publishStatus();
      }
    }
  }

  void announceReleases(@Nullable Release staged) {
    isAnnounced = true;
    ownReleases = new NodeReleases(ownReleases.running(), staged);
    context.getPeers().broadcast(new GossipMessage.ReleasesMessage(ownReleases));
    publishStatus();
  }

  void onReleases(Peer peer, NodeReleases releases) {
    peerReleases.put(peer.getKey(), releases);
  }

  void onPeerConnected(Peer peer) {
    if (isAnnounced) {
      context.getPeers().send(peer, new GossipMessage.ReleasesMessage(ownReleases));
    }
    if (approval != null && isPending()) {
      context.getPeers().send(peer, new GossipMessage.UpgradeMessage(approval));
    }
  }

  void onPeerDisconnected(PublicKey key) {
    peerReleases.remove(key);
  }

  /** Call this periodically. The peers' claims are published only here, so a flood costs little. */
  void runTimers() {
    if (approval != null && isPending() && repeatTimer.tryRestart(context.getTimeMillis())) {
      context.getPeers().broadcast(new GossipMessage.UpgradeMessage(approval));
    }
    publishStatus();
  }

  /** Replaces the cause of {@code diagnosis} while the replica waits for its upgrade. */
  Diagnosis refineDiagnosis(Diagnosis diagnosis) {
    if (approval == null || !isPending() || diagnosis.state() == ReplicaState.EXCLUDED) {
      return diagnosis;
    }
    int version = approval.protocolVersion();
    return new Diagnosis(
        diagnosis.state() == ReplicaState.ACTIVE ? ReplicaState.NO_QUORUM : diagnosis.state(),
        "Not signing: the consortium has approved protocol version %d, and this node runs release %s. Nobody is accused."
            .formatted(version, ownReleases.running()),
        describeNextAction(version));
  }

  private String describeNextAction(int version) {
    if (!ownReleases.isReadyFor(version)) {
      return "Install a release of protocol version %d, and run `zinnia node stage DIRECTORY`. The node then switches and catches up."
          .formatted(version);
    }
    return isConfirmed()
        ? "None. The node is switching to its staged release."
        : "Check the connections to the peers. The node switches once a quorum of seats confirms that the approval is not revoked.";
  }

  private boolean isConfirmed() {
    return isPending()
        && claims
            .addClaim(context.getPeers().getOwnBank(), /* hasSwitched= */ false)
            .isSufficient(context.getCommittee(), proofs.getProvenSeats());
  }

  private int getRunningVersion() {
    return ownReleases.running().protocolVersion();
  }

  private void publishStatus() {
    boolean maySwitch = isConfirmed() && Objects.equals(approval, durableApproval);
    context
        .getListener()
        .onUpgradeStatus(
            new UpgradeStatus(ownReleases, Map.copyOf(peerReleases), durableApproval, maySwitch));
  }
}
