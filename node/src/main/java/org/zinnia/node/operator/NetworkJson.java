package org.zinnia.node.operator;

import java.util.Map;
import org.zinnia.transport.api.PeerConnection;
import org.zinnia.transport.api.TransportStatus;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code network} object of /v1/status. Its field names are a public contract. */
final class NetworkJson {
  private NetworkJson() {}

  /** Unless the state {@code isExplained}, the reason and action name peers of another version. */
  static void addNetworkStatus(ObjectNode status, TransportStatus transport, boolean isExplained) {
    ObjectNode network =
        status.putObject("network").put("protocol_version", TransportStatus.PROTOCOL_VERSION);
    ArrayNode udpBanks = network.putArray("udp");
    ArrayNode tcpBanks = network.putArray("tcp");
    for (PeerConnection connection : transport.listConnections()) {
      (connection.statistics().usesDatagrams() ? udpBanks : tcpBanks).add(connection.bank());
    }
    Map<Integer, Integer> versions = transport.getIncompatibleVersions();
    ArrayNode incompatible = network.putArray("incompatible");
    versions.forEach(
        (bank, version) ->
            incompatible.addObject().put("bank", bank).put("protocol_version", version));
    if (!isExplained && !versions.isEmpty()) {
      status.put(
          "reason",
          "%s Banks %s are refused because their peer protocol is not version %d."
              .formatted(
                  status.get("reason").asString(),
                  versions.keySet(),
                  TransportStatus.PROTOCOL_VERSION));
      status.put(
          "next_action",
          ("All replicas must run the same release. " + status.get("next_action").asString())
              .strip());
    }
  }
}
