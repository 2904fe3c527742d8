package org.zinnia.client;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The open orders of other gateways whose own receipts a relay has fetched in one epoch. It
 * outlasts the relay's sessions. It describes only the log, so a database restore does not
 * invalidate it: another order under the same sequence number is a cache miss. Not thread-safe.
 */
final class VerifiedOrderCache {
  private final Map<Integer, NavigableMap<Long, Order>> ordersByGatewayId = new HashMap<>();
  private int epoch;

  /** Discards the orders of another epoch, since a recovery can displace their entries. */
  void setEpoch(int newEpoch) {
    if (epoch != newEpoch) {
      epoch = newEpoch;
      ordersByGatewayId.clear();
    }
  }

  void addOrder(Order order) {
    getOrders(order.gatewayId()).put(order.sequence(), order);
  }

  boolean containsOrder(Order order) {
    return order.equals(getOrders(order.gatewayId()).get(order.sequence()));
  }

  boolean hasOrders(int gatewayId) {
    return !getOrders(gatewayId).isEmpty();
  }

  void removeOrdersBelow(int gatewayId, long endSequence) {
    getOrders(gatewayId).headMap(endSequence).clear();
  }

  private NavigableMap<Long, Order> getOrders(int gatewayId) {
    return ordersByGatewayId.computeIfAbsent(gatewayId, unused -> new TreeMap<>());
  }
}
