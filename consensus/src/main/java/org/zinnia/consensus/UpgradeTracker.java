package org.zinnia.consensus;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.api.UpgradeStatus;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.UpgradeStage;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.release.NodeReleases;
import org.zinnia.protocol.release.Release;
import org.zinnia.protocol.release.UpgradeApproval;

/**
 * Spreads and stores the approvals of upgrades, and the releases that nodes run and have staged. A
 * replica signs as usual until an {@link UpgradeRound} is confirmed. Its host then restarts it with
 * the staged release, on the same signer state.
 */
final class UpgradeTracker {
  /** The approval of the running version, and those to which this replica has committed. */
  private static final StoredDocument<List<UpgradeApproval>> APPROVALS_DOCUMENT =
      StoredDocument.ofList(
          "committed-upgrades", Release.MAXIMUM_PROTOCOL_VERSION, UpgradeApproval::read);

  /** The one approval that version 4 stored, without committing to it. */
  private static final StoredDocument<UpgradeApproval> SINGLE_APPROVAL_DOCUMENT =
      StoredDocument.of("upgrade-approval", UpgradeApproval::read);

  private final ReplicaParts parts;
  private final ReplicaContext context;
  private final IntervalTimer repeatTimer;
  private final Map<PublicKey, NodeReleases> peerReleases = new HashMap<>();

  /** By protocol version, from the running one upwards. */
  private final NavigableMap<Integer, UpgradeRound> rounds = new TreeMap<>();

  /** The versions whose approvals have been written, though perhaps not synced. */
  private final Set<Integer> storedVersions = new HashSet<>();

  private NodeReleases ownReleases;
  private boolean isAnnounced;
  private @Nullable UpgradeRound confirmedRound;

  UpgradeTracker(ReplicaParts parts, Release release) {
    this.parts = parts;
    context = parts.context;
    repeatTimer = new IntervalTimer(4 * context.getConfig().gossipIntervalMillis());
    ownReleases = new NodeReleases(release, null);
    UpgradeApproval single = SINGLE_APPROVAL_DOCUMENT.loadValue(context.getStore());
    if (single != null) {
      restoreRound(single, UpgradeStage.RECEIVED);
    }
    Objects.requireNonNullElse(
            APPROVALS_DOCUMENT.loadValue(context.getStore()), List.<UpgradeApproval>of())
        .forEach(stored -> restoreRound(stored, UpgradeStage.COMMITTED));
    publishStatus();
  }

  /**
   * Returns whether this replica must not sign. A revoked approval never stops it, because faulty
   * seats could otherwise stop every bank that has withdrawn the release.
   */
  boolean isPending() {
    return confirmedRound != null && !confirmedRound.isOutdated();
  }

  void beginEpoch() {
    rounds.values().forEach(UpgradeRound::applyRevocation);
  }

  /** Ignores an obsolete approval, and throws {@link InvalidDataException} for an invalid one. */
  void addApproval(UpgradeApproval added) {
    int version = added.protocolVersion();
    UpgradeRound round = rounds.get(version);
    if (version < getRunningVersion()
        || (round != null && added.epoch() <= round.getApproval().epoch())) {
      return;
    }
    boolean isOutdated = !added.verifyInAnyEpoch(context.getHistory());
    if (round == null) {
      round = createRound(added, isOutdated);
    } else if (!isOutdated || round.isOutdated()) {
      round.replaceApproval(added, isOutdated);
    } else {
      return;
    }
    if (storedVersions.contains(version)) {
      saveApprovals();
    }
    announceRound(round);
    advanceRounds();
  }

  /** Adds the approval that a peer holds, and counts its claim. */
  void onPeerApproval(PublicKey peer, UpgradeApproval claimed, UpgradeStage stage) {
    addApproval(claimed);
    UpgradeRound round = rounds.get(claimed.protocolVersion());
    if (round != null && round.addClaim(peer, claimed.epoch(), stage)) {
      advanceRounds();
    }
  }

  void announceReleases(@Nullable Release staged) {
    isAnnounced = true;
    ownReleases = new NodeReleases(ownReleases.running(), staged);
    context.getPeers().broadcast(new GossipMessage.ReleasesMessage(ownReleases));
    advanceRounds();
  }

  void onReleases(Peer peer, NodeReleases releases) {
    peerReleases.put(peer.getKey(), releases);
  }

  /** A peer that has lost its data gets the running version's approval, to serve late nodes. */
  void onPeerConnected(Peer peer) {
    if (isAnnounced) {
      context.getPeers().send(peer, new GossipMessage.ReleasesMessage(ownReleases));
    }
    rounds.values().stream()
        .filter(UpgradeTracker::isSpread)
        .forEach(round -> context.getPeers().send(peer, createMessage(round)));
  }

  void onPeerDisconnected(PublicKey key) {
    peerReleases.remove(key);
  }

  /**
   * Call this periodically. The peers' releases are published only here, so a flood costs little.
   */
  void runTimers() {
    if (repeatTimer.tryRestart(context.getTimeMillis())) {
      getLaterRounds().values().forEach(this::announceRound);
    }
    advanceRounds();
  }

