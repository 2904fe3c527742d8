package org.zinnia.node.gateway.submit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that lookups wait for. The banks take turns, and each sweeps its own heights upward,
 * so one bank's old receipts do not delay another's. A block is read once for all. Not thread-safe.
 */
final class LookupSweep<T> {
  record Step<T>(long height, List<T> lookups) {}

  private static final class BankSweep {
    final NavigableSet<Long> heights = new TreeSet<>();
    long lastHeight = -1;
  }

  private final Map<Long, List<T>> lookupsByHeight = new HashMap<>();
  private final LinkedHashMap<Integer, BankSweep> sweepsByBank = new LinkedHashMap<>();

  void addLookup(int bank, long height, T lookup) {
    lookupsByHeight.computeIfAbsent(height, _ -> new ArrayList<>()).add(lookup);
    sweepsByBank.computeIfAbsent(bank, _ -> new BankSweep()).heights.add(height);
  }

  int getBlockCount() {
    return lookupsByHeight.size();
  }

  /** Removes and returns the next block with every bank's lookups, or null if none waits. */
  @Nullable Step<T> pollStep() {
    Map.Entry<Integer, BankSweep> turn = sweepsByBank.pollFirstEntry();
    if (turn == null) {
      return null;
    }
    BankSweep sweep = turn.getValue();
    long height =
        Objects.requireNonNullElse(sweep.heights.higher(sweep.lastHeight), sweep.heights.first());
    sweep.lastHeight = height;
    sweepsByBank.put(turn.getKey(), sweep);
    sweepsByBank
        .values()
        .removeIf(other -> other.heights.remove(height) && other.heights.isEmpty());
    return new Step<>(height, Objects.requireNonNull(lookupsByHeight.remove(height)));
  }
}
