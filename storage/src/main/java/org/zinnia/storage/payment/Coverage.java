package org.zinnia.storage.payment;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.zinnia.consensus.index.PaymentRunStore.Gap;

/**
 * The parts of the committed chain that the index has. They can overlap or leave gaps, but none
 * contains another.
 *
 * @param parts in ascending order of height
 */
record Coverage(List<Part> parts, long tipHeight) {
  /** Does nothing if a part contains {@code part}. Otherwise drops those that it contains. */
  Coverage addPart(Part part) {
    if (parts.stream().anyMatch(other -> other.range().containsHeights(part.range()))) {
      return this;
    }
    List<Part> next = new ArrayList<>(parts);
    next.removeIf(other -> part.range().containsHeights(other.range()));
    next.add(part);
    next.sort(Comparator.comparingLong(other -> other.range().firstHeight()));
    return new Coverage(List.copyOf(next), Math.max(tipHeight, part.range().getLastHeight()));
  }

  Coverage removeParts(Predicate<Part> isRemoved) {
    return new Coverage(parts.stream().filter(isRemoved.negate()).toList(), tipHeight);
  }

  /** Makes the last block of {@code tip} the tip. */
  Coverage truncateParts(BlockRange tip) {
    Coverage result = new Coverage(List.of(), tip.getLastHeight());
    for (Part part : parts) {
      if (part.range().getLastHeight() <= tip.getLastHeight()) {
        result = result.addPart(part);
      } else if (part.range().firstHeight() <= tip.getLastHeight()) {
        result = result.addPart(new Part(part.source(), part.range().withEnd(tip)));
      }
    }
    return result;
  }

  List<Run> listRuns() {
    return parts.stream()
        .map(Part::source)
        .filter(Run.class::isInstance)
        .map(Run.class::cast)
        .toList();
  }

  /** Returns the height from which the parts cover every block up to the tip. */
  long findLowestHeight() {
    long lowestHeight = tipHeight + 1;
    for (int index = parts.size() - 1;
        index >= 0 && parts.get(index).range().getLastHeight() + 1 >= lowestHeight;
        index--) {
      lowestHeight = parts.get(index).range().firstHeight();
    }
    return lowestHeight;
  }

  /** Returns the gaps from {@code firstHeight} to the tip, the newest first. */
  List<Gap> listGaps(long firstHeight) {
    List<Gap> gaps = new ArrayList<>();
    long nextHeight = firstHeight;
    for (Part part : parts) {
      if (part.range().firstHeight() > nextHeight) {
        gaps.add(new Gap(nextHeight, part.range().firstHeight() - 1));
      }
      nextHeight = Math.max(nextHeight, part.range().getLastHeight() + 1);
    }
    if (nextHeight <= tipHeight) {
      gaps.add(new Gap(nextHeight, tipHeight));
    }
    return gaps.reversed();
  }
}
