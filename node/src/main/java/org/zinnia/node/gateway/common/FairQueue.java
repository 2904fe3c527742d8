package org.zinnia.node.gateway.common;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of different parties in turn. The callers limit the number of tasks. Thread-safe.
 */
public final class FairQueue {
  private final Executor executor;
  private final int threadCount;
  private final LinkedHashMap<String, ArrayDeque<Runnable>> tasksByParty = new LinkedHashMap<>();
  private int workerCount;

  public FairQueue(Executor executor, int threadCount) {
    this.executor = executor;
    this.threadCount = threadCount;
  }

  public synchronized void addTask(String party, Runnable task) {
    tasksByParty.computeIfAbsent(party, _ -> new ArrayDeque<>()).add(task);
    if (workerCount < threadCount) {
      workerCount++;
      executor.execute(this::runNextTask);
    }
  }

  public synchronized void removeTask(String party, Runnable task) {
    tasksByParty.computeIfPresent(
        party, (_, tasks) -> tasks.remove(task) && tasks.isEmpty() ? null : tasks);
  }

  private void runNextTask() {
    Runnable task = takeTask();
    if (task != null) {
      try {
        task.run();
      } finally {
        executor.execute(this::runNextTask);
      }
    }
  }

  private synchronized @Nullable Runnable takeTask() {
    Map.Entry<String, ArrayDeque<Runnable>> first = tasksByParty.pollFirstEntry();
    if (first == null) {
      workerCount--;
      return null;
    }
    Runnable task = first.getValue().remove();
    if (!first.getValue().isEmpty()) {
      tasksByParty.put(first.getKey(), first.getValue());
    }
    return task;
  }
}
