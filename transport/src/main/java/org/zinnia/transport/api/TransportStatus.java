package org.zinnia.transport.api;

import java.util.List;
import java.util.Map;
import org.zinnia.protocol.release.Release;

/** What an operator can observe of a transport. Thread-safe. */
public interface TransportStatus {
  /** The version of the peer protocol. Nodes with different versions refuse each other. */
  int PROTOCOL_VERSION = Release.CURRENT.protocolVersion();

  TransportCounters getCounters();

  /** Returns the connections in order of their banks. */
  List<PeerConnection> listConnections();

  /** Returns the protocol version of each bank that was recently refused because of it. */
  Map<Integer, Integer> getIncompatibleVersions();
}
