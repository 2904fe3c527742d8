package org.zinnia.simulator.world;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** Counts named events of one run, to show which cases its checks have seen. */
public final class Coverage {
  private final Map<String, Long> counts = new TreeMap<>();

  public void countEvent(String name) {
    counts.merge(name, 1L, Long::sum);
  }

  public Map<String, Long> getCounts() {
    return Collections.unmodifiableMap(counts);
  }
}
