package org.zinnia.consensus.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.release.NodeReleases;
import org.zinnia.protocol.release.Release;
import org.zinnia.protocol.release.UpgradeApproval;

/**
 * The releases of a replica and its peers, and the approved upgrades.
 *
 * @param peers the claims of the connected peers, by transport key
 * @param runningApproval the approval of the running version, which a late node needs
 * @param confirmedVersion the higher protocol version to which the node may switch
 */
public record UpgradeStatus(
    NodeReleases own,
    Map<PublicKey, NodeReleases> peers,
    @Nullable UpgradeApproval runningApproval,
    @Nullable Integer confirmedVersion) {
  public static final UpgradeStatus INITIAL =
      new UpgradeStatus(new NodeReleases(Release.CURRENT, null), Map.of(), null, null);
}
