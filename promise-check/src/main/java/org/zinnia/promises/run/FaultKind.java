package org.zinnia.promises.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A fault of the replicas. docs/promise-check.md describes each. */
public enum FaultKind {
  KILL,
  KILL_ALL,
  RESTART,
  PAUSE,
  PARTITION,
  SLOW_DOWN,
  WIPE,
  RESTORE,
  MISBEHAVE,
  REPLACE,
  FORK,
  UPGRADE;

  /**
   * Returns {@code count} faults. For three of four seeds, one of them is a fork. None is an
   * upgrade, which doubles the processes.
   */
  public static List<FaultKind> selectFaults(long seed, int count) {
    Random random = new Random(~seed * 0x9E3779B97F4A7C15L);
    List<FaultKind> candidates =
        List.of(values()).stream().filter(kind -> kind != FORK && kind != UPGRADE).toList();
    List<FaultKind> faults = new ArrayList<>();
    random.ints(count, 0, candidates.size()).forEach(index -> faults.add(candidates.get(index)));
    if (random.nextInt(4) > 0) {
      faults.set(random.nextInt(count), FORK);
    }
    return faults;
  }
}
