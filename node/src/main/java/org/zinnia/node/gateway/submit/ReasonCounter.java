package org.zinnia.node.gateway.submit;

import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;

/** Counts events for each value of a protobuf enum. Thread-safe. */
final class ReasonCounter<ReasonT extends Enum<ReasonT>> {
  private final Set<ReasonT> reasons;
  private final AtomicLongArray counts;

  ReasonCounter(Class<ReasonT> type) {
    reasons = EnumSet.allOf(type);
    counts = new AtomicLongArray(reasons.size());
  }

  void addCount(ReasonT reason, int count) {
    counts.addAndGet(reason.ordinal(), count);
  }

  /** The keys are the values' names without the enum's prefix. */
  Map<String, Long> getCounts() {
    return reasons.stream()
        .filter(reason -> !reason.name().matches(".*UNSPECIFIED|UNRECOGNIZED"))
        .collect(
            Collectors.toMap(
                reason -> reason.name().replaceFirst("^.*?REASON_", ""),
                reason -> counts.get(reason.ordinal())));
  }
}
