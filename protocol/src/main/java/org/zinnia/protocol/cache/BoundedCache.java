package org.zinnia.protocol.cache;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A thread-safe least-recently-used cache with a limit on the total weight of its values. */
public final class BoundedCache<K, V> {
  private final Map<K, V> values = new LinkedHashMap<>(16, 0.75f, true);
  private final LongSupplier maximumWeight;
  private final ToIntFunction<V> weigher;
  private long totalWeight;

  public BoundedCache(long maximumWeight, ToIntFunction<V> weigher) {
    this(() -> maximumWeight, weigher);
  }

  /** A lower limit takes effect with the next {@link #putValue}. */
  public BoundedCache(LongSupplier maximumWeight, ToIntFunction<V> weigher) {
    this.maximumWeight = maximumWeight;
    this.weigher = weigher;
  }

  public synchronized @Nullable V getValue(K key) {
    return values.get(key);
  }

  public synchronized @Nullable V removeValue(K key) {
    V value = values.remove(key);
    totalWeight -= value == null ? 0 : weigher.applyAsInt(value);
    return value;
  }

  public synchronized void putValue(K key, V value) {
    if (values.putIfAbsent(key, value) == null) {
      totalWeight += weigher.applyAsInt(value);
    }
    long limit = maximumWeight.getAsLong();
    for (Iterator<V> eldest = values.values().iterator(); totalWeight > limit; eldest.remove()) {
      totalWeight -= weigher.applyAsInt(eldest.next());
    }
  }
}