  /** Replaces the cause of {@code diagnosis} while the replica waits for its upgrade. */
  Diagnosis refineDiagnosis(Diagnosis diagnosis) {
    if (diagnosis.state() == ReplicaState.EXCLUDED) {
      return diagnosis;
    }
    if (confirmedRound != null && isPending()) {
      int version = confirmedRound.getApproval().protocolVersion();
      return new Diagnosis(
          diagnosis.state() == ReplicaState.ACTIVE ? ReplicaState.NO_QUORUM : diagnosis.state(),
          "Not signing: the consortium has approved protocol version %d, and this node runs release %s. Nobody is accused."
              .formatted(version, ownReleases.running()),
          ownReleases.isReadyFor(version)
              ? "None. The node is switching to its staged release."
              : describeStaging(version));
    }
    return getLaterRounds().descendingMap().entrySet().stream()
        .filter(round -> round.getValue().hasCorrectCommittedSeat())
        .map(Map.Entry::getKey)
        .filter(version -> !ownReleases.isReadyFor(version))
        .findFirst()
        .map(
            version ->
                new Diagnosis(
                    diagnosis.state(),
                    "%s More than a third of the seats switch to protocol version %d."
                        .formatted(diagnosis.reason(), version),
                    describeStaging(version)))
        .orElse(diagnosis);
  }

  private static String describeStaging(int version) {
    return "Install a release of protocol version %d, and run `zinnia node stage DIRECTORY`. The node then switches and catches up."
        .formatted(version);
  }

  private void restoreRound(UpgradeApproval stored, UpgradeStage stage) {
    if (stored.protocolVersion() >= getRunningVersion()) {
      UpgradeRound round = createRound(stored, stored.isRevoked(context.getHistory()));
      if (stage == UpgradeStage.COMMITTED && !round.isCommitted()) {
        round.setOwnStage(stage);
        storedVersions.add(stored.protocolVersion());
      }
    }
  }

  private UpgradeRound createRound(UpgradeApproval approval, boolean isOutdated) {
    UpgradeRound round = new UpgradeRound(context, parts.proofs, approval, isOutdated);
    rounds.put(approval.protocolVersion(), round);
    if (approval.protocolVersion() == getRunningVersion()) {
      round.setOwnStage(UpgradeStage.SWITCHED);
      storedVersions.add(getRunningVersion());
    }
    return round;
  }

  private void advanceRounds() {
    getLaterRounds()
        .forEach(
            (version, round) -> {
              if (round.getOwnStage() == UpgradeStage.RECEIVED && mayAccept(round)) {
                round.setOwnStage(UpgradeStage.ACCEPTED);
                announceRound(round);
              }
              if (mayCommit(round) && storedVersions.add(version)) {
                commitRound(round);
              }
              if (round.isConfirmed()
                  && (confirmedRound == null || ownReleases.isReadyFor(version))) {
                confirmedRound = round;
              }
            });
    publishStatus();
  }

  /**
   * A voter holds a decision's committee change before it votes. After a lost disk, the change is
   * in its report, or in the answers of its peers.
   */
  private boolean mayAccept(UpgradeRound round) {
    Report report = parts.signer.getState().report();
    boolean hasReportedChange =
        parts.signer.isInEpoch(context.getEpoch())
            && report != null
            && report.body().change() != null;
    return !round.isOutdated()
        && parts.rejoin.isSynced()
        && parts.governance.getChanges().isEmpty()
        && !hasReportedChange;
  }

  /** A commitment lasts, so only a node that can switch at once follows a revoked approval. */
  private boolean mayCommit(UpgradeRound round) {
    return round.isAcceptedByQuorum()
        || (round.hasCorrectCommittedSeat()
            && (!round.isOutdated()
                || ownReleases.isReadyFor(round.getApproval().protocolVersion())));
  }

  private void commitRound(UpgradeRound round) {
    saveApprovals();
    parts.signer.runAfterSync(
        () -> {
          round.setOwnStage(UpgradeStage.COMMITTED);
          announceRound(round);
          advanceRounds();
        });
  }

  private void saveApprovals() {
    APPROVALS_DOCUMENT.saveValue(
        context.getStore(),
        rounds.values().stream()
            .map(UpgradeRound::getApproval)
            .filter(approval -> storedVersions.contains(approval.protocolVersion()))
            .toList());
  }

  private void announceRound(UpgradeRound round) {
    if (isSpread(round)) {
      context.getPeers().broadcast(createMessage(round));
    }
  }

  private static boolean isSpread(UpgradeRound round) {
    return round.isCommitted() || !round.isOutdated();
  }

  private static GossipMessage createMessage(UpgradeRound round) {
    return new GossipMessage.UpgradeMessage(round.getApproval(), round.getOwnStage());
  }

  private NavigableMap<Integer, UpgradeRound> getLaterRounds() {
    return rounds.tailMap(getRunningVersion(), /* inclusive= */ false);
  }

  private int getRunningVersion() {
    return ownReleases.running().protocolVersion();
  }

  private void publishStatus() {
    UpgradeRound running = rounds.get(getRunningVersion());
    context
        .getListener()
        .onUpgradeStatus(
            new UpgradeStatus(
                ownReleases,
                Map.copyOf(peerReleases),
                running == null ? null : running.getApproval(),
                confirmedRound == null ? null : confirmedRound.getApproval().protocolVersion()));
  }
}
