package org.zinnia.node.report;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.committee.Genesis;

/** Finds the opening values of an account. Its currency never changes afterwards. */
public final class GenesisAccounts {
  private final NavigableMap<Long, Genesis.AccountRange> ranges = new TreeMap<>();

  public GenesisAccounts(Genesis genesis) {
    genesis.accounts().forEach(range -> ranges.put(range.firstAccountId(), range));
  }

  /** Returns null if the genesis does not open {@code accountId}. */
  public Genesis.@Nullable AccountRange findRange(long accountId) {
    Map.Entry<Long, Genesis.AccountRange> entry = ranges.floorEntry(accountId);
    return entry != null && accountId - entry.getKey() < entry.getValue().count()
        ? entry.getValue()
        : null;
  }
}
