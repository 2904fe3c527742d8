package org.zinnia.client;

/** Emulates the network between a gateway and a replica, for tests. Called on any thread. */
@FunctionalInterface
public interface LinkShaper {
  /** Drops the message and fails its stream or call. */
  int CUT = -1;

  LinkShaper NONE = (unusedGateway, unusedBank, unusedDirection) -> 0;

  /**
   * Returns the delay of one message, or {@link #CUT}. The messages of a stream stay in order.
   *
   * @param gatewayId -1 for a caller without credentials
   * @param isOutbound true from the gateway to the replica
   */
  int getDelayMillis(int gatewayId, int bank, boolean isOutbound);
}
