package org.zinnia.transport;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.zinnia.io.ThrottledLog;
import org.zinnia.transport.api.Lane;
import org.zinnia.transport.api.LinkLoad;
import org.zinnia.transport.api.PeerDirectory;
import org.zinnia.transport.datagram.BulkRateLimit;
import org.zinnia.transport.datagram.DataRates;
import org.zinnia.transport.datagram.UplinkLimit;

/** Divides the uplink and the memory among the banks' connections. Core thread only. */
final class SharedLimits {
  private static final ThrottledLog LOG = new ThrottledLog(SharedLimits.class);

  private final UplinkLimit uplink = new UplinkLimit();
  private final BulkRateLimit bulk = new BulkRateLimit();
  private final LongSupplier maximumBufferedBytes;

  SharedLimits(LongSupplier maximumBufferedBytes) {
    this.maximumBufferedBytes = maximumBufferedBytes;
  }

  /** Call this every {@link UplinkLimit#UPDATE_INTERVAL_MILLIS}. */
  void enforceLimits(
      Collection<Connection> connections, PeerDirectory directory, Consumer<Connection> close) {
    Map<Integer, List<Connection>> byBank =
        connections.stream().collect(Collectors.groupingBy(connection -> connection.bank));
    DataRates rates = updateRates(connections, byBank.values(), directory);
    for (List<Connection> ofBank : byBank.values()) {
      ofBank.forEach(connection -> connection.setDataRates(rates.divideRates(ofBank.size())));
    }
    // A bank that holds less than an equal share is never closed, whatever the others do.
    while (byBank.values().stream().mapToLong(SharedLimits::sumBytes).sum()
        > maximumBufferedBytes.getAsLong()) {
      List<Connection> largest =
          byBank.values().stream()
              .max(Comparator.comparingLong(SharedLimits::sumBytes))
              .orElseThrow();
      LOG.atWarn()
          .addKeyValue("bank", largest.getFirst().bank)
          .addKeyValue("buffered_bytes", sumBytes(largest))
          .log("the peer buffers are full; closing the connections of the bank that holds most");
      byBank.remove(largest.getFirst().bank);
      largest.forEach(close);
    }
  }

  private DataRates updateRates(
      Collection<Connection> connections,
      Collection<List<Connection>> bankConnections,
      PeerDirectory directory) {
    int queuedCount = 0;
    int congestedCount = 0;
    for (Connection connection : connections) {
      if (directory.findBank(connection.peer) != null) {
        boolean isQueued = connection.getLoad() != LinkLoad.NORMAL;
        queuedCount += isQueued ? 1 : 0;
        congestedCount += isQueued || connection.hasQueueLoss() ? 1 : 0;
      }
    }
    long bulkByteCount =
        bankConnections.stream()
            .mapToLong(ofBank -> pollSentBytes(ofBank, Lane.BULK))
            .max()
            .orElse(0);
    int seatCount = directory.getAddresses().size();
    return new DataRates(
        uplink.updateRate(queuedCount, seatCount),
        bulk.updateRate(
            congestedCount, seatCount, pollSentBytes(connections, Lane.BATCH), bulkByteCount));
  }

  private static long pollSentBytes(Collection<Connection> connections, Lane lane) {
    return connections.stream().mapToLong(each -> each.backlog.pollFinishedBytes(lane)).sum();
  }

  private static long sumBytes(List<Connection> connections) {
    return connections.stream().mapToLong(Connection::getBufferedBytes).sum();
  }
}
