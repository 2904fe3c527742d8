package org.zinnia.node.host;

import java.util.Map;

/**
 * The gateway API's counts since the node started. Each map has every reason, also with a count of
 * 0, so that a rate exists before the first event.
 *
 * @param refusalCounts submitted entries that this replica did not admit
 * @param rejectionCounts receipts of submitted entries that the ledger rejected
 */
public record GatewayStatistics(
    int connectionCount,
    long refusedConnectionCount,
    Map<String, Long> refusalCounts,
    Map<String, Long> rejectionCounts) {}
