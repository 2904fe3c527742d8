package org.zinnia.testbed.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.zinnia.testbed.record.ExportedBlock;

/** Finds a view in which both the history and a displaced branch have a block, not on one chain. */
final class SameViewDetector {
  private final Map<View, Long> lowestDisplacedHeights = new HashMap<>();
  private final Set<Integer> epochsWithForkedView = new HashSet<>();

  private record View(int epoch, long number) {}

  /** Displaced blocks must come first. */
  void addBlock(ExportedBlock block) {
    View view = new View(block.header().epoch(), block.header().view());
    if (block.isDisplaced()) {
      lowestDisplacedHeights.merge(view, block.header().height(), Math::min);
    } else if (block.header().height()
        >= lowestDisplacedHeights.getOrDefault(view, Long.MAX_VALUE)) {
      epochsWithForkedView.add(view.epoch);
    }
  }

  boolean hasForkedView(int epoch) {
    return epochsWithForkedView.contains(epoch);
  }
}
