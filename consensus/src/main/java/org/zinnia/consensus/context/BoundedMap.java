package org.zinnia.consensus.context;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** An insertion-ordered map that evicts its oldest entry beyond {@code capacity}. */
public final class BoundedMap<K, V> extends LinkedHashMap<K, V> {
  private static final long serialVersionUID = 1;

  private final int capacity;

  public BoundedMap(int capacity) {
    this.capacity = capacity;
  }

  public static <K> Set<K> createSet(int capacity) {
    return Collections.newSetFromMap(new BoundedMap<>(capacity));
  }

  @Override
  protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
    return size() > capacity;
  }
}
