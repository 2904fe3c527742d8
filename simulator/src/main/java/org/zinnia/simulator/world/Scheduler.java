package org.zinnia.simulator.world;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The simulated clock. Events of one instant run in the order of their scheduling. */
public final class Scheduler {
  private final NavigableMap<Long, Deque<Runnable>> events = new TreeMap<>();
  private long timeMillis;
  private long eventCount;

  public long getTimeMillis() {
    return timeMillis;
  }

  public long getEventCount() {
    return eventCount;
  }

  public void scheduleAt(long dueMillis, Runnable event) {
    events.computeIfAbsent(Math.max(dueMillis, timeMillis), _ -> new ArrayDeque<>()).addLast(event);
  }

  public void scheduleAfter(long delayMillis, Runnable event) {
    scheduleAt(timeMillis + delayMillis, event);
  }

  /** Runs all events of the next instant, or advances to {@code limitMillis} if that is earlier. */
  public void runNextInstant(long limitMillis) {
    Map.Entry<Long, Deque<Runnable>> next = events.firstEntry();
    if (next == null || next.getKey() > limitMillis) {
      timeMillis = limitMillis;
      return;
    }
    timeMillis = next.getKey();
    Deque<Runnable> queue = next.getValue();
    while (!queue.isEmpty()) {
      eventCount++;
      queue.removeFirst().run();
    }
    events.remove(timeMillis);
  }
}
