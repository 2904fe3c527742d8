package org.zinnia.cli.journal;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Operation;

/**
 * Finds the transfers and cancels in the log that no given journal has as its own. They show a
 * forgotten journal, an outdated copy, a restored database or expired keys.
 */
final class MissingOrders {
  /**
   * {@code entry} is the newest missing order. {@code lowerCount} numbers below are unexplained.
   */
  record Gap(OldLog.Entry entry, long lowerCount) {}

  private MissingOrders() {}

  /**
   * Returns the gap of each gateway that has one, by ascending id.
   *
   * @param firstSequences by gateway; the user answers for the orders below that number
   */
  static Map<Integer, Gap> findGaps(
      OldLog log, Set<EntryKey> explainedEntries, Map<Integer, Long> firstSequences) {
    Map<Integer, RangeSet<Long>> unexplained = new HashMap<>();
    for (int gatewayId : log.listGatewayIds()) {
      RangeSet<Long> sequences = log.getUsedSequences(gatewayId);
      sequences.remove(Range.lessThan(firstSequences.getOrDefault(gatewayId, 0L)));
      unexplained.put(gatewayId, sequences);
    }
    for (EntryKey key : explainedEntries) {
      RangeSet<Long> sequences = unexplained.get(key.owner());
      if (sequences != null) {
        sequences.remove(Range.closedOpen(key.id().getSequence(), key.id().getSequence() + 1));
      }
    }
    Map<Integer, Gap> gaps = new TreeMap<>();
    unexplained.forEach(
        (gatewayId, sequences) -> {
          OldLog.Entry entry = findNewestOrder(log, gatewayId, sequences);
          if (entry != null) {
            long lowerCount =
                sequences
                    .subRangeSet(Range.lessThan(entry.key().id().getSequence()))
                    .asRanges()
                    .stream()
                    .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
                    .sum();
            gaps.put(gatewayId, new Gap(entry, lowerCount));
          }
        });
    return gaps;
  }

  /** Passes over aborts, reservations and account openings, which pay nothing. */
  private static OldLog.@Nullable Entry findNewestOrder(
      OldLog log, int gatewayId, RangeSet<Long> sequences) {
    for (List<EntryKey> chunk : OldLog.listNewestFirst(gatewayId, sequences)) {
      OldLog.Entry newest =
          log.readEntries(chunk).values().stream()
              .filter(
                  entry ->
                      entry.operation() instanceof Operation.Transfer
                          || entry.operation() instanceof Operation.Cancel)
              .max(Comparator.comparing(OldLog.Entry::key, OldLog.Entry.KEY_ORDER))
              .orElse(null);
      if (newest != null) {
        return newest;
      }
    }
    return null;
  }
}
