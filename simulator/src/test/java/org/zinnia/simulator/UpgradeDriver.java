package org.zinnia.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.document.Proposal;
import org.zinnia.protocol.epoch.AdminSignature;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.release.Release;
import org.zinnia.protocol.release.UpgradeApproval;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.FakeSignatures;
import org.zinnia.simulator.world.Host;

/** Does what the admins, the nodes' supervisors and the handshake do in a staged upgrade. */
final class UpgradeDriver {
  static final Release NEXT = new Release("next", Release.CURRENT.protocolVersion() + 1);

  private static final long POLL_MILLIS = 50;

  private final Cluster cluster;
  private final RandomGenerator random;
  private final Map<Host, Long> stagingMillis = new HashMap<>();
  private UpgradeApproval approval;

  /** A malicious host never stops signing, speaks both versions, and claims to have switched. */
  UpgradeDriver(Simulation simulation) {
    cluster = simulation.getCluster();
    random = cluster.getRandom();
    for (Host host : cluster.getHosts(cluster.getOptions().malicious())) {
      host.crashReplica();
      host.setRelease(NEXT);
      host.startReplica();
    }
    pollHosts();
  }

  /** By default a host has staged the release from the start. */
  void setStagingMillis(Host host, long timeMillis) {
    stagingMillis.put(host, timeMillis);
  }

  UpgradeApproval signApproval(BankSet signers) {
    EpochHistory history = cluster.getNewestHistory();
    var upgrade = new Proposal.Upgrade(history.getEpoch(), NEXT.protocolVersion(), BankSet.EMPTY);
    byte[] message = upgrade.createSignedBytes(history.getChainId(), 0);
    List<AdminSignature> signatures = new ArrayList<>();
    for (int bank : signers.toArray()) {
      SigningKey key = FakeSignatures.toSigningKey(history.getCommittee().getAdminKeys().get(bank));
      signatures.add(new AdminSignature(bank, key.sign(message)));
    }
    return upgrade.toApproval(signatures);
  }

  /** Gives the approval to one host, and again every 5 s. It is signed again if it is obsolete. */
  void approveUpgrade() {
    if (approval == null || !isValid(approval, cluster.getNewestHistory())) {
      approval = signApproval(cluster.getGenesisHistory().getCommittee().getBanks());
    }
    deliverApproval(RandomChoices.selectElement(random, cluster.getHonestHosts()), approval);
    cluster.getScheduler().scheduleAfter(5_000, this::approveUpgrade);
  }

  private void pollHosts() {
    for (Host host : cluster.getHosts()) {
      if (host.isResponsive() && !host.getRelease().equals(NEXT)) {
        pollHost(host);
      }
    }
    cluster.getScheduler().scheduleAfter(POLL_MILLIS, this::pollHosts);
  }

  private void pollHost(Host host) {
    boolean isStaged =
        cluster.getScheduler().getTimeMillis() >= stagingMillis.getOrDefault(host, 0L);
    if (isStaged != (host.getUpgradeStatus().own().staged() != null)) {
      host.callReplica(replica -> replica.announceReleases(isStaged ? NEXT : null));
    }
    if (host.getUpgradeStatus().confirmedVersion() == null) {
      Host peer = RandomChoices.selectElement(random, cluster.getHosts());
      if (peer.isResponsive()
          && peer.getRelease().equals(NEXT)
          && !cluster.getNetwork().isCut(peer, host)) {
        refuseDial(
            host, peer, peer.isMalicious() ? approval : peer.getUpgradeStatus().runningApproval());
      }
    } else if (isStaged) {
      // A power loss, which one time in four precedes the record of the active release.
      host.crashReplica();
      if (random.nextInt(4) > 0) {
        host.setRelease(NEXT);
        cluster.getTrace().recordEvent(host, "switches to the next release");
      }
      host.startReplica();
      host.pauseReplica(random.nextInt(1_500));
    }
  }

  /** Answers a dial of {@code host} as {@code peer} does if it runs the next release. */
  static void refuseDial(Host host, Host peer, UpgradeApproval served) {
    if (served != null) {
      host.callReplica(
          replica -> {
            try {
              replica.onPeerUpgraded(peer.getTransportKey(), served);
            } catch (InvalidDataException _) {
              // The node only logs an approval that it cannot verify.
            }
          });
    }
  }

  static void deliverApproval(Host host, UpgradeApproval delivered) {
    if (host.isResponsive() && isValid(delivered, host.getReplica().getHead().history())) {
      host.callReplica(replica -> replica.submitUpgrade(delivered));
    }
  }

  private static boolean isValid(UpgradeApproval checked, EpochHistory history) {
    try {
      checked.verify(history);
      return true;
    } catch (InvalidDataException _) {
      return false;
    }
  }
}
