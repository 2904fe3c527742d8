package org.zinnia.simulator.world;

import java.util.List;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Group;

/** Signs and submits groups without the client library, as of one replica's committed tip. */
public final class GroupSigner {
  private GroupSigner() {}

  /** Signs for the epoch and the horizon of {@code host}, with the gateway's genesis key. */
  public static Group signGroup(Host host, int gatewayId, List<Group.Item> items) {
    ChainHead head = host.getReplica().getHead();
    return Group.sign(
        head.history().getChainId(),
        head.history().getEpoch(),
        gatewayId,
        head.payments().horizon(),
        items,
        SimulatedConsortium.getGatewayKey(gatewayId));
  }

  public static boolean isAcceptingGroups(Host host) {
    return host.isResponsive()
        && host.getReplica().getStatus().isWritable()
        && host.getReplica().getBank() >= 0;
  }

  /** Submits one batch without the admission checks of a node, as a malicious origin can. */
  public static void submitGroups(Host host, List<Group> groups) {
    host.getCluster().setActiveHost(host);
    host.callReplica(
        replica -> {
          Batch batch = Batch.of(replica.getStatus().epoch(), replica.getBank(), groups);
          replica.getGatewayKeys().checkSignatures(batch);
          replica.submitBatch(batch);
        });
  }
}
