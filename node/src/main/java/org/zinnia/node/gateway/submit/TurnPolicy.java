package org.zinnia.node.gateway.submit;

import java.util.Map;
import org.zinnia.protocol.entry.Ids;

/**
 * How many turns a queued entry costs, so that a backlog is served oldest first. A gateway's wait
 * is only a claim. So it changes the gateway's share within its bank by a bounded factor, and gives
 * no other bank more than an equal share. journal/backlog-order.md has the reasons.
 *
 * @param localBank the bank of this replica, or -1
 * @param medianWaitMillis the median wait that the gateways of {@code localBank} claim
 * @param runEntryCount the entries that a gateway can promote in one turn
 */
record TurnPolicy(
    int localBank,
    int medianWaitMillis,
    Map<Integer, Integer> medianWaitsByBank,
    int runEntryCount) {
  static final TurnPolicy EQUAL = new TurnPolicy(-1, 0, Map.of(), 1);

  /**
   * A block's proofs cost each of its gateways several packets, however few of its entries they
   * have. With runs of this length, a gateway is in few blocks.
   */
  private static final int RUN_ENTRY_COUNT = 24;

  /** The cost halves with each such step above the median wait, and doubles once below it. */
  private static final int WAIT_STEP_MILLIS = 750;

  private static final int MAXIMUM_HALVING_COUNT = 2;
  private static final int MEDIAN_COST = 1 << MAXIMUM_HALVING_COUNT;

  TurnPolicy(int localBank, int medianWaitMillis, Map<Integer, Integer> medianWaitsByBank) {
    this(localBank, medianWaitMillis, medianWaitsByBank, RUN_ENTRY_COUNT);
  }

  /** Returns the turns that {@code group} takes among the gateways of its bank. */
  int computeGatewayCost(PendingGroup group) {
    return computeCost(
        group, medianWaitsByBank.getOrDefault(Ids.getGatewayBank(group.gatewayId), 0));
  }

  private static int computeCost(PendingGroup group, int referenceMillis) {
    int stepCount = (group.callerWaitMillis - referenceMillis) / WAIT_STEP_MILLIS;
    int halvingCount = Math.clamp(stepCount, -1, MAXIMUM_HALVING_COUNT);
    return group.getSize() << (MAXIMUM_HALVING_COUNT - halvingCount);
  }

  /**
   * Returns the turns that {@code group} takes among the banks. A bank with fewer queued gateways
   * than the local one pays more, because each of them would otherwise overtake the local ones.
   */
  int computeBankCost(PendingGroup group, int gatewayCount, int localGatewayCount) {
    return Ids.getGatewayBank(group.gatewayId) == localBank
        ? group.getSize()
        : Math.max(
            group.getSize(),
            computeCost(group, medianWaitMillis)
                * localGatewayCount
                / (MEDIAN_COST * gatewayCount));
  }
}
