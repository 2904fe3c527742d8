package org.zinnia.node.gateway.submit;

import java.util.Map;
import org.zinnia.protocol.entry.Ids;

/**
 * What a queued group costs its gateway and its bank, which pay one run's entries in each turn. So
 * a backlog is served oldest first. A gateway's wait is only a claim: it changes the gateway's
 * share within its bank by a bounded factor, and gives no other bank more than an equal share.
 * journal/backlog-order.md has the reasons.
 *
 * @param localBank the bank of this replica, or -1
 * @param medianWaitMillis the usual wait at this replica's gateways, for comparing the banks
 * @param medianWaitsByBank the same for comparing the gateways of each bank
 * @param runEntryCount the entries that a gateway can promote in one turn
 */
record TurnPolicy(
    int localBank,
    int medianWaitMillis,
    Map<Integer, Integer> medianWaitsByBank,
    int runEntryCount) {
  static final TurnPolicy INITIAL = new TurnPolicy(-1, 0, Map.of(), 1);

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

  /**
   * Returns the median wait at the local bank's gateways, or 0 if none submits. Callers select
   * replicas by it, so the claims of other banks must not count.
   */
  int getLocalWaitMillis() {
    return medianWaitsByBank.getOrDefault(localBank, 0);
  }

  /** Returns the cost of {@code group} among the gateways of its bank. */
  int computeGatewayCost(PendingGroup group, long nowMillis) {
    int bank = Ids.getGatewayBank(group.gatewayId);
    return computeCost(group, medianWaitsByBank.getOrDefault(bank, 0), nowMillis);
  }

  /**
   * Returns the cost of {@code group} among the banks. A bank with fewer queued gateways than the
   * local one pays more, because each of them would otherwise overtake the local ones.
   */
  int computeBankCost(PendingGroup group, int gatewayCount, int localGatewayCount, long nowMillis) {
    if (Ids.getGatewayBank(group.gatewayId) == localBank) {
      return group.getSize();
    }
    int cost = computeCost(group, medianWaitMillis, nowMillis);
    return Math.max(group.getSize(), cost * localGatewayCount / (MEDIAN_COST * gatewayCount));
  }

  /** The time in the queue counts too, less the one step that is usual. */
  private static int computeCost(PendingGroup group, int referenceMillis, long nowMillis) {
    long waitMillis = group.callerWaitMillis + nowMillis - group.arrivalMillis;
    long stepCount = Math.floorDiv(waitMillis - referenceMillis, WAIT_STEP_MILLIS) - 1;
    int halvingCount = Math.clamp(stepCount, -1, MAXIMUM_HALVING_COUNT);
    return group.getSize() << (MAXIMUM_HALVING_COUNT - halvingCount);
  }
}
