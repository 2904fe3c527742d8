package org.zinnia.promises.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A fault of the replicas. The option {@code --faults} takes the names in lowercase. */
public enum FaultKind {
  /** SIGKILL for some replicas. */
  KILL,
  /** SIGKILL for all replicas. */
  KILL_ALL,
  /** SIGTERM and a start. */
  RESTART,
  /** SIGSTOP for up to 8 s. */
  PAUSE,
  /** A partition in one or both directions. */
  PARTITION,
  /** One honest replica receives every message, but all that it sends to its peers is lost. */
  DROP_OUTBOUND,
  /** Slow disks and blocked UDP. */
  SLOW_DOWN,
  /** An empty disk, with or without the signer state. */
  WIPE,
  /** An old copy of the data. */
  RESTORE,
  /**
   * f replicas are silent, accuse others, withhold data or serve wrong data, while an honest one
   * restarts.
   */
  MISBEHAVE,
  /** A bank gets a new machine and new keys, or the excluded banks are readmitted. */
  REPLACE,
  /**
   * More than f replicas sign two branches, with one library host on each. Honest replicas can
   * crash during the recovery.
   */
  FORK,
  /** A fork whose second branch is one withheld receipt, which a host presents later. */
  HIDDEN_FORK,
  /** A staged upgrade, with crashes during the switch. */
  UPGRADE,
  /**
   * Committee changes that keep every seat, on slow disks. One honest replica is cut off before
   * each, and is asked for the newest saved payment until it has caught up.
   */
  CHANGE_EPOCH,
  /**
   * The feeds' consumers become slow, and a paying bank's replica restarts. Every feed must then
   * become complete while the load continues.
   */
  SLOW_FEEDS;

  /**
   * Returns {@code count} faults, between {@link #CHANGE_EPOCH} and {@link #SLOW_FEEDS}. For three
   * of four seeds, one of them is a fork. None is an upgrade, which doubles the processes.
   */
  public static List<FaultKind> selectFaults(long seed, int count) {
    Random random = new Random(~seed * 0x9E3779B97F4A7C15L);
    List<FaultKind> candidates =
        List.of(values()).stream().filter(kind -> kind.compareTo(FORK) < 0).toList();
    List<FaultKind> faults = new ArrayList<>();
    random.ints(count, 0, candidates.size()).forEach(index -> faults.add(candidates.get(index)));
    if (random.nextInt(4) > 0) {
      faults.set(random.nextInt(count), random.nextInt(4) == 0 ? HIDDEN_FORK : FORK);
    }
    faults.addFirst(CHANGE_EPOCH);
    faults.addLast(SLOW_FEEDS);
    return faults;
  }
}
