package org.zinnia.consensus.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.release.NodeReleases;
import org.zinnia.protocol.release.Release;
import org.zinnia.protocol.release.UpgradeApproval;

/**
 * The releases of a replica and its peers, and the approved upgrade.
 *
 * @param peers the claims of the connected peers, by transport key
 * @param approval the durable approval with the highest protocol version, or null
 * @param isConfirmed whether enough seats hold the approval to rule out a missed revocation
 */
public record UpgradeStatus(
    NodeReleases own,
    Map<PublicKey, NodeReleases> peers,
    @Nullable UpgradeApproval approval,
    boolean isConfirmed) {
  public static final UpgradeStatus INITIAL =
      new UpgradeStatus(new NodeReleases(Release.CURRENT, null), Map.of(), null, false);

  /** Returns the approved protocol version if it is above the running one, or else null. */
  public @Nullable Integer findPendingVersion() {
    return approval != null && approval.protocolVersion() > own.running().protocolVersion()
        ? approval.protocolVersion()
        : null;
  }

  /** Returns the protocol version to which the node may switch, or null. */
  public @Nullable Integer findConfirmedVersion() {
    return isConfirmed ? findPendingVersion() : null;
  }
}
